package gather

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// maxUnionValues keeps a union's alternatives few enough for a matcher to treat them as a set.
const maxUnionValues = 200

// A selection is the filter by which a read picks groups of a summary.
type selection []*labels.Matcher

func selectionOf(summary, read *leaf.Leaf) selection {
	filter, _ := summary.Serves(read)
	return filter
}

// form is the same for selections that differ only in the values of their equalities.
func (s selection) form() string {
	var b strings.Builder
	for _, m := range s {
		if m.Type == labels.MatchEqual {
			m = &labels.Matcher{Name: m.Name}
		}
		b.WriteString(m.String())
	}
	return b.String()
}

func (s selection) matches(lset labels.Labels) bool {
	return !slices.ContainsFunc(s, func(m *labels.Matcher) bool { return !m.Matches(lset.Get(m.Name)) })
}

type unionKey struct {
	grid, cover leaf.Grid
	form        string
}

// A union is one read that holds the groups of many selections of one form. It changes only until its round is done.
type union struct {
	unionKey
	first  selection
	values []map[string]struct{} // for each equality of first
	widest int                   // the equality with the most values, or -1

	answer  *Answer
	table   *partial.Table
	byValue map[string][]int // the table's groups, by the label of widest
}

func newUnion(key unionKey, first selection) *union {
	u := &union{unionKey: key, first: first, values: make([]map[string]struct{}, len(first)), widest: -1}
	for i, m := range first {
		if m.Type == labels.MatchEqual {
			u.values[i], u.widest = map[string]struct{}{}, i
		}
	}
	return u
}

func (u *union) full() bool { return u.widest >= 0 && len(u.values[u.widest]) >= maxUnionValues }

func (u *union) add(s selection) {
	for i, values := range u.values {
		if values == nil {
			continue
		}
		values[s[i].Value] = struct{}{}
		if len(values) > len(u.values[u.widest]) {
			u.widest = i
		}
	}
}

// leaf returns the summary's leaf, narrowed to groups that include all those of the selections.
func (u *union) leaf(summary *leaf.Leaf) (*leaf.Leaf, error) {
	l := *summary
	l.Matchers = slices.Clone(l.Matchers)
	for i, m := range u.first {
		if len(u.values[i]) > 1 {
			var err error
			if m, err = pattern.OneOf(m.Name, slices.Sorted(maps.Keys(u.values[i]))); err != nil {
				return nil, err
			}
		}
		l.Matchers = append(l.Matchers, m)
	}
	return leaf.New(l), nil
}

// fill keeps the outcome of the read. The table is nil if no steps were wanted.
func (u *union) fill(a *Answer, t *partial.Table) {
	u.answer = a
	u.table = t
	u.byValue = map[string][]int{}
	for i := 0; t != nil && i < t.Len(); i++ {
		value := ""
		if u.widest >= 0 {
			value = t.Labels(i).Get(u.first[u.widest].Name)
		}
		u.byValue[value] = append(u.byValue[value], i)
	}
}

// foldInto adds the groups of one selection to dst, and returns how many there were.
func (u *union) foldInto(dst *partial.Table, s selection) (picked int64) {
	value := ""
	if u.widest >= 0 {
		value = s[u.widest].Value
	}
	if u.table != nil {
		dst.NoteKind(u.table.Kind())
	}
	for _, i := range u.byValue[value] {
		if lset := u.table.Labels(i); s.matches(lset) {
			dst.Fold(dst.Group(dst.Leaf().GroupLabels(lset)), u.table, i)
			picked++
		}
	}
	return picked
}
