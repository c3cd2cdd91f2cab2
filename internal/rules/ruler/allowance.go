package ruler

import (
	"slices"
	"sync"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
)

// Every gateway holds every tenant's rules. So a tenant may have, in all its namespaces, one rule for each memoryPerRule of the
// gateway, but at least leastRules, with bytesPerRule of text on average. An edit that adds nothing is never refused.
const (
	leastRules    = 30_000
	memoryPerRule = 512 << 10
	bytesPerRule  = 2 << 10
	// The default tenant may be the whole cluster, and gets the room of so many tenants.
	defaultTenantShares = 4
)

// A rulesSize measures rules. A group with none counts as one.
type rulesSize struct{ rules, bytes int64 }

func sizeOf(groups []ruleset.GroupSpec) (size rulesSize) {
	textOf := func(m map[string]string) (bytes int) {
		for name, value := range m {
			bytes += len(name) + len(value)
		}
		return bytes
	}
	for _, g := range groups {
		rules := max(len(g.Rules), 1)
		size.add(rulesSize{int64(rules), int64(len(g.Name) + rules*textOf(g.Labels))})
		for _, r := range g.Rules {
			size.bytes += int64(len(r.Record) + len(r.Alert) + len(r.Expr) + textOf(r.Labels) + textOf(r.Annotations))
		}
	}
	return size
}

func (s *rulesSize) add(more rulesSize) {
	s.rules += more.rules
	s.bytes += more.bytes
}

// allowance is what reserve keeps. The zero value is ready.
type allowance struct {
	mu      sync.Mutex
	stored  map[string]map[string]storedSize // by tenant and register key, so that an edit need not decode the other namespaces
	pending []*pendingSize
}

type storedSize struct {
	version register.Version
	rulesSize
}

// A pendingSize is a namespace's after an edit in progress.
type pendingSize struct {
	tenant, key string
	rulesSize
}

func (r *Ruler) allowedTo(id tenant.ID) rulesSize {
	rules := max(r.cfg.Memory/memoryPerRule, leastRules)
	if id == tenant.Default {
		rules *= defaultTenantShares
	}
	return rulesSize{rules, rules * bytesPerRule}
}

// reserve refuses an edit that would take its tenant over the limit. Otherwise its size counts until release, by when the mirror
// must have the edit if it succeeded. Edits in progress on other gateways do not count.
func (r *Ruler) reserve(ns ruleset.Namespace, before, after rulesSize) (release func(), _ error) {
	a := &r.allowance
	a.mu.Lock()
	defer a.mu.Unlock()
	edit := &pendingSize{ns.Tenant, namespacePrefix + ns.String(), after}
	sizes := a.sizesLocked(ns.Tenant, r.mirror.List(namespacePrefix+ruleset.Namespace{Tenant: ns.Tenant}.String()))
	sizes[edit.key] = after
	var total rulesSize
	for _, size := range sizes {
		total.add(size)
	}
	const advice = "remove some, or give the gateways more --memory"
	allowed := r.allowedTo(tenant.ID(ns.Tenant))
	if after.rules > before.rules && total.rules > allowed.rules {
		return nil, fault.Invalid("the tenant would have %d rules, and may have %d: %s", total.rules, allowed.rules, advice)
	}
	if after.bytes > before.bytes && total.bytes > allowed.bytes {
		return nil, fault.Invalid("the tenant's rules would have over %d MiB of text: %s", allowed.bytes>>20, advice)
	}
	a.pending = append(a.pending, edit)
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.pending = slices.DeleteFunc(a.pending, func(p *pendingSize) bool { return p == edit })
	}, nil
}

// sizesLocked takes all of a tenant's namespaces. It returns by key the most that each may have once the edits in progress end.
func (a *allowance) sizesLocked(id string, namespaces []register.Register) map[string]rulesSize {
	stored, sizes := map[string]storedSize{}, map[string]rulesSize{}
	for _, reg := range namespaces {
		size := a.stored[id][reg.Key]
		if size.version != reg.Version {
			var groups []storedGroup
			_ = decode(reg.Value, &groups) // What cannot be read does not run.
			size = storedSize{reg.Version, sizeOf(specsOf(groups))}
		}
		stored[reg.Key] = size
		sizes[reg.Key] = size.rulesSize
	}
	if a.stored == nil {
		a.stored = map[string]map[string]storedSize{}
	}
	a.stored[id] = stored
	for _, p := range a.pending {
		if p.tenant == id {
			sizes[p.key] = rulesSize{max(sizes[p.key].rules, p.rules), max(sizes[p.key].bytes, p.bytes)}
		}
	}
	return sizes
}
