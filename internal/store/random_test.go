package store_test

import (
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/storetest"
)

var seeds = flag.Uint64("seeds", 2, "number of seeds for each random test")

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// replica is a shard with a log beside it, as a node has.
type replica struct {
	*store.Shard
	t       *testing.T
	dir     string
	store   *store.Store
	pending *store.Checkpoint
	bucket  *storetest.Bucket // or nil
}

type logEntry struct {
	pos  cluster.Position
	data []byte
	res  batch.Result
}

func newReplica(t *testing.T, dir string) *replica {
	s, err := store.Open(dir, store.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	sh, err := s.Open(7)
	require.NoError(t, err)
	return &replica{Shard: sh, t: t, dir: dir, store: s}
}

// using returns r, with a bucket unless that is nil.
func (r *replica) using(bucket *storetest.Bucket) *replica {
	if r.bucket = bucket; bucket != nil {
		bucket.Attach(r.store)
	}
	return r
}

// catchUp applies the entries that the replica lacks. Each must give the result that the model gave.
func (r *replica) catchUp(log []logEntry) {
	for _, e := range log[r.Position().Index:] {
		var res batch.Result
		require.NoError(r.t, r.Apply(e.pos, e.data, &res))
		require.Equal(r.t, e.res, res, "entry %v", e.pos)
	}
}

func (r *replica) checkpoint() *store.Checkpoint {
	cp, err := r.Checkpoint()
	require.NoError(r.t, err)
	return cp
}

// crash restarts on what is on disk, with the litter that a crash in the middle of a write leaves.
func (r *replica) crash() {
	durable := r.Durable()
	require.NoError(r.t, r.store.Close())
	for _, name := range []string{"0007/checkpoint.tmp", "0007/99999999.seg", "tmp/segment1"} {
		if err := os.WriteFile(filepath.Join(r.dir, name), []byte("half"), 0o600); !os.IsNotExist(err) {
			require.NoError(r.t, err)
		}
	}
	*r = *newReplica(r.t, r.dir).using(r.bucket)
	require.Equal(r.t, durable, r.Position())
}

// copyShard imports the export, through tamper if that is not nil.
func copyShard(t *testing.T, e *store.Export, to *store.Store, tamper func(reply []byte) ([]byte, error)) (*store.Shard, error) {
	im, err := to.Import(7, true)
	require.NoError(t, err)
	defer im.Close()
	err = im.Fetch(t.Context(), e.Listing, func(req []byte) ([]byte, error) {
		reply, err := e.Serve(req)
		require.NoError(t, err)
		if tamper != nil {
			return tamper(reply)
		}
		return reply, nil
	})
	if err != nil {
		return nil, err
	}
	return im.Commit()
}

// disturb does to the replica one of the things that must not change its answers.
func (r *replica) disturb(w *workload, peer *replica) {
	switch w.IntN(40) {
	case 0, 1, 2:
		require.NoError(r.t, r.checkpoint().Publish())
	case 3:
		r.checkpoint().Abort()
	case 4:
		r.pending = r.checkpoint()
	case 5, 6:
		if r.pending != nil {
			require.NoError(r.t, r.pending.Publish())
		}
	case 7:
		require.NoError(r.t, r.Compact())
	case 8:
		r.crash()
	case 9:
		if w.IntN(3) == 0 {
			e, err := peer.Export()
			require.NoError(r.t, err)
			require.NoError(r.t, peer.checkpoint().Publish())
			require.NoError(r.t, peer.Compact())
			r.pending = nil
			r.Shard, err = copyShard(r.t, e, r.store, nil)
			require.NoError(r.t, err)
			require.Equal(r.t, e.Position, r.Position())
			e.Close()
		}
	}
}

func (w *workload) next(t *testing.T, m *model, log []logEntry) []logEntry {
	return w.add(t, m, log, w.entry())
}

// retireAll is next for the sweeps that end every series' life, and a pause after them.
func (w *workload) retireAll(t *testing.T, m *model, log []logEntry) []logEntry {
	w.defined, w.now = nil, w.now+70_000
	for range 3 {
		log = w.add(t, m, log, batch.Sweep(0))
	}
	for _, s := range w.sources {
		s.ref = 0
	}
	return log
}

func (w *workload) add(t *testing.T, m *model, log []logEntry, entry []byte) []logEntry {
	e := logEntry{pos: cluster.Position{Epoch: uint32(1 + len(log)/50), Index: uint64(len(log) + 1)}, data: entry}
	var b batch.Batch
	require.NoError(t, b.Decode(e.data))
	m.epoch = e.pos.Epoch
	e.res = m.apply(e.pos.Index, &b)
	w.learn(e.res)
	return append(log, e)
}

func TestReplicasMatchTheModelWhateverTheyCheckpoint(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, m := newWorkload(seed), newModel()
		replicas := []*replica{newReplica(t, t.TempDir()), newReplica(t, t.TempDir())}
		var log []logEntry
		var old []store.Series
		for i := range 300 {
			log = w.next(t, m, log)
			for j, r := range replicas {
				r.disturb(w, replicas[1-j])
				r.catchUp(log)
			}
			if i%5 == 0 {
				r := replicas[w.IntN(2)]
				found := checkReads(t, r.Shard, m, w)
				checkLive(t, r.Shard, m, w)
				checkChanges(t, r.Shard, m, log[max(0, len(log)-1-w.IntN(30))].pos, fmt.Sprint("m", w.IntN(4)))
				checkChanges(t, r.Shard, m, log[w.IntN(len(log))].pos, "")
				if len(found) > 0 {
					old = append(old, found[w.IntN(len(found))])
					checkSeries(t, r.Shard, m, old[w.IntN(len(old))], math.MinInt64, math.MaxInt64)
				}
			}
		}
	})
}

func checkReads(t *testing.T, sh *store.Shard, m *model, w *workload) []store.Series {
	ms := w.matchers()
	mint, maxt := w.timeRange()
	found, err := sh.Select(nil, ms, mint, maxt)
	require.NoError(t, err)
	seen := map[string]bool{}
	var names, pods []string
	for _, s := range found {
		lset := sh.Labels(s)
		require.True(t, index.Matches(lset, ms) && !seen[lset.String()], "%v for %v", lset, ms)
		seen[lset.String()] = true
		checkSeries(t, sh, m, s, mint, maxt)
		if w.leavesSlivers && len(m.times(m.series[lset.String()], mint, maxt)) == 0 {
			continue
		}
		pods = append(pods, lset.Get("pod"))
		lset.Range(func(l labels.Label) { names = append(names, l.Name) })
	}
	for name, s := range m.series {
		if !seen[name] && index.Matches(s.lset, ms) {
			require.Empty(t, m.times(s, mint, maxt), "%v is missing for %v", name, ms)
		}
	}
	// A query's handles are read only where their series is said to have lived.
	quick, err := sh.Selection(ms, mint, maxt).ForOneRead(nil).Next(nil, math.MaxInt)
	require.NoError(t, err)
	var got store.Samples
	for _, s := range quick {
		require.NoError(t, sh.Load(s, mint, maxt, &got))
		if want := m.times(m.series[sh.Labels(s).String()], mint, maxt); !slices.Equal(want, got.T) {
			require.Equal(t, want, got.T, "%v for one read of [%d, %d]", sh.Labels(s), mint, maxt)
		}
	}
	// Compaction may join the lives of a series between two calls, so the lists can only be held to contain these.
	listedNames, listedPods := store.ListNames(), store.ListValues("pod")
	err = sh.List(listedNames, ms, mint, maxt)
	require.NoError(t, err)
	err = sh.List(listedPods, ms, mint, maxt)
	require.NoError(t, err)
	require.Subset(t, listedNames.Sorted(), names)
	require.Subset(t, listedPods.Sorted(), pods)
	require.True(t, slices.IsSorted(listedPods.Sorted()))
	return found
}

func checkSeries(t *testing.T, sh *store.Shard, m *model, s store.Series, mint, maxt int64) {
	var got store.Samples
	require.NoError(t, sh.Load(s, mint, maxt, &got))
	require.True(t, slices.IsSorted(got.V[:got.Rising]), "the first %d of %v", got.Rising, got.V)
	want := m.series[sh.Labels(s).String()]
	times := m.times(want, mint, maxt)
	if !slices.Equal(times, got.T) {
		require.Equal(t, times, got.T, "%v in [%d, %d]", want.lset, mint, maxt)
	}
	require.Contains(t, []int{0, len(times)}, len(got.H))
	var wantStats store.Stats
	plain, magnitude := true, 0.0
	for i, ts := range times {
		x := want.samples[ts]
		if !x.equal(sample{got.V[i], got.Histogram(i)}) || (x.h != nil && !x.h.Equals(got.H[i])) {
			t.Fatalf("%v at %d: got %v %v, want %v", want.lset, ts, got.V[i], got.Histogram(i), x)
		}
		checkHint(t, &got, i, x.h)
		if !value.IsStaleNaN(x.v) {
			plain, magnitude = plain && x.h == nil && !math.IsNaN(x.v) && !math.IsInf(x.v, 0), magnitude+math.Abs(x.v)
			addToStats(&wantStats, ts, x.v)
		}
	}
	stats, ok, err := sh.StatsWith(store.WantSum|store.WantDrops, s, mint, maxt)
	require.NoError(t, err)
	require.Equal(t, plain, ok)
	if ok {
		require.InDelta(t, wantStats.Sum, stats.Sum, magnitude*1e-12)
		wantStats.Sum, wantStats.Lost, wantStats.Skipped = stats.Sum, stats.Lost, stats.Skipped
		require.Equal(t, wantStats, stats)
	}
}

func addToStats(st *store.Stats, t int64, v float64) {
	st.Count++
	if st.Count == 1 {
		st.FirstT, st.First, st.Min, st.Max = t, v, v, v
	} else if v < st.Last {
		st.Drops = append(st.Drops, st.Last)
	}
	st.LastT, st.Last, st.Min, st.Max, st.Sum = t, v, min(st.Min, v), max(st.Max, v), st.Sum+v
}

// checkHint fails if a hint would make the engine decide otherwise than it does by comparing buckets.
func checkHint(t *testing.T, got *store.Samples, i int, sent *histogram.FloatHistogram) {
	h := got.Histogram(i)
	if h == nil {
		return
	}
	wrong := (h.CounterResetHint == histogram.GaugeType) != (sent.CounterResetHint == histogram.GaugeType) || h.CounterResetHint == histogram.CounterReset
	if h.CounterResetHint == histogram.NotCounterReset {
		blind := h.Copy()
		blind.CounterResetHint = histogram.UnknownCounterReset
		wrong = i == 0 || got.H[i-1] == nil || blind.DetectReset(got.H[i-1])
	}
	if wrong {
		t.Fatalf("hint %v at %d", h.CounterResetHint, got.T[i])
	}
}

func checkLive(t *testing.T, sh *store.Shard, m *model, w *workload) {
	ms := w.matchers()
	born := slices.DeleteFunc(liveSeries(sh), func(s store.Series) bool { return !index.Matches(s.Labels(), ms) })
	var got, want []batch.Ref
	for i, newest := range sh.Newest(nil, born) {
		got = append(got, born[i].Ref())
		if s := m.series[sh.Labels(born[i]).String()]; s.newest >= m.floor && len(s.samples) > 0 {
			require.Equal(t, s.newest, newest)
		}
	}
	for _, s := range m.series {
		if s.ref != 0 && index.Matches(s.lset, ms) {
			want = append(want, s.ref)
		}
	}
	require.ElementsMatch(t, want, got)
}

func checkChanges(t *testing.T, sh *store.Shard, m *model, since cluster.Position, metric string) {
	oldest, ok := sh.Oldest(metric, since)
	require.True(t, ok)
	rewrites, complete := sh.Rewrites(nil, metric, since)
	late, others := sh.Late(nil, metric, nil, since)
	listed := map[string][]store.Rewrite{}
	var unnamed []store.Rewrite
	for _, r := range rewrites {
		if r.Any {
			unnamed = append(unnamed, r)
			continue
		}
		pod := sh.Labels(r.Series).Get("pod")
		listed[pod] = append(listed[pod], r)
	}
	for _, w := range m.writes {
		if w.index <= since.Index || (metric != "" && w.series.lset.Get("__name__") != metric) {
			continue
		}
		if w.t < others && !slices.ContainsFunc(late, func(ls labels.Labels) bool { return labels.Equal(ls, w.series.lset) }) {
			t.Fatalf("the write of %v at %d by entry %d is before %d, and its series is not late since %v", w.series.lset, w.t, w.index, others, since)
		}
		covers := func(r store.Rewrite) bool { return r.MinT <= w.t && w.t <= r.MaxT }
		isListed := slices.ContainsFunc(listed[w.series.lset.Get("pod")], covers) || slices.ContainsFunc(unnamed, covers)
		if w.t < oldest || (complete && w.late && !isListed) {
			t.Fatalf("the write of %v at %d by entry %d is not listed since %v", w.series.lset, w.t, w.index, since)
		}
	}
}
