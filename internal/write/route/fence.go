package route

import (
	"errors"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
)

// A frame cannot be called back, and may arrive at any time after its request was answered. So each entry names the last
// deletion of its shard that the gateway knows of, and the shard ignores it if there has been another that selects one of its
// series. The gateway sends it again under the new fence only while its request is open, which makes the two concurrent.

// fences holds the last fence that each shard has told of. One that is wrong costs a round trip.
type fences struct {
	mu    sync.Mutex
	known fenceList
}

// fenceList is indexed by shard. It is replaced, never changed.
type fenceList []uint64

func (l fenceList) of(id cluster.ShardID) uint64 {
	if int(id) < len(l) {
		return l[id]
	}
	return 0
}

func (f *fences) current() fenceList {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.known
}

func (f *fences) learn(id cluster.ShardID, fence uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.known.of(id) != fence {
		f.known = slices.Concat(f.known, make(fenceList, max(0, int(id)+1-len(f.known))))
		f.known[id] = fence
	}
}

var errTooLate = fault.Refused("the shards did not take all of the write in time")

// isOpen reports whether the request's sender is sure to be waiting. The time that its body took gives it no longer, since
// the gateway may have been paused meanwhile.
func (r *Request) isOpen(now time.Time) bool {
	select {
	case <-r.hungUp:
		return false
	default:
		return !now.After(r.deadline.Add(-r.arriving))
	}
}

// withoutExpired refuses the parts that are out of time, or would pass a new fence although their senders may have given up.
func withoutExpired(parts []part, now time.Time) []part {
	return slices.DeleteFunc(parts, func(p part) bool {
		expired := now.After(p.deadline) || (!p.isOpen(now) && !slices.Equal(p.fences, p.w.fences.current()))
		if expired {
			p.finishPart(errTooLate)
		}
		return expired
	})
}

// cameAfter reports whether a deletion of some age came more than slack after a request began.
func cameAfter(age, slack time.Duration, began time.Time) bool {
	return elapsed(began, time.Now()) >= age+slack
}

// senderWaits is the least time for which a sender is taken to wait for its reply, unless it is seen to hang up.
const senderWaits = time.Second

// refence makes a parcel due under the fence that its shard has answered with. It must never pass a deletion of its series if
// it has samples of a request that is over, or whose sender may have given up unnoticed. Each request in it is then refused, or
// if the round has others, tried by itself.
func (r *writeBatch) refence(id cluster.ShardID, o *batch.Outcome, now time.Time) {
	p := r.parcel(id)
	if p.fence == o.Result.Fence { // an earlier attempt has been answered
		return
	}
	before := p.fence
	if r.mayPass(id, o.Result.FenceAge, now) {
		p.fence = o.Result.Fence
	} else if o.Oldest > p.fence && r.mayPass(id, o.OldestAge, now) { // The primary can judge the deletions since then.
		p.fence = o.Oldest
	}
	if p.fence != before || !o.Barred { // If it had not applied that deletion yet, it will judge it at the next try.
		p.attempt.fenced = true
		return
	}
	err := errBarredTogether
	if len(r.parts) == 1 {
		err = fault.Refused("shard %d took a deletion while the write was waiting for it", id)
	}
	for i := range r.parts {
		if r.parts[i].Request != nil && r.touchedBy(i).has(id) {
			r.finish(i, err)
		}
	}
	r.drop(id)
}

// mayPass reports whether all requests that have samples for a shard may go on past a deletion of some age.
func (r *writeBatch) mayPass(id cluster.ShardID, age time.Duration, now time.Time) bool {
	for i := range r.parts {
		if req := r.parts[i].Request; r.touchedBy(i).has(id) && (req == nil || !req.isOpen(now) || cameAfter(age, senderWaits, req.began)) {
			return false
		}
	}
	return true
}

var errBarredTogether = errors.New("a deletion bars one of the requests of a round")

// exchangeAlone sends the request in a round of its own, under the fences that it began with. So it is judged by its own
// series and its own age.
func (r *Request) exchangeAlone() error {
	r.parts = 1
	r.failure = nil
	r.rejects = r.rejects[:0]
	r.w.runRound([]part{r.whole()}, false)
	return <-r.done
}
