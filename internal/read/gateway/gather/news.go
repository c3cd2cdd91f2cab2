package gather

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/read/gateway/hint"
)

// The news is a log of new series and shard epochs, kept on two shards (see package hint). Most queries need its latest
// entries, and a request for each query would overload those shards. This file batches the requests into paced rounds, and
// lets queries do without news while rounds fail or are slow. newsround.go runs one round.

const (
	// A gateway's rounds of news begin at least leastNewsGap apart. Beyond a burst of newsBurst, they take newsGapEach for each gateway
	// of the cluster, up to mostNewsGap. So the news shards serve at most 1,600 rounds a second for 16 gateways, at any rate of queries.
	leastNewsGap, mostNewsGap = 2 * time.Millisecond, 10 * time.Millisecond
	newsGapEach               = time.Millisecond
	newsBurst                 = 8
	// A round waits for the slowest of four replies, so it usually takes up to half of slowNews times the median read.
	slowNews = 5
)

// A newsFeed lets all the queries that wait for news share rounds of it. A query joins only a round that has not begun, so it
// hears all that had committed when it arrived.
type newsFeed struct {
	// away says that a round has failed. Queries then do without news, until one succeeds after a pause.
	away    atomic.Bool
	typical median // time of a round

	mu     sync.Mutex
	next   *newsRound   // waits to begin, or is nil
	flying []*newsRound // in the order in which they began
	began  time.Duration
	// paidUntil is when the next round would begin, had all so far kept the full gap.
	paidUntil time.Duration
	failedAt  time.Duration
	pause     time.Duration // doubles while failures recur, since each has some leaves read twice
}

// joinNews returns a round that begins now or later, and whether the caller is the first to join it.
func (g *Gatherer) joinNews() (r *newsRound, first bool) {
	f := &g.news
	gap := min(newsGapEach*time.Duration(g.currentRoutes().gateways), mostNewsGap)
	f.mu.Lock()
	if r = f.next; r != nil {
		f.mu.Unlock()
		return r, false
	}
	r = &newsRound{g: g, done: make(chan struct{})}
	f.next = r
	now := g.now()
	wait := max(f.began+leastNewsGap, f.paidUntil-newsBurst*gap) - now
	f.paidUntil = max(f.paidUntil, now) + gap
	f.mu.Unlock()
	if wait > 0 {
		time.AfterFunc(wait, r.begin)
	} else {
		r.begin()
	}
	return r, true
}

// newsIsSlow reports whether queries should do without news. Every query waits for the same few nodes' news, so a sick machine among
// those would otherwise slow the whole cluster. But peers and lost hints double all nodes' messages. That is worth it only if
// rounds take several times as long as reads, and never while any node is short of cores.
func (g *Gatherer) newsIsSlow() bool {
	return g.news.typical.get() > slowNews*g.late.typical.get()+leastLate && g.Calm()
}

// retryNews begins a round for which nobody waits, if the pause is over and none has lately begun.
func (g *Gatherer) retryNews() {
	f := &g.news
	f.mu.Lock()
	due := len(f.flying) == 0 && g.now() >= max(f.failedAt+f.pause, f.began+retryPause)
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
	now := r.g.now()
	f.noteOutcomeLocked(epochs != nil, now)
	for _, ended := range f.flying[first : last+1] {
		ended.epochs = epochs
		ended.endedAt = now
		close(ended.done)
	}
	f.flying = slices.Delete(f.flying, first, last+1)
}

func (f *newsFeed) noteOutcomeLocked(heard bool, now time.Duration) {
	since := now - f.failedAt
	switch {
	case since < f.pause: // It was under way with the one that failed.
	case heard:
		f.away.Store(false)
	default:
		if since > f.pause+avoidFor {
			f.pause = 0
		}
		f.pause = min(max(2*f.pause, retryPause), 2*avoidFor)
		f.failedAt = now
		f.away.Store(true)
	}
}

// heard waits for a round. It returns the epochs as of its end, or nil if there is no news.
func (r *newsRound) heard(ctx context.Context) *hint.Epochs {
	epochs := r.wait(ctx)
	// A long read may outlast the trouble, and another round costs far less than repeating the read.
	if epochs == nil && ctx.Err() == nil && r.g.now()-r.endedAt > firstProbe {
		return r.g.hearNews(ctx)
	}
	return epochs
}

func (r *newsRound) wait(ctx context.Context) *hint.Epochs {
	select {
	case <-r.done:
		return r.epochs
	case <-ctx.Done():
		return nil
	}
}

// hearNews joins a round and waits for it.
func (g *Gatherer) hearNews(ctx context.Context) *hint.Epochs {
	r, _ := g.joinNews()
	return r.wait(ctx)
}
