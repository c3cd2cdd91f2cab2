package store

import (
	"cmp"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/segment"
)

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

// loggedEvent is a surprise or a retirement. The shard keeps only the end of the list, which is still empty, so an event
// lasts as long as a Mark before it does.
type loggedEvent struct {
	births, logged uint64 // as in Event
	// One of these is set. A rollout or a sender's return has millions of events, so labels are not built until someone asks.
	surprise *surprise
	retiree  *retiree
	lset     atomic.Pointer[labels.Labels] // of retiree
	next     *loggedEvent
}

type surprise struct {
	unlabelled
	lane Lane
	time int64
}

func (s *surprise) event(of *loggedEvent) Event {
	return Event{Kind: Surprise, Series: s.handle(), Lane: s.lane, Time: s.time, births: of.births, logged: of.logged}
}

// isOf reports whether the event is of the metric with some name and hash.
func (e *loggedEvent) isOf(name string, hash uint32) bool {
	if r := e.retiree; r != nil {
		return r.key.Metric() == hash && r.text.Get(r.labels, segment.NameLabel) == name
	}
	s := e.surprise
	return s.id.key.Metric() == hash && s.text.Get(s.labels, segment.NameLabel) == name
}

// retirement takes an event that has a retiree.
func (e *loggedEvent) retirement() Event {
	r := e.retiree
	if e.lset.Load() == nil {
		e.lset.Store(new(r.lset()))
	}
	handle := ID{key: r.key}.With(*e.lset.Load())
	return Event{Kind: Retirement, Series: handle, Lane: r.lane(), Time: r.newest, births: e.births, logged: e.logged}
}

func (r *retiree) lane() Lane { return Lane{r.strip, r.buffer.Place().Lane} }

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
	var (
		now  Mark
		refs []labelpool.Ref
		text labelpool.Text
	)
	sh.reading(func() {
		now = sh.mark()
		if since.births < now.births {
			dst, refs = sh.appendLiveBirths(dst, metric, since.births)
			text = sh.live.pool.Text
		}
	})
	for i, ref := range refs { // In a rollout they are many, and writes would wait for this.
		dst[had+i].Series.lset = text.Labels(ref)
	}
	hash := segment.MetricHash(metric)
	for e := since.next; e != nil && e != now.next; e = e.next {
		if metric != "" && !e.isOf(metric, hash) {
			continue
		}
		if e.surprise != nil {
			dst = append(dst, e.surprise.event(e))
			continue
		}
		end := e.retirement()
		if beginning := e.retiree.held().beginning(end.Series, end.Lane, e.retiree.birth); beginning.After(since) {
			dst = append(dst, beginning)
		}
		dst = append(dst, end)
	}
	slices.SortFunc(dst[had:], func(a, b Event) int { return cmp.Or(cmp.Compare(a.births, b.births), cmp.Compare(a.logged, b.logged)) })
	return dst, now
}

// appendLiveBirths appends the beginnings of the live series that came after so many births. They have no labels yet,
// and refs has those. The caller holds mu.
func (sh *Shard) appendLiveBirths(dst []Event, name string, births uint64) (_ []Event, refs []labelpool.Ref) {
	l := &sh.live
	metrics := l.metrics
	if name != "" {
		i, ok := l.byName[name]
		if !ok {
			return dst, nil
		}
		metrics = metrics[i : i+1]
	}
	for _, m := range metrics {
		born := l.bornAfter(m, births)
		dst = slices.Grow(dst, len(born))
		refs = slices.Grow(refs, len(born))
		for _, slot := range born {
			s := l.heldAt(slot)
			dst = append(dst, s.beginning(Series{ID: l.id(slot)}, sh.laneOf(s.series), l.birthAt(slot)))
			refs = append(refs, l.labelsAt(slot))
		}
	}
	return dst, refs
}

// bornAfter returns the slots of a metric's series that came after so many births.
func (l *liveSet) bornAfter(m *metric, births uint64) []uint32 {
	isNew := func(i int) bool { return l.birthAt(m.Slots[i]) > births }
	if !isNew(len(m.Slots) - 1) {
		return nil
	}
	return m.Slots[sort.Search(len(m.Slots), isNew):]
}

func (s held) beginning(handle Series, at Lane, birth uint64) Event {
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

// logEvent returns the next event, for the caller to complete. It needs mu for writing.
func (sh *Shard) logEvent() *loggedEvent {
	sh.loggedEvents++
	e := sh.nextEvent
	e.births = sh.births
	e.logged = sh.loggedEvents
	e.next = new(loggedEvent)
	sh.nextEvent = e.next
	return e
}

func (sh *Shard) logSurprise(slot uint32, t int64) {
	series := unlabelled{sh.live.id(slot), new(sh.live.pool.Text), sh.live.labelsAt(slot)}
	sh.logEvent().surprise = &surprise{series, sh.laneOf(sh.live.at(slot)), t}
}

// SeriesIn appends the handle of the series in each of some lanes, which were live at a mark or later. Unless name is
// empty, it stands for their labels.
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
				dst = append(dst, sh.live.id(slot).With(name))
			}
		}
	})
	for e := since.next; len(retired) > 0; e = e.next {
		if e == end {
			panic("store: a lane was not live at the mark")
		}
		if e.retiree == nil {
			continue
		}
		if i, ok := retired[e.retiree.lane()]; ok {
			dst[i] = e.retirement().Series
			delete(retired, e.retiree.lane())
		}
	}
	return dst
}

// LiveSeries counts those of a metric.
func (sh *Shard) LiveSeries(metric string) int {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if i, ok := sh.live.byName[metric]; ok {
		return len(sh.live.metrics[i].Slots)
	}
	return 0
}
