package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/storetest"
)

// archive is a shard whose pods each live for one period. Their values do not compress, so a file has many parts.
type archive struct {
	*storetest.Shard
	t       *testing.T
	bucket  *storetest.Bucket
	periods int
	waits   atomic.Int64
}

const archivePods, archiveRows = 64, 1000

func newArchive(t *testing.T, periods int, opts store.Options) *archive {
	a := &archive{t: t, bucket: new(storetest.Bucket)}
	opts.Waiting = func() func() { return func() { a.waits.Add(1) } }
	st, err := store.Open(t.TempDir(), opts)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, st.Close()) })
	a.Shard = storetest.Open(t, st, 7)
	for range periods {
		a.writePeriod()
		a.Offload(a.bucket, int64(a.periods*archiveRows))
	}
	return a
}

func archivePod(period, pod int) labels.Labels {
	return labels.FromStrings("__name__", "m", "instance", fmt.Sprint(pod/8), "pod", fmt.Sprint("pod-", period, "-", pod))
}

func archiveValue(pod int, t int64) float64 { return math.Sin(float64(t*archivePods + int64(pod))) }

func (a *archive) writePeriod() {
	a.Write(func(b *batch.Builder) {
		var refs []batch.Ref
		for pod := range archivePods {
			refs = append(refs, b.Define(archivePod(a.periods, pod)))
		}
		for row := range int64(archiveRows) {
			for pod, ref := range refs {
				t := int64(a.periods*archiveRows) + row
				b.Float(ref, t, archiveValue(pod, t))
			}
		}
	})
	a.periods++
	a.RetireAll()
}

// sum adds up all samples as a query would.
func (a *archive) sum() (samples int, sum float64, err error) {
	found, err := a.Selection(cluster.Whole("m"), 0, math.MaxInt64).ForOneRead(nil).Next(nil, math.MaxInt)
	require.NoError(a.t, err, "a selection needs no bucket")
	err = readTogether(a.Shard.Shard, found, store.Range{MaxT: math.MaxInt64}, func(_ int, got *store.Samples, _ bool) error {
		samples += len(got.V)
		for _, v := range got.V {
			sum += v
		}
		return nil
	})
	return samples, sum, err
}

func (a *archive) requireWhole() {
	var want float64
	for i := range a.periods * archiveRows * archivePods {
		want += math.Sin(float64(i))
	}
	samples, sum, err := a.sum()
	require.NoError(a.t, err)
	require.Equal(a.t, a.periods*archiveRows*archivePods, samples)
	require.InDelta(a.t, want, sum, 1e-6)
}

func TestOldSamplesLeaveTheDiskAndAreReadThroughTheCache(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newArchive(t, 3, store.Options{})
		require.Zero(t, a.Usage().Samples)
		require.Less(t, a.Usage().Bytes, a.Remote().Usage().Bytes/50)
		a.bucket.OnOpen(func(context.Context) error { // If it answered at once, the read might never have to wait.
			time.Sleep(time.Millisecond)
			return nil
		})
		a.requireWhole()
		require.Positive(t, a.waits.Load())
		time.Sleep(time.Second) // for what is read ahead
		requests := a.bucket.Requests()
		a.requireWhole()
		require.Equal(t, requests, a.bucket.Requests())
		a.Reopen()
		a.requireWhole()
	})
}

func TestRemoteFilesAreReadWithHardlyAnyCache(t *testing.T) {
	for _, size := range []int64{1, 400 << 10} {
		newArchive(t, 3, store.Options{CacheBytes: size}).requireWhole()
	}
}

func TestRemoteFilesMerge(t *testing.T) {
	a := newArchive(t, 9, store.Options{})
	require.EqualValues(t, 3, a.Remote().Usage().Files)
	a.bucket.Collect()
	a.requireWhole()
}

func TestABucketThatHangsRefusesOldReadsAndHoldsUpNothingElse(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newArchive(t, 2, store.Options{})
		a.bucket.OnOpen(func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		failed := make(chan error)
		go func() {
			_, _, err := a.sum()
			failed <- err
		}()
		synctest.Wait()

		began := time.Now()
		var b batch.Builder
		b.Float(b.Define(archivePod(0, 0)), 5, 1)
		b.Float(b.Define(archivePod(0, 1)), 1<<40, 1)
		b.Float(b.Define(labels.FromStrings("__name__", "other")), 5, 1)
		evidence, complete := a.Evidence(b.Append(nil))
		require.False(t, complete)
		var res batch.Result
		require.NoError(t, a.Apply(cluster.Position{Epoch: 1, Index: a.Position().Index + 1}, batch.AppendEvidence(b.Append(nil), evidence), &res))
		require.Equal(t, []batch.Reject{{Cause: batch.Unchecked}}, res.Rejects, "only the sample among remote ones")
		a.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{cluster.Whole("m")}, MinT: archiveRows, MaxT: math.MaxInt64}).Append(nil))
		a.periods = 1
		a.Flush()
		require.Zero(t, time.Since(began))

		err := <-failed
		require.ErrorIs(t, err, objects.ErrBucket)
		require.Equal(t, fault.KindRefused, fault.KindOf(err))
		synctest.Wait()
		began = time.Now()
		for range 100 {
			_, _, err = a.sum()
			require.ErrorIs(t, err, objects.ErrBucket)
		}
		require.Less(t, time.Since(began), time.Second)

		a.bucket.OnOpen(nil)
		time.Sleep(time.Minute)
		a.requireWhole()
	})
}

func TestADamagedObjectIsNamedAndNeverCached(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"missing": func([]byte) []byte { return nil },
		"short":   func(data []byte) []byte { return data[:len(data)/2] },
		"flipped": func(data []byte) []byte {
			return slices.Concat(data[:len(data)/2], []byte{^data[len(data)/2]}, data[len(data)/2+1:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				a := newArchive(t, 3, store.Options{})
				object := a.bucket.Latest.Remote()[0]
				whole := a.bucket.Bytes(object)
				a.bucket.Put(object, damage(whole))
				_, _, err := a.sum()
				require.ErrorContains(t, err, object.Name())
				require.NotErrorIs(t, err, store.ErrCorrupt, "no copy from a peer would mend it")
				synctest.Wait()
				require.ErrorContains(t, a.Store.DamagedObject(), object.Name())

				for range 3 {
					a.writePeriod()
					a.Offload(a.bucket, int64(a.periods*archiveRows))
				}
				require.EqualValues(t, 3, a.Remote().Usage().Files, "the other files go on leaving and merging")
				a.bucket.Put(object, whole)
				a.requireWhole()
			})
		})
	}
}

func TestNothingLeavesTheDiskUntilItHasBeenReadBack(t *testing.T) {
	a := newArchive(t, 0, store.Options{})
	a.bucket.Attach(a.Store)
	a.writePeriod()
	a.Flush()
	a.Entry(batch.Horizon{Time: archiveRows, Index: a.Position().Index}.Entry())
	a.Flush()
	require.NoError(t, a.Remote().PrepareOffload(t.Context()))
	require.True(t, a.bucket.Save(t, a.Shard.Shard))

	a.bucket.OnOpen(func(context.Context) error { return errors.New("it is down") })
	require.ErrorIs(t, a.Remote().Follow(t.Context(), a.bucket.Latest, true), objects.ErrBucket)
	a.bucket.OnOpen(nil)
	object := a.bucket.Latest.Remote()[0]
	a.bucket.Bytes(object)[100]++
	require.ErrorIs(t, a.Remote().Follow(t.Context(), a.bucket.Latest, true), objects.ErrDamaged)
	require.Zero(t, a.Remote().Usage().Files)

	a.bucket.Save(t, a.Shard.Shard)
	require.NotContains(t, a.bucket.Latest.Objects(), object)
	a.bucket.Lead(t, a.Shard.Shard)
	require.Zero(t, a.Usage().Samples)
	a.requireWhole()
}

func TestDeletedAndExpiredSamplesLeaveTheBucket(t *testing.T) {
	a := newArchive(t, 2, store.Options{})
	before := a.Remote().Usage()
	half := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "instance", "[0-3]")}
	a.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{half}, MaxT: math.MaxInt64}).Append(nil))
	a.Flush()
	a.bucket.Lead(t, a.Shard.Shard)
	require.Equal(t, before.Samples/2, a.Remote().Usage().Samples)
	require.InEpsilon(t, before.Bytes/2, a.Remote().Usage().Bytes, 0.05)
	for _, o := range a.bucket.Latest.Objects() {
		require.False(t, bytes.Contains(a.bucket.Bytes(o), []byte("pod-0-31")))
	}

	a.Sweep(archiveRows)
	a.Flush()
	require.NoError(t, a.Compact())
	a.bucket.Lead(t, a.Shard.Shard)
	require.Len(t, a.bucket.Latest.Remote(), 1)
	require.Equal(t, before.Samples/4, a.Remote().Usage().Samples)
}

func TestACopyTakesOnlyTheLocalPart(t *testing.T) {
	a := newArchive(t, 3, store.Options{})
	e, err := a.Export()
	require.NoError(t, err)
	peer, copied := storetest.NewStore(t), 0
	a.Shard.Shard, err = copyShard(t, e, peer, func(reply []byte) ([]byte, error) {
		copied += len(reply)
		return reply, nil
	})
	require.NoError(t, err)
	require.Less(t, int64(copied), a.Remote().Usage().Bytes/50)
	a.bucket.Attach(peer)
	a.requireWhole()
}

func TestTheHorizonFollowsTheLocalRetention(t *testing.T) {
	a := newArchive(t, 0, store.Options{})
	for range 2 {
		a.writePeriod()
		a.Flush()
	}
	now := &cluster.Map{Clock: archiveRows + time.Hour.Milliseconds()}
	_, due := a.DueHorizon(now)
	require.False(t, due)
	a.Store.UseBucket(a.bucket, time.Hour)
	_, due = a.DueHorizon(&cluster.Map{Clock: time.Hour.Milliseconds()})
	require.False(t, due, "the machine's clock is decades ahead of the cluster's")
	horizon, due := a.DueHorizon(now)
	require.True(t, due)
	a.Entry(horizon.Entry())
	_, due = a.DueHorizon(now)
	require.False(t, due)
	require.True(t, a.AwaitsOffload())
	a.Flush()
	a.bucket.Lead(t, a.Shard.Shard)
	require.EqualValues(t, archivePods*archiveRows, a.Usage().Samples)
	require.EqualValues(t, archivePods*archiveRows, a.Remote().Usage().Samples)
}

func TestAnOTLPSenderMayResendSamplesThatAreRemote(t *testing.T) {
	a := newArchive(t, 0, store.Options{})
	send := func(times []int64, v float64) []batch.Reject {
		return a.Write(func(b *batch.Builder) {
			b.From(processOf(1e6))
			ref := b.Define(archivePod(0, 0))
			for _, t := range times {
				b.Float(ref, t, float64(t)*v)
			}
		}).Rejects
	}
	require.Empty(t, send([]int64{10_000, 30_000}, 1))
	a.Offload(a.bucket, 40_000)
	require.Empty(t, send([]int64{10_000, 20_000, 30_000, 40_000}, 1))
	require.Len(t, send([]int64{30_000}, 2), 1)
	samples, sum, err := a.sum()
	require.NoError(t, err)
	require.Equal(t, 4, samples)
	require.Equal(t, 100_000.0, sum)
}

func TestABackupWithALaterCheckpointWantsTheInventory(t *testing.T) {
	a := newArchive(t, 0, store.Options{})
	a.writePeriod()
	horizon := batch.Horizon{Time: archiveRows, Index: a.Position().Index} // of the primary's file
	a.writePeriod()
	a.Entry(horizon.Entry())
	a.Flush()
	_, soon := a.Remote().WantsInventory()
	require.True(t, soon)
}

func TestALostObjectIsDamageOnlyOnceAPeerHasSavedTheShardWithoutIt(t *testing.T) {
	a, peer := newArchive(t, 0, store.Options{}), newArchive(t, 0, store.Options{})
	for _, replica := range []*archive{a, peer} {
		replica.writePeriod()
		replica.Flush()
	}
	peer.bucket.Save(t, peer.Shard.Shard)
	a.Offload(a.bucket, archiveRows)
	peer.Entry(batch.Horizon{Time: archiveRows, Index: peer.Position().Index}.Entry())

	peer.bucket.Attach(a.Store) // It is like a copy of the bucket from before the offload.
	for range 2 {
		err := a.Remote().Follow(t.Context(), peer.bucket.Latest, false)
		require.ErrorIs(t, err, objects.ErrBucket)
		require.NotErrorIs(t, err, store.ErrCorrupt)
	}
	require.Error(t, a.Store.DamagedObject())

	for _, replica := range []*archive{a, peer} {
		replica.Sweep(0)
		replica.Flush()
	}
	peer.bucket.Save(t, peer.Shard.Shard)
	require.ErrorIs(t, a.Remote().Follow(t.Context(), peer.bucket.Latest, false), store.ErrCorrupt)
}
