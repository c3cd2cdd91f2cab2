package host

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/write/replica"
)

// checkpointed starts one node, and returns once each of its shards has a folder.
func checkpointed(t *testing.T, shards int) *rig {
	r := newRig(t, 1, shards, shortLog)
	r.write()
	r.eventually("every shard has a checkpoint of all its entries", func() bool {
		for _, s := range r.host(0).slots.all() {
			if s.durable.Load() != s.held.Load().Position().Index {
				return false
			}
		}
		return true
	})
	return r
}

func TestARestartWaitsForTheFsyncsOfManyShardsAtOnce(t *testing.T) {
	t.Parallel()
	r := checkpointed(t, opensAtOnce)
	r.kill(0)
	var waiting atomic.Int64
	all, giveUp := make(chan struct{}), time.Now().Add(time.Minute)
	r.nodes[0].onSyncDir.Store(new(func(string) {
		if waiting.Add(1) == opensAtOnce {
			close(all)
		}
		select {
		case <-all:
		case <-time.After(time.Until(giveUp)):
			assert.Fail(t, "an fsync had to end before another began")
		}
	}))
	r.start(0)
	r.heal()
}

func TestShardsThatAreDroppedTogetherShareAnFsync(t *testing.T) {
	t.Parallel()
	r := checkpointed(t, 8)
	var syncs atomic.Int64
	r.nodes[0].onSyncDir.Store(new(func(string) { syncs.Add(1) }))
	var tasks []replica.Task
	for _, id := range r.shards() {
		tasks = append(tasks, replica.Task{Shard: id, Drop: true})
	}
	r.host(0).drop(tasks)
	require.EqualValues(t, 1, syncs.Load())
	left, err := r.host(0).cfg.Store.Shards()
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestACopyDoesNotWaitForCheckpointsThatAreQueued(t *testing.T) {
	t.Parallel()
	copiesWhileFull(t, func(h *Host) chan struct{} { return h.publishing })
}

func TestACopyDoesNotWaitForCheckpointsThatHaveNotBegun(t *testing.T) {
	t.Parallel()
	copiesWhileFull(t, func(h *Host) chan struct{} { return h.capturing })
}

// copiesWhileFull rebuilds an empty node while every slot for one stage of its peers' checkpoints is taken.
func copiesWhileFull(t *testing.T, slots func(*Host) chan struct{}) {
	r := newRig(t, 3, 1, shortLog)
	r.trimmed()
	r.kill(2)
	require.NoError(t, os.RemoveAll(r.nodes[2].dir))
	for _, h := range []*Host{r.host(0), r.host(1)} {
		for range cap(slots(h)) {
			slots(h) <- struct{}{}
			defer func() { <-slots(h) }()
		}
	}
	r.write()
	r.start(2)
	r.heal()
}

func TestShardsThatMustBeReloadedWaitForTheirFsyncsAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, opensAtOnce, nil)
	r.write()
	h := r.host(0)
	var tasks []replica.Task
	for _, s := range h.slots.all() {
		require.NoError(t, h.CheckpointThrough(s.id, s.held.Load().Position()))
		tasks = append(tasks, replica.Task{Shard: s.id, After: s.held.Load().Position()})
	}
	r.write()
	var waiting atomic.Int64
	all, giveUp := make(chan struct{}), time.Now().Add(time.Minute)
	r.nodes[0].onSyncDir.Store(new(func(string) {
		if waiting.Add(1) == opensAtOnce {
			close(all)
		}
		select {
		case <-all:
		case <-time.After(time.Until(giveUp)):
			assert.Fail(t, "an fsync had to end before another began")
		}
	}))
	var alone applier // whose tasks the protocol never hears of, since their Work is never logged
	alone.init(h)
	alone.begin(tasks)
	r.eventually("every shard has opened again", func() bool {
		return waiting.Load() >= opensAtOnce && len(alone.reopening) == 0
	})
}
