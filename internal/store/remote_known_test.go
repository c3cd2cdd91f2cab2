package store_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// twins returns two replicas that have the same file.
func twins(t *testing.T) (a, b *archive) {
	a, b = newArchive(t, 0, store.Options{}), newArchive(t, 0, store.Options{})
	b.bucket = a.bucket
	for _, replica := range []*archive{a, b} {
		replica.bucket.Attach(replica.Store)
		replica.writePeriod()
		replica.Flush()
	}
	return a, b
}

func TestKnownAReturningReplicaGivesUpTheLastCopyForAStub(t *testing.T) {
	peer, away := twins(t)
	peer.Offload(peer.bucket, archiveRows)
	peer.bucket.Put(peer.bucket.Latest.Remote()[0], nil)
	away.requireWhole()

	e, err := peer.Export()
	require.NoError(t, err)
	away.Shard.Shard, err = copyShard(t, e, away.Store, nil)
	require.NoError(t, err)
	_, _, err = away.sum()
	knownbug.Open(t, "returning-node-drops-last-copy", err)
}

func TestKnownAPrimaryWithAStaleStubCannotSave(t *testing.T) {
	peer, away := twins(t)
	bucket := peer.bucket
	peer.Offload(bucket, archiveRows)
	away.Offload(bucket, archiveRows)
	one := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "instance", "0")}
	for _, replica := range []*archive{peer, away} {
		replica.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{one}, MaxT: math.MaxInt64}).Append(nil))
		replica.Flush()
	}
	bucket.Lead(t, peer.Shard.Shard)
	bucket.Collect()

	var broken error
	for range 3 {
		away.writePeriod()
		away.Flush()
		broken = away.Follow(t.Context(), bucket.Latest, true)
		if errors.Is(broken, store.ErrCorrupt) || bucket.Save(t, away.Shard.Shard) { // A corrupt copy is replaced by a peer's.
			broken = nil
			break
		}
	}
	knownbug.Open(t, "stale-stub-stops-shard", broken)
}

func TestKnownNothingLeavesADiskWithNoRoomToSpare(t *testing.T) {
	var spare atomic.Int64
	spare.Store(1 << 40)
	a := newArchive(t, 0, store.Options{Spare: spare.Load})
	a.bucket.Attach(a.Store)
	a.writePeriod()
	a.Flush()
	a.Entry(batch.Horizon{Time: archiveRows, Index: a.Position().Index}.Entry())
	a.Flush()
	spare.Store(0)
	knownbug.Open(t, "full-disks-never-offload", a.PrepareOffload(t.Context()))
}

func TestKnownALateWriteNeedsRoomInTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newArchive(t, 1, store.Options{CacheBytes: 1})
		a.requireWhole()
		var b batch.Builder
		b.Float(b.Define(archivePod(0, 0)), 5, archiveValue(0, 5))
		broken := errors.New("after ten downloads the write still waits for the bucket")
		for range 10 {
			if _, complete := a.Evidence(b.Append(nil)); complete {
				broken = nil
			}
			synctest.Wait()
		}
		knownbug.Open(t, "late-writes-need-cache-room", broken)
	})
}

func TestKnownOneForbiddenObjectFailsReadsOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newArchive(t, 1, store.Options{})
		other := &archive{t: t, bucket: new(storetest.Bucket), Shard: storetest.Open(t, a.Store, 8), periods: 1}
		other.writePeriod()
		other.Offload(other.bucket, 2*archiveRows)

		other.bucket.OnOpen(func(context.Context) error { return errors.New("403 InvalidObjectState") })
		_, _, err := a.sum()
		require.ErrorContains(t, err, "403")
		synctest.Wait()
		other.bucket.OnOpen(nil)
		_, _, err = other.sum()
		knownbug.Open(t, "forbidden-object-fails-other-reads", err)
	})
}

func TestKnownSkippingAFileLosesTheSeriesThatRetiredIntoIt(t *testing.T) {
	a := newArchive(t, 0, store.Options{})
	a.Write(func(b *batch.Builder) { b.Float(b.Define(archivePod(0, 0)), 5, 1) })
	a.Flush()
	require.True(t, a.bucket.Save(t, a.Shard.Shard))
	sound := a.bucket.Latest.Objects()
	a.RetireAll()
	a.Flush()
	require.True(t, a.bucket.Save(t, a.Shard.Shard))
	inv := a.bucket.Latest
	for _, o := range inv.Objects() {
		if !slices.Contains(sound, o) {
			inv, _ = inv.Without(o)
		}
	}
	require.EqualValues(t, 1, inv.Samples(), "the skipped file has no sample")

	//LOAD
	samples, _, err := a.sum()
	require.NoError(t, err)
	if samples != 1 {
		err = fmt.Errorf("a query finds %d samples of the one that was loaded", samples)
	}
	knownbug.Open(t, "skip-damaged-loses-whole-series", err)
}
