package gather

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/shardapi"
)

// tierGuesses holds the last tier of each metric that has outgrown its first. Every read checks its guess: a shard
// closes before any series gets past it, so if a sample in a tier that was not asked had been acknowledged, a shard
// that was asked says so.
type tierGuesses struct {
	mu   sync.RWMutex
	tier map[string]uint8
}

// last returns the last tier to ask. Shards say nothing of tiers without a metric's name.
func (t *tierGuesses) last(m *cluster.Map, metric string) uint8 {
	all := uint8(m.Layout.LastTier())
	if all == 0 || metric == "" {
		return all
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return min(t.tier[metric], all)
}

// learn reports whether a shard names a tier after those that were asked.
func (t *tierGuesses) learn(metric string, asked uint8, a shardapi.Attest) bool {
	if a.NextTier <= asked {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.tier == nil {
		t.tier = map[string]uint8{}
	}
	t.tier[metric] = max(t.tier[metric], a.NextTier)
	return true
}

func shardsUpTo(m *cluster.Map, lastTier uint8, ms []*labels.Matcher) []cluster.ShardID {
	return placement.ShardsUpTo[cluster.ShardID](m.Layout, int(lastTier), ms)
}

func (l *leaves) lastTier(of *leaf.Leaf) uint8 {
	if l.forView {
		return l.viewTier
	}
	return l.g.tiers.last(l.m, of.Metric())
}

// sameTiers reports whether leaf i's earlier positions are of the tiers that it asks now. A shared round asks whole
// tiers, so there the length of the list tells.
func (l *leaves) sameTiers(i int) bool {
	return l.forView || l.q.Reads[i].Mark.tier == l.answers[i].Mark.tier
}

var errNewTier = errors.New("the metric of a shared round has a new tier")

// widen adds a job for each leaf that missed a tier, from the same source.
func (l *leaves) widen(jobs []*job) ([]*job, error) {
	for i := range l.reads {
		state := &l.reads[i]
		if !state.narrow {
			continue
		}
		if l.forView {
			return nil, errNewTier
		}
		if s := l.answers[i].Summary; s != nil {
			state.candidates = append([]*plan.Summary{s}, state.candidates...)
		}
		state.alone = true
		jobs = appendJob(jobs, l.start(i))
	}
	return jobs, nil
}

// overTiers reads the shards of a selector, and again with more for as long as a reply names a further tier.
func (g *Gatherer) overTiers(m *cluster.Map, ms []*labels.Matcher, read func([]cluster.ShardID) ([]shardapi.Attest, error)) error {
	for metric := shardapi.MetricOf(ms); ; {
		asked := g.tiers.last(m, metric)
		attests, err := read(shardsUpTo(m, asked, ms))
		if err != nil || !slices.ContainsFunc(attests, func(a shardapi.Attest) bool { return g.tiers.learn(metric, asked, a) }) {
			return err
		}
	}
}

// SamplesOf is Samples from whichever shards can hold the request's series. It sets req.Shards.
func (g *Gatherer) SamplesOf(ctx context.Context, m *cluster.Map, req *shardapi.SamplesRequest, charge func(bytes int) error) (raw Raw, err error) {
	err = g.overTiers(m, req.Matchers, func(shards []cluster.ShardID) ([]shardapi.Attest, error) {
		req.Shards = shards
		raw, err = g.Samples(ctx, *req, charge)
		return raw.attests, err
	})
	return raw, err
}

// LookupOf is Lookup from whichever shards can hold the series of the request's one selector.
func (g *Gatherer) LookupOf(ctx context.Context, m *cluster.Map, req shardapi.LookupRequest, charge func(bytes int) error) (replies []*shardapi.LookupResponse, err error) {
	err = g.overTiers(m, req.Matchers[0], func(shards []cluster.ShardID) (attests []shardapi.Attest, _ error) {
		req.Shards = shards
		replies, err = g.Lookup(ctx, req, charge)
		for _, r := range replies {
			attests = append(attests, r.Shards...)
		}
		return attests, err
	})
	return replies, err
}
