package gather

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/read/gateway/hint"
)

const (
	// A gateway's rounds of news begin at least leastNewsPace apart, and newsPaceEach for each gateway of the cluster. So the news
	// shards serve at most 2,500 rounds a second, however many queries and gateways there are.
	leastNewsPace = 2 * time.Millisecond
	newsPaceEach  = 400 * time.Microsecond
)

// A newsFeed lets all the queries that wait for news share rounds of it. A query joins only a round that has not begun, so it
// hears all that had committed when it arrived.
type newsFeed struct {
	// away says that the last round failed. Queries then do without news, and rounds go on slowly until one succeeds.
	away atomic.Bool

	mu     sync.Mutex
	next   *newsRound   // waits to begin, or is nil
	flying []*newsRound // in the order in which they began
	began  time.Duration
}

// joinNews returns a round that begins now or later, and whether the caller is the first to join it.
func (g *Gatherer) joinNews() (r *newsRound, first bool) {
	f := &g.news
	pace := max(leastNewsPace, newsPaceEach*time.Duration(g.currentRoutes().gateways))
	f.mu.Lock()
	if r = f.next; r != nil {
		f.mu.Unlock()
		return r, false
	}
	r = &newsRound{g: g, done: make(chan struct{})}
	f.next = r
	wait := f.began + pace - g.now()
	f.mu.Unlock()
	if wait > 0 {
		time.AfterFunc(wait, r.begin)
	} else {
		r.begin()
	}
	return r, true
}

// retryNews begins a round for which nobody waits, unless one has lately begun.
func (g *Gatherer) retryNews() {
	f := &g.news
	f.mu.Lock()
	due := len(f.flying) == 0 && g.now()-f.began >= retryPause
	f.mu.Unlock()
	if due {
		g.joinNews()
	}
}

// noteBegun closes a round to further queries. It must come before the round's requests are made.
func (f *newsFeed) noteBegun(r *newsRound, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.next = nil
	f.began = now
	f.flying = append(f.flying, r)
}

// end wakes a round's queries. epochs is nil if it has failed. Otherwise it also serves the queries of the rounds before it.
func (f *newsFeed) end(r *newsRound, epochs *hint.Epochs) {
	f.mu.Lock()
	defer f.mu.Unlock()
	last := slices.Index(f.flying, r)
	if last < 0 {
		return
	}
	first := 0
	if epochs == nil {
		first = last
	}
	f.away.Store(epochs == nil)
	for _, ended := range f.flying[first : last+1] {
		ended.epochs = epochs
		close(ended.done)
	}
	f.flying = slices.Delete(f.flying, first, last+1)
}

// heard waits for a round. It returns the epochs as of its end, or nil if there is no news.
func (r *newsRound) heard(ctx context.Context) *hint.Epochs {
	select {
	case <-r.done:
	case <-ctx.Done():
		return nil
	}
	// A long read may outlast the trouble, and another round costs far less than repeating the read.
	if r.epochs == nil && !r.g.news.away.Load() {
		return r.g.hearNews(ctx)
	}
	return r.epochs
}

// hearNews joins a round and waits for it.
func (g *Gatherer) hearNews(ctx context.Context) *hint.Epochs {
	r, _ := g.joinNews()
	return r.heard(ctx)
}
