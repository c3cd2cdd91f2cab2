package store_test

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/storetest"
)

func restoreShard(ctx context.Context, to *store.Store, bucket *storetest.Bucket) (*store.Shard, error) {
	im, err := to.Import(7, false)
	if err != nil {
		return nil, err
	}
	defer im.Close()
	if err := im.Restore(ctx, bucket.Latest, bucket, false); err != nil {
		return nil, err
	}
	return im.Commit()
}

func checkEverything(t *testing.T, sh *store.Shard, m *model, w *workload) {
	all, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	for _, s := range all {
		checkSeries(t, sh, m, s, math.MinInt64, math.MaxInt64)
	}
	for range 10 {
		checkReads(t, sh, m, w)
	}
}

func TestSnapshotsOfAnyReplicasRestoreTheModel(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, m := newWorkload(seed), newModel()
		replicas := []*replica{newReplica(t, t.TempDir()), newReplica(t, t.TempDir()), newReplica(t, t.TempDir())}
		bucket := new(storetest.Bucket)
		var log []logEntry
		for i := range 240 {
			switch w.IntN(30) {
			case 0:
				log = w.nextDeletion(m, log)
			case 1, 2:
				log = w.retireAll(t, m, log)
			default:
				log = w.next(t, m, log)
			}
			if r := replicas[w.IntN(3)]; w.IntN(100) == 0 {
				require.NoError(t, r.store.Close())
				require.NoError(t, os.RemoveAll(filepath.Join(r.dir, "0007", "holdings")))
				r.restart()
			}
			for _, r := range replicas {
				r.catchUp(log)
				if w.IntN(5) == 0 {
					require.NoError(t, r.checkpoint().Publish())
					require.NoError(t, r.Compact())
				}
			}
			if w.IntN(10) == 0 {
				w.Shuffle(3, func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
			}
			bucket.Save(t, replicas[0].Shard)
			bucket.Collect()
			if i%20 == 0 {
				restored := newReplica(t, t.TempDir())
				var err error
				restored.Shard, err = restoreShard(t.Context(), restored.store, bucket)
				require.NoError(t, err)
				require.Equal(t, bucket.Latest.Position, restored.Position())
				restored.catchUp(log)
				checkEverything(t, restored.Shard, m, w)
			}
		}
	})
}

// noisyShard writes so many rounds of values that do not compress, with a checkpoint after those that flushes picks.
func noisyShard(t *testing.T, rounds int, flushes func(round int) bool) *storetest.Shard {
	sh := storetest.Open(t, storetest.NewStore(t), 7)
	for round := range rounds {
		writeNoise(sh, round)
		if flushes(round) {
			sh.Flush()
			require.NoError(t, sh.Compact())
		}
	}
	return sh
}

const noisePerRound = 1000

func writeNoise(sh *storetest.Shard, round int) {
	var ts []int64
	var vs []float64
	for i := round * noisePerRound; i < (round+1)*noisePerRound; i++ {
		ts = append(ts, int64(i))
		vs = append(vs, math.Sin(float64(i)))
	}
	sh.AppendAll(labels.FromStrings("__name__", "noise"), ts, vs)
}

func TestANewPrimaryUploadsOnlyWhatIsNew(t *testing.T) {
	former := noisyShard(t, 64, func(round int) bool { return round%2 == 1 })
	next := noisyShard(t, 66, func(round int) bool { return round%3 == 2 })
	bucket := new(storetest.Bucket)
	require.True(t, bucket.Save(t, former.Shard))
	history := bucket.Uploaded
	require.True(t, bucket.Save(t, next.Shard))
	require.Less(t, bucket.Uploaded-history, history/10)
	sh, err := restoreShard(t.Context(), storetest.NewStore(t), bucket)
	require.NoError(t, err)
	require.EqualValues(t, 66*noisePerRound, sh.Usage().Samples)
}

func TestRestoreNamesADamagedObjectAndResumes(t *testing.T) {
	bucket := new(storetest.Bucket)
	bucket.Save(t, noisyShard(t, 15, func(int) bool { return true }).Shard)
	oldest := bucket.Latest.Objects()[0]
	whole := bucket.Bytes(oldest)
	flipped := slices.Clone(whole)
	flipped[100]++
	to := storetest.NewStore(t)
	for _, bad := range [][]byte{nil, whole[:100], flipped} {
		bucket.Put(oldest, bad)
		_, err := restoreShard(t.Context(), to, bucket)
		require.ErrorIs(t, err, objects.ErrBucket)
		require.ErrorContains(t, err, oldest.Name())
	}
	bucket.Put(oldest, whole)
	before := bucket.Requests()
	sh, err := restoreShard(t.Context(), to, bucket)
	require.NoError(t, err)
	require.Equal(t, 2, bucket.Requests()-before, "the mended object and the state")
	require.EqualValues(t, 15*noisePerRound, sh.Usage().Samples)
}
