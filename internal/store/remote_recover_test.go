package store_test

import (
	"math"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/remote"
	"harborline.example/tidemark/internal/store/storetest"
)

func (a *archive) deleteBetween(name, value string, mint, maxt int64) {
	picked := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, name, value)}
	a.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{picked}, MinT: mint, MaxT: maxt}).Append(nil))
	a.Flush()
}

// requireSum returns a check that another replica has what this one has now.
func (a *archive) requireSum() func(*archive) {
	wantSamples, wantSum, err := a.sum()
	require.NoError(a.t, err)
	return func(other *archive) {
		samples, sum, err := other.sum()
		require.NoError(a.t, err)
		require.Equal(a.t, wantSamples, samples)
		require.InDelta(a.t, wantSum, sum, 1e-6)
	}
}

func TestAReturningReplicaThatMissedADeletionKeepsTheLastCopy(t *testing.T) {
	for name, change := range map[string]func(*archive){
		"whole series": func(a *archive) { deleteInstance(a) },
		"two stretches": func(a *archive) {
			a.deleteBetween("instance", "0", 100, 300)
			a.deleteBetween("instance", "1", 200, 400)
		},
	} {
		for _, when := range []string{"before", "after"} {
			t.Run(name+" "+when+" the offload", func(t *testing.T) {
				peer, away := twins(t, store.Options{})
				if when == "before" {
					change(peer)
				}
				peer.Offload(peer.bucket, 3*archiveRows)
				if when == "after" {
					change(peer)
					peer.Flush()
				}
				requireSame := peer.requireSum()
				peer.loseObject()
				require.False(t, peer.rebuildFrom(away), "deleted samples must not come back")
				away.copyFrom(peer)
				require.NoError(t, away.Remote().Follow(t.Context(), peer.bucket.Latest, false))
				requireSame(away)
				require.True(t, peer.rebuildFrom(away))
				peer.Reopen()
				requireSame(peer)
			})
		}
	}
}

func TestAReturningReplicaBringsNoReplacedValueBack(t *testing.T) {
	for _, isInObject := range []bool{false, true} {
		peer, away := twins(t, store.Options{})
		if !isInObject {
			peer.Offload(peer.bucket, 3*archiveRows)
		}
		peer.deleteBetween("pod", "pod-0-0", 5, 5)
		peer.Write(func(b *batch.Builder) { b.Float(b.Define(archivePod(0, 0)), 5, 1000) })
		peer.Flush()
		if isInObject {
			peer.Offload(peer.bucket, 3*archiveRows)
		}
		requireSame := peer.requireSum()
		peer.loseObject()
		away.copyFrom(peer)
		err := away.Remote().Follow(t.Context(), peer.bucket.Latest, false)
		if isInObject {
			require.ErrorIs(t, err, remote.ErrTooFew, "although the count is right")
		} else {
			require.NoError(t, err)
			requireSame(away)
		}
	}
}

func TestALastCopyThatLacksASeriesServesOnceThatIsDeleted(t *testing.T) {
	peer, away := twins(t, store.Options{})
	peer.Write(func(b *batch.Builder) { b.Float(b.Define(archivePod(9, 0)), 5, 1) })
	peer.Offload(peer.bucket, 3*archiveRows)
	peer.loseObject()
	away.copyFrom(peer)
	require.ErrorContains(t, away.Remote().Follow(t.Context(), peer.bucket.Latest, false), "pod-9-0")
	away.deleteBetween("pod", "pod-9-0", 0, math.MaxInt64)
	require.NoError(t, away.Remote().Follow(t.Context(), peer.bucket.Latest, false))
	away.requireWhole()
}

// The donor is the shard at any other time, earlier or later. The objects are only said to be missing, so every read can be checked.
func TestRecoveredFilesMatchTheModel(t *testing.T) {
	var recovered atomic.Int64
	t.Cleanup(func() { require.Positive(t, recovered.Load()) })
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := &tieredShard{t: t, w: newWorkload(seed), m: newModel(), bucket: new(storetest.Bucket)}
		for range 3 {
			s.replicas = append(s.replicas, newReplica(t, t.TempDir()).using(s.bucket))
		}
		var donors []*remote.Inventory
		for range 200 {
			s.write()
			s.disturb()
			r := s.replicas[s.w.IntN(3)]
			if r == s.away || s.bucket.Latest == nil || s.w.IntN(4) != 0 {
				continue
			}
			donors = append(donors, s.bucket.Latest)
			lost := r.Remote().Objects()
			for _, name := range lost {
				r.Remote().NoteMissing(name)
			}
			if err := r.Remote().Recover(t.Context(), donors[s.w.IntN(len(donors))]); err != nil {
				require.ErrorIs(t, err, remote.ErrTooFew)
			}
			if len(r.Remote().Objects()) < len(lost) {
				recovered.Add(1)
				r.catchUp(s.log)
				checkEverything(t, r.Shard, s.m, s.w)
				checkStrips(t, r.Shard, s.m, s.w)
			}
		}
	})
}

// recoverBesideLate recovers a series' samples at 10, 20 and 30 from an object that has some late ones too, and returns its times.
func recoverBesideLate(t *testing.T, late ...int64) ([]int64, error) {
	own := []int64{10, 20, 30}
	old, later := newArchive(t, 0, store.Options{}), newArchive(t, 0, store.Options{})
	for a, times := range map[*archive][]int64{old: own, later: append(own, late...)} {
		for _, at := range times {
			a.Write(func(b *batch.Builder) { b.Float(b.Define(archivePod(0, 0)), at, 1) })
		}
		a.Offload(a.bucket, 40)
	}
	later.bucket.Attach(old.Store)
	old.Remote().NoteMissing(old.Remote().Objects()[0])
	if err := old.Remote().Recover(t.Context(), later.bucket.Latest); err != nil {
		return nil, err
	}
	found, err := old.Select(nil, nil, 0, 40)
	require.NoError(t, err)
	var samples store.Samples
	require.NoError(t, old.Load(found[0], 0, 40, &samples))
	return samples.T, nil
}

func TestAnOldSnapshotTellsItsSamplesFromALaterBacklog(t *testing.T) {
	for _, late := range [][]int64{{11}, {29}, {12, 14, 16}, {5, 21, 22, 35}} {
		times, err := recoverBesideLate(t, late...)
		require.NoError(t, err, late)
		require.Equal(t, []int64{10, 20, 30}, times, late)
	}
}

func TestKnownScatteredLateSamplesKeepAMergedObjectFromServingAnOldSnapshot(t *testing.T) {
	_, err := recoverBesideLate(t, 15, 25)
	knownbug.Open(t, "snapshot-outlives-objects", err)
}
