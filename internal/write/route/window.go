package route

import (
	"context"
	"sync"
	"sync/atomic"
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

// window has two lanes of one size. Requests with series for a silent shard take the second, so their retries keep no others out.
// That lane is bounded too, since the shard may only be busy.
type window struct {
	main, second *semaphore.Weighted

	silent      sync.Map     // has a key for each cluster.ShardID that has let a ticket end unanswered, and has committed nothing since
	silentCount atomic.Int32 // spares commits a look at silent
}

func (w *window) noteSilence(id cluster.ShardID) {
	if _, known := w.silent.LoadOrStore(id, true); !known {
		w.silentCount.Add(1)
	}
}

func (w *window) noteCommit(id cluster.ShardID) {
	if w.silentCount.Load() == 0 {
		return
	}
	if _, known := w.silent.LoadAndDelete(id); known {
		w.silentCount.Add(-1)
	}
}

func (w *window) laneFor(byShard []int) *semaphore.Weighted {
	for key := range w.silent.Range {
		if id := int(key.(cluster.ShardID)); id < len(byShard) && byShard[id] > 0 {
			return w.second
		}
	}
	return w.main
}

// A ticket is a request's part of the window. A nil ticket has none.
type ticket struct {
	window  *window
	lane    *semaphore.Weighted
	members int
	expiry  *time.Timer

	mu      sync.Mutex
	byShard []int // series that the shard has not answered for
	pending int   // their sum
}

// enterWindow leaves a third of the timeout for the shards. The caller must leave the ticket.
func (r *Request) enterWindow() (*ticket, error) {
	if len(r.defines) <= fewDefines || !r.canWait() {
		return nil, nil
	}
	byShard, pending := r.definesForSoundShards()
	if pending <= fewDefines {
		return nil, nil
	}
	w := &r.w.window
	t := &ticket{window: w, members: max(len(r.layout.Members), 1), byShard: byShard, pending: pending}
	ctx, cancel := context.WithDeadline(r.w.ctx, r.deadline.Add(-r.w.cfg.Timeout/3))
	defer cancel()
	entered := t.enter(ctx, w.laneFor(byShard))
	if entered && t.lane == w.main && w.laneFor(byShard) == w.second { // A shard fell silent during the wait.
		w.main.Release(t.weight())
		entered = t.enter(ctx, w.second)
	}
	if !entered {
		return nil, errWindowFull
	}
	t.expiry = time.AfterFunc(r.w.cfg.Timeout/2, t.end)
	return t, nil
}

// definesForSoundShards leaves out the shards that wait for a node that is down. Their senders would fill the window with retries.
func (r *Request) definesForSoundShards() (byShard []int, sum int) {
	byShard = make([]int, len(r.layout.Shards))
	for _, d := range r.defines {
		byShard[r.series[d.series].shard]++
	}
	for id, defines := range byShard {
		if defines > 0 && r.layout.LiveCopies(cluster.ShardID(id)) != len(r.layout.Shards[id].View.InSync) {
			byShard[id] = 0
		}
		sum += byShard[id]
	}
	return byShard, sum
}

func (t *ticket) enter(ctx context.Context, lane *semaphore.Weighted) bool {
	t.lane = lane
	return lane.TryAcquire(t.weight()) || lane.Acquire(ctx, t.weight()) == nil
}

func (t *ticket) weight() int64 {
	return int64(min((t.pending+t.members-1)/t.members, windowPerMember))
}

// release gives back the room of one series that the shard has answered for.
func (t *ticket) release(id cluster.ShardID) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byShard[id] == 0 {
		return
	}
	held := t.weight()
	t.byShard[id]--
	t.pending--
	if freed := held - t.weight(); freed > 0 {
		t.lane.Release(freed)
	}
}

// end gives back the rest. It notes the silent shards first, so that the requests that it lets in know of them.
func (t *ticket) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, unanswered := range t.byShard {
		if unanswered > 0 {
			t.window.noteSilence(cluster.ShardID(id))
		}
	}
	t.lane.Release(t.weight())
	clear(t.byShard)
	t.pending = 0
}

func (t *ticket) leave() {
	if t != nil {
		t.expiry.Stop()
		t.end()
	}
}
