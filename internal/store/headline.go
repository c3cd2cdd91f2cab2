package store

import (
	"sync"
	"sync/atomic"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
)

// A headline is what every read asks of a shard, even one that a summary answers. It is immutable, so a read gets it without
// waiting for an entry of 10,000 new series, and the next entry does not wait for that read to get a core.
type headline struct {
	position    cluster.Position
	floor       int64
	listing     batch.Listing
	removals    uint64 // the mark of Removed
	hasSuspects bool
	moves       widen.State
	series      int64 // as in Usage
	histograms  int64 // as in liveSet
	flushable   Flushable
}

// shardLock is a shard's lock, which publishes the headline as a writer lets go. So the headline has every entry whose Apply has
// returned, and is never older than what a reader has seen under the lock.
type shardLock struct {
	sync.RWMutex
	shard  *Shard
	latest atomic.Pointer[headline]
}

// Unlock unlocks l for writing. Deferred, it spoils the shard if its caller has panicked, before anybody can read that.
func (l *shardLock) Unlock() {
	if panicked := recover(); panicked != nil {
		l.shard.spoil(panicked)
		l.RWMutex.Unlock()
		panic(panicked)
	}
	l.publish()
	l.RWMutex.Unlock()
}

// publish needs the lock for writing, or a shard that nobody else has yet.
func (l *shardLock) publish() {
	sh := l.shard
	l.latest.Store(&headline{
		position: sh.history.Last, floor: sh.floor, listing: sh.listing,
		removals: sh.mover.Removals(), hasSuspects: !sh.suspects.IsEmpty(), moves: sh.moves.State,
		series: int64(int(sh.live.series.Len()) - sh.live.streams), histograms: int64(sh.live.histograms),
		flushable: sh.flushable(),
	})
}

func (sh *Shard) headline() *headline { return sh.mu.latest.Load() }
