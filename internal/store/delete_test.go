package store_test

import (
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/storetest"
)

func (w *workload) deletion() *batch.Deletion {
	d := &batch.Deletion{Selectors: [][]*labels.Matcher{w.matchers(), w.matchers()}[:1+w.IntN(2)]}
	d.MinT, d.MaxT = w.timeRange()
	return d
}

// nextDeletion is next for a deletion.
func (w *workload) nextDeletion(m *model, log []logEntry) []logEntry {
	d := w.deletion()
	d.ID = uint64(len(log) + 1)
	for _, s := range m.series {
		if slices.ContainsFunc(d.Selectors, func(ms []*labels.Matcher) bool { return index.Matches(s.lset, ms) }) {
			maps.DeleteFunc(s.samples, func(t int64, _ sample) bool { return d.MinT <= t && t <= d.MaxT })
			s.newest = slices.Max(append(slices.Collect(maps.Keys(s.samples)), math.MinInt64))
		}
	}
	return append(log, logEntry{pos: cluster.Position{Epoch: uint32(1 + len(log)/50), Index: uint64(len(log) + 1)}, data: d.Append(nil)})
}

func TestDeletionsMatchTheModelWhateverReplicasCheckpoint(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, m := newWorkload(seed), newModel()
		replicas := []*replica{newReplica(t, t.TempDir()), newReplica(t, t.TempDir())}
		var log []logEntry
		for i := range 200 {
			if i%12 < 11 {
				log = w.next(t, m, log)
			} else {
				log = w.nextDeletion(m, log)
			}
			for j, r := range replicas {
				if i%12 == 11 {
					r.pending = nil
					if w.IntN(2) == 0 {
						_, err := r.PrepareDeletion(t.Context(), log[i].data)
						require.NoError(t, err)
					}
				}
				if i%12 < 11 {
					r.disturb(w, replicas[1-j])
				}
				r.catchUp(log)
			}
			r := replicas[w.IntN(2)]
			if i%12 == 11 || i%5 == 0 {
				checkReads(t, r.Shard, m, w)
				checkLive(t, r.Shard, m, w)
			}
		}
	})
}

func TestADeletionLastsOnlyOnceItIsPublished(t *testing.T) {
	sh, seg := onDisk(t)
	before, err := dump(sh.Shard)
	require.NoError(t, err)
	all := (&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: math.MinInt64, MaxT: math.MaxInt64}).Append(nil)
	requireAnswers := func(want map[string][]any) {
		t.Helper()
		got, err := dump(sh.Shard)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}

	tmp := filepath.Join(filepath.Dir(seg), "..", "tmp")
	require.NoError(t, os.Remove(tmp))
	require.NoError(t, os.WriteFile(tmp, nil, 0o600))
	require.ErrorIs(t, sh.Apply(cluster.Position{Epoch: 1, Index: sh.Position().Index + 1}, all, nil), store.ErrDisk)
	requireAnswers(before)
	require.NoError(t, os.Remove(tmp))

	sh.Append(named("g"), 1, 1)
	since := sh.Position()
	earlier, err := sh.Checkpoint()
	require.NoError(t, err)
	sh.Entry(all)
	requireAnswers(map[string][]any{})
	require.ErrorIs(t, earlier.Publish(), store.ErrOutdated)
	_, known := sh.Oldest("g", since)
	_, listed := sh.Rewrites(nil, "g", since)
	require.False(t, known || listed, "no cache or summary may go on from before it")

	sh.Shard, err = sh.Store.Open(7) // as after a failover that drops the entry
	require.NoError(t, err)
	requireAnswers(before)

	sh.Entry(all)
	sh.Flush()
	require.NoFileExists(t, seg)
	sh.Reopen()
	requireAnswers(map[string][]any{})
	require.Empty(t, sh.Append(fleetLabels(0, 5, 100), 5, 9).Rejects, "a deleted sample can be corrected")
}

// A gateway sends a deletion again when a primary is slow, and the first try may arrive after the operator has written the right samples.
func TestADeletionThatArrivesTwiceSparesWhatWasWrittenBetween(t *testing.T) {
	for name, before := range map[string][]scraped{"it had found samples": scrapes('a', 0, 30, 15), "it had found none": nil} {
		t.Run(name, func(t *testing.T) {
			sh := storetest.New(t)
			for _, s := range before {
				offer(sh, "m", s)
			}
			d := batch.Deletion{ID: 7, Selectors: [][]*labels.Matcher{nil}, MinT: math.MinInt64, MaxT: math.MaxInt64}
			sh.Entry(d.Append(nil))
			offer(sh, "m", scrapes('a', 45, 45, 15)[0])
			sh.Entry(d.Append(nil))
			require.Equal(t, []int64{45_000}, storedOf(t, sh, "m").T)

			d.ID++
			sh.Entry(d.Append(nil))
			found, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
			require.NoError(t, err)
			require.Empty(t, found)
		})
	}
}
