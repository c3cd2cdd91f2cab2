package summary

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store/storetest"
)

// saveInBackground is one of the saves between two stops.
func (w *world) saveInBackground() { require.NoError(w, w.save(context.Background(), false)) }

// spoilFile leaves what a kill, a power cut or an old disk might, given the file's earlier contents.
func (h *history) spoilFile(earlier [][]byte) {
	h.editFile(func(b []byte) []byte {
		old := oracle.Pick(h.Rand, earlier...)
		switch h.IntN(6) {
		case 0:
			return old
		case 1:
			return b[:h.IntN(len(b)+1)]
		case 2: // An old root finds its space in other use.
			copy(b, old[:min(len(old), rootSize)])
		case 3:
			for at := 0; at < min(len(old), len(b)); at += 512 {
				if h.IntN(20) == 0 {
					copy(b[at:], old[at:at+512])
				}
			}
		}
		return b
	})
}

func TestSummariesEqualPrometheusAfterCrashes(t *testing.T) {
	restored := 0
	for seed := range uint64(*seeds) {
		h := newHistory(t, seed)
		h.add(sumOf(true, "pod"), plan.Window{Step: 5 * second, Span: hour})
		var earlier [][]byte
		for life := range 6 {
			for range 3 {
				require.NoError(t, h.run(h.IntN(6)), "seed %d, life %d", seed, life)
				h.saveInBackground()
				earlier = append(earlier, h.fileBytes())
				require.NoError(t, h.run(h.IntN(3)), "seed %d, life %d", seed, life)
			}
			restored += h.restored()
			h.crash(func() {
				clear(h.running)
				h.spoilFile(earlier)
				for range h.IntN(4) {
					h.clock.Add(oracle.Pick(h.Rand, second, 20*second, 2*minute))
					h.scrape()
					h.changeData()
				}
				if h.IntN(8) == 0 {
					h.deleteSamples(strconv.Itoa(1+h.IntN(h.births)), h.now()-30*minute, h.now()-20*minute)
				}
			})
			if h.IntN(4) > 0 {
				h.settle()
				require.NoError(t, h.ask(true), "seed %d, after life %d", seed, life)
			}
		}
		h.finishRuns()
		h.requireNoSpaceLost()
	}
	t.Logf("%d parts were restored", restored)
	require.Greater(t, restored, *seeds)
}

func (w *world) requireNoSpaceLost() {
	for _, s := range w.Plan().All() {
		w.remove(s.ID)
	}
	w.pass(savedFor+minute, minute, nil)
	w.saveInBackground()
	require.Zero(w, w.spillFile.end)
	require.Zero(w, w.spillFile.used.Load())
	require.Empty(w, w.spillFile.shared)
}

// The saves meet upkeep, repairs and backfill at any point.
func TestSavesUnderRealBackgroundWork(t *testing.T) {
	for seed := range uint64(*seeds/4 + 1) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			h.shared = true
			h.cfg.Cores = sched.New(2)
			h.add(sumOf(true, "code"), plan.Window{Step: 5 * second, Span: hour})
			for range 5 {
				h.changePlan()
				stop := h.workAndSave()
				for range 10 {
					h.clock.Add(oracle.Pick(h.Rand, second, 7*second, 31*second))
					h.scrape()
					h.changeData()
					require.NoError(t, h.ask(false))
				}
				stop()
				h.crash(func() {})
				h.settle()
				require.NoError(t, h.ask(true))
			}
		})
	}
}

func (w *world) workAndSave() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	k := w.Keeper
	k.startWarmers(ctx)
	for _, work := range []func(){func() { k.tick(ctx) }, func() { _ = k.save(ctx, false) }} {
		k.running.Go(func() {
			for ctx.Err() == nil {
				work()
				runtime.Gosched()
			}
		})
	}
	return func() {
		cancel()
		k.running.Wait()
	}
}

func TestACrashLosesOnlyRecentSteps(t *testing.T) {
	for name, afterSave := range map[string]func(*world){
		"at once": func(*world) {},
		"when other steps could have used the space": func(w *world) {
			w.publish(w.state.Load(), newState(w.now())) // The summary lets go of its slabs.
			w.add(sumOf(true, "pod"), plan.Window{Step: step, Span: 6 * hour})
			w.settle()
		},
		"and again before the summary has started": func(w *world) {
			w.crash(func() {})
			w.saveInBackground()
		},
		"and again during its warm-up": func(w *world) {
			w.crash(func() {})
			w.tick(t.Context())
			require.True(t, w.warmOnce(t.Context()))
			w.saveInBackground()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, Config{})
			id := noisyPods(w)
			w.saveInBackground()
			saved := w.saver.indexed
			afterSave(w)
			w.crash(func() {})
			w.settle()
			require.Equal(t, 1, w.restored())
			w.served(id, sumOf(false, "pod"), w.last(6*hour, step))
			inPlace := 0
			for _, sl := range w.parts()[0].slabs {
				if slices.Contains(saved, sl.extent) {
					inPlace++
				}
			}
			require.GreaterOrEqual(t, int64(inPlace), (6*hour-40*minute)/(paneSteps*step)-1, "the last hour is saved too")
			w.requireNoSpaceLost()
		})
	}
}

// A summary of all metrics has the samples of one that moves, on its old shard until the purge and on its new one from the load.
func TestSavedStepsFollowAMetricThatMoves(t *testing.T) {
	for savedAt := range 4 {
		t.Run(fmt.Sprint("saved after stage ", savedAt), func(t *testing.T) {
			w := newWorld(t, 2, Config{})
			w.Map().Layout.Spread = 1
			w.fleet(4, 4*hour)
			source := w.Map().ShardOf(pod(0))
			for _, sh := range w.shards {
				stays := promql.Series{Metric: named("stays", "pod", fmt.Sprint("of ", sh.ID)), Floats: []promql.FPoint{{T: epoch - 2*hour, F: 1}, {T: epoch, F: 2}}}
				oracle.Write(sh, stays)
				w.written[stays.Metric.String()] = &stays
			}
			anyPod := labels.MustNewMatcher(labels.MatchRegexp, "pod", ".+")
			l := leaf.New(leaf.Leaf{Matchers: []*labels.Matcher{anyPod}, Series: "_", Reach: lookback, Op: leaf.Sum})
			id := w.add(l, plan.Window{Step: step, Span: 3 * hour})
			mover := storetest.Mover{Shard: func(id cluster.ShardID) *storetest.Shard { return w.shards[id] }, Directory: w.Map().Directory()}
			old := w.shards[source]
			for stage, change := range []func(){
				func() {},
				func() { mover.Widen("m", placement.Shape{Bands: 1, Rows: 1}, []cluster.ShardID{1 - source}) },
				func() { old.Entry(batch.Step(widen.Entry{Step: widen.Shed, Metric: "m"})) },
				func() {
					old.Flush()
					require.NoError(t, old.Compact())
					require.True(t, old.Purged("m"))
				},
			} {
				change()
				if stage == savedAt {
					w.settle()
					require.NoError(t, w.Save())
				}
			}
			w.crash(func() {})
			w.settle()
			w.served(id, l, w.last(3*hour, step))
			require.Equal(t, []int{0, 1, 1, 2}[savedAt], w.restored())
		})
	}
}
