package store_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/remote"
	"harborline.example/tidemark/internal/store/storetest"
)

// twins returns two replicas with three periods. The first has a file for each, and the second one for all.
func twins(t *testing.T, opts store.Options) (a, b *archive) {
	a, b = newArchive(t, 0, opts), newArchive(t, 0, opts)
	b.bucket = a.bucket
	a.bucket.Attach(a.Store)
	a.bucket.Attach(b.Store)
	for range 3 {
		a.writePeriod()
		a.Flush()
		b.writePeriod()
	}
	b.Flush()
	return a, b
}

// logHorizon lets the first two periods leave.
func logHorizon(replicas ...*archive) {
	for _, a := range replicas {
		a.Entry(batch.Horizon{Time: 2 * archiveRows, Index: a.Position().Index}.Entry())
		a.Flush()
	}
}

func deleteInstance(replicas ...*archive) {
	one := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "instance", "0")}
	for _, a := range replicas {
		a.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{one}, MaxT: math.MaxInt64}).Append(nil))
		a.Flush()
	}
}

func (a *archive) copyFrom(peer *archive) {
	e, err := peer.Export()
	require.NoError(a.t, err)
	defer e.Close()
	a.Shard.Shard, err = copyShard(a.t, e, a.Store, nil)
	require.NoError(a.t, err)
}

// rebuildFrom lets a peer's snapshot be the donor.
func (a *archive) rebuildFrom(peer *archive) bool {
	lent := new(storetest.Bucket)
	require.True(a.t, lent.Save(a.t, peer.Shard.Shard))
	rebuilt, err := a.Remote().Rebuild(a.t.Context(), lent.Latest, lent)
	require.NoError(a.t, err)
	return rebuilt
}

func (a *archive) loseObject() {
	o := a.bucket.Latest.Remote()[0]
	a.bucket.Put(o, nil)
	a.Remote().NoteMissing(o.Name())
}

func TestAReturningReplicaKeepsTheLastCopy(t *testing.T) {
	peer, away := twins(t, store.Options{})
	logHorizon(peer)
	peer.bucket.Lead(t, peer.Shard.Shard)
	peer.loseObject()
	away.copyFrom(peer)
	peer.bucket.OnOpen(func(context.Context) error { return errors.New("it is down") })
	require.ErrorIs(t, away.Remote().Follow(t.Context(), peer.bucket.Latest, false), objects.ErrBucket)
	peer.bucket.OnOpen(nil)
	away.Reopen()
	require.NoError(t, away.Remote().Follow(t.Context(), peer.bucket.Latest, false))
	away.requireWhole()
	require.True(t, peer.rebuildFrom(away))
	peer.requireWhole()
}

func TestAReturningReplicaLetsGoOfWhatItHasReadBack(t *testing.T) {
	peer, away := twins(t, store.Options{})
	logHorizon(peer)
	peer.bucket.Lead(t, peer.Shard.Shard)
	away.copyFrom(peer)
	_, soon := away.Remote().WantsInventory()
	require.True(t, soon)
	require.NoError(t, away.Remote().Follow(t.Context(), peer.bucket.Latest, false))
	away.Reopen()
	_, soon = away.Remote().WantsInventory()
	require.False(t, soon)
	away.requireWhole()
}

func TestAReplicaThatMissedASampleRebuildsNothing(t *testing.T) {
	peer, away := twins(t, store.Options{})
	peer.Write(func(b *batch.Builder) { b.Float(b.Define(archivePod(9, 0)), 5, 1) })
	peer.Offload(peer.bucket, 3*archiveRows)
	require.Len(t, peer.bucket.Latest.Remote(), 1)
	peer.loseObject()
	require.False(t, peer.rebuildFrom(away))
	away.copyFrom(peer)
	require.ErrorContains(t, away.Remote().Follow(t.Context(), peer.bucket.Latest, false), "lack some samples")
	_, _, err := away.sum()
	require.ErrorIs(t, err, objects.ErrBucket, "never a partial answer")
}

func TestALostObjectIsSavedAgainFromAReplica(t *testing.T) {
	primary, backup := twins(t, store.Options{})
	logHorizon(primary, backup)
	bucket := primary.bucket
	bucket.Lead(t, primary.Shard.Shard)
	primary.loseObject()
	require.True(t, primary.rebuildFrom(backup))
	require.Empty(t, primary.Remote().LostObjects())
	require.EqualValues(t, 3*archivePods*archiveRows, primary.Usage().Samples, "each sample is in one file")
	primary.Reopen()
	primary.requireWhole()
	require.True(t, bucket.Save(t, primary.Shard.Shard))
	bucket.Lead(t, primary.Shard.Shard)
	require.NoError(t, backup.Remote().Follow(t.Context(), bucket.Latest, false))
	for _, a := range []*archive{primary, backup} {
		require.EqualValues(t, 2*archivePods*archiveRows, a.Remote().Usage().Samples)
		a.requireWhole()
	}
}

func TestAPrimaryWithAStaleStubRebuildsItFromTheBucket(t *testing.T) {
	peer, away := twins(t, store.Options{})
	logHorizon(peer, away)
	bucket := peer.bucket
	bucket.Lead(t, peer.Shard.Shard)
	require.NoError(t, away.Remote().Follow(t.Context(), bucket.Latest, false))
	deleteInstance(peer, away)
	bucket.Lead(t, peer.Shard.Shard)
	bucket.Collect()

	require.ErrorIs(t, away.Remote().Follow(t.Context(), bucket.Latest, true), fs.ErrNotExist)
	require.False(t, bucket.Save(t, away.Shard.Shard))
	rebuilt, err := away.Remote().Rebuild(t.Context(), bucket.Latest, bucket)
	require.NoError(t, err)
	require.True(t, rebuilt)
	require.NoError(t, away.Remote().Follow(t.Context(), bucket.Latest, true))
	require.True(t, bucket.Save(t, away.Shard.Shard))
	wantSamples, wantSum, err := peer.sum()
	require.NoError(t, err)
	samples, sum, err := away.sum()
	require.NoError(t, err)
	require.Equal(t, wantSamples, samples)
	require.InDelta(t, wantSum, sum, 1e-6)
}

func fullTwins(t *testing.T, memory int64) (a, b *archive) {
	var spare atomic.Int64
	spare.Store(1 << 40)
	a, b = twins(t, store.Options{Spare: spare.Load, MaxOffloadBytes: memory})
	logHorizon(a, b)
	spare.Store(0)
	return a, b
}

func TestFilesLeaveADiskWithNoRoomToSpare(t *testing.T) {
	const oneFile = archivePods * archiveRows * 12
	primary, backup := fullTwins(t, oneFile)
	require.ErrorContains(t, primary.Remote().PrepareOffload(t.Context()), "no room", "the second file waits for the memory")
	require.True(t, primary.bucket.Save(t, primary.Shard.Shard))
	primary.bucket.Lead(t, primary.Shard.Shard)
	require.NoError(t, backup.Remote().Follow(t.Context(), primary.bucket.Latest, false))
	for _, a := range []*archive{primary, backup} {
		require.EqualValues(t, archivePods*archiveRows, a.Usage().Samples)
		a.requireWhole()
	}
}

func TestKnownAFileThatFitsNeitherDiskNorMemoryStays(t *testing.T) {
	primary, _ := fullTwins(t, 1<<10)
	knownbug.Open(t, "large-file-stays-on-full-disk", primary.Remote().PrepareOffload(t.Context()))
}

func TestALateWriteNeedsNoRoomInTheCache(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newArchive(t, 2, store.Options{CacheBytes: 1})
		fill := func(b *batch.Builder) {
			b.Float(b.Define(archivePod(0, 0)), 5, archiveValue(0, 5))
			b.Float(b.Define(archivePod(1, 63)), archiveRows, 7)
		}
		var b batch.Builder
		fill(&b)
		a.Evidence(b.Append(nil))
		synctest.Wait()
		requests := a.bucket.Requests()
		_, complete := a.Evidence(b.Append(nil))
		require.True(t, complete)
		require.Len(t, a.Write(fill).Rejects, 1, "the other value")
		require.Equal(t, requests, a.bucket.Requests())
		a.requireWhole()
	})
}

func TestObjectsThatFailDoNotFailReadsOfOthers(t *testing.T) {
	for periods, cause := range map[int]error{1: errors.New("input/output error"), 3: fs.ErrPermission} {
		bubble.Test(t, func(t *testing.T) {
			a := newArchive(t, periods, store.Options{})
			other := &archive{t: t, bucket: new(storetest.Bucket), Shard: storetest.Open(t, a.Store, 8)}
			other.writePeriod()
			other.Offload(other.bucket, archiveRows)

			other.bucket.OnOpen(func(context.Context) error { return cause })
			for period := range 2 * periods {
				var b batch.Builder
				b.Float(b.Define(archivePod(period/2, 0)), int64(period/2*archiveRows), 1)
				_, complete := a.Evidence(b.Append(nil))
				require.False(t, complete)
				synctest.Wait()
			}
			time.Sleep(time.Second) // between two probes
			other.bucket.OnOpen(nil)
			other.requireWhole()
		})
	}
}

func TestTheLossOfOneObjectCostsOnlyItsSamples(t *testing.T) {
	a := newArchive(t, 0, store.Options{})
	a.bucket.Attach(a.Store)
	// Each file has one sample, and the labels of the series of the file before.
	const files = 3
	for i := range files {
		a.RetireAll()
		a.Write(func(b *batch.Builder) { b.Float(b.Define(archivePod(i, 0)), int64(i), 1) })
		a.Flush()
		if i < 2 {
			a.Offload(a.bucket, int64(i+1))
		}
	}
	snapshot, err := a.Remote().Snapshot(a.bucket.Latest)
	require.NoError(t, err)
	require.NoError(t, snapshot.AddDuplicates(a.bucket.Latest))
	for _, o := range snapshot.Objects() {
		if r, ok := snapshot.Reader(o); ok {
			data, err := io.ReadAll(io.NewSectionReader(r, 0, o.Size))
			require.NoError(t, err)
			a.bucket.Put(o, data)
		}
	}
	whole, err := remote.DecodeInventory(snapshot.Append(nil))
	require.NoError(t, err)
	require.Len(t, whole.Remote(), 2)
	for _, o := range whole.Objects() {
		require.False(t, whole.IsLastCatalog(o))
		content := a.bucket.Bytes(o)
		a.bucket.Put(o, nil)
		inv, _ := whole.Salvage(o)
		require.GreaterOrEqual(t, inv.Samples(), int64(files-1))
		restored := newArchive(t, 0, store.Options{})
		im, err := restored.Store.Import(7, false)
		require.NoError(t, err)
		require.NoError(t, im.Restore(t.Context(), inv, a.bucket, true))
		restored.Shard.Shard, err = im.Commit()
		require.NoError(t, err)
		im.Close()
		samples, _, err := restored.sum()
		require.NoError(t, err)
		require.EqualValues(t, inv.Samples(), samples)
		a.bucket.Put(o, content)
	}
}

func TestACatalogsDuplicateHasTheSameBytesEachTime(t *testing.T) {
	a, _ := twins(t, store.Options{})
	for range 5 {
		snapshot, err := a.Remote().Snapshot(nil)
		require.NoError(t, err)
		require.NoError(t, snapshot.AddDuplicates(nil))
		require.Len(t, snapshot.Duplicates(), 4)
		for _, o := range snapshot.Duplicates() {
			r, _ := snapshot.Reader(o)
			data, err := io.ReadAll(io.NewSectionReader(r, 0, o.Size))
			require.NoError(t, err)
			require.Equal(t, o.Hash, sha256.Sum256(data))
		}
	}
}
