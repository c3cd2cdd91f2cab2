package pair_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// A trouble is something that happens to real senders. A world has one or several.
type trouble uint

const (
	slowScrapes trouble = 1 << iota
	unevenScrapes
	stops         // a replica stops for good
	restarts      // and loses what it had not sent, which differs by queue
	losesTarget   // one replica does
	targetDown    // for all
	missesScrapes // each, and all together
	targetEnds
	counterResets
	intervalChanges
	oneCutOff // and then sends its backlog
	allCutOff
	anyOrder // backlogs come as vmagent sends them
	retires  // some series do while all are cut off
	deleted
	manyReplicas
	troubles = iota
)

// Series 0 of a target is up, and the others are counters with equal values, each in a queue of its own.
const targetSeries = 4

var staleMarker = math.Float64frombits(value.StaleNaN)

// sent is a sample on its way. Times are in milliseconds.
type sent struct {
	replica, series int
	t, read         int64 // its timestamp, and when the value was read
	v               float64
	failed          bool
	recovers        bool  // from a failure
	gap             int64 // since its replica's scrape before
	arrives         int64
}

type span struct{ from, to int64 }

func (s span) has(t int64) bool { return s.from <= t && t < s.to }

// world is a target, its replicas, and all that they will send. Its troubles end by calm.
type world struct {
	has            trouble
	strict         bool  // the checks allow for no doubt about the interval
	watchful       bool  // nor for a moment in which queries lack a scrape that they have seen
	manyAgree      bool  // nor for series that differ among three or more replicas
	timeout        int64 // nor for those that differ after a sample came less late than this
	ids            []uint32
	first, second  int64 // intervals
	change         int64 // from one to the other
	reset, ends    int64
	retire, delete int64
	calm, end      int64
	sent           []sent // by timestamp within each queue
}

func (w *world) interval(t int64) int64 {
	if t >= w.change {
		return w.second
	}
	return w.first
}

func newWorld(r *rand.Rand, has trouble) *world {
	intervals := []int64{2000, 5000, 15_000, 30_000, 60_000, 300_000}
	const never = math.MaxInt64
	w := &world{has: has, first: intervals[r.IntN(len(intervals))], change: never, reset: never, ends: never, retire: never, delete: never}
	every := w.first
	// Troubles come close together, so that they meet.
	centre := 20*every + 30_000
	moment := func(t trouble) int64 {
		if has&t == 0 {
			return never
		}
		return centre + r.Int64N(4*every)
	}
	period := func(t trouble) span {
		if from := moment(t); from != never {
			return span{from, from + 1 + r.Int64N(8*every+20_000)}
		}
		return span{}
	}
	w.second, w.change = every, moment(intervalChanges)
	if has&intervalChanges != 0 {
		w.second = intervals[r.IntN(len(intervals)-1)]
	}
	w.reset, w.ends, w.delete = moment(counterResets), moment(targetEnds), moment(deleted)
	down, outage, missed := period(targetDown), period(allCutOff|retires), period(missesScrapes)
	if has&retires != 0 {
		outage.to += 15 * 60_000
		w.retire = outage.to - 2000
	}
	w.calm = max(centre+12*every+20_000, outage.to) + 60_000
	w.end = w.calm + 2*max(300_000, 10*max(every, w.second)) + 10*w.second

	n := 2
	if has&manyReplicas != 0 {
		n = 3 + r.IntN(6)
	}
	var slow int64
	if has&(slowScrapes|unevenScrapes) != 0 {
		slow = min(every, w.second, 10_000) * 8 / 10
	}
	inStep := r.IntN(4) == 0 // as vmagents are
	stopper, restarter, loser, cut := r.IntN(n), r.IntN(n), r.IntN(n), r.IntN(n)
	for replica := range n {
		w.ids = append(w.ids, uint32(r.Int32N(1<<20))<<5|uint32(replica)<<2|3)
		only := func(chosen int, s span) span {
			if chosen != replica {
				return span{}
			}
			return s
		}
		away, lost, cutOff := only(restarter, period(restarts)), only(loser, period(losesTarget)), only(cut, period(oneCutOff))
		stop := int64(never)
		if stopper == replica {
			stop = moment(stops)
		}
		var scrapes []sent
		at := r.Int64N(every)
		if inStep {
			at = every / 3
		}
		for k := 0; at < min(w.end, stop); k++ {
			s := sent{replica: replica, t: at + r.Int64N(3), failed: down.has(at) || lost.has(at) || at >= w.ends}
			if s.read = s.t; !s.failed {
				s.read += r.Int64N(100) + slow
				if has&unevenScrapes != 0 {
					s.read -= r.Int64N(slow)
				}
			}
			if s.v = float64(s.read + 1e9); s.read >= w.reset {
				s.v = float64(s.read - w.reset)
			}
			if n := len(scrapes); n > 0 && s.read <= scrapes[n-1].read { // a reload cancels the scrape that is under way
				scrapes = scrapes[:n-1]
			}
			if !away.has(at) && (!missed.has(at) || k%2 == 0 && r.IntN(4) > 0) {
				if n := len(scrapes); n > 0 {
					s.gap, s.recovers = s.t-scrapes[n-1].t, scrapes[n-1].failed && !s.failed
				}
				scrapes = append(scrapes, s)
			}
			if next := at + w.interval(at); at < w.change && next >= w.change {
				at = max(at+200, w.change+r.Int64N(w.second))
			} else {
				at = next
			}
		}
		for series := range targetSeries {
			flush := r.Int64N(5000)
			failing := true
			for _, s := range scrapes {
				switch s.series = series; {
				case series == 0 && s.failed:
					s.v = 0
				case series == 0:
					s.v = 1
				case s.failed && failing:
					continue
				case s.failed:
					s.v = staleMarker
				}
				failing, s.arrives = s.failed, (s.read+flush+4999)/5000*5000-flush
				if s.arrives >= stop || s.t < away.from && s.arrives >= away.from && away.to > 0 {
					continue
				}
				for _, blocked := range []span{cutOff, outage, cutOff} {
					if blocked.has(s.arrives) && has&anyOrder != 0 {
						s.arrives = blocked.to + r.Int64N(30_000)
					} else if blocked.has(s.arrives) {
						s.arrives = blocked.to + flush
					}
				}
				w.sent = append(w.sent, s)
			}
		}
	}
	if has&anyOrder == 0 {
		for i := 1; i < len(w.sent); i++ {
			if s, before := &w.sent[i], w.sent[i-1]; s.replica == before.replica && s.series == before.series {
				s.arrives = max(s.arrives, before.arrives)
			}
		}
	}
	slices.SortStableFunc(w.sent, func(a, b sent) int { return cmp.Compare(a.arrives, b.arrives) })
	return w
}

func (s sent) String() string {
	return fmt.Sprintf("[replica %d, series %d: %.0f at %d]", s.replica, s.series, s.v, s.t)
}
