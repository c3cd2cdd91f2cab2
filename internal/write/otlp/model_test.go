package otlp

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

var worlds = flag.Int("worlds", suite.Size(15, 120), "how many seeds the model of senders runs")

// world is one or two scopes that write a metric of one name. Each has one or more lines of processes with equal resources:
// those of a line run one after the other, and the lines side by side.
type world struct {
	*rand.Rand
	kind            pmetric.MetricType
	named, shuffled bool
	repeatable      bool // requests that would race come in a fixed order
	scopes, lines   int
	readings        []reading // in order of time
	forgotten       float64   // the time before which the shards have lost their state, or 0
}

// A value is its process's number times perProcess, and a count. So it says which reading a sample is from.
const perProcess = 1000

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 27))}
	w.kind, w.named, w.shuffled = pmetric.MetricType(1+w.IntN(5)), w.IntN(4) == 0, w.IntN(3) > 0
	w.scopes, w.lines = 1+w.IntN(2), max(1, w.IntN(4))
	resource := with("service.name=api")
	if w.named {
		resource.PutStr("service.instance.id", "i")
		w.lines = 1
	}
	process := 0
	for scope := range w.scopes {
		for line := range w.lines {
			// No two lines have a time in common. Periods are beyond slidingSpan, where a guess is part of the rule.
			at, period, longest := 1000+float64(w.IntN(300))+float64(4*scope+line)/10, float64(61+w.IntN(30)), 1+w.IntN(12)
			for at < 3000 {
				process++
				x := reading{resource, fmt.Sprint("s", scope), "m", w.kind, []float64{0.1, 0.2 + float64(scope)/10}, at, 0, 0}
				for k := range 1 + w.IntN(longest) {
					at += period
					x.at, x.value = at, float64(process*perProcess+k)
					w.readings = append(w.readings, x)
				}
				if w.lines == 1 && w.IntN(3) == 0 { // a collector's marker, which may come after the next process has begun
					x.at, x.value, x.start = at+9, ended, []float64{x.start, 500, 0}[w.IntN(3)]
					w.readings = append(w.readings, x)
				}
				at += float64(w.IntN(20))
			}
		}
	}
	slices.SortFunc(w.readings, func(a, b reading) int { return cmp.Compare(a.at, b.at) })
	return w
}

// deliver sends the readings as a collector's queue does: some late, some together, some at once and some again.
func (w *world) deliver(r *rig, readings, earlier []reading) {
	queue := slices.Clone(readings)
	reach := 2 + w.IntN(40)
	if w.kind == pmetric.MetricTypeGauge && w.lines > 1 {
		reach = 3 // A shard keeps few of such starts until one repeats, and cannot place a point from before those.
	}
	if w.shuffled {
		for some := range slices.Chunk(queue, reach) {
			w.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
		}
	}
	for earlier = slices.Clone(earlier); len(queue) > 0; {
		n := min(len(queue), 1+w.IntN(3))
		if n == 2 && w.repeatable {
			r.send(queue[1])
			r.send(queue[0])
		} else if n == 2 && w.shuffled {
			r.race([2]reading(queue))
		} else {
			r.send(queue[:n]...)
		}
		earlier, queue = append(earlier, queue[:n]...), queue[n:]
		if w.IntN(4) == 0 {
			r.send(earlier[w.IntN(len(earlier))])
		}
	}
}

// play delivers the readings, with a fault half way.
func (w *world) play(t *testing.T) *rig {
	r := newRig(t)
	t.Logf("%v, named: %v, shuffled: %v, %d scopes, %d lines", w.kind, w.named, w.shuffled, w.scopes, w.lines)
	half := len(w.readings) / 2
	w.deliver(r, w.readings[:half], nil)
	fault := w.IntN(4)
	if fault == 1 || fault == 2 {
		w.forgotten = w.readings[half].at
	}
	switch fault {
	case 0:
		r.each((*storetest.Shard).Reopen)
	case 1:
		r.each((*storetest.Shard).RetireAll)
		r.each((*storetest.Shard).Reopen)
	case 2:
		r = r.restored()
	}
	w.deliver(r, w.readings[half:], w.readings[:half])
	return r
}

// TestSendersKeepTheInvariants checks those of package store/writers, on real shards.
func TestSendersKeepTheInvariants(t *testing.T) {
	for seed := range uint64(*worlds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(seed)
				r := w.play(t)
				stored := r.stored()
				w.check(t, stored)
				w.deliver(r, w.readings, nil)
				require.Equal(t, stored, r.stored(), "sending again changes nothing")
				require.Equal(t, len(r.times("otel_stream")) > 0, r.warns(anySeries))
			})
		})
	}
}

func TestARetryAmongTwinsIsStoredOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(3599)
		w.repeatable = true
		r := w.play(t)
		w.deliver(r, w.readings, nil)
		require.Len(t, slices.Concat(r.times()...), len(w.readings))
	})
}

var apartLabels = regexp.MustCompile(`otel_scope_name="\w+"(, otel_stream="[^"]+")?`)

func (w *world) check(t *testing.T, stored map[string][]sample) {
	sent, places, streams := map[sample]reading{}, map[sample][]string{}, map[string]bool{}
	for _, x := range w.readings {
		sent[sample{x.at, x.value}] = x
	}
	for series, samples := range stored {
		streams[apartLabels.FindString(series)] = true
		var turns []int
		for _, s := range samples {
			require.Contains(t, sent, s, series)
			require.Equal(t, sent[samples[0]].scope, sent[s].scope, "%s has two streams", series)
			places[s] = append(places[s], apartLabels.FindString(series))
			if s.value != ended {
				// Who had a series last is not known then, so it may pass once more to a process that was never set apart.
				turn := int(s.value) / perProcess
				if s.at < w.forgotten {
					turn = -turn
				}
				turns = append(turns, turn)
			}
		}
		turns = slices.Compact(turns)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(turns))), len(turns), "%s has processes by turns: %v", series, samples)
	}
	size := max(1, map[pmetric.MetricType]int{pmetric.MetricTypeHistogram: 5, pmetric.MetricTypeSummary: 4}[w.kind])
	for s := range sent {
		require.Len(t, places[s], size, "the point %v is stored once", s)
		require.Len(t, slices.Compact(places[s]), 1, "the point %v is whole", s)
	}
	if w.lines == 1 {
		require.Len(t, streams, w.scopes, "each scope has its series: %v", slices.Collect(maps.Keys(stored)))
	}
}

// Every second process of the model's worlds has a new version of its libraries.
func TestUpgradesStoreEachPointOnce(t *testing.T) {
	for seed := range uint64(*worlds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w, r := newWorld(seed), newRig(t)
				w.readings = slices.DeleteFunc(w.readings, func(x reading) bool { return x.value == ended })
				for i, x := range w.readings {
					process := int(x.value) / perProcess
					w.readings[i].scope = fmt.Sprint(x.scope, "@", process/2)
				}
				w.deliver(r, w.readings, nil)
				places := placesOfPoints(r)
				for _, x := range w.readings {
					s := sample{math.Round(x.at*1e3) / 1e3, x.value}
					require.Len(t, places[s], max(1, map[pmetric.MetricType]int{isHistogram: 5, pmetric.MetricTypeSummary: 4}[w.kind]), s)
					require.Len(t, slices.Compact(slices.Clone(places[s])), 1, s)
				}
				w.deliver(r, w.readings, nil)
				require.Equal(t, places, placesOfPoints(r), "sending again moves no point")
			})
		})
	}
}

// placesOfPoints returns the scope and process of each series that has a sample, stale markers aside.
func placesOfPoints(r *rig) map[sample][]string {
	places := map[sample][]string{}
	for series, samples := range r.stored() {
		for _, s := range samples {
			if s.value != ended {
				places[s] = append(places[s], apartLabels.FindString(series))
			}
		}
	}
	return places
}
