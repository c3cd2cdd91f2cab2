package limit

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

const simQuota = 100

// A target exposes the series first to first+size-1 of one metric.
type target struct {
	metric      string
	first, size int
}

func (t target) samples() []sample { return samplesOf(t.metric, t.first, t.size) }

// A fleet is a sender's targets. It knows nothing of how a quota is kept, and counts its own series that have no stale marker yet.
type fleet struct {
	*world
	shown []target // at the last scrape
	gone  []target // which may come back
	next  int

	own        sync.Mutex
	unmarked   map[name]bool
	aboveSince time.Time
	lost       int
	seen       map[name]bool
	// hasReturns is true during a scrape that brings back an ended series. That asks for no room, so the home cannot tell if
	// the tenant was within its quota for a moment before. Such a dip counts only if it outlasts its scrape.
	hasReturns bool
	// most and longest are how close the history has come to the two bounds.
	most    int
	longest time.Duration
}

func (f *fleet) newTarget(size int) target {
	f.next += 1000
	return target{fmt.Sprint("m", f.rng.IntN(4)), f.next, size}
}

func namesOf(targets []target) map[name]bool {
	names := map[name]bool{}
	for _, t := range targets {
		for _, s := range t.samples() {
			names[s.name] = true
		}
	}
	return names
}

// mutate returns the targets after one change: of a label, of a target's size, or of the list.
func (f *fleet) mutate(targets []target) []target {
	targets = slices.Clone(targets)
	i := f.rng.IntN(len(targets))
	switch f.rng.IntN(6) {
	case 0:
		targets[i] = f.newTarget(targets[i].size)
	case 1:
		targets[i].size = 1 + f.rng.IntN(simQuota)
	case 2:
		targets = append(targets, f.newTarget(1+f.rng.IntN(simQuota/2)))
	case 3:
		if len(targets) > 1 {
			f.gone = append(f.gone, targets[i])
			targets = slices.Delete(targets, i, i+1)
		}
	case 4:
		if n := len(f.gone); n > 0 {
			back := f.gone[n-1]
			f.gone = f.gone[:n-1]
			if !slices.ContainsFunc(targets, func(t target) bool { return t.first == back.first }) {
				targets = append(targets, back)
			}
		}
	default: // Old and new series fill the headroom exactly.
		if room := 2*simQuota - len(f.withShown(targets)); room > 0 {
			targets = append(targets, f.newTarget(room))
		}
	}
	return targets
}

// withShown returns the series that have no marker if a scrape's markers come last.
func (f *fleet) withShown(targets []target) map[name]bool {
	return namesOf(slices.Concat(f.shown, targets))
}

// plan returns the next targets. They keep to the headroom, and return to the quota only at the last moment.
func (f *fleet) plan(changeOneIn int) []target {
	targets := f.shown
	if !f.aboveSince.IsZero() && time.Since(f.aboveSince) > HeadroomLasts-2*scrapeEvery {
		targets = slices.Clone(targets)
		for len(namesOf(targets)) > simQuota {
			if last := &targets[len(targets)-1]; last.size > 1 {
				last.size--
			} else {
				targets = targets[:len(targets)-1]
			}
		}
		return targets
	}
	for f.rng.IntN(changeOneIn) == 0 {
		if next := f.mutate(targets); len(f.withShown(next)) <= 2*simQuota {
			targets = next
		}
	}
	return targets
}

// scrape sends each target's samples at a phase of its own, in parallel requests, and the markers at any time in between.
func (f *fleet) scrape(targets []target) {
	end := time.Now().Add(scrapeEvery)
	var requests sync.WaitGroup
	sendSoon := func(samples []sample) {
		phase := suite.Duration(f.rng, scrapeEvery/3)
		for request := range slices.Chunk(samples, 25) {
			requests.Go(func() {
				time.Sleep(phase)
				f.deliver(request)
			})
		}
	}
	goesOn := namesOf(targets)
	f.note(func() {
		for n := range goesOn {
			f.hasReturns = f.hasReturns || (f.seen[n] && !f.unmarked[n])
			f.seen[n] = true
		}
	})
	for _, t := range f.shown {
		sendSoon(markers(slices.DeleteFunc(t.samples(), func(s sample) bool { return goesOn[s.name] })))
	}
	for _, t := range targets {
		sendSoon(t.samples())
	}
	requests.Wait()
	f.note(func() { f.hasReturns = false })
	f.shown = targets
	time.Sleep(time.Until(end))
}

// deliver counts a series from when its sample is sent until its marker is acknowledged.
func (f *fleet) deliver(request []sample) {
	f.note(func() {
		for _, s := range request {
			f.unmarked[s.name] = true
		}
	})
	refused, _ := f.send(false, request)
	f.note(func() {
		f.lost += len(refused)
		if request[0].isMarker {
			maps.DeleteFunc(f.unmarked, func(n name, _ bool) bool {
				return slices.ContainsFunc(request, func(s sample) bool { return s.name == n })
			})
		}
	})
}

func (f *fleet) note(change func()) {
	f.own.Lock()
	defer f.own.Unlock()
	change()
	f.most = max(f.most, len(f.unmarked))
	switch {
	case len(f.unmarked) <= simQuota:
		if !f.hasReturns {
			f.aboveSince = time.Time{}
		}
	case f.aboveSince.IsZero():
		f.aboveSince = time.Now()
	default:
		f.longest = max(f.longest, time.Since(f.aboveSince))
	}
}

// upset restarts a gateway, or moves the home, or lets counts fail for a few seconds.
func (w *world) upset() {
	switch w.rng.IntN(60) {
	case 0:
		w.restart(w.rng.IntN(len(w.gateways)))
	case 1:
		w.replaceHome()
	case 2:
		w.change(func() { w.down = true })
		time.AfterFunc(suite.Duration(w.rng, 8*time.Second), func() { w.change(func() { w.down = false }) })
	}
}

func eachSeed(t *testing.T, seeds int, run func(seed int, w *world)) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inWorld(t, simQuota, func(w *world) { run(seed, w) })
		})
	}
}

// While a sender's unmarked series are at most twice the quota, and have not been above it for 15 minutes, every sample is stored.
func TestWithinItsHeadroomATenantLosesNothing(t *testing.T) {
	var (
		mu      sync.Mutex
		most    int
		longest time.Duration
	)
	t.Cleanup(func() {
		assert.Equal(t, 2*simQuota, most, "no history has come up to the bound")
		assert.Greater(t, longest, HeadroomLasts-2*scrapeEvery, "no history has used its time")
	})
	eachSeed(t, suite.Size(12, 100), func(seed int, w *world) {
		f := &fleet{world: w, unmarked: map[name]bool{}, seen: map[name]bool{}}
		f.scrape([]target{f.newTarget(40), f.newTarget(30), f.newTarget(30)})
		for range int(time.Hour / scrapeEvery) {
			w.upset()
			f.scrape(f.plan([]int{2, 4, 30}[seed%3]))
		}
		require.LessOrEqual(w.t, f.most, 2*simQuota)
		require.Less(w.t, f.longest, HeadroomLasts)
		require.Zero(w.t, f.lost)
		mu.Lock()
		defer mu.Unlock()
		most = max(most, f.most)
		longest = max(longest, f.longest)
	})
}

// One metric grows for an hour, at some pace, beside steady ones. Innocent series come at random times after it has met the bound.
func TestARunawayIsHeldAndTheInnocentGetIn(t *testing.T) {
	eachSeed(t, suite.Size(9, 60), func(seed int, w *world) {
		steady := slices.Concat(samplesOf("up", 0, 10), samplesOf("requests", 0, 60))
		newcomers := [][]sample{samplesOf("service", 0, 12), samplesOf("up", 10, 3), samplesOf("job:rate", 0, 6), samplesOf("ALERTS", 0, 4)}
		var recorded []sample
		size, held := 5, 0
		const scrapes = int(time.Hour / scrapeEvery)
		for scrape := range scrapes {
			end := time.Now().Add(scrapeEvery)
			w.upset()
			size = min(size+[]int{1, 7, 400}[seed%3], 600)
			isDue := w.rng.IntN(15) == 0 || scrapes-scrape <= len(newcomers)
			if held > 0 && len(newcomers) > 0 && isDue {
				if len(newcomers) > 2 {
					steady = append(steady, newcomers[0]...)
				} else {
					recorded = append(recorded, newcomers[0]...)
				}
				newcomers = newcomers[1:]
			}
			require.Zero(w.t, w.write(steady))
			require.Zero(w.t, w.record(recorded))
			var requests sync.WaitGroup
			for request := range slices.Chunk(samplesOf("runaway", 0, size), 100) {
				requests.Go(func() { w.send(false, request) })
			}
			requests.Wait()

			stored := w.active("runaway")
			if held == 0 && stored < size {
				held = stored
			}
			require.LessOrEqual(w.t, stored, 2*simQuota-70)
			require.Contains(w.t, []int{0, stored}, held, "the runaway has gained or lost series")
			time.Sleep(time.Until(end))
		}
		require.Empty(w.t, newcomers)
		require.Equal(w.t, 1, w.write(samplesOf("one_too_many", 0, 1)))
		require.Equal(w.t, 70+held+simQuota/4, w.active())
	})
}
