package dedup

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var runTrials = flag.Bool("trials", false, "count the wrong worlds of each rule that was tried")

// A score counts the wrong worlds of one kind.
type score struct {
	name    string
	isWrong func(seed uint64) bool
}

func report(t *testing.T, rule string, scores []score) {
	line := fmt.Sprintf("%-34s", rule)
	for _, s := range scores {
		wrong := 0
		for seed := range seeds {
			if s.isWrong(seed) {
				wrong++
			}
		}
		line += fmt.Sprintf(" | %s %d", s.name, wrong)
	}
	t.Log(line)
}

// sparse has scrapes far apart. Each replica misses one in twenty.
func sparse(seed uint64, minutes ...int64) *world {
	r := rand.New(rand.NewPCG(seed, 20))
	w := steadyWorld(minutes[r.IntN(len(minutes))]*60_000, 24)
	for replica := range 2 {
		w.addName(r)
		for t := r.Int64N(w.first); t < w.end; t += w.first {
			if r.IntN(20) > 0 {
				w.sent = append(w.sent, sent{replica: replica, series: 1, t: t + r.Int64N(3), v: float64(t), arrives: t})
			}
		}
	}
	return w
}

// once has one sample from each replica. They are of one scrape, or the second is two to five scrapes later.
func once(seed uint64, isOneScrape bool) *world {
	r := rand.New(rand.NewPCG(seed, 21))
	w := steadyWorld([]int64{5000, 15_000, 30_000, 60_000, 120_000, 300_000}[r.IntN(6)], 10)
	apart := r.Int64N(w.first)
	if !isOneScrape {
		apart += w.first * (2 + r.Int64N(4))
	}
	w.addName(r)
	w.addName(r)
	w.sent = []sent{{replica: 0, series: 1}, {replica: 1, series: 1, t: apart}}
	return w
}

func TestTrialOfSparseSeries(t *testing.T) {
	if !*runTrials {
		t.Skip("give -trials")
	}
	defer func() { trial = trialRules{} }()
	const hour = 3600_000
	for _, c := range []struct {
		name  string
		rules trialRules
		byUp  bool
	}{
		{name: "today"},
		{name: "lone samples are 2 h apart", rules: trialRules{loneInterval: 2 * hour}},
		{name: "a reach of 25 h", rules: trialRules{loneReach: 25 * hour, loneInterval: 24 * hour}},
		{name: "no gap means a minute", rules: trialRules{unknownInterval: 60_000}},
		{name: "no gap means 15 s", rules: trialRules{unknownInterval: 15_000}},
		{name: "the interval of up", byUp: true},
	} {
		shown := func(w *world) []sent {
			trial = c.rules
			if c.byUp {
				trial.interval = w.first
			}
			return w.shown(never, 1)[0]
		}
		isWrong := func(w *world) bool {
			list := shown(w)
			return cmp.Or(w.checkOnce(list), w.checkNoLoss(list, 1)) != nil
		}
		report(t, c.name, []score{
			{"real senders", func(seed uint64) bool { return isWrong(worldOf(seed)) }},
			{"20 to 60 min", func(seed uint64) bool { return isWrong(sparse(seed, 20, 30, 60)) }},
			{"2 h", func(seed uint64) bool { return isWrong(sparse(seed, 120)) }},
			{"6 to 24 h", func(seed uint64) bool { return isWrong(sparse(seed, 360, 720, 1440)) }},
			{"a first scrape", func(seed uint64) bool { return len(shown(once(seed, true))) != 1 }},
			{"only samples", func(seed uint64) bool { return len(shown(once(seed, false))) != 2 }},
			{"only samples hours apart", func(seed uint64) bool {
				w := once(seed, false)
				w.sent[1].t += hour + int64(seed%22)*hour
				return len(shown(w)) != 2
			}},
		})
	}
}

// paused has one change, during a pause of one replica. Its next scrape is stamped before the pause, and reads what follows it.
func paused(seed uint64) changing {
	w, r := newChanging(seed, 1, 0), rand.New(rand.NewPCG(seed, 22))
	w.seen = w.seen[:2]
	rank := r.IntN(2)
	seen := w.seen[rank]
	change := strings.IndexByte(seen, '2')
	from, to := change-1-r.IntN(3), change+r.IntN(3)
	w.seen[rank] = seen[:from] + "2" + strings.Repeat(" ", to-from-1) + seen[to:]
	return w
}

// A kinRule returns what is shown of each series of a kin.
type kinRule func(kin [][]Stream) [][]sent

func shownRuns(runs []Run, streams []Stream) (shown []sent) {
	for _, one := range splitRuns(runs) {
		failed := one.Delay != 0 || math.IsNaN(streams[one.Stream].V[one.From])
		shown = append(shown, sent{replica: one.Stream, t: one.timeIn(streams), failed: failed})
	}
	return shown
}

func byHandovers(kin [][]Stream) (shown [][]sent) {
	for i, markers := range markersOfKin(kin, false) {
		shown = append(shown, shownRuns(MoveMarkers(new(Chooser).Choose(kin[i:i+1], false)[0], kin[i], markers), kin[i]))
	}
	return shown
}

// eachAlone is what a kin on several shards gets.
func eachAlone(kin [][]Stream) (shown [][]sent) {
	for i := range kin {
		shown = append(shown, shownRuns(new(Chooser).Choose(kin[i:i+1], false)[0], kin[i]))
	}
	return shown
}

// confirmed is eachAlone, but a beginning waits as an end does: for a second replica, or for its own next sample.
func confirmed(kin [][]Stream) [][]sent {
	shown := eachAlone(kin)
	for i, streams := range kin {
		samples := 0
		for _, s := range streams {
			samples += len(s.T)
		}
		if samples == 1 {
			shown[i] = nil
		}
	}
	return shown
}

// wholeKin chooses once, among the scrapes that had any of the kin. A series ends at a chosen scrape that lacks it.
func wholeKin(kin [][]Stream) [][]sent {
	scrapes := make([]Stream, len(kin[0]))
	for rank := range scrapes {
		var times []int64
		for _, streams := range kin {
			for k, t := range streams[rank].T {
				if !math.IsNaN(streams[rank].V[k]) {
					times = append(times, t)
				}
			}
		}
		slices.Sort(times)
		scrapes[rank].T = slices.Compact(times)
		scrapes[rank].V = make([]float64, len(scrapes[rank].T))
	}
	shown := make([][]sent, len(kin))
	for _, chosen := range shownRuns(new(Chooser).Choose([][]Stream{scrapes}, false)[0], scrapes) {
		for i, streams := range kin {
			k, found := slices.BinarySearch(streams[chosen.replica].T, chosen.t)
			chosen.failed = !found || math.IsNaN(streams[chosen.replica].V[k])
			shown[i] = append(shown[i], chosen)
		}
	}
	return shown
}

func isLiveAt(shown []sent, t int64) bool {
	i := search(shown, t+1)
	return i > 0 && !shown[i-1].failed
}

// hasOneAtATime looks at the five versions, from the second scrape until now.
func (w changing) hasOneAtATime(shown [][]sent, now int64) bool {
	for _, s := range slices.Concat(shown...) {
		live := 0
		for _, version := range shown[:5] {
			if isLiveAt(version, s.t) {
				live++
			}
		}
		if live != 1 && w.every <= s.t && s.t <= now {
			return false
		}
	}
	return true
}

// steady returns the streams of a series that the listed replicas have in each scrape that succeeds, up to a time.
func (w changing) steady(now int64, ranks ...int) []Stream {
	same := w
	same.seen = nil
	for rank, seen := range w.seen {
		if !slices.Contains(ranks, rank) {
			seen = ""
		}
		same.seen = append(same.seen, strings.NewReplacer("2", "1", "3", "1", "4", "1", "5", "1").Replace(seen))
	}
	return same.sentBy(now)[0]
}

// firstSighting returns when a replica first scrapes the second version.
func (w changing) firstSighting() int64 {
	first := int64(never)
	for rank, seen := range w.seen {
		if i := strings.IndexByte(seen, '2'); i >= 0 {
			first = min(first, w.offsets[rank]+int64(i)*w.every)
		}
	}
	return first
}

func TestTrialOfChangedLabels(t *testing.T) {
	if !*runTrials {
		t.Skip("give -trials")
	}
	defer func() { trial = trialRules{} }()
	for _, c := range []struct {
		name  string
		rule  kinRule
		rules trialRules
	}{
		{name: "today, on one shard", rule: byHandovers},
		{name: "any beginning near an end", rule: byHandovers, rules: trialRules{anyBeginning: true}},
		{name: "until a successor is next shown", rule: byHandovers, rules: trialRules{nextShown: true}},
		{name: "both of those", rule: byHandovers, rules: trialRules{anyBeginning: true, nextShown: true}},
		{name: "one choice for the whole kin", rule: wholeKin},
		{name: "today, on several shards", rule: eachAlone},
		{name: "a beginning waits", rule: confirmed},
	} {
		trial = c.rules
		isWrong := func(w changing, now int64) bool { return !w.hasOneAtATime(c.rule(w.sentBy(now)), now) }
		healthy := func(seed uint64) changing {
			w := newChanging(seed, 1, 0)
			w.seen = w.seen[:2]
			return w
		}
		report(t, c.name, []score{
			{"healthy, at once", func(seed uint64) bool { return isWrong(healthy(seed), healthy(seed).firstSighting()) }},
			{"one change", func(seed uint64) bool { return isWrong(newChanging(seed, 1, 1), never) }},
			{"four changes", func(seed uint64) bool { return isWrong(newChanging(seed, 4, 2), never) }},
			{"four, healthy", func(seed uint64) bool { return isWrong(newChanging(seed, 4, 0), never) }},
			{"four, off their scrapes", func(seed uint64) bool { return isWrong(newChanging(seed, 4, 2).skewed(seed), never) }},
			{"a pause", func(seed uint64) bool { return isWrong(paused(seed), never) }},
			{"a new series is missing", func(seed uint64) bool {
				w := healthy(seed)
				now := w.firstSighting()
				return !isLiveAt(c.rule([][]Stream{w.steady(now, 0, 1), w.sentBy(now)[1]})[1], now)
			}},
			{"a standby's own series", func(seed uint64) bool {
				w := healthy(seed)
				shown := c.rule(append(w.sentBy(never), w.steady(never, 1)))[5]
				return len(shown) == 0 || hasFailure(shown[search(shown, 2*w.every):])
			}},
			{"a later request", func(seed uint64) bool { // Two series, and the newest scrape of one is yet to come.
				w := newChanging(seed, 1, 1)
				rank := int(seed) % len(w.seen)
				now := w.offsets[rank] + (12+int64(seed/3)%10)*w.every
				shown := c.rule([][]Stream{w.steady(now, 0, 1, 2), w.steady(now-1, 0, 1, 2)})
				return !isLiveAt(shown[0], now) || !isLiveAt(shown[1], now)
			}},
		})
	}
}
