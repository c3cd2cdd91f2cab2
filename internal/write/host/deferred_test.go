package host

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/write/replica"
)

// lockShard holds a shard's lock, as a slow query would, until the returned function is called.
func lockShard(t *testing.T, h *Host, id cluster.ShardID) (unlock func()) {
	sh, _, ok := h.BeginRead(id)
	require.True(t, ok)
	locked, released := make(chan struct{}), make(chan struct{})
	go sh.EachMetricCount(tenant.All, func(store.MetricCount) {
		close(locked)
		<-released
	})
	<-locked
	unlock = sync.OnceFunc(func() { close(released) })
	t.Cleanup(unlock)
	return unlock
}

func healthyRig(t *testing.T, nodes, shards int) *rig {
	r := newRig(t, nodes, shards, nil)
	r.write()
	r.heal()
	return r
}

func TestAWriteDoesNotWaitForABackupsShardAndAReadThereSeesIt(t *testing.T) {
	t.Parallel()
	r := healthyRig(t, 3, 1)
	r.control.down.Store(true) // so that the backup cannot be dropped
	backup := 2
	if r.control.Map().Shards[0].View.Primary == r.nodes[backup].id {
		backup = 1
	}
	unlock := lockShard(t, r.host(backup), 0)
	r.write()
	readAt := r.host(backup).slots.find(0).deferred.readAt.Load()
	r.eventually("a probe gets through", func() bool { return r.host(backup).MayRead(0) })
	require.Equal(t, readAt, r.host(backup).slots.find(0).deferred.readAt.Load(), "a probe is no read")
	require.True(t, r.host(backup).Lags(0))
	go unlock()
	r.eventually("the backup answers", func() bool { return r.read(backup, 0) })
}

func TestAShardThatIsHeldUpDelaysNoOther(t *testing.T) {
	t.Parallel()
	r := healthyRig(t, 1, 8)
	unlock := lockShard(t, r.host(0), 0)
	var held sync.WaitGroup
	held.Go(func() { r.tryWrite(r.shards()) })
	for range 3 {
		left := r.shards()[1:]
		r.eventually("the other shards take a write", func() bool {
			left = r.tryWrite(left)
			return len(left) == 0
		})
	}
	unlock()
	held.Wait()
	r.write()
	r.heal()
}

func TestABackupThatCannotApplyWhatItHasAcknowledgedIsReplaced(t *testing.T) {
	t.Parallel()
	r := healthyRig(t, 3, 1)
	h := r.host(2)
	s := h.slots.find(0)
	sh, copies := s.held.Load(), s.copies.Load()
	r.eventually("the test is the shard's writer", func() bool {
		s.deferred.mu.Lock()
		defer s.deferred.mu.Unlock()
		isIdle := s.deferred.applying == nil
		if isIdle {
			s.deferred.applying = make(chan struct{})
		}
		return isIdle
	})
	r.write()
	s.deferred.mu.Lock()
	entries := s.deferred.entries
	s.deferred.entries = nil
	s.deferred.mu.Unlock()
	h.endCatchUp(s, sh, entries, errors.New("a planted failure"))
	r.heal() // Each read on the way must have the sample.
	require.Greater(t, s.copies.Load(), copies+1)
	require.Zero(t, h.deferredWeight.Load())
}

func TestABackupThatNobodyReadsAppliesItsSamplesByItself(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, nil)
	r.write()
	var out batch.Outcome
	r.eventually("a series is defined", func() bool {
		out = r.send(batch.Frame{{Data: sampleEntry("m", 1)}})[0]
		return out.Status == batch.Committed
	})
	ref, last := out.Result.Refs[0], out.Position
	for at := int64(2); at < 20; at++ {
		var p batch.Packer
		p.Floats([]batch.Float{{Ref: ref, T: at, V: 1}})
		if out := r.send(batch.Frame{{Data: p.Append(nil)}})[0]; out.Status == batch.Committed {
			last = out.Position
		}
	}
	for i := range r.nodes {
		r.eventually("every copy has them", func() bool {
			sh := r.host(i).Held(0)
			return sh != nil && sh.Position().Index >= last.Index && r.host(i).deferredWeight.Load() == 0
		})
	}
}

func TestAReadWaitsOnlyForTheEntriesThatWereDeferredBeforeIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var d deferred
		add := func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.entries = append(d.entries, replica.Entry{})
		}
		end := func() {
			d.mu.Lock()
			close(d.applying)
			d.applying = nil
			d.mu.Unlock()
			synctest.Wait()
		}
		results := make(chan int, 3)
		read := func() {
			go func() {
				entries, _, _ := d.take()
				results <- len(entries)
			}()
			synctest.Wait()
		}
		add()
		d.take()
		read()
		add()
		read()
		read()
		require.Empty(t, results)
		end()
		require.Len(t, results, 2, "the first read is done, and one of the others applies the second entry")
		require.Equal(t, 1, <-results+<-results)
		add()
		end()
		require.Zero(t, <-results, "the third entry came after the last read")
	})
}
