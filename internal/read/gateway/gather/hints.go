package gather

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/hint"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

const (
	// A selector with fewShards is not worth a hint, and one with more than maxPods gains nothing from it.
	fewShards = 6
	maxPods   = 8
	// A list reaches back at least leastListed, which covers most panels, and at most mostListed.
	leastListed, mostListed = 2 * time.Hour, 50 * time.Hour
	// maxListing is how many lists are made at once.
	maxListing = 4
)

// hints lets reads that name their pods, their namespaces or an address skip shards. Package hint says why that is safe.
type hints struct {
	hint.Index
	listing        atomic.Int32
	listingMetrics atomic.Bool
}

// guess returns the shards that are likely to be enough for a read, or nil. It has the metric listed if that would help later ones.
func (g *Gatherer) guess(m *cluster.Map, rd *Read, shards int) *hint.Guess {
	if shards <= fewShards || !g.mayHint() {
		return nil
	}
	if rd.Leaf.Metric() == "" {
		return g.guessPatterns(m, [][]*labels.Matcher{rd.Leaf.Matchers}, rd.oldest())
	}
	s := selectorOf(m, rd, shards)
	if len(s.Names) == 0 {
		return nil
	}
	now := time.Now()
	if s.From < now.Add(-mostListed).UnixMilli() {
		return nil
	}
	guess, stale := g.hints.Guess(s)
	if stale && g.hints.listing.Load() < maxListing && g.hints.Claim(s.Metric, g.now()) {
		g.hints.listing.Add(1)
		from := min(s.From-leastListed.Milliseconds()/8, now.Add(-leastListed).UnixMilli())
		go func() { _ = g.cfg.Contain(func() { g.list(m, s.Metric, from) }) }()
	}
	if guess != nil && 4*len(guess.Shards) > 3*shards {
		return nil
	}
	return guess
}

// selectorOf returns the narrowest hint that a read of so many shards of one metric allows. It has no Names if there is none.
func selectorOf(m *cluster.Map, rd *Read, shards int) hint.Selector {
	s := hint.Selector{Directory: m.Directory(), Metric: rd.Leaf.Metric(), From: rd.oldest()}
	if pods := placement.PodsIn(rd.Leaf.Matchers); len(pods) > 0 && len(pods) <= maxPods {
		s.Names = pods
		return s
	}
	if literal, outlines := placement.AddressIn(rd.Leaf.Matchers); literal != nil {
		s.Names = outlines
		s.Shards = m.ShardsFor(literal)
		return s
	}
	// Releases up to 0.3.0 neither list namespaces nor tell of them. No metric is widened while one of those is a member.
	grid := s.Directory.GridOf(s.Metric)
	asksWholeGrid := grid != nil && shards == len(grid.Shards)
	if namespaces := placement.NamespacesIn(rd.Leaf.Matchers); asksWholeGrid && len(namespaces) <= maxPods {
		s.Names = namespaces
	}
	return s
}

// oldest returns a time before which the read needs no sample.
func (rd *Read) oldest() int64 {
	from := rd.Cover.Start
	if rd.Grid.N > 0 {
		from = min(from, rd.Grid.Start)
	}
	return max(from, math.MinInt64+rd.Leaf.Reach) - rd.Leaf.Reach
}

// list asks all of a metric's shards for their pods. If that fails, a later query tries again.
func (g *Gatherer) list(m *cluster.Map, metric string, from int64) {
	defer g.hints.listing.Add(-1)
	ctx, cancel := context.WithTimeout(context.Background(), g.cfg.Timeout)
	defer cancel()
	if g.hearNews(ctx) == nil {
		return
	}
	keep := g.hints.List(m.Directory(), metric, from)
	req := shardapi.LookupRequest{Kind: shardapi.LookupPods, Matchers: [][]*labels.Matcher{cluster.Whole(metric)}, Start: from, End: math.MaxInt64}
	replies, err := g.LookupOn(ctx, m, req, budget(maxViewBytes))
	if err != nil {
		return
	}
	lists := make([][]shardapi.Sighting, len(replies))
	for i, r := range replies {
		lists[i] = r.Pods
	}
	keep(slices.Concat(lists...))
	g.hintLists.Inc()
}

// narrow marks as answered the shards of a job that a hint rules out, so that they are not asked.
func (l *leaves) narrow(j *job) {
	rd, state := &l.q.Reads[j.id], &l.reads[j.id]
	if l.news.round == nil || state.doubted || rd.Kept != nil {
		return
	}
	state.guess = l.g.guess(l.m, rd, len(j.shards))
	if state.guess == nil {
		return
	}
	needed := make([]bool, len(j.shards))
	for i, id := range j.shards {
		_, needed[i] = slices.BinarySearch(state.guess.Shards, id)
	}
	ask, afresh := toAsk(needed, rd.Since)
	if afresh {
		l.answers[j.id].Oldest = math.MinInt64
	}
	for i := range j.shards {
		// Some shard must tell the floor, and attest to the summary.
		if !ask[i] && j.left > 1 {
			j.state[i], j.left = answered, j.left-1
		}
	}
}

// toAsk returns the needed shards, plus the shards that the cached answer was read from, since its series may have been
// deleted there. since has that answer's positions. If this would add many shards, or since is for another list of shards,
// toAsk returns only the needed shards and sets afresh: nothing of the cached answer may then be reused.
func toAsk(needed []bool, since []cluster.Position) (ask []bool, afresh bool) {
	if len(since) != len(needed) {
		return needed, since != nil
	}
	extra, count := 0, 0
	ask = slices.Clone(needed)
	for i, at := range since {
		if needed[i] {
			count++
		}
		if at != (cluster.Position{}) && !ask[i] {
			ask[i], extra = true, extra+1
		}
	}
	if extra > max(fewShards, count/4) { // Gateways share answers, and their hints differ a little.
		return needed, true
	}
	return ask, false
}
