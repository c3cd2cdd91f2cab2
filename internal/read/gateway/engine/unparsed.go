package engine

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/tenant"
)

const (
	maxUnparsed = 1 << 16
	// unparsedFor is how long a miss counts toward a summary.
	unparsedFor = 5 * time.Minute
	// parseEvery is how often one refused request is parsed at most. That keeps its demand alive.
	parseEvery = time.Minute
)

// unparsed counts the requests that were refused before their leaves were known. They become misses when a repeat is parsed.
type unparsed struct {
	seed  maphash.Seed
	until atomic.Int64 // when the newest count ends, in milliseconds; so a gateway with no flood takes no lock

	mu     sync.Mutex
	counts *simplelru.LRU[uint64, refusals]
}

type refusals struct {
	count            int // no more than a summary needs
	until, parseFrom int64
}

func newUnparsed() *unparsed {
	counts, _ := simplelru.NewLRU[uint64, refusals](maxUnparsed, nil) // It fails only for a size below 1.
	return &unparsed{seed: maphash.MakeSeed(), counts: counts}
}

// key is the same for requests that repeat each other.
func (u *unparsed) key(req Request, now int64) uint64 {
	type repeat struct {
		scope    tenant.Scope
		text     string
		lookback int64
		times    leaf.Grid
	}
	return maphash.Comparable(u.seed, repeat{req.scope, req.Query, req.Lookback, demand.Habit(gridOf(req), now)})
}

// add counts a refusal, unless this request would earn a summary. Then it reports false, and the request must be parsed.
func (u *unparsed) add(req Request, now int64) bool {
	key := u.key(req, now)
	u.mu.Lock()
	defer u.mu.Unlock()
	r := u.getLocked(key, now)
	earns := r.count == demand.Repeats-1 && now >= r.parseFrom
	if earns {
		r.parseFrom = now + parseEvery.Milliseconds()
	}
	r.count = min(r.count+1, demand.Repeats-1)
	r.until = now + unparsedFor.Milliseconds()
	u.counts.Add(key, r)
	u.until.Store(r.until)
	return !earns
}

// take returns how many refusals have yet to count as misses, and forgets them.
func (u *unparsed) take(req Request, now int64) int {
	if now > u.until.Load() {
		return 0
	}
	key := u.key(req, now)
	u.mu.Lock()
	defer u.mu.Unlock()
	r := u.getLocked(key, now)
	if r.count > 0 {
		u.counts.Add(key, refusals{until: r.until, parseFrom: r.parseFrom})
	}
	return r.count
}

func (u *unparsed) getLocked(key uint64, now int64) refusals {
	if r, _ := u.counts.Peek(key); now <= r.until {
		return r
	}
	return refusals{}
}
