package tenant

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
)

// A Scope is the tenants that a request is for: one, several or all. Equal scopes are equal strings, so a Scope can be part of
// a key or a message. The zero value is the default tenant.
//
// One tenant's is its ID. That of several is their sorted names with "|" between them, and "=" before the default tenant's.
type Scope string

// All is an operator's scope, as for a backup. In it every metric has its stored name.
const All Scope = "/"

// MaxSeveral bounds the tenants that one request may name.
const MaxSeveral = 100

// OriginalLabel takes, in a read of several tenants, a Label that a series has itself.
const OriginalLabel = original + Label

const original = "original_"

// isDisplaced reports whether a name is Label, after "original_" any number of times.
func isDisplaced(name string) bool {
	for name != Label {
		rest, found := strings.CutPrefix(name, original)
		if !found {
			return false
		}
		name = rest
	}
	return true
}

// Displaced returns the name that a series' own label has beside a Label that is added. No two get the same.
func Displaced(name string) string {
	if isDisplaced(name) {
		return original + name
	}
	return name
}

// Displace returns a builder of a series whose labels have made way for a Label.
func Displace(lset labels.Labels) *labels.Builder { return renamed(lset, Displaced) }

// renamed drops the labels whose new name is empty.
func renamed(lset labels.Labels, rename func(string) string) *labels.Builder {
	b := labels.NewBuilder(lset)
	lset.Range(func(l labels.Label) {
		if rename(l.Name) != l.Name {
			b.Del(l.Name)
		}
	})
	lset.Range(func(l labels.Label) {
		if name := rename(l.Name); name != l.Name && name != "" {
			b.Set(name, l.Value)
		}
	})
	return b
}

// ErrSeveral refuses a request that is for more than one tenant.
var ErrSeveral = fault.Invalid("this request must be for one tenant: name just one in X-Scope-OrgID")

// Scope returns the scope of the tenant alone.
func (id ID) Scope() Scope { return Scope(id) }

// ScopeOf returns the scope of one or more names that CheckName has accepted.
func ScopeOf(names []string, defaultName string) Scope {
	if len(names) > 1 {
		names = slices.Compact(slices.Sorted(slices.Values(names)))
	}
	if len(names) == 1 {
		return Named(names[0], defaultName).Scope()
	}
	if i := slices.Index(names, defaultName); i >= 0 {
		names[i] = "=" + defaultName
	}
	return Scope(strings.Join(names, "|"))
}

// IsSeveral reports whether the scope lists several tenants, so that its series have a Label.
func (s Scope) IsSeveral() bool { return strings.Contains(string(s), "|") }

// One returns the scope's only tenant, or ErrSeveral.
func (s Scope) One() (ID, error) {
	if s == All || s.IsSeveral() {
		return Default, ErrSeveral
	}
	return ID(s), nil
}

// members yields each tenant, and in a scope of several its name. The scope must not be All.
func (s Scope) members(yield func(ID, string) bool) {
	for item := range strings.SplitSeq(string(s), "|") {
		name, isDefault := strings.CutPrefix(item, "=")
		id := ID(name)
		if isDefault {
			id = Default
		}
		if !yield(id, name) {
			return
		}
	}
}

// IDs returns the tenants that the scope lists. All lists none.
func (s Scope) IDs() (ids []ID) {
	if s == All {
		return nil
	}
	for id := range s.members {
		ids = append(ids, id)
	}
	return ids
}

// NameOf returns a tenant's value of Label in a scope of several, or "" if it is not among them.
func (s Scope) NameOf(id ID) string {
	for member, name := range s.members {
		if member == id {
			return name
		}
	}
	return ""
}

// Has reports whether the scope includes a tenant.
func (s Scope) Has(id ID) bool {
	return s == All || s == id.Scope() || (s.IsSeveral() && s.NameOf(id) != "")
}

// Covers reports whether the scope includes every tenant of another.
func (s Scope) Covers(other Scope) bool {
	if other == All {
		return s == All
	}
	return !slices.ContainsFunc(other.IDs(), func(id ID) bool { return !s.Has(id) })
}

// Names returns those of a scope of several that a selector's matchers on Label allow.
func (s Scope) Names(ms []*labels.Matcher) (names []string) {
	for _, name := range s.members {
		if allows(ms, name) {
			names = append(names, name)
		}
	}
	return names
}

func allows(ms []*labels.Matcher, name string) bool {
	return !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return m.Name == Label && !m.Matches(name) })
}

// Select returns one selector of stored series for each tenant that ms allows. If it allows none, one selects nothing.
func (s Scope) Select(ms []*labels.Matcher) ([][]*labels.Matcher, error) {
	if s == All {
		return [][]*labels.Matcher{ms}, nil
	}
	if !s.IsSeveral() {
		stored, err := ID(s).Select(ms)
		return [][]*labels.Matcher{stored}, err
	}
	var own []*labels.Matcher
	for _, m := range ms {
		if name := s.StoredLabel(m.Name); name != "" {
			renamed := *m
			renamed.Name = name
			own = append(own, &renamed)
		}
	}
	var selectors [][]*labels.Matcher
	for id, name := range s.members {
		if !allows(ms, name) {
			continue
		}
		stored, err := id.Select(own)
		if err != nil {
			return nil, err
		}
		selectors = append(selectors, stored)
	}
	if selectors == nil {
		return [][]*labels.Matcher{s.Nothing()}, nil
	}
	return selectors, nil
}

// Nothing returns a selector of no series, which belongs to one of a scope of several.
func (s Scope) Nothing() []*labels.Matcher {
	var owner ID
	for owner = range s.members {
		break
	}
	unnamed := &labels.Matcher{Type: labels.MatchEqual, Name: model.MetricNameLabel, Value: owner.prefix()}
	return []*labels.Matcher{unnamed, owner.Boundary()}
}

// SelectAny is Select for a union of selectors. No selector stands for all series.
func (s Scope) SelectAny(selectors [][]*labels.Matcher) (all [][]*labels.Matcher, _ error) {
	if len(selectors) == 0 {
		return s.Select(nil)
	}
	for _, ms := range selectors {
		stored, err := s.Select(ms)
		if err != nil {
			return nil, err
		}
		all = append(all, stored...)
	}
	return all, nil
}

// StoredLabel returns the stored label that the scope shows under a name, or "" if Show adds that label.
func (s Scope) StoredLabel(name string) string {
	switch {
	case name == Label && s.IsSeveral():
		return ""
	case isDisplaced(name) && s.IsSeveral():
		return strings.TrimPrefix(name, original)
	}
	return name
}

// Show returns a stored series as a request of the scope sees it.
func (s Scope) Show(stored labels.Labels) labels.Labels {
	return s.ShowGroup(OfSeries(stored), stored, true)
}

// ShowGroup is Show for some labels of a tenant's series. byTenant says whether Label is among them.
func (s Scope) ShowGroup(id ID, stored labels.Labels, byTenant bool) labels.Labels {
	if s.ShowsStored() {
		return stored
	}
	metric := strings.TrimPrefix(stored.Get(model.MetricNameLabel), id.prefix())
	if !s.IsSeveral() {
		return withName(stored, metric)
	}
	b := Displace(stored).Set(model.MetricNameLabel, metric)
	if byTenant {
		b.Set(Label, s.NameOf(id))
	}
	return b.Labels()
}

// Store is the inverse of Show. It fails for a series that no tenant of the scope can have.
func (s Scope) Store(shown labels.Labels) (labels.Labels, error) {
	if s == All {
		_, err := s.StoredName(shown.Get(model.MetricNameLabel))
		return shown, err
	}
	if !s.IsSeveral() {
		return ID(s).Store(shown)
	}
	for id, name := range s.members {
		if name == shown.Get(Label) {
			return id.Store(renamed(shown, s.StoredLabel).Labels())
		}
	}
	return shown, ErrSeveral
}

// StoredName is Store for the name of a metric.
func (s Scope) StoredName(shown string) (string, error) {
	if s != All {
		id, err := s.One()
		if err != nil {
			return "", err
		}
		return id.StoredName(shown)
	}
	id, metric := Split(shown)
	if id != Default && (metric == "" || CheckName(string(id)) != nil) {
		return "", ErrReserved
	}
	return id.StoredName(metric)
}

// OfBackup returns the scope whose names a backup has. That of several tenants keeps them apart by their stored names.
func (s Scope) OfBackup() Scope {
	if s.IsSeveral() {
		return All
	}
	return s
}

// ShowsStored reports whether Show changes nothing.
func (s Scope) ShowsStored() bool { return s == Default.Scope() || s == All }

// ShowMetric is Show for a name.
func (s Scope) ShowMetric(stored string) string {
	if s.ShowsStored() {
		return stored
	}
	return Metric(stored)
}

type scopeKey struct{}

// With returns a context whose reads and writes are for a scope.
func With(ctx context.Context, s Scope) context.Context { return context.WithValue(ctx, scopeKey{}, s) }

type expiredKey struct{}

// WithExpired returns a context whose reads also see the samples that a tenant's retention hides, as deletions and backups do.
func WithExpired(ctx context.Context) context.Context {
	return context.WithValue(ctx, expiredKey{}, true)
}

// SeesExpired reports whether a context comes from WithExpired.
func SeesExpired(ctx context.Context) bool { return ctx.Value(expiredKey{}) != nil }

var errNoScope = errors.New("internal error: the request has no tenant")

// Of returns the scope that With has put in a context. It fails if there is none, so code that forgets the tenant reaches no data.
func Of(ctx context.Context) (Scope, error) {
	s, ok := ctx.Value(scopeKey{}).(Scope)
	if !ok {
		return s, errNoScope
	}
	return s, nil
}

// OneOf is Of for a request that must be for one tenant.
func OneOf(ctx context.Context) (ID, error) {
	s, err := Of(ctx)
	if err != nil {
		return Default, err
	}
	return s.One()
}

// A Source finds the scope of a request. A gateway's is Of.
type Source func(context.Context) (Scope, error)

// Of takes a context with no scope for the default tenant's if src is nil, which suits a part that runs outside a gateway.
func (src Source) Of(ctx context.Context) (Scope, error) {
	if src != nil {
		return src(ctx)
	}
	s, _ := Of(ctx)
	return s, nil
}
