package summary

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	patterns "harborline.example/tidemark/internal/pattern"
)

// fewGroups is the most that a filter tries in turn, with no index.
const fewGroups = 16

// condition is one matcher of a filter, with the values that it accepts if they are few and known.
type condition struct {
	*labels.Matcher
	listed []string
	prefix string // of all that it accepts
}

// maxListed is the most values that a condition looks up in each part. With more, it tries the part's own.
const maxListed = 256

func conditionsOf(filter []*labels.Matcher) []condition {
	conditions := make([]condition, len(filter))
	for i, m := range filter {
		c := &conditions[i]
		c.Matcher = m
		switch m.Type {
		case labels.MatchEqual:
			c.listed = []string{m.Value}
		case labels.MatchRegexp:
			o := patterns.OutlineOf(m)
			if o.Listed && !o.Negated && len(o.Values) <= maxListed {
				c.listed = o.Values
			}
			c.prefix = o.Prefix
		default:
		}
	}
	return conditions
}

// test is a condition on one part.
type test struct {
	*condition
	column *column
	// values is all that the condition accepts, once resolved is set. Until then, a condition with a prefix has its candidates there.
	values   []int32
	resolved bool
	known    accepted // of a condition that is not listed and has no prefix
	tries    int      // how many values it takes to resolve
}

func newTest(c *condition, col *column) test {
	t := test{condition: c, column: col}
	switch {
	case len(c.listed) > 0:
		for _, value := range c.listed {
			if id, ok := col.find(value); ok {
				t.values = append(t.values, id)
			}
		}
		t.resolved = true
	case c.prefix != "":
		t.values = col.withPrefix(c.prefix)
		t.tries = len(t.values)
	default:
		t.known = col.recall(c.Matcher)
		t.tries = len(col.values) - t.known.tried
	}
	return t
}

func (t *test) resolve() {
	switch {
	case t.resolved:
	case t.prefix != "":
		t.values = slices.DeleteFunc(slices.Clone(t.values), func(id int32) bool { return !t.Matches(t.column.values[id]) })
	default:
		t.values = t.column.match(t.Matcher, t.known)
	}
	t.resolved = true
}

// count returns how many groups pass a resolved test, or limit if that is less.
func (t *test) count(limit int) int {
	n := 0
	for _, id := range t.values {
		n += len(t.column.groups.Of(id))
		if n >= limit {
			return limit
		}
	}
	return n
}

// keep removes the groups that fail the test.
func (t *test) keep(groups []int32) []int32 {
	valueOf := t.column.valueOf
	if t.resolved && len(t.values) <= 4 {
		return slices.DeleteFunc(groups, func(g int32) bool { return !slices.Contains(t.values, valueOf[g]) })
	}
	type verdict struct {
		value         int32
		known, passes bool
	}
	var recent [64]verdict
	return slices.DeleteFunc(groups, func(g int32) bool {
		id := valueOf[g]
		v := &recent[id%int32(len(recent))]
		if !v.known || v.value != id {
			*v = verdict{id, true, t.Matches(t.column.values[id])}
		}
		return !v.passes
	})
}

// selectLocked returns the groups that pass the read's filter, which is not empty. It takes the groups of the narrowest condition
// from the index, and tests those against the others by the numbers of their values.
func (v *visit) selectLocked(dst []int32) []int32 {
	p := v.part
	dst = dst[:0]
	if len(p.groups) <= fewGroups {
		for g := range p.groups {
			if matches(v.filter, p.groups[g].labels) {
				dst = append(dst, int32(g))
			}
		}
		return dst
	}
	tests := make([]test, 0, 8)
	for i := range v.conditions {
		c := &v.conditions[i]
		tests = append(tests, newTest(c, p.columnLocked(c.Name)))
	}
	narrowest := v.narrowest(tests)
	for _, id := range narrowest.values {
		dst = append(dst, narrowest.column.groups.Of(id)...)
	}
	v.examined += len(dst)
	for i := range tests {
		if t := &tests[i]; t != narrowest {
			dst = t.keep(dst)
		}
	}
	return dst
}

// narrowest returns the test that the fewest groups pass, among those that are worth resolving.
func (v *visit) narrowest(tests []test) (best *test) {
	// A value costs less to try than a group, and the next read need not try it again.
	const triesPerGroup = 4
	slices.SortFunc(tests, func(a, b test) int { return cmp.Compare(a.tries, b.tries) })
	fewest := math.MaxInt
	for i := range tests {
		t := &tests[i]
		if t.tries/triesPerGroup > fewest {
			break
		}
		t.resolve()
		v.examined += t.tries
		if n := t.count(fewest); n < fewest {
			best = t
			fewest = n
		}
	}
	return best
}
