package ruler

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/mirror"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

const editTimeout = 15 * time.Second

// storedGroup is an item of a namespace's register.
type storedGroup struct {
	ruleset.GroupSpec
	Since int64 `json:"since"` // its last edit
	Added int64 `json:"added"` // its first
}

// catalog is every tenant's compiled rules. It is immutable.
type catalog struct {
	namespaces map[string]compiledNamespace // by register key
	groups     map[ruleset.Key]*ruleset.Group
	tenants    map[string]tenantRules
	edited     map[string][]*editedGroup // by tenant
	oldest     int64                     // the least storedGroup.Added
	level      level.Level               // whose defaults the groups have
}

type compiledNamespace struct {
	version    register.Version
	groups     []*ruleset.Group
	oldest     int64
	unreadable bool
}

type tenantRules struct {
	groups []*ruleset.Group // by namespace and name
	index  ruleset.Index
	alerts map[string][]*ruleset.Rule // by name
	// replaced returns the replaced texts by the metrics that they recorded. It decodes them at its first call.
	replaced func() map[string][]*ruleset.Group
}

// catalog returns the rules that have been compiled. It never waits, since a huge namespace can take many seconds.
func (r *Ruler) catalog() *catalog { return r.compiled.Load() }

// freshCatalog returns the rules that the mirror has.
func (r *Ruler) freshCatalog() *catalog {
	r.compiling <- struct{}{}
	defer func() { <-r.compiling }()
	if r.edited.Swap(false) || r.catalog().level != r.cfg.Cluster.Level() {
		r.compiled.Store(r.compile(r.catalog()))
	}
	return r.catalog()
}

// catalogFor returns a catalog that has one namespace as the mirror does. A group's State may be of rules that an older one lacks.
func (r *Ruler) catalogFor(ns ruleset.Namespace) *catalog {
	c, reg := r.catalog(), r.mirror.Get(namespacePrefix+ns.String())
	compiled, exists := c.namespaces[namespacePrefix+ns.String()]
	isCurrent := compiled.version == reg.Version || (!exists && len(reg.Value) == 0)
	if isCurrent && c.level == r.cfg.Cluster.Level() {
		return c
	}
	return r.freshCatalog()
}

func (r *Ruler) keepCompiling(ctx context.Context) {
	for {
		select {
		case <-r.compileNow:
			r.freshCatalog()
		case <-ctx.Done():
			return
		}
	}
}

func (r *Ruler) compile(old *catalog) *catalog {
	c := &catalog{namespaces: map[string]compiledNamespace{}, groups: map[ruleset.Key]*ruleset.Group{}, tenants: map[string]tenantRules{}}
	c.level = r.cfg.Cluster.Level()
	if c.level != old.level {
		old = &catalog{level: c.level}
	}
	byTenant := map[string][]*ruleset.Group{}
	for _, reg := range r.mirror.List(namespacePrefix) {
		compiled := old.namespaces[reg.Key]
		if compiled.version != reg.Version {
			if r.contain(func() { compiled = r.compileNamespace(reg, old) }) != nil {
				compiled = compiledNamespace{version: reg.Version, unreadable: true}
			}
		}
		c.namespaces[reg.Key] = compiled
		for _, g := range compiled.groups {
			c.groups[g.Key] = g
			c.oldest = min(cmp.Or(c.oldest, compiled.oldest), compiled.oldest)
			byTenant[g.Key.Namespace.Tenant] = append(byTenant[g.Key.Namespace.Tenant], g)
		}
	}
	for id, groups := range byTenant {
		rules := newTenantRules(groups)
		rules.replaced = sync.OnceValue(func() map[string][]*ruleset.Group { return r.recordersOf(id, c.level) })
		c.tenants[id] = rules
	}
	c.edited = r.editedGroups(old, c)
	return c
}

func (r *Ruler) compileNamespace(reg register.Register, old *catalog) compiledNamespace {
	compiled := compiledNamespace{version: reg.Version}
	ns := ruleset.ParseKey(strings.TrimPrefix(reg.Key, namespacePrefix)).Namespace
	var stored []storedGroup
	err := decode(reg.Value, &stored)
	if err == nil {
		err = ruleset.CheckSize(specsOf(stored)) // An earlier release did not.
	}
	if err != nil {
		r.cfg.Logger.Error("cannot read a namespace of rules; load it again", "namespace", ns.Name, "err", err)
		compiled.unreadable = true
		return compiled
	}
	for _, s := range stored {
		g := old.groups[ruleset.Key{Namespace: ns, Name: s.Name}]
		if g == nil || g.Since != s.Since || !sameSpec(g.Spec, s.GroupSpec) {
			g = r.compileGroup(ns, s.At(old.level), s.Since)
			g.Added = s.Added
		}
		compiled.groups = append(compiled.groups, g)
		compiled.oldest = min(cmp.Or(compiled.oldest, s.Added), s.Added)
	}
	return compiled
}

func newTenantRules(groups []*ruleset.Group) tenantRules {
	slices.SortFunc(groups, func(a, b *ruleset.Group) int {
		return cmp.Or(cmp.Compare(a.Key.Namespace.Name, b.Key.Namespace.Name), cmp.Compare(a.Key.Name, b.Key.Name))
	})
	t := tenantRules{groups: groups, index: ruleset.NewIndex(groups), alerts: map[string][]*ruleset.Rule{}}
	for _, rule := range t.index.Alerting() {
		t.alerts[rule.Name] = append(t.alerts[rule.Name], rule)
	}
	return t
}

func sameSpec(a, b ruleset.GroupSpec) bool { return bytes.Equal(encode(a), encode(b)) }

// Namespaces returns some tenants' groups by namespace, in the order of their files. It has every edit that was
// acknowledged before the call.
func (r *Ruler) Namespaces(ctx context.Context, tenants tenant.Scope) (map[ruleset.Namespace][]ruleset.GroupSpec, error) {
	if err := r.sync(ctx); err != nil {
		return nil, err
	}
	found := map[ruleset.Namespace][]ruleset.GroupSpec{}
	for _, compiled := range r.freshCatalog().namespaces {
		for _, g := range compiled.groups {
			if ns := g.Key.Namespace; tenants.Has(tenant.ID(ns.Tenant)) {
				found[ns] = append(found[ns], g.Spec)
			}
		}
	}
	return found, nil
}

// Edit replaces a namespace's groups with what change makes of them, and returns once that is durable. No groups delete the
// namespace. If another edit comes between, change is called again.
func (r *Ruler) Edit(ctx context.Context, ns ruleset.Namespace, change func([]ruleset.GroupSpec) ([]ruleset.GroupSpec, error)) error {
	return r.edit(ctx, ns, change, r.reserve)
}

// Restore is Edit for an operator's restore, which may pass the tenant's limit: the backup's cluster may have had none.
func (r *Ruler) Restore(ctx context.Context, ns ruleset.Namespace, change func([]ruleset.GroupSpec) ([]ruleset.GroupSpec, error)) error {
	return r.edit(ctx, ns, change, func(ns ruleset.Namespace, _, after rulesSize) (func(), error) {
		return r.reserve(ns, after, after) // as rules that the tenant had already
	})
}

type reserver func(ns ruleset.Namespace, before, after rulesSize) (release func(), _ error)

func (r *Ruler) edit(ctx context.Context, ns ruleset.Namespace, change func([]ruleset.GroupSpec) ([]ruleset.GroupSpec, error), reserve reserver) error {
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	for {
		err := r.tryEdit(ctx, ns, change, reserve)
		if !errors.Is(err, mirror.ErrLost) {
			return err
		}
	}
}

func (r *Ruler) tryEdit(ctx context.Context, ns ruleset.Namespace, change func([]ruleset.GroupSpec) ([]ruleset.GroupSpec, error), reserve reserver) error {
	if err := r.sync(ctx); err != nil {
		return err
	}
	key := namespacePrefix + ns.String()
	reg := r.mirror.Get(key)
	var old []storedGroup
	err := decode(reg.Value, &old)
	if errors.Is(err, wire.ErrVersion) {
		return fault.Refused("this gateway must be upgraded before it can edit the namespace: %w", err)
	}
	if err != nil { // It has been logged, and a new load is the cure.
		old = nil
	}
	specs, err := change(specsOf(old))
	if err != nil {
		if committed, _ := r.mirror.Committed(key); committed.Version < reg.Version {
			return fault.Refused("the last edit of this namespace has not committed; retry shortly")
		}
		return err
	}
	if err := ruleset.CheckSize(specs); err != nil {
		return err
	}
	release, err := reserve(ns, sizeOf(specsOf(old)), sizeOf(specs))
	if err != nil {
		return err
	}
	defer release()
	now := r.Now()
	next := editedAt(now.UnixMilli(), old, specs)
	if err := r.storeReplaced(ctx, ns, old, next, now); err != nil {
		return fmt.Errorf("storing the rules: %w", err)
	}
	var value []byte
	if len(next) > 0 {
		value = encode(next)
	}
	// An edit that changes nothing is written too, since what the mirror has read may not have committed.
	_, err = r.mirror.Put(ctx, key, reg.Version, value, now)
	if fault.KindOf(err) == fault.KindLimit {
		return fault.Invalid("split the namespace: %v", err)
	}
	if err != nil {
		return fmt.Errorf("storing the rules: %w", err)
	}
	return nil
}

func specsOf(stored []storedGroup) []ruleset.GroupSpec {
	specs := make([]ruleset.GroupSpec, len(stored))
	for i, g := range stored {
		specs[i] = g.GroupSpec
	}
	return specs
}

// editedAt returns a namespace after an edit. A group that has changed gets a new Since, which names its text.
func editedAt(now int64, old []storedGroup, specs []ruleset.GroupSpec) []storedGroup {
	byName := map[string]storedGroup{}
	for _, g := range old {
		byName[g.Name] = g
	}
	stored := make([]storedGroup, len(specs))
	for i, spec := range specs {
		stored[i] = byName[spec.Name]
		if !sameSpec(stored[i].GroupSpec, spec) {
			since := now
			if lead := stored[i].Since - now; 0 <= lead && lead < clockSlack { // The last editor's clock was a little ahead.
				since += lead + 1
			}
			stored[i] = storedGroup{GroupSpec: spec, Since: since, Added: cmp.Or(stored[i].Added, now)}
		}
	}
	return stored
}
