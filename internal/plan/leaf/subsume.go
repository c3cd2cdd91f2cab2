package leaf

import (
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// Marks rules out most leaves that do not serve another, with no look at either. It has bits for a leaf's matchers, and for the
// labels that it does not group by.
type Marks uint64

const groupingBits = 16

func marksOf(l *Leaf) Marks {
	var matched, grouped Marks
	for _, m := range l.Matchers {
		h := xxhash.Sum64String(m.Value) + 31*xxhash.Sum64String(m.Name) + uint64(m.Type)
		matched |= 1<<(h%(64-groupingBits)) | 1<<(h>>32%(64-groupingBits))
	}
	for _, name := range l.Grouping {
		if l.GroupsBy(name) {
			grouped |= 1 << (xxhash.Sum64String(name) % groupingBits)
		}
	}
	if l.Without || l.Op.PerSeries() { // Only such a leaf serves another.
		return matched << groupingBits
	}
	return matched<<groupingBits | (1<<groupingBits-1)&^grouped
}

// Marks returns l's.
func (l *Leaf) Marks() Marks { return l.marks }

// MayServe is false only if the leaf that has m does not serve q.
func (m Marks) MayServe(q *Leaf) bool { return m&^q.marks == 0 }

// Serves reports whether q can be answered from l's partial results. If so, q's are the groups of l that match filter,
// merged by q.GroupLabels.
func (l *Leaf) Serves(q *Leaf) (filter []*labels.Matcher, ok bool) {
	if !l.marks.MayServe(q) || l.tenant != q.tenant {
		return nil, false
	}
	if filter, ok = l.serves(q); !ok || l.TooLarge() {
		return nil, false
	}
	return filter, true
}

func (l *Leaf) serves(q *Leaf) (filter []*labels.Matcher, ok bool) {
	if l.key == q.key {
		return nil, true
	}
	if l.metric != q.metric || l.Series != q.Series || l.Reach != q.Reach || (l.approximates() && !q.Sketch) || !l.holdsStateOf(q) || !l.finerThan(q) {
		return nil, false
	}
	// Both lists are sorted: l's matchers must all be among q's, and q's others must be on labels that l keeps.
	own := l.Matchers
	for _, m := range q.Matchers {
		switch {
		case len(own) > 0 && sameMatcher(own[0], m):
			own = own[1:]
		case l.GroupsBy(m.Name) && !IsSlow(m): // A filter runs under a summary's lock.
			filter = append(filter, m)
		default:
			return nil, false
		}
	}
	if len(own) > 0 {
		return nil, false
	}
	return filter, true
}

// approximates looks at the aggregation too, since plans of release 0.1.0 set Sketch on leaves that are now exact.
func (l *Leaf) approximates() bool { return l.Sketch && (l.Op == Quantile || l.Op == Distinct) }

func (l *Leaf) holdsStateOf(q *Leaf) bool {
	switch l.Op {
	case None:
		return q.Op != Samples
	case Avg:
		return q.Op == Avg || q.Op == Sum || q.Op == Count || q.Op == Group
	case Count:
		return q.Op == Count || q.Op == Group
	case Stddev, Stdvar:
		return q.Op == Stddev || q.Op == Stdvar
	case TopK, BottomK:
		return q.Op == l.Op && math.Float64bits(q.Param) == math.Float64bits(l.Param)
	case Distinct:
		return q.Op == Distinct && slices.Equal(l.Of, q.Of)
	}
	return q.Op == l.Op
}

// finerThan reports whether every label that tells q's groups apart tells l's apart too.
func (l *Leaf) finerThan(q *Leaf) bool {
	switch {
	case l.Op.PerSeries():
		return true
	case q.Without:
		return l.Without && !slices.ContainsFunc(l.Grouping, q.GroupsBy)
	}
	return !slices.ContainsFunc(q.Grouping, func(name string) bool { return q.GroupsBy(name) && !l.GroupsBy(name) })
}

// Liftable reports whether Lift can move the matchers on a label into the grouping.
func (l *Leaf) Liftable(name string) bool {
	return name != model.MetricNameLabel && name != model.MetricTypeLabel && name != model.MetricUnitLabel && !slices.Contains(l.Of, name)
}

// Lift returns the leaf that Serves l whatever its matchers on the given Liftable labels are: it has no such matchers,
// and groups by those labels instead.
func (l *Leaf) Lift(names []string) *Leaf {
	lifted := func(name string) bool { return slices.Contains(names, name) }
	out := *l
	out.Matchers = slices.DeleteFunc(slices.Clone(l.Matchers), func(m *labels.Matcher) bool { return lifted(m.Name) })
	if l.Without {
		out.Grouping = slices.DeleteFunc(slices.Clone(l.Grouping), lifted)
	} else {
		out.Grouping = slices.Concat(l.Grouping, names)
	}
	return New(out)
}

// Fits reports whether l, which Serves q, does so by picking groups rather than by merging many: q filters on every
// label that l groups by and q does not.
func (l *Leaf) Fits(q *Leaf) bool {
	picked := func(name string) bool {
		return slices.ContainsFunc(q.Matchers, func(m *labels.Matcher) bool { return m.Name == name })
	}
	switch {
	case l.Op.PerSeries() || l.Without != q.Without:
		return q.Op.PerSeries()
	case l.Without:
		return !slices.ContainsFunc(q.Grouping, func(name string) bool { return l.GroupsBy(name) && !picked(name) })
	}
	return !slices.ContainsFunc(l.Grouping, func(name string) bool { return !q.GroupsBy(name) && !picked(name) })
}
