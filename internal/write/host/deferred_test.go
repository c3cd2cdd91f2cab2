package host

import (
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/tenant"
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
	s.deferred.applying.Lock()
	r.write()
	s.deferred.mu.Lock()
	entries := s.deferred.entries
	s.deferred.entries = nil
	s.deferred.mu.Unlock()
	h.endCatchUp(s, sh, entries, errors.New("a planted failure"))
	s.deferred.applying.Unlock()
	r.heal() // Each read on the way must have the sample.
	require.Greater(t, s.copies.Load(), copies+1)
	require.Zero(t, h.deferredWeight.Load())
}
