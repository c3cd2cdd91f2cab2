package quota

import (
	"time"

	"harborline.example/tidemark/internal/store"
)

// key names a group, or a family of groups: all those of a job, of a metric or of a tenant.
type key store.Group

func jobOf(g store.Group) key    { return key{Job: g.Job} }
func metricOf(g store.Group) key { return key{Metric: g.Metric} }
func tenantOf(g store.Group) key { return key{Job: uint64(g.Tenant())} }

func familiesOf(g store.Group) [3]key { return [...]key{jobOf(g), metricOf(g), tenantOf(g)} }

// reserve is the room above one measure's limit. It is open while the node is not comfortable, and each period of that begins
// with nothing taken.
type reserve struct {
	isOpen       bool
	period       uint32
	hasInherited bool // shards have come or gone in this period, so its shares lack what their series had taken
	families     map[key]share
	// Both sum share.born. Other primaries can let a runaway past its part, so no job or metric counts for more than familyCap.
	bornByJob, bornByMetric int64
	familyCap               int64 // a family's part when the period began. The sums would drift if it followed the limit
}

// share is what a group or a family has of the reserve.
type share struct {
	excess int64 // over each group's allowance, but no more than a group's part
	born   int64 // the part of excess that new series took. Series that come back after they had ended are never refused
}

// claim is a group's standing with one reserve.
type claim struct {
	period uint32
	base   int64 // the group's size when the period began
	share
}

func (r *reserve) setOpen(isOpen bool, familyCap int64) {
	switch {
	case isOpen && !r.isOpen:
		*r = reserve{isOpen: true, period: r.period + 1, familyCap: familyCap, families: map[key]share{}}
	case !isOpen && r.isOpen:
		*r = reserve{period: r.period}
	}
}

// renew brings a claim into the present period, before its group changes.
func (r *reserve) renew(c *claim, size, resident int64) {
	if !r.isOpen || c.period != r.period {
		// The node may be comfortable only because the group's own series have ended, and the group is about to replace them.
		*c = claim{period: r.period, base: max(size, min(c.base, resident))}
	}
}

// charge brings the shares of a group and of its families up to date with the group's size.
func (l *Ledger) charge(measure int, id store.Group, g *group, isBorn bool) {
	r, c := &l.reserves[measure], &g.claims[measure]
	if !r.isOpen {
		return
	}
	excess := min(max(measured(g.Count, measure)-g.allowance(measure), 0), l.limit/groupPart)
	more := share{excess: excess - c.excess}
	if more.excess == 0 {
		return
	}
	if isBorn || more.excess < 0 {
		more.born = max(more.excess, -c.born)
	}
	c.share = c.plus(more)
	bornMore := func(k key) int64 {
		was := r.families[k]
		is := was.plus(more)
		r.families[k] = is
		if is == (share{}) {
			delete(r.families, k)
		}
		return min(is.born, r.familyCap) - min(was.born, r.familyCap)
	}
	r.bornByJob += bornMore(jobOf(id))
	r.bornByMetric += bornMore(metricOf(id))
	bornMore(tenantOf(id))
}

func (s share) plus(o share) share { return share{s.excess + o.excess, s.born + o.born} }

// used returns how much of a reserve is gone.
func (l *Ledger) used(measure int) int64 {
	r := &l.reserves[measure]
	return min(measured(l.total, measure)-l.limitOf(measure), r.bornByJob, r.bornByMetric)
}

// hasUsedItsPart reports whether one of a series' families has no room for it. None may have more of the reserve than is left,
// so however many grow, something remains for those that have taken less.
func (l *Ledger) hasUsedItsPart(measure int, family key, ask Ask) bool {
	used := l.used(measure)
	left, excess := l.limit/reservePart-used, l.reserves[measure].families[family].excess
	if family != tenantOf(ask.Group) {
		return excess+ask.Weight > min(l.limit/familyPart, left)
	}
	isShared := l.total != l.tenants[0] || ask.Group.Tenant() != 0
	return isShared && min(excess, used)+ask.Weight > left
}

func (l *Ledger) reserveHasRoom(measure int, ask Ask, g *group, now time.Time) bool {
	// A node that starts, or is given shards, has not seen what their runaway took. Each restart would give it another part.
	isBarred := func(k key) bool { return l.reserves[measure].hasInherited && l.wasRefused(k, now) }
	excess := max(measured(g.Count, measure)-g.allowance(measure), 0)
	if excess+ask.Weight > l.limit/groupPart || isBarred(key(ask.Group)) {
		return false
	}
	for _, family := range familiesOf(ask.Group) {
		if l.hasUsedItsPart(measure, family, ask) || isBarred(family) {
			return false
		}
	}
	return true
}
