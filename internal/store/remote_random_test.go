package store_test

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

// tieredShard is three replicas with one bucket. The first is the primary.
type tieredShard struct {
	t        *testing.T
	w        *workload
	m        *model
	log      []logEntry
	replicas []*replica
	away     *replica // takes no entries, or nil
	bucket   *storetest.Bucket
}

func newTieredShard(t *testing.T, seed uint64, localRetention time.Duration) *tieredShard {
	s := &tieredShard{t: t, w: newWorkload(seed), m: newModel(), bucket: &storetest.Bucket{LocalRetention: localRetention}}
	s.w.leavesSlivers = localRetention > 0
	for range 3 {
		s.replicas = append(s.replicas, newReplica(t, t.TempDir()).using(s.bucket))
	}
	return s
}

// Primaries change, replicas follow the bucket late or never, crash and copy each other, and the log has late samples and deletions.
func TestRemoteFilesMatchTheModel(t *testing.T) { checkRemoteFiles(t, 0) }

// Late samples make most files wide, so remote and local ones share entries, and merges pass over each other's files.
func TestDividedFilesMatchTheModel(t *testing.T) { checkRemoteFiles(t, shortLocalRetention) }

const shortLocalRetention = 64 * step * time.Millisecond

func checkRemoteFiles(t *testing.T, localRetention time.Duration) {
	suite.Large(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newTieredShard(t, seed, localRetention)
		var remote int64
		for i := range 400 {
			s.write()
			s.disturb()
			if r := s.replicas[s.w.IntN(3)]; i%4 == 0 && r != s.away {
				r.catchUp(s.log)
				checkReads(t, r.Shard, s.m, s.w)
				checkStrips(t, r.Shard, s.m, s.w)
				remote += r.Remote().Usage().Samples
			}
		}
		require.Positive(t, remote)
		for _, allLocal := range []bool{false, true} {
			s.checkRestore(allLocal)
		}
	})
}

// The objects are only said to be missing, so every read can be checked, before a file is rebuilt and after.
func TestRebuiltFilesMatchTheModel(t *testing.T) { checkRebuiltFiles(t, 0) }

func TestRebuiltPartsOfFilesMatchTheModel(t *testing.T) { checkRebuiltFiles(t, shortLocalRetention) }

func checkRebuiltFiles(t *testing.T, localRetention time.Duration) {
	suite.Large(t)
	var rebuilds atomic.Int64
	t.Cleanup(func() { require.Positive(t, rebuilds.Load()) })
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newTieredShard(t, seed, localRetention)
		lender := newReplica(t, t.TempDir()) // It never follows the bucket.
		for range 400 {
			s.write()
			s.disturb()
			lender.catchUp(s.log)
			if s.w.IntN(5) == 0 {
				require.NoError(t, lender.checkpoint().Publish())
				require.NoError(t, lender.Compact())
			}
			r := s.replicas[s.w.IntN(3)]
			if r != s.away && s.bucket.Latest != nil && s.w.IntN(4) == 0 && s.rebuildSome(r, lender) {
				rebuilds.Add(1)
				r.catchUp(s.log)
				checkEverything(t, r.Shard, s.m, s.w)
				checkStrips(t, r.Shard, s.m, s.w)
			}
		}
		s.checkRestore(false)
	})
}

func (s *tieredShard) rebuildSome(r, lender *replica) bool {
	for _, o := range s.bucket.Latest.Remote() {
		if s.w.IntN(3) == 0 {
			r.Remote().NoteMissing(o.Name())
		}
	}
	lent := new(storetest.Bucket)
	lent.Save(s.t, lender.Shard)
	rebuilt, err := r.Remote().Rebuild(s.t.Context(), lent.Latest, lent)
	require.NoError(s.t, err)
	return rebuilt
}

func (s *tieredShard) write() {
	w, primary := s.w, s.replicas[0]
	primary.catchUp(s.log)
	switch n := w.IntN(60); {
	case n < 2:
		s.log = w.nextDeletion(s.m, s.log)
	case n < 5:
		s.log = w.retireAll(s.t, s.m, s.log)
	case n < 12:
		w.defined = nil
		horizon := batch.Horizon{Time: w.now - int64(w.IntN(1<<w.IntN(7)))*step, Index: primary.Position().Index}
		s.log = w.add(s.t, s.m, s.log, horizon.Entry())
	default:
		s.log = w.add(s.t, s.m, s.log, storetest.WithEvidence(s.t, primary.Shard, w.entry()))
	}
	for _, r := range s.replicas {
		if r != s.away {
			r.store.UseBucket(nil, math.MaxInt64) // so that Apply fails if it reads the bucket
			r.catchUp(s.log)
			r.using(s.bucket)
		}
	}
}

func (s *tieredShard) disturb() {
	w, t := s.w, s.t
	for i, r := range s.replicas {
		switch n := w.IntN(100); {
		case r == s.away:
		case n < 25:
			require.NoError(t, r.checkpoint().Publish())
			require.NoError(t, r.Compact())
		case n < 45 && i == 0:
			s.bucket.Lead(t, r.Shard)
		case n < 45:
			require.NoError(t, r.Remote().Follow(t.Context(), s.bucket.Latest, false))
		case n < 47:
			r.crash()
		}
	}
	switch n := w.IntN(100); {
	case n < 5 && s.away == nil:
		w.Shuffle(3, func(i, j int) { s.replicas[i], s.replicas[j] = s.replicas[j], s.replicas[i] })
	case n < 9 && s.away == nil:
		s.away = s.replicas[2]
		if w.IntN(3) == 0 {
			s.away.spoil(w)
		}
	case n < 9:
		e, err := s.replicas[w.IntN(2)].Export()
		require.NoError(t, err)
		s.away.store.UseBucket(nil, math.MaxInt64)
		s.away.Shard, err = copyShard(t, e, s.away.store, nil)
		require.NoError(t, err)
		s.away.using(s.bucket).catchUp(s.log)
		checkEverything(t, s.away.Shard, s.m, w)
		s.away = nil
	}
}

func (s *tieredShard) checkRestore(allLocal bool) {
	r := newReplica(s.t, s.t.TempDir()).using(s.bucket)
	im, err := r.store.Import(7, false)
	require.NoError(s.t, err)
	defer im.Close()
	require.NoError(s.t, im.Restore(s.t.Context(), s.bucket.Latest, s.bucket, allLocal))
	r.Shard, err = im.Commit()
	require.NoError(s.t, err)
	if allLocal {
		s.bucket.OnOpen(func(context.Context) error { return errors.New("it is gone") })
	}
	r.catchUp(s.log)
	checkEverything(s.t, r.Shard, s.m, s.w)
}

// checkStrips reads a selection as queries do.
func checkStrips(t *testing.T, sh *store.Shard, m *model, w *workload) {
	mint, maxt := w.timeRange()
	mint = max(mint, 0)
	found, err := sh.Selection(nil, mint, maxt).ForOneRead(nil).Next(nil, math.MaxInt)
	require.NoError(t, err)
	require.NoError(t, readTogether(sh, found, store.Range{MinT: mint, MaxT: maxt}, func(i int, got *store.Samples, _ bool) error {
		want := m.series[found[i].Labels().String()]
		require.Equal(t, append([]int64{}, m.times(want, mint, maxt)...), append([]int64{}, got.T...), want.lset)
		for j, at := range got.T {
			if !want.samples[at].equal(sample{got.V[j], got.Histogram(j)}) {
				t.Fatalf("%v has another value at %d", want.lset, at)
			}
		}
		return nil
	}))
}
