package store

import (
	"cmp"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/segment"
)

// A summary follows a metric's series without selecting them again and again. It keeps a Mark, and asks Events which series have
// been born, have retired, or have had an unexpected append since.
//
// Births need no log, since each live series has its birth number. Retirements and surprises are kept in a linked list.

// EventKind says what has happened to a series.
type EventKind uint8

const (
	// Birth is a series that the shard had no sample of. Time is that of its oldest sample by now, or math.MaxInt64.
	Birth EventKind = iota
	// Return is a series that has come back from retirement. Its first append will be a Surprise.
	Return
	// Surprise is an append at Time, which Progress may have ruled out.
	Surprise
	// Retirement ends a life. The series has no sample after Time.
	Retirement
)

// Event is a change in the life of a series.
type Event struct {
	Kind   EventKind
	Series Series // with its labels
	Lane   Lane   // of this life
	Time   int64

	// These count the shard's births and logged events up to this one. logged is 0 for a birth or a return.
	births, logged uint64
}

// After reports whether e came after a mark.
func (e *Event) After(m Mark) bool {
	if e.logged == 0 {
		return e.births > m.births
	}
	return e.logged > m.logged
}

// loggedEvent is a surprise or a retirement, in a linked list. The shard points only to the empty node at the end of the list. So
// the garbage collector frees an event once no Mark from before it is left.
type loggedEvent struct {
	Event
	beginning *Event // of the life, for a retirement
	next      *loggedEvent
}

// Mark is a point in a shard's events. It keeps all later events in memory. The zero value is before every live series' birth.
type Mark struct {
	births, logged uint64
	next           *loggedEvent
}

// Compare orders the marks of one shard.
func (m Mark) Compare(o Mark) int { return cmp.Compare(m.births+m.logged, o.births+o.logged) }

func (sh *Shard) mark() Mark { return Mark{sh.births, sh.loggedEvents, sh.nextEvent} }

// Mark returns the present point.
func (sh *Shard) Mark() Mark {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.mark()
}

// Events appends what has happened to the series of a metric since a mark, in order, and returns the present mark.
// The metric "" stands for all.
func (sh *Shard) Events(dst []Event, metric string, since Mark) ([]Event, Mark) {
	had := len(dst)
	var now Mark
	sh.reading(func() {
		now = sh.mark()
		if since.births < now.births {
			dst = sh.appendLiveBirths(dst, metric, since.births)
		}
	})
	hash := segment.MetricHash(metric)
	for e := since.next; e != nil && e != now.next; e = e.next {
		if metric != "" && (e.Series.key.Metric() != hash || e.Series.lset.Get(segment.NameLabel) != metric) {
			continue
		}
		if e.beginning != nil && e.beginning.After(since) {
			dst = append(dst, *e.beginning)
		}
		dst = append(dst, e.Event)
	}
	slices.SortFunc(dst[had:], func(a, b Event) int { return cmp.Or(cmp.Compare(a.births, b.births), cmp.Compare(a.logged, b.logged)) })
	return dst, now
}

// appendLiveBirths appends a Birth or a Return for each live series whose birth number is above births. The caller holds mu.
func (sh *Shard) appendLiveBirths(dst []Event, name string, births uint64) []Event {
	l := &sh.live
	metrics := l.metrics
	if name != "" {
		i, ok := l.byName[name]
		if !ok {
			return dst
		}
		metrics = metrics[i : i+1]
	}
	for _, m := range metrics {
		isNew := func(i int) bool { return l.identityAt(m.Slots[i]).birth > births }
		if !isNew(len(m.Slots) - 1) {
			continue
		}
		for _, slot := range m.Slots[sort.Search(len(m.Slots), isNew):] {
			s := l.at(slot)
			dst = append(dst, s.beginning(l.handle(slot), sh.laneOf(s), l.identityAt(slot).birth))
		}
	}
	return dst
}

func (s *series) beginning(handle Series, at Lane, birth uint64) Event {
	e := Event{Kind: Birth, Series: handle, Lane: at, Time: s.oldest, births: birth}
	if s.is(livedBefore) {
		e.Kind = Return
	}
	return e
}

// Lane is the place of a series in one of its lives. The zero value is none.
type Lane struct {
	Strip StripID
	Lane  uint8
}

// LanesOf appends the place of each series. That is zero if its life is over.
func (sh *Shard) LanesOf(dst []Lane, series []Series) []Lane {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for i := range series {
		var at Lane
		if s := sh.live.byHandle(&series[i].ID); s != nil {
			at = sh.laneOf(s)
		}
		dst = append(dst, at)
	}
	return dst
}

// laneOf returns the place of a live series.
func (st *state) laneOf(s *series) Lane {
	p := s.buffer.Place()
	return Lane{st.arena.ID(p.Strip), p.Lane}
}

// logEvent needs mu for writing.
func (sh *Shard) logEvent(e Event, beginning *Event) {
	sh.loggedEvents++
	e.births = sh.births
	e.logged = sh.loggedEvents
	*sh.nextEvent = loggedEvent{e, beginning, new(loggedEvent)}
	sh.nextEvent = sh.nextEvent.next
}

func (sh *Shard) logSurprise(slot uint32, t int64) {
	sh.logEvent(Event{Kind: Surprise, Series: sh.live.handle(slot), Lane: sh.laneOf(sh.live.at(slot)), Time: t}, nil)
}

func (sh *Shard) logRetirement(r *retiree) {
	handle := ID{key: r.key}.With(r.lset)
	at := Lane{r.strip, r.buffer.Place().Lane}
	beginning := r.beginning(handle, at, r.birth)
	sh.logEvent(Event{Kind: Retirement, Series: handle, Lane: at, Time: r.newest}, &beginning)
}

// SeriesIn appends the handle of the series in each of the lanes, which must have been live at the mark or later. If name is not
// empty, the handles of live series get name as their labels, which saves building the real labels.
func (sh *Shard) SeriesIn(dst []Series, lanes []Lane, since Mark, name labels.Labels) []Series {
	var (
		retired map[Lane]int // their places in dst
		end     *loggedEvent
	)
	sh.reading(func() {
		end = sh.nextEvent
		for _, at := range lanes {
			if !sh.arena.Live(at.Strip).Has(int(at.Lane)) {
				if retired == nil {
					retired = map[Lane]int{}
				}
				retired[at] = len(dst)
				dst = append(dst, Series{})
				continue
			}
			slot := sh.arena.Slot(at.Strip.Number, int(at.Lane))
			if name.IsEmpty() {
				dst = append(dst, sh.live.handle(slot))
			} else {
				dst = append(dst, Series{ID: sh.live.id(slot), lset: name, holdsDeltas: sh.live.at(slot).is(holdsDeltas)})
			}
		}
	})
	for e := since.next; len(retired) > 0; e = e.next {
		if e == end {
			panic("store: a lane was not live at the mark")
		}
		if i, ok := retired[e.Lane]; ok && e.Kind == Retirement {
			dst[i] = e.Series
			delete(retired, e.Lane)
		}
	}
	return dst
}

// LiveSeries counts the live series of a metric.
func (sh *Shard) LiveSeries(metric string) int {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if i, ok := sh.live.byName[metric]; ok {
		return len(sh.live.metrics[i].Slots)
	}
	return 0
}
