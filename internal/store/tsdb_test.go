package store_test

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
)

// TestAnswersMatchPrometheusTSDB sends both stores the same samples in the same order, late ones and resends included.
func TestAnswersMatchPrometheusTSDB(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		opts := tsdb.DefaultOptions()
		opts.OutOfOrderTimeWindow, opts.WALSegmentSize = math.MaxInt32, -1
		db, err := tsdb.Open(t.TempDir(), nil, nil, opts, nil)
		require.NoError(t, err)
		db.DisableCompactions()
		defer db.Close()

		w, m, r := newWorkload(seed), newModel(), newReplica(t, t.TempDir())
		w.tame = true
		var log []logEntry
		for i := range 120 {
			log = w.next(t, m, log)
			r.disturb(w, r)
			r.catchUp(log)
			appendToTSDB(t, db, m, log[i])
			if i%4 == 0 {
				compareWithTSDB(t, db, r.Shard, w)
			}
		}
	})
}

func appendToTSDB(t *testing.T, db *tsdb.DB, m *model, e logEntry) {
	var b batch.Batch
	require.NoError(t, b.Decode(e.data))
	require.Empty(t, e.res.Rejects)
	labelsOf := func(ref batch.Ref) labels.Labels {
		if ref.Provisional() {
			return b.Defines[ref.Slot()]
		}
		return m.slots[ref.Slot()].lset
	}
	app := db.Appender(t.Context())
	for _, f := range b.Floats {
		if _, err := app.Append(0, labelsOf(f.Ref), f.T, f.V); err != nil {
			t.Fatal(err)
		}
	}
	for _, h := range b.Histograms {
		// TSDB takes a resend for a conflict once it has padded the stored histogram with empty buckets.
		if _, err := app.AppendHistogram(0, labelsOf(h.Ref), h.T, h.H, h.FH); err != nil {
			require.ErrorIs(t, err, storage.ErrDuplicateSampleForTimestamp)
		}
	}
	require.NoError(t, app.Commit())
}

func compareWithTSDB(t *testing.T, db *tsdb.DB, sh *store.Shard, w *workload) {
	ms := append(w.matchers(), labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+"))
	mint, maxt := w.timeRange()
	found, err := sh.Select(nil, ms, mint, maxt)
	require.NoError(t, err)
	got := map[string]*store.Samples{}
	for _, s := range found {
		var out store.Samples
		require.NoError(t, sh.Load(s, mint, maxt, &out))
		if len(out.T) > 0 {
			got[sh.Labels(s).String()] = &out
		}
	}
	q, err := db.Querier(mint, maxt)
	require.NoError(t, err)
	defer q.Close()
	set := q.Select(t.Context(), false, nil, slices.Clone(ms)...)
	for set.Next() {
		name, n := set.At().Labels().String(), 0
		out := got[name]
		it := set.At().Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind, n = it.Next(), n+1 {
			var want sample
			if kind == chunkenc.ValFloat {
				_, want.v = it.At()
			} else {
				_, want.h = it.AtFloatHistogram(nil)
			}
			requireSample(t, name, out, n, it.AtT(), want)
		}
		require.True(t, out == nil || n == len(out.T), name)
		delete(got, name)
	}
	require.NoError(t, set.Err())
	require.Empty(t, got)
}

func requireSample(t *testing.T, name string, got *store.Samples, i int, at int64, want sample) {
	if got == nil || i >= len(got.T) || got.T[i] != at || !want.equal(sample{got.V[i], got.Histogram(i)}) {
		t.Fatalf("%s: sample %d should be %v at %d", name, i, want, at)
	}
}
