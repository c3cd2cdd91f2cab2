package pairs

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
)

// A live series lists its recent events, so that neither its own writes nor its kin's need to load them again. The lists are only a cache:
//
//   - An event that can be in no handover is listed as an outline. An outline may also stand for no event.
//   - The series of a kin that have the same events share a list.
//   - A shard's lists have a fixed room. What is listed beyond that lasts only until the end of the entry.

const (
	// The room has leastEventBytes, and eventBytesPerSeries for each series with replicas.
	leastEventBytes, eventBytesPerSeries = 32 << 10, 48
	// An entry asks for the same events several times, and so may borrow up to borrowedEventBytes.
	borrowedEventBytes = 4 << 20
	// witnessBytes is what an event or a list takes of a map.
	witnessBytes = 40
)

// eventList is the events that some live series of one kin list. They are ascending in time, and never change.
type eventList struct {
	events     []dedup.Event
	name       testimony // of all its events
	series     int
	isBorrowed bool // it had no room
}

// testimony is what events tell a kin.
type testimony struct{ kin, digest uint64 }

// all takes nil too.
func (l *eventList) all() []dedup.Event {
	if l == nil {
		return nil
	}
	return l.events
}

func (l *eventList) bytes() int64 {
	bytes := int64(unsafe.Sizeof(*l)) + witnessBytes
	for i := range l.events {
		bytes += l.events[i].Bytes() + witnessBytes
	}
	return bytes
}

// roomLeft keeps the last third for the large kin, in which each list spares many series their loads.
func (st *State) roomLeft(kin *kinList) int64 {
	room := leastEventBytes + eventBytesPerSeries*st.series
	if kin.size < largeKin {
		room -= room / 3
	}
	return room - st.eventBytes
}

// returnBorrowed ends an entry.
func (st *State) returnBorrowed() {
	for _, c := range st.borrowers {
		if l := c.kin.events; l != nil && l.isBorrowed {
			st.forgetEvents(c)
		}
	}
	st.borrowers = nil
}

// listEvents replaces those that a live series lists. It returns the times at which the listed events of its kin now tell something else.
func (st *State) listEvents(c *Choice, events []dedup.Event, listed segment.Range) (news segment.Range) {
	news = segment.NoTimes()
	old := c.kin.events
	c.kin.events = nil
	c.kin.listed = listed
	if len(events) > 0 {
		c.kin.events, news = st.holdList(c.kin.list, events)
	}
	if len(events) > 0 && c.kin.events == nil {
		c.kin.listed = c.kin.eventless()
	} else if len(events) > 0 && c.kin.events.isBorrowed {
		st.borrowers = append(st.borrowers, c)
	}
	if old != nil {
		news = news.Hull(st.releaseList(old))
	}
	return news
}

// holdList returns a kin's list of some events for one more series, or nil if there is no room. Its range is as that of listEvents.
func (st *State) holdList(kin *kinList, events []dedup.Event) (*eventList, segment.Range) {
	name := testimony{kin.key, dedup.Identify(events)}
	if l := st.eventLists[name]; l != nil {
		l.series++
		return l, segment.NoTimes()
	}
	l := &eventList{events: slices.Clone(events), name: name, series: 1}
	missing := l.bytes() - st.roomLeft(kin)
	l.isBorrowed = missing > 0
	if missing > borrowedEventBytes {
		return nil, segment.Range{MinT: events[0].T, MaxT: events[len(events)-1].T}
	}
	if st.eventLists == nil {
		st.eventLists = map[testimony]*eventList{}
		st.witnesses = map[testimony]int{}
	}
	st.eventLists[name] = l
	return l, st.countList(l, +1)
}

func (st *State) releaseList(l *eventList) segment.Range {
	l.series--
	if l.series > 0 {
		return segment.NoTimes()
	}
	news := st.countList(l, -1)
	delete(st.eventLists, l.name)
	if len(st.eventLists) == 0 { // A map never shrinks.
		st.eventLists = nil
		st.witnesses = nil
	}
	return news
}

// countList accounts for a list that comes (+1) or goes (-1). It returns the times of the events that no other list has.
func (st *State) countList(l *eventList, sign int) segment.Range {
	st.eventBytes += int64(sign) * l.bytes()
	news := segment.NoTimes()
	for _, e := range l.events {
		if e.IsOutline() {
			continue
		}
		told := testimony{l.name.kin, e.Digest}
		before := st.witnesses[told]
		st.witnesses[told] += sign
		if before+sign == 0 {
			delete(st.witnesses, told)
		}
		if before == 0 || before+sign == 0 {
			news = news.Hull(segment.Instant(e.T))
		}
	}
	return news
}

// eventless returns times at which the series is known to have no event.
func (k *kinship) eventless() segment.Range {
	return segment.Range{MinT: k.changedUntil + 1, MaxT: math.MaxInt64}
}

func (st *State) forgetEvents(c *Choice) { st.listEvents(c, nil, c.kin.eventless()) }

// dropEventsBefore has a series list nothing once all its events are before a time. They are seldom needed again.
func (st *State) dropEventsBefore(c *Choice, t int64) {
	if events := c.kin.events.all(); len(events) > 0 && events[len(events)-1].T < t {
		st.listEvents(c, nil, segment.Range{MinT: events[len(events)-1].T + 1, MaxT: c.kin.listed.MaxT})
	}
}

// listOutline adds an event to those that a series lists, and drops those that are too old to bear on it.
func (st *State) listOutline(c *Choice, e dedup.Event) {
	listed := c.kin.listed
	listed.MinT = max(listed.MinT, segment.Instant(e.T).Widened(2*dedup.KinReach).MinT)
	events := append(make([]dedup.Event, 0, 8), eventsWithin(c.kin.events.all(), listed)...)
	i, _ := slices.BinarySearchFunc(events, e, dedup.CompareEvents)
	st.listEvents(c, slices.Insert(events, i, e), listed)
}

// listsEvents reports whether a series lists all its events in a range, with outlines only of those that are in no handover.
// The caller holds the lock.
func (ch *Chooser) listsEvents(c *Choice, in segment.Range) bool {
	if in.MinT < c.kin.listed.MinT || in.MaxT > c.kin.listed.MaxT || ch.mayBeginAtFloor(in.MinT) {
		return false
	}
	for _, e := range eventsWithin(c.kin.events.all(), in) {
		if e.IsOutline() && ch.mayBeInHandover(c.kin.list, e) {
			return false
		}
	}
	return true
}

func eventsWithin(events []dedup.Event, in segment.Range) []dedup.Event {
	from, _ := slices.BinarySearchFunc(events, in.MinT, func(e dedup.Event, t int64) int { return cmp.Compare(e.T, t) })
	to := from
	for to < len(events) && events[to].T <= in.MaxT {
		to++
	}
	return events[from:to]
}
