package host

import (
	"errors"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/write/batch"
)

// A checkpoint that is stuck on the shard's files stands in for a rewrite that takes long.
func TestAnUnpreparedDeletionHoldsUpNoOtherShard(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 2, nil)
	r.write()
	r.heal()
	cp, err := r.host(0).Held(0).Checkpoint()
	require.NoError(t, err)
	stuck, finish := make(chan struct{}), make(chan struct{})
	begun := sync.OnceFunc(func() { close(stuck) })
	slowFiles := func(string) { begun(); <-finish }
	r.nodes[0].onSyncDir.Store(&slowFiles)
	var calls sync.WaitGroup
	calls.Go(func() { assert.NoError(t, cp.Publish()) })
	<-stuck

	all := batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	calls.Go(func() { r.send(batch.Frame{{Shard: 0, Data: all.Append(nil)}}) })
	r.eventually("the deletion is being applied", func() bool { return r.host(0).log.Backlog(0, cp.Position.Index).Entries > 0 })
	taken := make(chan bool, 1)
	calls.Go(func() { taken <- len(r.tryWrite([]cluster.ShardID{1})) == 0 })
	broken := errors.New("a write to another shard waits until the deletion has written its files")
	select {
	case ok := <-taken:
		if ok {
			broken = nil
		}
	case <-time.After(2 * time.Second):
	}
	close(finish)
	calls.Wait()
	knownbug.Open(t, "k19-unprepared-deletion-stops-writes", broken)
}
