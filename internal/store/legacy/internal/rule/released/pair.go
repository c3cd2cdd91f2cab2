// Package released is the choice among replicas as release 0.2.0 makes it, for the log entries that it wrote.
//
// The copies of a shard replay from different checkpoints, and agree only if an entry has one outcome in every build. So
// no decision here may change, wrong as some are.
package released

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
)

// Times are in milliseconds.
const (
	// batchDelay is how long Prometheus holds a sample before it sends it.
	batchDelay = 5_000
	// assumedInterval is Prometheus' default, and stands in until a replica has sent two samples.
	assumedInterval = 60_000
	// longestInterval is the most that is expected between two scrapes.
	longestInterval = 15 * 60_000
	// skew is how far two replicas' timestamps may misstate the order of their scrapes, unless the interval is longer.
	skew = 10_000
	// A replica that was late writes again once it has been on time for calmFactor times as long as it was behind. The
	// longest wait is calm, unless calmScrapes take longer.
	calmFactor, calm, calmScrapes = 4, 5 * 60_000, 10
	// None is the time of a sample that does not exist.
	None = math.MinInt64 / 2

	maxReplicas = 8
	maxHeld     = 1024
	// risesToTrust is how often a series must rise after a fall to pass for a counter again.
	risesToTrust = 8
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
	// Around returns the last sample at or before t and the first after it, within reach. A missing one has time None.
	Around(t, reach int64) (before, after Sample)
}

// Series is the state of the choice for one series.
type Series struct {
	up       bool      // the series is named up, so 0 means that a scrape failed
	trend    int8      // positive if, to judge by each replica's own samples, it is a counter
	writer   uint32    // 0 for none
	source   uint32    // the replica that newest is from
	newest   Sample    // flat
	since    int64     // from this time on, no other replica's samples are among the writer's
	whole    int64     // there is no hole from this time to newest
	replicas []replica // in the order in which they came
	interval int64     // between scrapes, for the call in progress
	counting counting  // if the writer is exclusive
}

// New returns the state of a series whose last two stored samples are given. They have time None if there are none.
func New(up bool, previous, newest Sample) *Series {
	p := &Series{up: up, newest: newest.Flat(), since: None, whole: newest.T}
	if newest.T != None {
		p.since, p.replicas = newest.T+1, []replica{{last: previous.Flat(), late: None}}
		p.note(&p.replicas[0], newest)
	}
	return p
}

// Offer stores a replica's sample and returns 0, or says why it did not. If the sender is patient, a sample that would
// take over from a silent writer gets batch.Standby, and must be offered again.
func (p *Series) Offer(from batch.Sender, s Sample, st Store) batch.Cause {
	if from.Exclusive() {
		return p.offerExclusive(from, s, st)
	}
	me := p.join(from.Replica)
	p.interval = p.knownInterval() // before a hole that s ends can stretch it
	resumes := p.note(me, s)
	p.interval = cmp.Or(p.interval, p.knownInterval(), assumedInterval)
	if p.outranksWriter(me) {
		p.handTo(me, st)
	}
	if s.T <= p.newest.T {
		return p.offerOld(me, s, st)
	}
	if me.id == p.writer && (p.failed(s) || resumes) {
		if next := p.successor(me); next != nil {
			p.takeOver(next, st)
			if s.T <= p.newest.T {
				return p.offerOld(me, s, st)
			}
		}
	}
	if me.id != p.writer {
		switch vacant := p.writer == 0 || p.failed(p.newest) && !p.failed(s); {
		case !vacant && s.T-p.newest.T <= p.timeout() && len(me.held) < maxHeld:
			me.hold(s)
			return batch.Standby
		case !vacant && from.Patient:
			return batch.Standby
		}
		if p.takeOver(me, st); s.T <= p.newest.T {
			return p.offerOld(me, s, st)
		}
	}
	return p.advance(me, s, st)
}

// Settle stores what is still held, for a series that no replica writes any more.
func (p *Series) Settle(st Store) {
	p.interval = cmp.Or(p.knownInterval(), assumedInterval)
	for i := range p.replicas {
		if r := &p.replicas[i]; len(r.held) > 0 {
			p.takeOver(r, st)
		}
	}
}

// Holds reports whether a standby holds a sample in [mint, maxt].
func (p *Series) Holds(mint, maxt int64) bool {
	for i := range p.replicas {
		r := &p.replicas[i]
		if slices.ContainsFunc(r.held, func(s Sample) bool { return mint <= s.T && s.T <= maxt }) {
			return true
		}
	}
	return false
}

// Delete follows the deletion of the stored samples in [mint, maxt]. Those that are held go too, and any replica may fill the hole.
func (p *Series) Delete(mint, maxt int64) {
	for i := range p.replicas {
		r := &p.replicas[i]
		r.held = slices.DeleteFunc(r.held, func(s Sample) bool { return mint <= s.T && s.T <= maxt })
	}
	if mint <= p.newest.T {
		p.whole = max(p.whole, min(maxt, p.newest.T)+1)
	}
}

// failed reports whether a sample says that its replica has lost the series or the target.
func (p *Series) failed(s Sample) bool { return s.stale() || p.up && s.level() == 0 }

// join finds a replica. A new one may take the place of the standby that has been silent for longest.
func (p *Series) join(id uint32) (r *replica) {
	for i := range p.replicas {
		if p.replicas[i].id == id {
			return &p.replicas[i]
		}
	}
	if len(p.replicas) < maxReplicas {
		p.replicas = append(p.replicas, replica{})
		r = &p.replicas[len(p.replicas)-1]
	} else {
		for i := range p.replicas {
			if other := &p.replicas[i]; other.id != p.writer && (r == nil || other.last.T < r.last.T) {
				r = other
			}
		}
	}
	*r = replica{id: id, last: Sample{T: None}, late: None}
	return r
}

// timeout is how far a standby can be ahead of the series while the writer is well.
func (p *Series) timeout() int64 { return p.interval + batchDelay }

// successor returns a replica other than the writer that has the series and has kept up, or nil.
func (p *Series) successor(writer *replica) *replica {
	for i := range p.replicas {
		if r := &p.replicas[i]; r != writer && r.id != 0 && !p.failed(r.last) && p.newest.T-r.last.T <= p.timeout() {
			return r
		}
	}
	return nil
}

// outranksWriter reports whether r, whose newest sample has just come, should write in place of a writer that is well.
func (p *Series) outranksWriter(r *replica) bool {
	if p.writer == 0 || p.writer == r.id || p.failed(r.last) || r.last.T-r.late <= r.wait {
		return false
	}
	i := slices.IndexFunc(p.replicas, func(w replica) bool { return w.id == p.writer })
	return i >= 0 && cmp.Or(cmp.Compare(r.began, p.replicas[i].began), cmp.Compare(r.id, p.writer)) < 0
}

func (p *Series) takeOver(r *replica, st Store) {
	if p.writer == 0 && len(p.replicas) > 0 && p.replicas[0].interval == 0 {
		p.source = r.id // one sample of unknown origin says nothing about how near is too near
	}
	p.handTo(r, st)
}

func (p *Series) handTo(r *replica, st Store) {
	if p.newest.T != None {
		p.since = p.newest.T + 1
	}
	held := r.held
	p.writer, r.held = r.id, nil
	for _, s := range held {
		p.advance(r, s, st)
	}
}

// advance takes a sample of the writer that is later than all that are stored.
func (p *Series) advance(writer *replica, s Sample, st Store) batch.Cause {
	if p.source != writer.id && !p.mayFollow(p.newest, s) {
		return batch.Standby
	}
	for i := range p.replicas {
		r, passed := &p.replicas[i], 0
		for ; passed < len(r.held) && r.held[passed].T <= s.T; passed++ {
			if h := r.held[passed]; !p.failed(h) && p.fills(p.newest, h, s) {
				p.append(r, h, st)
				p.since = h.T + 1
			}
		}
		r.held = slices.Delete(r.held, 0, passed)
	}
	return p.append(writer, s, st)
}

func (p *Series) append(from *replica, s Sample, st Store) batch.Cause {
	cause := st.Put(s)
	if cause == 0 {
		if !from.steady || p.isHole(p.newest, s) {
			p.whole = s.T
		}
		p.newest, p.source = s.Flat(), from.id
	}
	return cause
}

// offerOld takes a sample that is no later than the newest stored.
func (p *Series) offerOld(r *replica, s Sample, st Store) batch.Cause {
	switch {
	case r.id == p.writer && s.T >= p.since:
		return st.Put(s)
	case s.T >= p.whole:
		return batch.Standby
	}
	before, after := st.Around(s.T, max(2*p.interval, skew))
	if before.T == s.T || !p.fills(before, s, after) {
		return batch.Standby
	}
	p.since = max(p.since, min(s.T+p.interval/2, p.newest.T))
	return st.Put(s)
}

// isHole reports whether a scrape is missing between two neighbours.
func (p *Series) isHole(before, after Sample) bool {
	return before.T == None || after.T == None || before.stale() || after.T-before.T > p.interval*3/2
}

// fills reports whether s stands in for a scrape that is missing between two neighbours.
func (p *Series) fills(before, s, after Sample) bool {
	if s.stale() && (before.T == None || before.stale()) {
		return false
	}
	return p.fits(before, s, after)
}

func (p *Series) fits(before, s, after Sample) bool {
	return p.isHole(before, after) && p.mayFollow(before, s) && (after.T == None || p.mayFollow(s, after))
}

// mayFollow reports whether b, from another replica than a, is a later scrape of its own. If a counter is lower in b
// and neither replica has seen it fall, b was read before a, whatever the timestamps say.
func (p *Series) mayFollow(a, b Sample) bool {
	if a.T == None || a.stale() || b.stale() {
		return a.T < b.T
	}
	gap, interval := b.T-a.T, p.interval
	return gap >= (interval+1)/2 && (p.trend <= 0 || gap > max(interval, skew) || !(b.level() < a.level()))
}
