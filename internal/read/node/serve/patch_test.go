package serve

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
)

// A refresher follows a leaf with a window, as a gateway does.
type refresher struct {
	*node
	t      *testing.T
	leaf   *leaf.Leaf
	now    int64
	since  [3]cluster.Position
	window *partial.Window

	mu      sync.Mutex
	lacks   cluster.ShardID // the shard that its summary does not cover in the next read, or 3
	between func()          // is called once, before shard 1 is read
}

func newRefresher(t *testing.T, op leaf.Op) *refresher {
	f := &refresher{node: newNode(t, 0, Config{Cores: sched.New(4)}), t: t, now: hour, lacks: 3, leaf: leaf.New(leaf.Leaf{
		Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")},
		Series:   "_ * 1", Reach: minute, DropName: true, Op: op, Grouping: []string{"service"},
	})}
	f.summary = func(ctx context.Context, into *partial.Table, sh *store.Shard, a *shardapi.Attest) (scan.Cost, error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		a.Status = shardapi.OK
		if a.ID == f.lacks {
			a.Status = shardapi.NotCovered
			return scan.Cost{}, nil
		}
		if write := f.between; a.ID == 1 && write != nil {
			f.between = nil
			write()
		}
		return scan.Into(ctx, into, sh, f.leaf, into.Grid())
	}
	return f
}

func podLabels(pod int, more ...string) labels.Labels {
	return labels.FromStrings(append(more, "__name__", "m", "pod", fmt.Sprint(pod), "service", fmt.Sprint(pod%70))...)
}

func (f *refresher) write(pod int, t int64, v float64) {
	oracle.Write(f.shards[pod%3], promql.Series{Metric: podLabels(pod), Floats: []promql.FPoint{{T: t, F: v}}})
}

func (f *refresher) grid() leaf.Grid {
	return leaf.Between((f.now-5*minute)/15_000*15_000, f.now, 15_000)
}

// refresh asks for some sets of shards, and again for any shard that has not answered.
func (f *refresher) refresh(frames ...[]cluster.ShardID) (partial.Result, error) {
	replies, since := partial.NewReplies(f.leaf, f.grid()).Keep(f.window), f.since
	for ; len(frames) > 0; frames = frames[1:] {
		rd := shardapi.Read{Leaf: f.leaf, Grid: f.grid(), Summary: f.plan.All()[0].ID, Kept: f.window.Kept(f.grid(), 0)}
		for _, id := range frames[0] {
			rd.Shards = append(rd.Shards, shardapi.Ask{ID: id, Since: since[id]})
		}
		var resp shardapi.Response
		require.NoError(f.t, resp.Decode((&shardapi.Response{Answers: f.ask(f.t, sched.Established, rd)}).Append(nil)))
		a := resp.Answers[0]
		require.NoError(f.t, a.Err)
		replies.AddPieces(a.Pieces)
		for _, at := range a.Shards {
			f.since[at.ID] = at.Position
			if at.Status != shardapi.OK {
				frames, f.lacks = append(frames, []cluster.ShardID{at.ID}), 3
			}
		}
	}
	res, err := replies.Finish(true, func(int) error { return nil })
	f.window = res.Window
	return res, err
}

func (f *refresher) whole() promql.Matrix {
	table := partial.New(f.leaf, f.grid())
	require.NoError(f.t, table.MergeEncoded(f.ask(f.t, sched.Established, shardapi.Read{Leaf: f.leaf, Grid: f.grid(), Shards: asksOf(allShards())})[0].Table))
	res, err := table.Finish()
	require.NoError(f.t, err)
	return res.Matrix
}

func requireMatrix(t *testing.T, got, want promql.Matrix) {
	t.Helper()
	require.NoError(t, oracle.Diff(oracle.Answer{Matrix: got}, oracle.Answer{Matrix: want}, oracle.Tolerance{Relative: 1e-12}))
}

func TestAWindowEqualsAWholeRead(t *testing.T) {
	for seed, op := range []leaf.Op{leaf.None, leaf.Sum, leaf.Avg, leaf.Max, leaf.Count, leaf.Stddev} {
		t.Run(op.String(), func(t *testing.T) {
			t.Parallel()
			f, r, patched := newRefresher(t, op), rand.New(rand.NewPCG(uint64(seed), 0)), 0
			for round := range 80 {
				f.now += 1 + r.Int64N(30_000)
				for pod := round; pod < round+150; pod++ { // Pods come and go, some are late, and some skip scrapes.
					late := int64(pod%40/39) * 3 * minute
					if r.IntN(5) > 0 {
						f.write(pod, f.now-late, oracle.Pick(r, float64(r.IntN(100)), r.Float64(), r.Float64(), partial.Absent()))
					}
				}
				frames := [][]cluster.ShardID{allShards()}
				stray := func() { f.write(3*(round/3+r.IntN(60))+1, f.now-oracle.Pick[int64](r, 20_001, 100_001, 200_001), 5) }
				switch r.IntN(12) {
				case 0:
					frames = [][]cluster.ShardID{{0, 2}, {1}}
				case 1:
					f.lacks = oracle.Pick(r, allShards()...)
				case 2, 3:
					stray()
				case 4, 5:
					f.between = stray
				}
				old, was := f.window, promql.Matrix(nil)
				if old != nil {
					was = old.Matrix(0)
				}
				res, err := f.refresh(frames...)
				require.NoError(t, err)
				if res.Window.Patched() {
					patched++
					requireMatrix(t, old.Matrix(0), was)
				}
				requireMatrix(t, res.Spread(), f.whole())
			}
			require.Greater(t, patched, 40)
		})
	}
}

func TestSeriesWithOneHashStayApart(t *testing.T) {
	one, other := labels.FromStrings("__name__", "metric", "lbl", "HFnEaGl"), labels.FromStrings("__name__", "metric", "lbl", "RqcXatm")
	require.Equal(t, one.Hash(), other.Hash())
	for _, frames := range [][][]cluster.ShardID{{allShards()}, {{0}, {1, 2}}} {
		f := newRefresher(t, leaf.None)
		f.leaf = leaf.New(leaf.Leaf{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "metric")}, Series: "_", Reach: minute})
		oracle.Write(f.shards[0], promql.Series{Metric: one, Floats: []promql.FPoint{{T: hour - 1, F: 1}}})
		_, err := f.refresh(slices.Clone(frames)...)
		require.NoError(t, err)
		oracle.Write(f.shards[1], promql.Series{Metric: other, Floats: []promql.FPoint{{T: hour + 1, F: 2}}})
		f.now += 15_000
		_, err = f.refresh(slices.Clone(frames)...)
		require.ErrorIs(t, err, partial.ErrWindow)
		res, err := f.refresh(frames...)
		require.NoError(t, err)
		require.Len(t, res.Matrix, 2)
	}
}

func TestAWindowHidesNeitherAHistogramNorACollision(t *testing.T) {
	for want, odd := range map[error]promql.Series{
		partial.ErrWindow:       {Metric: podLabels(9), Histograms: []promql.HPoint{{T: hour + 1, H: &histogram.FloatHistogram{}}}},
		partial.ErrSameLabelset: {Metric: podLabels(0, "__unit__", "s"), Floats: []promql.FPoint{{T: hour + 1, F: 1}}},
	} {
		for _, frames := range [][][]cluster.ShardID{{allShards()}, {{0}, {1, 2}}} {
			f := newRefresher(t, leaf.None)
			f.write(0, hour-1, 1)
			f.write(1, hour-1, 1)
			_, err := f.refresh(slices.Clone(frames)...)
			require.NoError(t, err)
			oracle.Write(f.shards[1], odd)
			f.now += 15_000
			_, err = f.refresh(slices.Clone(frames)...)
			require.ErrorIs(t, err, want)
			if errors.Is(err, partial.ErrWindow) { // With no window to rely on, pieces are merged as tables are.
				res, err := f.refresh(frames...)
				require.NoError(t, err)
				requireMatrix(t, res.Matrix, f.whole())
			}
		}
	}
}
