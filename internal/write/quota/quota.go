// Package quota decides which new series a node lets in as it nears its series limit. It has no I/O.
//
// Below the limit all get in. Above it, a group of series, which is one metric of one job, may keep the size that it had
// when the node was last comfortably below the limit. A group that had held steady may double, because a rollout may start
// all its new series before it ends the old. Growth beyond that comes out of a reserve, of which one group, one job, one
// metric or one tenant can take only a part. So whatever keeps growing is soon held back, and the rest is not.
//
// Series that have ended do not count. They take memory until they retire, so the same rule holds once more for all
// series, at twice the limit. journal/series-limit.md has the reasons.
//
// For example, with a limit of 1.6M series the node is comfortable up to 1.5M, and the reserve is 400k. One group can take 100k
// of the reserve, and one job or one metric 200k.
//
// A census (census.go) counts a node's series. Ledger.Update takes each new census, and Ledger.Judge decides on one new series.
package quota

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store"
)

// Parts of the limit.
const (
	groupPart   = 16 // that one group may grow by. As much below the limit, the node is comfortable
	familyPart  = 8  // that one job, or one metric, may
	reservePart = 4  // that all may
)

// Ledger follows a node's series from one Census to the next. It is not safe for concurrent use.
type Ledger struct {
	limit    int64
	latest   *SeriesCounts              // with what has been admitted since
	before   [measures]map[group]int64  // sizes when the node was last comfortable
	excess   [measures]map[group]int64  // what groups, jobs and metrics have taken of the reserve
	overlap  [measures]int64            // what steady groups have grown by, within their allowance
	taken    int64                      // at most what active series have been granted of the reserve
	byTenant [measures]map[uint32]int64 // what tenants have taken of the reserve
	shared   bool                       // some series are not the default tenant's
	steady   map[group]int64            // sizes when last seen not to grow
	refused  map[group]time.Time
	asked    map[group]int64 // the times at which late series are counted, if not their newest
	trends   map[group]trend // nil before the first Update
	shards   int             // the most that a census has had
}

// New returns a Ledger, which needs an Update before anything else. The limit is a store.Weight.
func New(limit int64) *Ledger {
	return &Ledger{limit: limit, steady: map[group]int64{}, refused: map[group]time.Time{}, asked: map[group]int64{}}
}

func (l *Ledger) limitOf(measure int) int64 { return l.limit << measure }

func (l *Ledger) comfortable(measure int) bool {
	return l.latest.total[measure] <= l.limitOf(measure)-l.limit/groupPart
}

// Update takes over a census that has all series.
func (l *Ledger) Update(c *SeriesCounts) {
	c.countLate(l.asked)
	l.latest = c
	l.learnSteady(c)
	l.shared = false
	for m := range measures {
		if l.before[m] == nil || l.comfortable(m) {
			before := make(map[group]int64, len(c.groups))
			for g, t := range c.groups {
				// The room may have come from the group's own ended series, which it is about to replace.
				before[g] = max(t.size[m], min(l.before[m][g], t.size[resident]))
			}
			l.before[m] = before
		}
		l.excess[m], l.overlap[m] = map[group]int64{}, 0
		l.byTenant[m] = map[uint32]int64{}
		for g, t := range c.groups {
			l.grow(m, g, 0, t.size[m])
		}
	}
	l.taken = min(l.granted(func(k group) bool { return k.metric == 0 }), l.granted(func(k group) bool { return k.job == 0 }))
}

// granted is the most of the reserve that the jobs, or the metrics, can have got by asking, since none takes more than it leaves.
func (l *Ledger) granted(isFamily func(group) bool) (sum int64) {
	var sizes []int64
	for k, n := range l.excess[active] {
		if isFamily(k) {
			sizes = append(sizes, n)
		}
	}
	slices.Sort(sizes)
	for _, n := range slices.Backward(sizes) {
		sum += min(n, (l.limit/reservePart-sum+1)/2)
	}
	return sum
}

// allowance is the size that a group may have without the reserve.
func (l *Ledger) allowance(measure int, g group) int64 {
	if measure == resident {
		return l.before[measure][g]
	}
	return max(l.before[measure][g], 2*l.steady[g])
}

// grow accounts for a group's growth from one size to another. What it took beyond its part, while there was room, is
// not held against its job or its metric.
func (l *Ledger) grow(measure int, g group, from, to int64) {
	within := func(start, length int64) int64 { return min(to, start+length) - max(from, start) }
	l.shared = l.shared || g.tenant() != 0
	if taken := within(l.allowance(measure, g), l.limit/groupPart); taken > 0 {
		if measure == active {
			l.taken += taken
		}
		l.byTenant[measure][g.tenant()] += taken
		for _, k := range [...]group{g, {job: g.job}, {metric: g.metric}} {
			l.excess[measure][k] += taken
		}
	}
	if measure == active {
		l.overlap[measure] += max(0, within(l.steady[g], l.steady[g]))
	}
}

// fits reports whether one measure has room for a new series.
func (l *Ledger) fits(m int, g group, weight int64) bool {
	if l.latest.total[m]+weight <= l.limitOf(m) || l.latest.groups[g].size[m]+weight <= l.allowance(m, g) {
		return true
	}
	// None takes more than it leaves, so however many grow, some is left for those that have taken less.
	used := l.latest.total[m] - l.limitOf(m) - l.overlap[m]
	if m == active { // Series that had ended can come back unasked. That is not held against the other groups.
		used = min(used, l.taken)
	}
	left := l.limit/reservePart - used
	if (l.shared || g.tenant() != 0) && min(l.byTenant[m][g.tenant()], used)+weight > left { // however many jobs it has
		return false
	}
	within := func(k group, part int64) bool { return l.excess[m][k]+weight <= min(l.limit/part, left) }
	return within(g, groupPart) && within(group{job: g.job}, familyPart) && within(group{metric: g.metric}, familyPart)
}

// Admit counts a new series.
func (l *Ledger) Admit(lset labels.Labels) {
	g := groupOf(lset)
	weight := store.Weight(lset)
	for m := range measures {
		l.add(m, g, weight)
	}
}

func (l *Ledger) add(measure int, g group, weight int64) {
	t := l.latest.groups[g]
	t.size[measure] += weight
	l.latest.total[measure] += weight
	l.grow(measure, g, t.size[measure]-weight, t.size[measure])
	l.latest.groups[g] = t
}

// Refuse notes that a series was turned away.
func (l *Ledger) Refuse(lset labels.Labels) {
	if g := groupOf(lset); l.latest.groups[g].size[resident] > 0 { // or refused names could fill the memory
		l.refused[g] = l.latest.now
	}
}

// AdmitHistory counts a series that ended long ago, if there is room for it. It gets none of the reserve, and leaves
// room for rollouts.
func (l *Ledger) AdmitHistory(lset labels.Labels) bool {
	weight := store.Weight(lset)
	fits := l.latest.total[resident]+weight <= l.limit+l.limit/2
	if fits {
		l.latest.total[resident] += weight
	}
	return fits
}

// InGoodStanding reports whether a series is of a group that has series here, and has not been refused lately.
func (l *Ledger) InGoodStanding(lset labels.Labels) bool {
	g := groupOf(lset)
	_, refused := l.refused[g]
	return !refused && l.latest.groups[g].size[resident] > 0
}

// Size returns the weight of the series that count against the limit, and of those that have ended.
func (l *Ledger) Size() (counted, ended int64) {
	return l.latest.total[active], l.latest.total[resident] - l.latest.total[active]
}
