// Package quota decides which new series a node lets in as it nears its series limit. It has no I/O.
//
// Below the limit all get in. Above it a group, which is one metric of one job, may keep the size that it had when the node
// was last comfortably below the limit. A group that has held steady may double, because a rollout may start all its new series
// before it ends the old. Any other growth comes out of a reserve, of which one group, job, metric or tenant can take only a
// part. So whatever keeps growing is soon refused, and the rest is not.
//
// Series that have ended do not count. They take memory until they retire, so the same rule holds once more for all series, at
// a higher limit, in the tenants that churn. Above that is a ceiling, which nothing passes. All three follow the node's memory: see Room.
//
// The shards tell a Ledger of each change to their counts. No call looks at more groups than it is given, so whatever depends
// on time or on the node's total is brought up to date when a group is next used. journal/series-counts.md has the reasons.
package quota

import (
	"time"
	"unsafe"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
)

// The two measures that have a limit, as in store.Count.
const (
	counted = iota
	resident
	measures
)

func measured(c store.Count, measure int) int64 {
	if measure == counted {
		return c.Counted
	}
	return c.Resident
}

// Parts of the limit.
const (
	groupPart   = 16 // that one group may grow by. As much below the limit, the node is comfortable
	familyPart  = 8  // that one job, or one metric, may
	reservePart = 4  // that all may
	fullPart    = 64 // With less than this free, the node is full
)

// Ledger follows a node's counts. It is not safe for concurrent use.
type Ledger struct {
	room     Room
	limit    int64       // room.Counted
	first    int64       // the limit of the empty node, which stands for its memory in what is saved
	total    store.Count // with the series that are admitted and not yet applied
	groups   map[store.Group]*group
	tenants  map[uint32]store.Count // by store.Group.Tenant
	reserves [measures]reserve
	roomyAt  time.Time // when the node was last seen not to be full, by either measure
	refusals map[key]refusal
	untold   untold
	backlogs [2]backlog // since the last review ended, and of the period before
	reviews  int        // that have ended since ignoresLate was last true
	visits   int64      // of groups, which tests count
}

// group is what a Ledger knows of a store.Group.
type group struct {
	store.Count
	claims [measures]claim
	trend
}

// New returns the Ledger of an empty node. The limit is a store.Weight.
func New(limit int64) *Ledger {
	return &Ledger{
		room: FixedRoom(limit), limit: limit, first: limit,
		groups: map[store.Group]*group{}, tenants: map[uint32]store.Count{}, refusals: map[key]refusal{}, backlogs: [2]backlog{{}, {}},
	}
}

// Room returns the present limits.
func (l *Ledger) Room() Room { return l.room }

// SetRoom changes the limits.
func (l *Ledger) SetRoom(room Room) {
	l.room = room
	l.limit = room.Counted
	if l.ignoresLate() {
		l.reviews = 0
	}
	for m := range measures {
		l.followTotal(m)
	}
}

// followTotal opens or closes a reserve.
func (l *Ledger) followTotal(measure int) {
	isComfortable := measured(l.total, measure) <= l.limitOf(measure)-l.limit/groupPart
	l.reserves[measure].setOpen(!isComfortable, l.limit/familyPart)
}

// Bytes returns about how much memory the Ledger takes. A runaway can give each series a group of its own.
func (l *Ledger) Bytes() int64 {
	return int64(len(l.groups)) * (int64(unsafe.Sizeof(group{})) + store.MapBytes[store.Group, *group]())
}

// Total returns the weight of the node's series, and of those that are admitted and not yet applied.
func (l *Ledger) Total() store.Count { return l.total }

func (l *Ledger) limitOf(measure int) int64 {
	if measure == counted {
		return l.room.Counted
	}
	return l.room.Resident
}

func (l *Ledger) hasRoom(measure int) bool {
	return measured(l.total, measure) < l.limitOf(measure)-l.limit/fullPart
}

// Count takes what senders and time have changed on a shard.
func (l *Ledger) Count(changes []store.Change, now time.Time) {
	for _, c := range changes {
		l.change(c, false, now)
	}
}

// Inherit takes the series that come or go with a copy of a shard, or while that catches up. They are no growth.
func (l *Ledger) Inherit(changes []store.Change, now time.Time) {
	for _, c := range changes {
		l.change(c, true, now)
		l.noteInherited(c.Group)
	}
	l.suspectFiller()
}

// visit returns a group as it is now. One that has no series is not in l.groups.
func (l *Ledger) visit(id store.Group, now time.Time) *group {
	l.visits++
	if l.hasRoom(counted) && l.hasRoom(resident) {
		l.roomyAt = now
	}
	g := l.groups[id]
	if g == nil {
		g = &group{trend: trend{seenAt: now, grewAt: now}}
	}
	if l.wasRefused(key(id), now) {
		g.distrust()
	} else {
		g.settle(l.roomyAt)
	}
	if l.untold.distrusts(id) {
		g.distrust()
	}
	for m := range measures {
		l.reserves[m].renew(&g.claims[m], measured(g.Count, m), g.Resident)
	}
	return g
}

func (l *Ledger) change(c store.Change, isInherited bool, now time.Time) {
	l.add(l.visit(c.Group, now), c, isInherited, now)
}

// add changes a group that has just been visited.
func (l *Ledger) add(g *group, c store.Change, isInherited bool, now time.Time) {
	wasEmpty := g.Count == store.Count{}
	g.Count = g.Plus(c.Count, 1)
	l.total = l.total.Plus(c.Count, 1)
	if l.ignoresLate() {
		l.reviews = 0
	}
	l.addToTenant(c)
	if isInherited {
		g.inherit(c.Count)
	} else {
		g.follow(c, now)
	}
	for m := range measures {
		r, claim := &l.reserves[m], &g.claims[m]
		l.followTotal(m)
		claim.period = r.period // If this change has opened the reserve, it is the first to take from it.
		if isInherited {
			claim.base = max(claim.base+measured(c.Count, m), 0)
			r.hasInherited = true
		}
		l.charge(m, c.Group, g, c.Born && !isInherited)
	}
	switch isEmpty := g.Count == (store.Count{}); {
	case wasEmpty && !isEmpty:
		l.groups[c.Group] = g
	case isEmpty && !wasEmpty:
		delete(l.groups, c.Group)
	}
}

func (l *Ledger) addToTenant(c store.Change) {
	id := c.Group.Tenant()
	count := l.tenants[id].Plus(c.Count, 1)
	l.tenants[id] = count
	if count == (store.Count{}) {
		delete(l.tenants, id)
	}
}

// Ask is a new series that asks to get in.
type Ask struct {
	Group  store.Group
	Weight int64
	Span   batch.Span
	Need   store.Need // any but the two of streams stands for store.NeedsSeries
	// Backups is the strictest answer of the other nodes that would store the series.
	Backups Ceiling
}

// Reservation counts admitted series until their shard does.
type Reservation []store.Change

// Admit returns why each series is refused, or 0. The caller must Release the reservation when their entry is applied or dropped.
func (l *Ledger) Admit(asks []Ask, now time.Time) (causes []batch.Cause, reserved Reservation) {
	causes = make([]batch.Cause, len(asks))
	for i, ask := range asks {
		g := l.visit(ask.Group, now)
		if ask.Need == store.NeedsStream || ask.Need == store.NeedsSpareStream {
			causes[i] = l.judgeStream(ask, g, now)
			continue
		}
		c := store.Change{Group: ask.Group, Count: store.Count{Resident: ask.Weight}}
		if ask.Span.Historical(now) {
			causes[i] = l.judgeHistory(ask)
		} else {
			causes[i] = l.judge(ask, g, now)
			c.Counted = ask.Weight
			c.Newborn = ask.Weight
			if ask.isBehind(now) {
				c.Overdue = ask.Weight
			}
			c.Born = true
		}
		if causes[i] != 0 {
			continue
		}
		l.add(g, c, false, now)
		if last := len(reserved) - 1; last >= 0 && reserved[last].Group == c.Group && reserved[last].Born == c.Born {
			reserved[last].Count = reserved[last].Plus(c.Count, 1)
		} else {
			reserved = append(reserved, c)
		}
	}
	return causes, reserved
}

// Release takes a reservation out of the counts.
func (l *Ledger) Release(reserved Reservation, now time.Time) {
	for _, c := range reserved {
		l.change(store.Change{Group: c.Group, Count: store.Count{}.Plus(c.Count, -1)}, false, now)
	}
}

// judgeHistory is for a series that ended long ago. It gets none of the reserve, and leaves room for rollouts.
func (l *Ledger) judgeHistory(ask Ask) batch.Cause {
	isFull := l.Ceiling(ask.Weight).Or(ask.Backups) != Ceiling{}
	if isFull || l.total.Resident+ask.Weight > l.room.Resident/4*3 {
		return batch.Crowded
	}
	return 0
}

func (l *Ledger) judge(ask Ask, g *group, now time.Time) (cause batch.Cause) {
	for m := range measures {
		switch {
		case l.totalFor(m, ask, now)+ask.Weight <= l.limitOf(m):
		case measured(g.Count, m)+ask.Weight <= g.allowance(m):
		case m == resident && !l.isChurning(ask.Group.Tenant()):
		case l.reserveHasRoom(m, ask, g, now):
		case l.mayWait(m, ask, now):
			cause = batch.Crowded
		default:
			l.noteRefusal(m, ask, g, now)
			return batch.SeriesLimit
		}
	}
	if cause != 0 {
		return cause
	}
	return l.judgeCeiling(ask, g, now)
}

// isChurning reports whether a tenant's ended series take more than their part. If no tenant's did, all would fit below
// Room.Resident. So only such a tenant is held to that limit, and its churn costs the others nothing.
func (l *Ledger) isChurning(tenant uint32) bool {
	c := l.tenants[tenant]
	return c.Resident-c.Counted > c.Counted/3+l.limit/fullPart
}

// allowance is the size that a group may have without the reserve.
func (g *group) allowance(measure int) int64 { return max(g.claims[measure].base, 2*g.steadySize()) }
