package dedup

import (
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
	anyOrder   // backlogs come as vmagent sends them
	longCutOff // all are, for 15 minutes
	deleted
	manyReplicas
	troubles = iota
)

const (
	// Series 0 of a target is up, and the others are counters with equal values, each in a queue of its own.
	targetSeries = 4
	never        = math.MaxInt64
)

var staleMarker = math.Float64frombits(value.StaleNaN)

// sent is a sample on its way.
type sent struct {
	replica, series int
	t, read         int64 // its timestamp, and when the value was read
	v               float64
	failed          bool
	gap             int64 // since its replica's scrape before
	arrives         int64
}

func (s sent) String() string {
	return fmt.Sprintf("[replica %d, series %d: %.0f at %d]", s.replica, s.series, s.v, s.t)
}

// period includes from, and not to.
type period struct{ from, to int64 }

func (p period) has(t int64) bool { return p.from <= t && t < p.to }

// world is a target, its replicas, and all that they will send.
type world struct {
	has                 trouble
	names               []int32 // of the replicas, which rank by them
	first, second       int64   // intervals
	change              int64   // from one to the other
	reset, ends, delete int64
	down, missed        period
	slow                int64 // how long a scrape may take
	end                 int64
	sent                []sent // by timestamp within each stream
}

// replicaFate is what happens to one replica.
type replicaFate struct {
	away, lost, cutOff, outage period
	stop                       int64
}

func (w *world) interval(t int64) int64 {
	if t >= w.change {
		return w.second
	}
	return w.first
}

// worldOf has each trouble alone at first, and then up to four.
func worldOf(seed uint64) *world {
	r := rand.New(rand.NewPCG(seed, 1))
	has := trouble(1) << (seed % troubles)
	for range seed / troubles % 4 {
		has |= 1 << r.IntN(troubles)
	}
	return newWorld(r, has)
}

func newWorld(r *rand.Rand, has trouble) *world {
	intervals := []int64{2000, 5000, 15_000, 30_000, 60_000, 300_000}
	every := intervals[r.IntN(len(intervals))]
	// Troubles come close together, so that they meet.
	centre := 20*every + 30_000
	moment := func(t trouble) int64 {
		if has&t == 0 {
			return never
		}
		return centre + r.Int64N(4*every)
	}
	during := func(t trouble) period {
		if from := moment(t); from != never {
			return period{from, from + 1 + r.Int64N(8*every+20_000)}
		}
		return period{}
	}
	w := &world{has: has, first: every, second: every, change: moment(intervalChanges)}
	if has&intervalChanges != 0 {
		w.second = intervals[r.IntN(len(intervals)-1)]
	}
	w.reset = moment(counterResets)
	w.ends = moment(targetEnds)
	w.delete = moment(deleted)
	w.down = during(targetDown)
	outage := during(allCutOff | longCutOff)
	w.missed = during(missesScrapes)
	if has&longCutOff != 0 {
		outage.to += 15 * 60_000
	}
	calm := max(centre+12*every+20_000, outage.to) + 60_000
	w.end = calm + 2*max(300_000, 10*max(every, w.second)) + 10*w.second

	n := 2
	if has&manyReplicas != 0 {
		n = 3 + r.IntN(6)
	}
	if has&(slowScrapes|unevenScrapes) != 0 {
		w.slow = min(every, w.second, 10_000) * 8 / 10
	}
	inStep := r.IntN(4) == 0 // as vmagents are
	stopper, restarter, loser, cut := r.IntN(n), r.IntN(n), r.IntN(n), r.IntN(n)
	for replica := range n {
		w.addName(r)
		only := func(chosen int, p period) period {
			if chosen != replica {
				return period{}
			}
			return p
		}
		fate := replicaFate{outage: outage, stop: never}
		fate.away = only(restarter, during(restarts))
		fate.lost = only(loser, during(losesTarget))
		fate.cutOff = only(cut, during(oneCutOff))
		if stopper == replica {
			fate.stop = moment(stops)
		}
		start := r.Int64N(every)
		if inStep {
			start = every / 3
		}
		scrapes := w.scrape(r, replica, start, fate)
		for series := range targetSeries {
			w.send(r, series, scrapes, fate)
		}
	}
	return w
}

func (w *world) addName(r *rand.Rand) {
	w.names = append(w.names, r.Int32N(1<<20)<<3|int32(len(w.names)))
}

// scrape returns all of one replica's scrapes.
func (w *world) scrape(r *rand.Rand, replica int, at int64, fate replicaFate) (scrapes []sent) {
	for k := 0; at < min(w.end, fate.stop); k++ {
		s := sent{replica: replica, t: at + r.Int64N(3), failed: w.down.has(at) || fate.lost.has(at) || at >= w.ends}
		s.read = s.t
		if !s.failed {
			s.read += r.Int64N(100) + w.slow
			if w.has&unevenScrapes != 0 {
				s.read -= r.Int64N(w.slow)
			}
		}
		s.v = float64(s.read + 1e9)
		if s.read >= w.reset {
			s.v = float64(s.read - w.reset)
		}
		if n := len(scrapes); n > 0 && s.read <= scrapes[n-1].read { // a reload cancels the scrape that is under way
			scrapes = scrapes[:n-1]
		}
		if !fate.away.has(at) && (!w.missed.has(at) || (k%2 == 0 && r.IntN(4) > 0)) {
			if n := len(scrapes); n > 0 {
				s.gap = s.t - scrapes[n-1].t
			}
			scrapes = append(scrapes, s)
		}
		next := at + w.interval(at)
		if at < w.change && next >= w.change {
			next = max(at+200, w.change+r.Int64N(w.second))
		}
		at = next
	}
	return scrapes
}

// send puts one series of a replica's scrapes through a queue, which is flushed every 5 s.
func (w *world) send(r *rand.Rand, series int, scrapes []sent, fate replicaFate) {
	flush := r.Int64N(5000)
	failing := true
	for _, s := range scrapes {
		s.series = series
		switch {
		case series == 0 && s.failed:
			s.v = 0
		case series == 0:
			s.v = 1
		case s.failed && failing:
			continue
		case s.failed:
			s.v = staleMarker
		}
		failing = s.failed
		s.arrives = (s.read+flush+4999)/5000*5000 - flush
		lostInRestart := fate.away.to > 0 && s.t < fate.away.from && s.arrives >= fate.away.from
		if s.arrives >= fate.stop || lostInRestart {
			continue
		}
		for _, blocked := range []period{fate.cutOff, fate.outage, fate.cutOff} {
			if blocked.has(s.arrives) && w.has&anyOrder != 0 {
				s.arrives = blocked.to + r.Int64N(30_000)
			} else if blocked.has(s.arrives) {
				s.arrives = blocked.to + flush
			}
		}
		if w.delete == never || s.arrives > w.delete {
			w.sent = append(w.sent, s)
		}
	}
}

func steadyWorld(every, scrapes int64) *world {
	return &world{first: every, second: every, change: never, delete: never, end: scrapes * every}
}

// outages returns a world of up alone. The target is down for both replicas at times, and at others for the first.
// The second may restart.
func outages(seed uint64, has trouble) *world {
	r := rand.New(rand.NewPCG(seed, 4))
	every := []int64{2000, 5000, 15_000, 60_000}[seed%4]
	w := steadyWorld(every, 130)
	some := func(from, longest int64) period {
		from = from*every + r.Int64N(20*every)
		return period{from, from + every + r.Int64N(longest*every)}
	}
	down, again, lost, away := some(20, 8), some(40, 3), some(35, 8), some(20, 50)
	for replica := range 2 {
		w.addName(r)
		flush := r.Int64N(5000)
		for t := r.Int64N(every); t < w.end; t += every {
			s := sent{replica: replica, t: t + r.Int64N(3), v: 1, gap: every, arrives: (t+flush+5002)/5000*5000 - flush}
			s.failed = down.has(t) || again.has(t) || (replica == 0 && lost.has(t))
			if s.failed {
				s.v = 0
			}
			if replica == 0 || has&restarts == 0 || !away.has(s.arrives) {
				w.sent = append(w.sent, s)
			}
		}
	}
	return w
}

// flickering returns a world of two replicas that are well, and of one series that comes and goes, as an alert does.
func flickering(seed uint64) *world {
	r := rand.New(rand.NewPCG(seed, 3))
	every := []int64{2000, 3000, 5000, 15_000, 60_000}[seed%5]
	w := steadyWorld(every, 100)
	some := func(tenths ...int64) int64 { return tenths[r.IntN(len(tenths))] * every * (70 + r.Int64N(60)) / 1000 }
	var present []period
	for t := every; t < 80*every; t = present[len(present)-1].to + some(6, 12, 20, 50, 100, 200) {
		present = append(present, period{t, t + some(6, 6, 10, 10, 12, 20, 50)})
	}
	for replica := range 2 {
		w.addName(r)
		had := false
		flush := r.Int64N(5000)
		for t := r.Int64N(every); t < w.end; t += every {
			s := sent{replica: replica, series: 1, t: t, v: float64(t), arrives: (t+flush+4999)/5000*5000 - flush}
			s.failed = !slices.ContainsFunc(present, func(p period) bool { return p.has(t) })
			if s.failed {
				s.v = staleMarker
			}
			if had || !s.failed {
				w.sent = append(w.sent, s)
			}
			had = !s.failed
		}
	}
	return w
}

// shown returns what queries see of a family of the world's series, once all that arrives by a time has come.
func (w *world) shown(by int64, members ...int) [][]sent {
	ranked := slices.Sorted(slices.Values(w.names))
	family := make([][]Stream, len(members))
	samples := make([][][]sent, len(members))
	for i := range members {
		family[i] = make([]Stream, len(ranked))
		samples[i] = make([][]sent, len(ranked))
	}
	for _, s := range w.sent {
		if i := slices.Index(members, s.series); i >= 0 && s.arrives <= by {
			rank := slices.Index(ranked, w.names[s.replica])
			family[i][rank].add(s.t, s.v)
			samples[i][rank] = append(samples[i][rank], s)
		}
	}
	shown := make([][]sent, len(members))
	for i, runs := range new(Chooser).Choose(family, members[0] == 0) {
		for _, run := range runs {
			for _, s := range samples[i][run.Stream][run.From:run.To] {
				s.t += run.Delay
				shown[i] = append(shown[i], s)
			}
		}
	}
	return shown
}

func (s *Stream) add(t int64, v float64) {
	s.T = append(s.T, t)
	s.V = append(s.V, v)
}
