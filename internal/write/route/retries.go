package route

import (
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// retryEvery is how often a gateway sends a failing shard one of the entries that wait for it.
const retryEvery = 2 * checkPeriod

// retries lets all rounds share their tries of a shard whose last entry has failed. Hundreds of rounds may wait for a stalled
// shard. If each tried by itself, its primary would get several times the usual entries just when it is slowest.
type retries struct {
	mu      sync.Mutex
	failing map[cluster.ShardID]time.Time // when each may be tried next
	count   atomic.Int32                  // spares commits the lock
}

func (r *retries) noteFailure(id cluster.ShardID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, known := r.failing[id]; !known {
		r.failing = withEntry(r.failing, id, time.Time{})
		r.count.Add(1)
	}
}

// noteCommit frees all entries that wait for the shard.
func (r *retries) noteCommit(id cluster.ShardID) {
	if r.count.Load() == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.failing, id)
	r.count.Store(int32(len(r.failing)))
}

// take reports whether an entry that has failed may go to the same primary again now.
func (r *retries) take(id cluster.ShardID, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	next, isFailing := r.failing[id]
	if isFailing && now.Before(next) {
		return false
	}
	if isFailing {
		r.failing[id] = now.Add(retryEvery)
	}
	return true
}
