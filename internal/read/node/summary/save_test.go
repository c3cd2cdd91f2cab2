package summary

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/wire"
)

// restart saves the summaries, calls meanwhile, and starts a new keeper.
func (w *world) restart(meanwhile func()) {
	require.NoError(w, w.Save())
	w.crash(meanwhile)
}

// crash is restart with no last save.
func (w *world) crash(meanwhile func()) {
	require.NoError(w, w.spillFile.close())
	meanwhile()
	w.open(w.cfg)
}

func (w *world) fileBytes() []byte {
	b, err := os.ReadFile(w.cfg.SpillFile)
	require.NoError(w, err)
	return b
}

func (w *world) editFile(change func([]byte) []byte) {
	require.NoError(w, os.WriteFile(w.cfg.SpillFile, change(w.fileBytes()), 0o600))
}

// deleteSamples deletes a pod's samples in a range.
func (w *world) deleteSamples(pod string, from, to int64) {
	for _, sh := range w.shards {
		sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{{equal("pod", pod)}}, MinT: from, MaxT: to}).Append(nil))
	}
	for _, s := range w.written {
		if s.Metric.Get("pod") == pod {
			s.Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return from <= p.T && p.T <= to })
		}
	}
}

func (w *world) restored() int { return int(testutil.ToFloat64(w.metrics.restored)) }

// restarts runs a history in which the node now and then stops at any point of its work, and misses some writes.
func (h *history) restarts(meddle func()) (restored int, err error) {
	for range 6 {
		if err := h.run(12); err != nil {
			return restored, err
		}
		restored += h.restored()
		if h.IntN(2) == 0 {
			h.finishRuns()
			h.settle()
		}
		h.restart(func() {
			clear(h.running)
			for range h.IntN(6) {
				h.clock.Add(oracle.Pick(h.Rand, second, 20*second, 2*minute))
				h.scrape()
				h.changeData()
			}
			oracle.Pick(h.Rand, h.shards...).Reopen()
		})
		meddle()
		if h.IntN(2) == 0 {
			h.settle()
			if err := h.ask(true); err != nil {
				return restored, err
			}
		}
	}
	return restored, nil
}

func TestRestoredSummariesEqualPrometheus(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			h.add(sumOf(true, "service"), anHour())
			restored, err := h.restarts(func() {})
			require.NoError(t, err)
			t.Logf("%d parts were restored", restored)
		})
	}
}

func TestHistoriesCatchSavedStepsThatIgnoreLaterWrites(t *testing.T) {
	for seed := range uint64(32) {
		h := newHistory(t, seed)
		_, err := h.restarts(func() {
			for _, sv := range h.savings.parts {
				sv.since = h.shards[sv.shard].Position()
			}
		})
		if err != nil {
			require.ErrorContains(t, err, "against a scan")
			return
		}
	}
	t.Fatal("no history noticed")
}

func TestSavedStepsAreUsedOnlyWhenTheyAreSound(t *testing.T) {
	flip := func(at func(*world) int64) func(*world) {
		return func(w *world) { w.editFile(func(b []byte) []byte { b[at(w)] ^= 1; return b }) }
	}
	// The index of one saving holds its slabs, then its body, and then itself.
	fromEnd := func(i int) func(*world) int64 {
		return func(w *world) int64 { return rootSize + w.saver.indexed[len(w.saver.indexed)-i].at + 9 }
	}
	for name, c := range map[string]struct {
		meanwhile func(*world)
		restored  int
	}{
		"as it was":      {func(*world) {}, 1},
		"an old sample":  {func(w *world) { w.write(pod(0), epoch-hour+1, 0) }, 1},
		"a higher floor": {func(w *world) { w.sweep(epoch - 2*hour) }, 1},
		"a deletion":     {func(w *world) { w.deleteSamples(pod(0).Get("pod"), never, epoch-2*hour) }, 0},
		"another meaning": {func(w *world) {
			w.editFile(func(b []byte) []byte {
				b[bytes.Index(b, []byte(fingerprint))]++
				wire.AppendChecksum(b[:rootSize-checksumSize])
				return b
			})
		}, 0},
		"another cluster":            {func(w *world) { w.Map().Cluster = "another" }, 0},
		"a changed bit in the root":  {flip(func(*world) int64 { return 99 }), 0},
		"a changed bit in the index": {flip(fromEnd(1)), 0},
		"a changed bit in the body":  {flip(fromEnd(2)), 0},
		"a changed bit in a slab":    {flip(fromEnd(4)), 0},
		"a torn file":                {func(w *world) { w.editFile(func(b []byte) []byte { return b[:len(b)-spillPage] }) }, 0},
		"an empty file":              {func(w *world) { w.editFile(func([]byte) []byte { return nil }) }, 0},
		"a log that was cut": {func(w *world) {
			w.shards, w.written = newWorld(w, 1, Config{}).shards, map[string]*promql.Series{}
			clear(w.refs)
			w.shards[0].Epoch++
			w.fleet(1, 13*hour)
		}, 0},
		"an old disk": {func(w *world) {
			w.shards, w.written = newWorld(w, 1, Config{}).shards, map[string]*promql.Series{}
			clear(w.refs)
			w.fleet(1, minute)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w, l := newWorld(t, 1, Config{}), sumOf(true, "service")
			w.fleet(3, 4*hour)
			w.fill(pod(3), epoch-4*hour, func(i int64) float64 { return math.Sqrt(float64(i)) }) // so that slabs are spilled
			id := w.add(l, plan.Window{Step: step, Span: 3 * hour})
			w.settle()
			w.restart(func() { c.meanwhile(w) })
			w.pass(replayWait, replayWait, nil)
			require.Equal(t, c.restored, w.restored())
			w.served(id, l, w.last(3*hour, step))
		})
	}
}

// The node starts its summaries before it has replayed its log as far as they were saved.
func TestASeriesThatIsReplayedAfterTheStartIsCountedOnce(t *testing.T) {
	l, late := sumOf(true), func(w *world) { w.fill(pod(9), epoch-30*minute, counter) }
	before := newWorld(t, 1, Config{})
	before.fleet(2, hour)
	late(before)
	id := before.add(l, anHour())
	before.settle()
	require.NoError(t, before.Save())

	w := newWorld(t, 1, Config{})
	w.crash(func() { w.cfg.SpillFile = before.cfg.SpillFile })
	w.fleet(2, hour)
	w.add(l, anHour())
	w.settle()
	require.Empty(t, w.parts(), "it did not wait for the replay")
	w.clock.Add(replayWait)
	w.tick(t.Context())
	require.True(t, w.warmOnce(t.Context()))
	late(w)
	for w.warmOnce(t.Context()) {
	}
	w.pass(minute, minute, nil)
	w.served(id, l, w.last(hour, step))
}
