package gather

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/hint"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/tenant"
)

// A selector such as {__name__=~"api_.*"} names no metric, so placement cannot rule out any shard. This file keeps a list of
// all metric names, matches the pattern against the list, and asks only the shards of the matching metrics. The news (see
// package hint) then shows whether the list was still complete. If it was not, the read is repeated on all shards.

const (
	// A metric is recent if it has a series between recentFrom and recentTo before the list was asked for. Nearly all live
	// series have, and nearly all look-ups until now cover that.
	recentFrom, recentTo = 3 * time.Minute, time.Minute
	// floorSlack is more than the floors of two shards differ by, which is a sweep.
	floorSlack = 15 * time.Minute
)

// mayHint reports whether news can be counted on. While it is away, mayHint has another round try for it.
func (g *Gatherer) mayHint() bool {
	if g.currentRoutes().nodes < placement.HintNodes {
		return false
	}
	if g.news.away.Load() {
		g.retryNews()
		return false
	}
	return true
}

// metricsFrom returns a list of the metrics that have samples from a time on, or nil. It has one made if that would help
// later reads. A list is also made anew if it is not useful.
func (g *Gatherer) metricsFrom(m *cluster.Map, from int64, useful func(*hint.Metrics) bool) *hint.Metrics {
	now := time.Now()
	if !g.mayHint() || from < now.Add(-mostListed).UnixMilli() {
		return nil
	}
	list, stale := g.hints.Metrics(from, g.now())
	if list != nil && !useful(list) {
		list = nil
		stale = true
	}
	if stale && !g.hints.listingMetrics.Load() && g.hints.Claim("", g.now()) {
		g.hints.listingMetrics.Store(true)
		from = min(from-leastListed.Milliseconds()/8, now.Add(-leastListed).UnixMilli())
		go func() { _ = g.cfg.Contain(func() { g.listMetrics(m, from) }) }()
	}
	return list
}

// listMetrics asks all shards for their metric names. If that fails, a later read tries again.
func (g *Gatherer) listMetrics(m *cluster.Map, from int64) {
	defer g.hints.listingMetrics.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), g.cfg.Timeout)
	defer cancel()
	if g.hearNews(ctx) == nil {
		return
	}
	keep := g.hints.ListMetrics(g.now())
	names := func(kind shardapi.LookupKind, start, end int64) ([]string, error) {
		req := shardapi.LookupRequest{Kind: kind, Name: model.MetricNameLabel, Start: start, End: end}
		replies, err := g.LookupOn(ctx, m, req, budget(maxViewBytes))
		all := map[string]bool{}
		for _, r := range replies {
			for _, name := range r.Strings {
				if !all[name] {
					all[strings.Clone(name)] = true
				}
			}
		}
		return slices.Sorted(maps.Keys(all)), err
	}
	list := &hint.Metrics{From: from}
	list.Lately.MinT = time.Now().Add(-recentFrom).UnixMilli()
	list.Lately.MaxT = time.Now().Add(-recentTo).UnixMilli()
	var err error
	list.Names, err = names(shardapi.LookupMetrics, from, math.MaxInt64)
	if err == nil {
		list.Recent, err = names(shardapi.LookupLabelValues, list.Lately.MinT, list.Lately.MaxT)
	}
	if err != nil {
		keep(nil)
		return
	}
	keep(list)
	g.hintLists.Inc()
}

// hasPattern reports whether a selector restricts metric names, without listing them.
func hasPattern(m *cluster.Map, ms []*labels.Matcher) bool {
	onName := func(x *labels.Matcher) bool {
		id, isBoundary := tenant.BoundaryOf(x)
		return x.Name == model.MetricNameLabel && (!isBoundary || id != tenant.Default)
	}
	return slices.ContainsFunc(ms, onName) && len(m.ShardsFor(ms)) == m.Layout.Shards
}

// guessPatterns returns the shards that are likely to be enough for some selectors' samples from a time on, or nil.
func (g *Gatherer) guessPatterns(m *cluster.Map, selectors [][]*labels.Matcher, from int64) *hint.Guess {
	if !g.mayHint() || !slices.ContainsFunc(selectors, func(ms []*labels.Matcher) bool { return hasPattern(m, ms) }) {
		return nil
	}
	list := g.metricsFrom(m, from, func(*hint.Metrics) bool { return true })
	if list == nil {
		return nil
	}
	return ifFew(m, list.Guess(m.Directory(), selectors, nil))
}

func ifFew(m *cluster.Map, guess *hint.Guess) *hint.Guess {
	if guess == nil || 2*len(guess.Shards) > m.Layout.Shards {
		return nil
	}
	return guess
}

// LikelyShards returns the shards that a read will probably ask, if it may use hints.
func (g *Gatherer) LikelyShards(m *cluster.Map, rd *Read) []cluster.ShardID {
	if rd.Leaf.Metric() == "" {
		if guess := g.guessPatterns(m, [][]*labels.Matcher{rd.Leaf.Matchers}, rd.oldest()); guess != nil {
			return guess.Shards
		}
	}
	return m.ShardsFor(rd.Leaf.Matchers)
}

// A LookupPlan is a look-up, and the few shards that will probably be enough for it.
type LookupPlan struct {
	Shards []cluster.ShardID

	m     *cluster.Map
	req   shardapi.LookupRequest
	guess *hint.Guess // or nil
	// recent is set for a list of metric names that covers its Lately. Shards are then asked only about the others.
	recent *hint.Metrics
}

// PlanLookup chooses the shards for a look-up. It waits for no I/O, but may start a listing of metric names in the
// background.
func (g *Gatherer) PlanLookup(m *cluster.Map, req shardapi.LookupRequest) *LookupPlan {
	p := &LookupPlan{m: m, req: req}
	switch {
	case req.Kind == shardapi.LookupMetadata || req.Kind == shardapi.LookupExemplars: // Neither needs a series.
	case listsMetrics(m, &req):
		covers := func(list *hint.Metrics) bool { return req.Start <= list.Lately.MinT && list.Lately.MaxT <= req.End }
		now := time.Now()
		if req.Start > now.Add(-recentFrom-time.Minute).UnixMilli() || req.End < now.Add(-recentTo).UnixMilli() {
			break // No list would cover it for long.
		}
		if p.recent = g.metricsFrom(m, req.Start, covers); p.recent != nil {
			p.guess = ifFew(m, p.recent.Guess(m.Directory(), selectorsOf(&req), p.recent.Recent))
		}
	default:
		p.guess = g.guessPatterns(m, req.Matchers, req.Start)
	}
	switch {
	case p.guess == nil:
		p.Shards = RouteOfLookup(m, &req).Shards
	case len(p.guess.Shards) == 0: // Some shard must tell the floor.
		p.Shards = []cluster.ShardID{placement.NewsShards[cluster.ShardID](m.Layout)[0]}
	default:
		p.Shards = p.guess.Shards
	}
	return p
}

func selectorsOf(req *shardapi.LookupRequest) [][]*labels.Matcher {
	if len(req.Matchers) == 0 {
		return [][]*labels.Matcher{nil}
	}
	return req.Matchers
}

// listsMetrics reports whether a look-up is for metric names, selects by nothing else, and would ask every shard.
func listsMetrics(m *cluster.Map, req *shardapi.LookupRequest) bool {
	if req.Kind != shardapi.LookupLabelValues || req.Name != model.MetricNameLabel {
		return false
	}
	onOthers := func(x *labels.Matcher) bool { return x.Name != model.MetricNameLabel }
	return !slices.ContainsFunc(slices.Concat(req.Matchers...), onOthers) && len(RouteOfLookup(m, req).Shards) == m.Layout.Shards
}

// RunLookup returns replies that together have all that a look-up asks for. charge is as in Query.
func (g *Gatherer) RunLookup(ctx context.Context, p *LookupPlan, charge func(bytes int) error) ([]*shardapi.LookupResponse, error) {
	if p.guess == nil {
		return g.Lookup(ctx, p.req, charge)
	}
	news, _ := g.joinNews()
	narrowed := p.req
	narrowed.Shards = p.Shards
	charged := 0
	replies, err := g.LookupOn(ctx, p.m, narrowed, func(bytes int) error {
		charged += bytes
		return charge(bytes)
	})
	heard := news.heard(ctx) != nil
	if err != nil && !errors.Is(err, ErrMoved) {
		return nil, err
	}
	if err == nil && heard && g.hints.Holds(p.guess) && p.isRetained(replies) {
		g.hinted.count(true)
		return append(replies, p.recentReply()), nil
	}
	g.hinted.count(false)
	_ = charge(-charged) // Giving back cannot fail.
	return g.Lookup(ctx, p.req, charge)
}

// isRetained reports whether retention is far from taking the samples that made a metric recent.
func (p *LookupPlan) isRetained(replies []*shardapi.LookupResponse) bool {
	for _, r := range replies {
		for _, a := range r.Shards {
			if p.recent != nil && a.Status == shardapi.OK && a.Floor > p.recent.Lately.MinT-floorSlack.Milliseconds() {
				return false
			}
		}
	}
	return true
}

// recentReply has the metrics that no shard had to be asked about.
func (p *LookupPlan) recentReply() *shardapi.LookupResponse {
	reply := new(shardapi.LookupResponse)
	if p.recent == nil {
		return reply
	}
	for _, name := range p.recent.Recent {
		allows := func(ms []*labels.Matcher) bool {
			return !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(name) })
		}
		if slices.ContainsFunc(selectorsOf(&p.req), allows) {
			reply.Strings = append(reply.Strings, name)
		}
	}
	return reply
}
