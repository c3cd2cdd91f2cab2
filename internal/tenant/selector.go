package tenant

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pattern"
)

// A selector that does not list its metrics gets a boundary: a matcher that accepts exactly one tenant's stored names.
// It is __name__=~"__tenant__/shop/.*" for the tenant shop, and __name__!~"__tenant__/.*" for the default tenant.

var defaultBoundary = boundary(labels.MatchNotRegexp, reserved)

// Boundary returns the matcher that selects all the tenant's stored series.
func (id ID) Boundary() *labels.Matcher {
	if id == Default {
		return defaultBoundary
	}
	return boundary(labels.MatchRegexp, id.prefix())
}

func boundary(kind labels.MatchType, prefix string) *labels.Matcher {
	m, err := pattern.NewMatcher(kind, model.MetricNameLabel, regexp.QuoteMeta(prefix)+".*")
	if err != nil {
		panic(err) // Tenants' names are ASCII.
	}
	return m
}

// BoundaryOf reports whether a matcher is some tenant's Boundary.
func BoundaryOf(m *labels.Matcher) (ID, bool) {
	if m.Name != model.MetricNameLabel {
		return Default, false
	}
	if m.Type == defaultBoundary.Type {
		return Default, m.Value == defaultBoundary.Value
	}
	id, rest := splitPattern(m.Value)
	return id, m.Type == labels.MatchRegexp && id != Default && rest == ".*"
}

// splitPattern is Split for a regular expression.
func splitPattern(expr string) (_ ID, rest string) {
	quoted, rest := Split(expr)
	name := strings.ReplaceAll(string(quoted), `\`, "")
	if regexp.QuoteMeta(name) != string(quoted) {
		return Default, expr
	}
	return ID(name), rest
}

// Select returns the selector of exactly those stored series of the tenant which, as the tenant wrote them, match ms.
// It leaves ms alone. Its errors are of fault.KindLimit.
func (id ID) Select(ms []*labels.Matcher) ([]*labels.Matcher, error) {
	stored := slices.Clip(ms)
	if id != Default {
		stored = slices.Clone(ms)
		for i, m := range ms {
			if m.Name != model.MetricNameLabel {
				continue
			}
			var err error
			if stored[i], err = id.matchStored(m); err != nil {
				return nil, fault.Limit("the regular expression on __name__ is too complex: %.200v", err)
			}
		}
	}
	if slices.ContainsFunc(stored, id.listsOwnMetrics) && (id != Default || isPlainlyDefault(stored)) {
		return stored, nil
	}
	return append(stored, id.Boundary()), nil
}

// isPlainlyDefault reports whether a selector can pass for no other tenant's, even once a leaf has simplified its matchers.
func isPlainlyDefault(ms []*labels.Matcher) bool {
	return !slices.ContainsFunc(ms, func(m *labels.Matcher) bool {
		return m.Name == model.MetricNameLabel && (IsReserved(m.Value) || slices.ContainsFunc(m.SetMatches(), IsReserved))
	})
}

var errNotPlain = errors.New("its choices begin with a letter in one case and in either, as A[bc]|[Aa]d do, or it has dozens of classes like \\pL")

func (id ID) matchStored(m *labels.Matcher) (*labels.Matcher, error) {
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
		return labels.NewMatcher(m.Type, m.Name, id.prefix()+m.Value)
	}
	if !pattern.IsPlain(m.Value) {
		return nil, errNotPlain
	}
	expr, err := withoutStartAnchors(m.Value)
	if err != nil {
		return nil, err
	}
	stored := regexp.QuoteMeta(id.prefix()) + "(?:" + expr + ")"
	if !pattern.IsPlain(stored) {
		return nil, errNotPlain
	}
	return pattern.NewMatcher(m.Type, m.Name, stored)
}

// listsOwnMetrics reports whether a matcher accepts only some stored names that it lists, all of which are the tenant's.
func (id ID) listsOwnMetrics(m *labels.Matcher) bool {
	isForeign := func(stored string) bool { return OfMetric(stored) != id }
	switch {
	case m.Name != model.MetricNameLabel:
		return false
	case m.Type == labels.MatchEqual:
		return !isForeign(m.Value)
	case m.Type == labels.MatchRegexp:
		listed := m.SetMatches()
		return len(listed) > 0 && !slices.ContainsFunc(listed, isForeign)
	}
	return false
}

// OfSelector returns the tenant whose Select has made a selector. The matchers need not be compiled.
func OfSelector(stored []*labels.Matcher) ID {
	owner := Default
	for _, m := range stored {
		if m.Name != model.MetricNameLabel {
			continue
		}
		switch m.Type {
		case labels.MatchEqual:
			owner = cmp.Or(owner, OfMetric(m.Value))
		case labels.MatchRegexp:
			id, _ := splitPattern(m.Value)
			owner = cmp.Or(owner, id)
		default:
			if _, isBoundary := BoundaryOf(m); isBoundary {
				return Default
			}
		}
	}
	return owner
}

// Within reports whether any selector, from Select or not, is sure to select only one tenant's series.
func Within(stored []*labels.Matcher) (ID, bool) {
	id := OfSelector(stored)
	return id, slices.ContainsFunc(stored, func(m *labels.Matcher) bool {
		owner, isBoundary := BoundaryOf(m)
		return (isBoundary && owner == id) || id.listsOwnMetrics(m)
	})
}

// ShowSelector undoes Select, for printing. The matchers that it returns are not compiled.
func ShowSelector(stored []*labels.Matcher) []*labels.Matcher {
	owner := OfSelector(stored)
	shown := make([]*labels.Matcher, 0, len(stored))
	for _, m := range stored {
		if id, isBoundary := BoundaryOf(m); isBoundary && id == owner {
			continue
		}
		if owner != Default && m.Name == model.MetricNameLabel {
			m = &labels.Matcher{Type: m.Type, Name: m.Name, Value: owner.showValue(m)}
		}
		shown = append(shown, m)
	}
	return shown
}

func (id ID) showValue(m *labels.Matcher) string {
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
		return strings.TrimPrefix(m.Value, id.prefix())
	}
	_, group := splitPattern(m.Value)
	return strings.TrimSuffix(strings.TrimPrefix(group, "(?:"), ")")
}
