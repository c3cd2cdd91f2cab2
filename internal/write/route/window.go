package route

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
)

// A series that goes with its labels costs the nodes tens of times as much as a sample, so a gateway's memory holds more of those
// than busy nodes can take before they time out. The gateway would then learn no refs, and send the same labels again for ever.
// So only a window of them is under way at a time. The others wait here, where a refusal has cost the nodes nothing.

const (
	// windowPerMember is how many series the window has for each member of the cluster.
	windowPerMember = 8 << 10
	// A request with up to fewDefines, as from ordinary churn, does not wait.
	fewDefines = 64
)

var errWindowFull = fault.Refused("the nodes are busy with other series that are new to this gateway")

// A ticket is a request's part of the window. A nil ticket has none.
type ticket struct {
	window  *semaphore.Weighted
	members int
	expiry  *time.Timer

	mu      sync.Mutex
	pending int // series that no shard has answered for
}

// enterWindow leaves a third of the timeout for the shards. The caller must leave the ticket.
func (r *Request) enterWindow() (*ticket, error) {
	if len(r.defines) <= fewDefines || !r.canWait() {
		return nil, nil
	}
	pending := r.definesForSoundShards()
	if pending <= fewDefines {
		return nil, nil
	}
	t := &ticket{window: r.w.window, members: max(len(r.layout.Members), 1), pending: pending}
	if !t.window.TryAcquire(t.weight()) {
		ctx, cancel := context.WithDeadline(r.w.ctx, r.deadline.Add(-r.w.cfg.Timeout/3))
		defer cancel()
		if t.window.Acquire(ctx, t.weight()) != nil {
			return nil, errWindowFull
		}
	}
	// Series that take longer wait for a shard that the map does not yet show to be down.
	t.expiry = time.AfterFunc(r.w.cfg.Timeout/2, t.releaseAll)
	return t, nil
}

// definesForSoundShards leaves out the shards that wait for a node that is down. Their senders would fill the window with retries.
func (r *Request) definesForSoundShards() (n int) {
	byShard := make([]int, len(r.layout.Shards))
	for _, d := range r.defines {
		byShard[r.series[d.series].shard]++
	}
	for id, defines := range byShard {
		if defines > 0 && r.layout.LiveCopies(cluster.ShardID(id)) == len(r.layout.Shards[id].View.InSync) {
			n += defines
		}
	}
	return n
}

func (t *ticket) weight() int64 {
	return int64(min((t.pending+t.members-1)/t.members, windowPerMember))
}

func (t *ticket) release(series int) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	held := t.weight()
	t.pending = max(t.pending-series, 0)
	if freed := held - t.weight(); freed > 0 {
		t.window.Release(freed)
	}
}

func (t *ticket) releaseAll() { t.release(math.MaxInt) }

func (t *ticket) leave() {
	if t != nil {
		t.expiry.Stop()
		t.releaseAll()
	}
}
