// The race detector would make this take twenty times as long, and growth_test.go has the same paths.

//go:build !race

package host

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/replica"
)

const (
	weighedMemory = 64 << 20
	weighedShards = 8
	// The heap may exceed what the budget knows of by this much. That is 30 bytes for each series. Late samples come to 20, in
	// notes of rewrites and in maps that have just doubled.
	mostUncounted = weighedMemory / 12
)

// A node keeps to its memory by what it counts. If this fails, some structure that grows with the series or the samples is
// missing from store.SeriesMemory, from store.Flushable, or from a pool or a cache of the budget.
func TestANodeCountsWhatEachKindOfTrafficTakes(t *testing.T) {
	kinds := []struct {
		name    string
		isCheap bool
		run     func(*weighing)
	}{
		{"scrapes", false, func(w *weighing) {
			w.fill(traffic{})
			for i := range int64(10) {
				w.send(traffic{seconds: 1 + i})
			}
		}},
		{"series with times of their own", false, func(w *weighing) {
			w.fill(traffic{})
			for i := range int64(6) {
				w.send(traffic{seconds: 1 + i, isSkewed: true})
			}
		}},
		{"a backlog behind the newest samples", true, func(w *weighing) {
			w.fill(traffic{})
			w.send(traffic{seconds: -30})
			w.send(traffic{seconds: -15})
		}},
		{"a sender that is behind", false, func(w *weighing) {
			w.fill(traffic{seconds: -1200})
			w.send(traffic{seconds: -1185})
		}},
		{"an import of live series", false, func(w *weighing) {
			w.fill(traffic{})
			w.send(traffic{seconds: -3600, from: batch.Sender{Replica: batch.History}})
		}},
		{"an import of other series", false, func(w *weighing) {
			w.fill(traffic{})
			w.send(traffic{seconds: -86400, from: batch.Sender{Replica: batch.History}, firstPod: w.pods})
		}},
		{"returning series", false, func(w *weighing) {
			w.fill(traffic{})
			w.retire()
			w.send(traffic{seconds: 15})
		}},
		{"a rollout", false, func(w *weighing) {
			w.fill(traffic{})
			w.send(traffic{seconds: 1, isStale: true})
			w.send(traffic{seconds: 1, firstPod: w.pods})
		}},
		{"native histograms", true, func(w *weighing) {
			w.fill(traffic{isHistogram: true})
			for i := range int64(3) {
				w.send(traffic{seconds: 1 + i, isHistogram: true})
			}
			w.send(traffic{seconds: -15, isHistogram: true})
		}},
		{"floats that turn into histograms", false, func(w *weighing) {
			w.fill(traffic{})
			w.send(traffic{seconds: 1, isHistogram: true})
		}},
		{"a pair with a failed scrape", false, func(w *weighing) {
			w.fill(traffic{replica: "a"}, traffic{replica: "b", seconds: 7})
			w.send(traffic{replica: "a", seconds: 15, isStale: true})
			w.send(traffic{replica: "b", seconds: 22})
			w.send(traffic{replica: "a", seconds: 30})
			w.send(traffic{replica: "b", seconds: 37})
		}},
		{"a sender that becomes a pair", false, func(w *weighing) {
			w.fill(traffic{})
			w.send(traffic{replica: "a", seconds: 15})
			w.send(traffic{replica: "b", seconds: 22})
		}},
		{"OTLP", false, func(w *weighing) {
			process := func(start int64) batch.Sender {
				return batch.Sender{Claim: &batch.Claim{Traits: batch.Anonymous | batch.TrueStart, Mended: true, Start: (w.began + start) * 1e6}}
			}
			w.fill(traffic{from: process(-60_000)})
			w.send(traffic{seconds: 15, from: process(-60_000)})
			w.send(traffic{seconds: 30, from: process(20_000)})
		}},
		{"label filters", false, func(w *weighing) {
			w.fill(traffic{})
			w.query("id", "image", "pod", "container")
		}},
	}
	for _, kind := range kinds {
		t.Run(kind.name, func(t *testing.T) {
			if !kind.isCheap {
				suite.Large(t)
			}
			if !suite.Alone(t) {
				return
			}
			w := newWeighing(t)
			kind.run(w)
			w.weigh()
			t.Logf("%d series; at most %.1f MB of heap, and %.1f MB uncounted", w.pods*podSeries, float64(w.mostHeap)/1e6, float64(w.mostUncounted)/1e6)
		})
	}
}

// weighing is a node whose checkpoints wait until a write needs one, so that the heap is weighed at its fullest.
type weighing struct {
	*rig
	t      *testing.T
	h      *Host
	budget *memory.Budget
	empty  int64 // the heap of the empty node
	began  int64
	pods   int // that fill has added

	mostHeap, mostUncounted int64
}

func newWeighing(t *testing.T) *weighing {
	w := &weighing{t: t, budget: memory.New(weighedMemory), began: time.Now().UnixMilli() - 60_000}
	w.rig = newRig(t, 1, weighedShards, nil)
	w.kill(0)
	w.nodes[0].budget = w.budget
	w.nodes[0].maxIndexBytes = weighedMemory / 2
	w.tune = func(cfg *Config) {
		withMemory(cfg, weighedMemory)
		cfg.Budget = w.budget
	}
	w.start(0)
	w.control.edit(useKeys)
	w.heal()
	w.h = w.host(0)
	w.holdCheckpoints()
	t.Cleanup(w.allowCheckpoints)
	w.empty = liveHeap()
	return w
}

func (w *weighing) holdCheckpoints() {
	for _, id := range w.shards() {
		w.h.slots.get(id).checkpointing.Lock()
	}
}

func (w *weighing) allowCheckpoints() {
	for _, id := range w.shards() {
		w.h.slots.get(id).checkpointing.Unlock()
	}
}

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // which empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// weigh compares the heap with the budget. It gives merges, which end by themselves, the time to.
func (w *weighing) weigh() {
	for _, id := range w.shards() { // A gateway's lessons would have taught it as much.
		w.h.slots.get(id).keys.table.Store(nil)
		w.h.recallKeys(w.control.Map(), id)
	}
	var heap, uncounted int64
	for try := 0; try == 0 || (uncounted > mostUncounted && try < 10); try++ {
		time.Sleep(time.Duration(try) * 200 * time.Millisecond)
		w.h.series.measure()
		heap = liveHeap() - w.empty
		w.budget.Collected(heap)
		w.budget.Collected(heap) // The first has allowed for the most that was counted since the last.
		uncounted, _ = w.budget.Uncounted()
	}
	w.mostHeap = max(w.mostHeap, heap)
	w.mostUncounted = max(w.mostUncounted, uncounted)
	require.LessOrEqual(w.t, uncounted, int64(mostUncounted), "of a heap of %d bytes", heap)
	require.Less(w.t, heap, int64(weighedMemory))
}

// traffic is one sample of each series of some pods.
type traffic struct {
	seconds  int64 // after weighing.began
	firstPod int
	replica  string
	from     batch.Sender

	isSkewed, isStale, isHistogram bool
}

const podSeries, podsAtOnce = 50, 20

// entry has the series of podsAtOnce pods, with labels like cAdvisor's.
func (w *weighing) entry(tr traffic, firstPod int) batch.Entry {
	var b batch.Builder
	b.From(tr.from)
	for pod := firstPod; pod < firstPod+podsAtOnce; pod++ {
		lb := labels.NewBuilder(labels.FromStrings(
			"job", "kubelet", "instance", fmt.Sprint("node-", pod/100), "pod", fmt.Sprint("app-7d9f8b6c5-", pod), "container", fmt.Sprint("app", pod%10),
			"id", fmt.Sprintf("/kubepods.slice/%0150d", pod), "image", fmt.Sprintf("registry.example.com/app@sha256:%064d", pod%200),
		))
		lb.Set(batch.StreamLabel, tr.replica)
		for m := range podSeries {
			ref := b.Define(lb.Set(model.MetricNameLabel, fmt.Sprint("container_m", m)).Labels())
			at := w.began + 1000*tr.seconds
			if tr.isSkewed {
				at += int64(pod*31+m*17) % 900
			}
			switch {
			case tr.isStale:
				b.Float(ref, at, math.Float64frombits(value.StaleNaN))
			case tr.isHistogram:
				b.Histogram(ref, at, tsdbutil.GenerateTestHistogram(100+tr.seconds), nil)
			default:
				b.Float(ref, at, float64(100_000+tr.seconds)*1.1)
			}
		}
	}
	return batch.Entry{Shard: cluster.ShardID(firstPod / podsAtOnce % weighedShards), Data: b.Append(nil)}
}

// write sends an entry until it commits. The limits may refuse some of its series.
func (w *weighing) write(e batch.Entry) {
	out := w.rig.send(batch.Frame{e})[0]
	if out.Status == batch.Committed {
		return
	}
	if isShortOfMemory(out) {
		w.weigh()
	}
	w.allowCheckpoints()
	defer w.holdCheckpoints()
	w.eventually("the entry commits", func() bool {
		return !w.h.series.meter.needsRelief() && w.rig.send(batch.Frame{e})[0].Status == batch.Committed
	})
}

// fill adds pods until the node is at 85% of its limit.
func (w *weighing) fill(senders ...traffic) {
	for ; w.h.series.resident.Load()*100 < w.h.series.max.Load()*85; w.pods += podsAtOnce {
		require.Less(w.t, w.pods, 100_000, "the node never fills")
		for _, tr := range senders {
			w.write(w.entry(tr, w.pods))
		}
	}
	w.weigh()
}

// send writes as many pods as fill has.
func (w *weighing) send(tr traffic) {
	for pod := tr.firstPod; pod < tr.firstPod+w.pods; pod += podsAtOnce {
		w.write(w.entry(tr, pod))
	}
}

// retire lets all series go silent until they have retired, and are in files.
func (w *weighing) retire() {
	for _, id := range w.shards() {
		sh := w.h.Held(id)
		for sh.SeriesCount() > 0 {
			next := sh.Sweeps() + 1
			w.eventually("the shard is swept", func() bool {
				sweep := batch.Upkeep{Floor: math.MinInt64, Sweep: next}
				w.h.step(func(n *replica.Node) { n.Submit(id, sweep.Append(nil), nil) })
				return sh.Sweeps() >= next
			})
		}
		w.weigh()
		require.NoError(w.t, w.h.flush(w.h.slots.get(id)))
	}
}

// query selects each metric with a filter on some labels.
func (w *weighing) query(names ...string) {
	for m := range podSeries {
		ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, fmt.Sprint("container_m", m))}
		for _, name := range names {
			ms = append(ms, labels.MustNewMatcher(labels.MatchNotEqual, name, ""))
		}
		for _, id := range w.shards() {
			series, err := w.h.Held(id).Select(nil, ms, 0, math.MaxInt64)
			require.NoError(w.t, err)
			require.NotEmpty(w.t, series)
		}
	}
}
