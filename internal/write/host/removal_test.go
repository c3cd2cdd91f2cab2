package host

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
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
	defer calls.Wait()
	defer close(finish)
	calls.Go(func() { assert.NoError(t, cp.Publish()) })
	<-stuck

	all := batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	calls.Go(func() { r.send(batch.Frame{{Shard: 0, Data: all.Append(nil)}}) })
	r.eventually("the deletion is being applied", func() bool { return r.host(0).log.Backlog(0, cp.Position.Index).Entries > 0 })
	taken := make(chan bool, 1)
	calls.Go(func() { taken <- len(r.tryWrite([]cluster.ShardID{1})) == 0 })
	select {
	case ok := <-taken:
		assert.True(t, ok)
	case <-time.After(20 * time.Second):
		t.Error("a write to another shard waits until the deletion has written its files")
	}
}

// Each waits for the disk until all of them do.
func TestDeletionsAreAppliedSideBySide(t *testing.T) {
	t.Parallel()
	const shards = 20
	r := newRig(t, 1, shards, nil)
	r.write()
	r.heal()
	var frame batch.Frame
	all := batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	for id := range cluster.ShardID(shards) {
		frame = append(frame, batch.Entry{Shard: id, Data: all.Append(nil)})
	}
	var waiting atomic.Int32
	finish := make(chan struct{})
	slowFiles := func(string) { waiting.Add(1); <-finish }
	r.nodes[0].onSyncDir.Store(&slowFiles)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(finish)
	for _, e := range frame {
		cp, err := r.host(0).Held(e.Shard).Checkpoint()
		require.NoError(t, err)
		calls.Go(func() { assert.NoError(t, cp.Publish()) })
	}
	r.eventually("every shard's files are stuck", func() bool { return waiting.Load() >= shards })
	calls.Go(func() { r.send(frame) })
	r.eventually("every deletion has begun", func() bool { return len(r.host(0).removing) == shards })
}

// A file stands where the store makes its unfinished ones.
func TestAReplicaThatCannotReplayADeletionCopiesItsShard(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	g := r.gateway(time.Minute)
	require.NoError(t, g.write("a", 1))
	require.NoError(t, g.write("b", 1))
	shard := cluster.ShardID(min(len(r.contents(0, 1)), 1))
	r.eventually("it has the samples", func() bool { return len(r.contents(2, shard)) == 2 })
	tmp := filepath.Join(r.nodes[2].dir, "store", "tmp")
	require.NoError(t, errors.Join(os.RemoveAll(tmp), os.WriteFile(tmp, nil, 0o600)))
	all := batch.Deletion{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", "a")}}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	r.send(batch.Frame{{Shard: shard, Data: all.Append(nil)}})
	r.eventually("it gives its copy up", func() bool { return r.host(2).Held(shard) == nil })
	require.NoError(t, os.Remove(tmp))
	r.heal()
	r.requireOnAll(map[string][]int64{`{__name__="m", job="b"}`: {1}})
}
