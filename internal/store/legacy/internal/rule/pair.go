// Package rule replays the log entries of releases up to 0.3.0. Those releases chose one writer for each series as samples
// arrived: a replica of a pair, an OTLP sender, or a load. No new entry comes here.
//
// The copies of a shard replay from different checkpoints, and entries name series by slot. Copies agree only if an entry stores
// the same samples and frees the same slots in every build. So no decision here may change, wrong as some are.
//
// One replica is the writer, and its samples are stored. The others' are held while they are newer than the series. Samples
// that a late request could displace are tentative (draft.go). Package released has the rule of 0.2.0.
package rule

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/legacy/internal/rule/released"
)

// Times are in milliseconds.
const (
	// batchDelay is how long Prometheus holds a sample before it sends it.
	batchDelay = 5_000
	// assumedInterval is Prometheus' default, and stands in until a replica has sent two samples.
	assumedInterval = 60_000
	// These are the least and the most that are expected between two scrapes.
	shortestInterval, longestInterval = 1_000, 15 * 60_000
	// Memory is how far back a series' samples tell its interval.
	Memory = 2*longestInterval + batchDelay
	// None is the time of a sample that does not exist.
	None = math.MinInt64 / 2

	maxReplicas = 8
	maxHeld     = 1024
)

// Sample is a float, or a histogram if H is set.
type Sample struct {
	T int64
	V float64
	H *histogram.FloatHistogram
}

func (s Sample) stale() bool { return s.H == nil && value.IsStaleNaN(s.V) }

// level is what never falls in a counter. It is NaN for a stale marker.
func (s Sample) level() float64 {
	if s.H != nil {
		return s.H.Count
	}
	return s.V
}

// Flat returns s with its level for a value, so that keeping it keeps no histogram alive.
func (s Sample) Flat() Sample { return Sample{T: s.T, V: s.level()} }

// Store is where one series' samples are.
type Store interface {
	// Put stores a sample, or says why not.
	Put(Sample) batch.Cause
	// Show says that a sample at t is about to be among the Tentative ones. It reports false if that must not be.
	Show(t int64) bool
	// Hide says that a tentative sample has gone. It is refuted if it was a failure that a backlog has shown to be false.
	Hide(t int64, refuted bool)
	// Keep is Put for one that has been tentative until now.
	Keep(Sample) batch.Cause
	// Around returns the last sample at or before t and the first after it, within reach. A missing one has time None.
	// It knows of no tentative ones.
	Around(t, reach int64) (before, after Sample)
}

// Series is the state of the choice for one series.
type Series struct {
	report    bool   // 0 means that a scrape failed
	hasty     bool   // it is a draft's ahead
	trend     int8   // positive if, to judge by each replica's own samples, it is a counter
	writer    uint32 // 0 for none
	newest    Sample // flat
	turns     turns
	whole     int64     // from this time to newest,
	widest    int64     // no two samples are further apart than this
	erased    int64     // no deletion has gone past this time
	usual     int64     // the last interval that a replica kept throughout its pace, or that of the stored samples, or 0
	finest    int64     // the least that a replica has kept so, or 0
	replicas  []replica // in the order in which they came
	interval  int64     // between scrapes, for the call in progress
	hint      hint
	lives     lives    // if the writer is exclusive
	shown     []Sample // the tentative ones, ascending
	sweeps    uint8    // that it has outlasted for their sake
	draft     *draft   // or nil
	overtaken int64    // since when ahead has been past the writer at each of its samples, or None

	old *released.Series // if set, it is all of the state
}

// reportsFailure reports whether Prometheus gives a metric the value 0 when a scrape fails, and seldom otherwise.
func reportsFailure(metric string) bool {
	return metric == "up" || metric == "scrape_samples_scraped" || metric == "scrape_samples_post_metric_relabeling"
}

// New returns the state of a series. stored ascends, and is what it has within Memory of its newest sample.
func New(metric string, stored []Sample) *Series {
	p := &Series{report: reportsFailure(metric), newest: Sample{T: None}, whole: None, erased: None, overtaken: None}
	for _, s := range stored {
		if p.newest.T != None {
			p.follow(p.newest, s)
		}
		p.newest, p.whole = s.Flat(), s.T
	}
	// The median passes over holes, and over the shorter gap at a change of replica.
	var gaps []int64
	for i := max(len(stored)-2*len(noPace), 0) + 1; i < len(stored); i++ {
		if !stored[i-1].stale() && !stored[i].stale() {
			gaps = append(gaps, stored[i].T-stored[i-1].T)
		}
	}
	if slices.Sort(gaps); len(gaps) > 0 {
		p.usual = gaps[len(gaps)/2]
		p.finest = p.usual // or the queue would not be asked whether a longer gap is a new interval
	}
	return p
}

// offer is the rule. racing says that the replicas' backlogs reach it in any order.
func (p *Series) offer(from batch.Sender, s Sample, racing bool, st Store) batch.Cause {
	me := p.join(from.Replica)
	fresh, judged := s.T > me.last.T, s.T > p.erased && me.hasSent(s.T) && !me.holds(s.T)
	if fresh && (from.Replaying || me.patchy > 0) {
		me.patchy = max(me.patchy, 2) - 1
	}
	p.note(me, s)
	known := p.hint.mend(p.intervalAt(me, s.T, s.T == me.last.T))
	if known == 0 && p.writer == 0 && p.newest.stale() && s.T < p.newest.T {
		// A marker mostly has the time of the next scrape. One may come sooner, so that tells only of the time before it.
		if before, _ := st.Around(p.newest.T-1, longestInterval); before.T != None {
			known = p.newest.T - before.T
		}
	}
	p.interval = cmp.Or(known, assumedInterval)
	if judged {
		return p.offerAgain(me, s, st)
	}
	if p.writer == 0 && known == 0 && max(s.T-p.newest.T, p.newest.T-s.T) >= shortestInterval/2 {
		p.turns = turns{{None, me.id}} // one sample of unknown origin says no more about how near is too near
	}
	if p.writer == 0 && from.Replaying && s.T > p.newest.T {
		if me.hold(s); len(p.replicas) == 1 && !from.Eager {
			return batch.Alone
		}
		p.writer = p.firstToScrape().id
		if cause := p.drain(s.T, me, st); !me.holds(s.T) {
			return cause
		}
	}
	if next := p.senior(s.T, racing); fresh && next != nil {
		p.writer = next.id
		p.drain(0, nil, st)
	}
	if s.T <= p.newest.T {
		return p.offerOld(me, s, st)
	}
	me.hold(s)
	if me.id != p.writer {
		switch p.claim(me, s, cmp.Or(known, longestInterval)) {
		case wait:
			p.dropCrowded(st)
			return batch.Standby
		case overtake:
			if from.Patient {
				return batch.Standby
			}
		}
		p.writer = me.id
	}
	return p.drain(s.T, me, st)
}

// drain stores what the writer holds, which may make another the writer. It returns the fate of r's sample at t.
func (p *Series) drain(t int64, r *replica, st Store) batch.Cause {
	return p.drainThrough(math.MaxInt64, t, r, st)
}

func (p *Series) drainThrough(through, t int64, r *replica, st Store) batch.Cause {
	fate := batch.Standby
	for w := p.find(p.writer); len(w.held) > 0 && w.held[0].T <= through; w = p.find(p.writer) {
		s := w.held[0]
		if p.failed(s) {
			if next, refutes := p.successor(w, s); next != nil {
				if p.writer = next.id; refutes {
					w.pop()
				}
				continue
			}
		}
		w.pop()
		if cause := p.advance(w, s, st); w == r && s.T == t {
			fate = cause
		}
	}
	return fate
}

// advance takes a sample of the writer that is later than all that are stored. The samples that it passes fill any hole
// before it, or are left out.
func (p *Series) advance(w *replica, s Sample, st Store) batch.Cause {
	if !p.clearsBefore(w, p.newest, s, st) {
		return batch.Standby
	}
	for r := p.filler(s.T); r != nil; r = p.filler(s.T) {
		h := r.pop()
		ends := p.owns(r, p.newest) && !p.newest.stale() && p.precedes(h, w, s)
		if h.T <= p.newest.T || h.T == s.T || !ends && !p.fills(r, p.newest, h, s, false, st) {
			continue
		}
		if p.failed(h) {
			if _, refutes := p.successor(r, h); refutes || h.stale() && p.spanned(h.T) {
				continue
			}
		}
		p.append(r, h, st)
	}
	cause := p.append(w, s, st)
	p.dropCrowded(st)
	return cause
}

// dropCrowded leaves out the held samples that are the same scrape as the newest stored, before the interval can change.
func (p *Series) dropCrowded(st Store) {
	for i := range p.replicas {
		r := &p.replicas[i]
		for len(r.held) > 0 && r.held[0].T-p.newest.T < min(p.interval, p.usual)/2 {
			if r.held[0].stale() || p.failed(p.newest) || p.owns(r, p.newest) {
				break
			}
			r.pop()
		}
	}
}

// filler returns the standby whose held sample is the next to be judged, of those up to t. One that is filling a hole
// goes on with it, so that others do not crowd in between.
func (p *Series) filler(t int64) (first *replica) {
	for i := range p.replicas {
		r := &p.replicas[i]
		if len(r.held) == 0 || r.held[0].T > t {
			continue
		}
		if p.owns(r, p.newest) && !p.isHole(p.newest, r.held[0]) && (!p.failed(r.held[0]) || p.failed(p.newest)) {
			return r
		}
		if first == nil || r.held[0].T < first.held[0].T {
			first = r
		}
	}
	return first
}

func (p *Series) append(r *replica, s Sample, st Store) batch.Cause {
	cause := st.Put(s)
	if cause == 0 {
		if p.widest = max(p.widest, s.T-p.newest.T); p.newest.stale() || p.widest > p.longestGap() {
			p.whole, p.widest = s.T, 0
		}
		if p.newest.T == None {
			p.turns = turns{{None, r.id}}
		}
		p.turns.give(r.id, s.T, math.MaxInt64)
		p.newest = s.Flat()
	}
	return cause
}

// offerAgain repeats the answer to a sample, of which the judgement might differ by now.
func (p *Series) offerAgain(r *replica, s Sample, st Store) batch.Cause {
	if p.turns.at(s.T) != r.id {
		return batch.Standby
	}
	if len(p.replicas) > 1 || !p.turns.allOf(r.id, s.T-p.reach(), s.T) {
		if stored, _ := st.Around(s.T, 0); stored.T == None {
			return batch.Standby
		}
	}
	return st.Put(s)
}

// offerOld takes a sample that is no later than the newest stored.
func (p *Series) offerOld(r *replica, s Sample, st Store) batch.Cause {
	reach := p.reach()
	switch {
	case p.turns.allOf(r.id, s.T-reach, s.T+reach):
		return st.Put(s)
	case s.T >= p.whole && p.widest <= p.longestGap() && p.turns.at(s.T) != r.id:
		return batch.Standby
	}
	before, after := st.Around(s.T, reach)
	if before.T != s.T && p.isHole(before, after) {
		if then := p.intervalThen(r, s, st); then != 0 {
			p.interval = then
			before, after = st.Around(s.T, p.reach())
		}
	}
	if before.T == s.T && p.owns(r, before) {
		return st.Put(s)
	} else if before.T == s.T || !p.fills(r, before, s, after, p.owns(r, after), st) {
		return batch.Standby
	}
	cause := st.Put(s)
	if cause == 0 {
		from, to := s.T, s.T
		if p.owns(r, before) {
			from = before.T
			p.follow(before, s)
		}
		if p.owns(r, after) {
			to = after.T
		}
		if p.turns.give(r.id, from, to); s.T == p.newest.T { // in the place of one that was deleted
			p.newest = s.Flat()
		}
	}
	return cause
}

// Withholds reports whether there is a sample that queries do not see and may yet need.
func (p *Series) Withholds() bool {
	if p.draft != nil {
		p = p.draft.ahead
	}
	return p.holder() != nil || p.old != nil && p.Holds(None, math.MaxInt64)
}

// Holds reports whether a sample in [mint, maxt] is held, queued or tentative.
func (p *Series) Holds(mint, maxt int64) bool {
	if p.old != nil {
		return p.old.Holds(mint, maxt)
	}
	within := between(mint, maxt)
	if d := p.draft; slices.ContainsFunc(p.shown, within) ||
		d != nil && (d.ahead.Holds(mint, maxt) || slices.ContainsFunc(d.queue, func(q queued) bool { return within(q.Sample) })) {
		return true
	}
	for i := range p.replicas {
		if slices.ContainsFunc(p.replicas[i].held, within) {
			return true
		}
	}
	return false
}

func between(mint, maxt int64) func(Sample) bool {
	return func(s Sample) bool { return mint <= s.T && s.T <= maxt }
}

// Delete follows the deletion of the stored samples in [mint, maxt]. Those that are held go too, and any replica may fill the hole.
func (p *Series) Delete(mint, maxt int64) {
	if p.old != nil {
		p.old.Delete(mint, maxt)
		return
	}
	within := between(mint, maxt)
	p.shown = slices.DeleteFunc(p.shown, within)
	if d := p.draft; d != nil {
		d.ahead.Delete(mint, maxt)
		d.queue = slices.DeleteFunc(d.queue, func(q queued) bool { return within(q.Sample) })
	}
	p.dropHeld(mint, maxt)
	for i := range p.replicas {
		p.erased = max(p.erased, min(maxt, p.replicas[i].last.T))
	}
	p.vacate(mint, maxt)
}

// vacate notes that the samples in [mint, maxt] have gone.
func (p *Series) vacate(mint, maxt int64) {
	if mint <= p.newest.T {
		p.whole = p.newest.T + 1
		if p.newest.T <= maxt && len(p.replicas) > 0 { // any sample may follow a stale marker
			p.newest.V = math.Float64frombits(value.StaleNaN)
		}
	}
}

// Adopt follows a sample that was stored from a history, so that no replica's comes too near it. If the
// history Meets others, Conclude must have been called.
func (p *Series) Adopt(s Sample) {
	if p.old != nil {
		p.old.Adopt(released.Sample(s))
	} else if s.T > p.newest.T {
		p.newest, p.whole, p.widest = s.Flat(), s.T, 0
		p.turns.give(0, s.T, math.MaxInt64)
		p.dropHeld(None, s.T)
	}
}

func (p *Series) dropHeld(mint, maxt int64) {
	for i := range p.replicas {
		r := &p.replicas[i]
		r.held = slices.DeleteFunc(r.held, between(mint, maxt))
	}
}

// failed reports whether a sample says that its replica has lost the series or the target.
func (p *Series) failed(s Sample) bool { return s.stale() || p.report && s.level() == 0 }
