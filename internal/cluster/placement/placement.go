// Package placement decides which shard holds a series. It is a pure function of the labels and of a Layout that is
// fixed when a cluster is created, so it is part of the data format: changing a result here loses users' data.
package placement

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// Layout is a cluster's fixed geometry.
type Layout struct {
	Shards int `json:"shards"` // a power of two
	Spread int `json:"spread"` // the shards that one metric uses, at most Shards
}

// Default lets a cluster grow from three nodes to a thousand.
func Default() Layout { return Layout{Shards: 1024, Spread: 32} }

// Validate reports why a layout cannot be used.
func (l Layout) Validate() error {
	if l.Shards < 1 || l.Shards > 1<<16 || bits.OnesCount(uint(l.Shards)) != 1 {
		return fmt.Errorf("the number of shards must be a power of two up to 65536, not %d", l.Shards)
	}
	if l.Spread < 1 || l.Spread > l.Shards {
		return fmt.Errorf("the spread must be from 1 to the number of shards (%d), not %d", l.Shards, l.Spread)
	}
	return nil
}

// nth returns a metric's i-th shard. The stride is odd and Shards is a power of two, so no shard comes twice; it
// differs by metric, so two large metrics seldom share more than a few shards.
func (l Layout) nth(metric uint64, i int) int {
	return int((metric + uint64(i)*(metric>>32|1)) & uint64(l.Shards-1))
}

// HomeOf returns a metric's first shard.
func (l Layout) HomeOf(metric string) int { return l.nth(xxhash.Sum64String(metric), 0) }

// ShardOf returns the shard of a series. The labels that PromQL drops together with the name take no part, so that
// series of one metric which collide once those are gone meet on one shard.
func (l Layout) ShardOf(ls labels.Labels) int {
	var rest uint64
	ls.Range(func(lb labels.Label) {
		if lb.Name != model.MetricNameLabel && lb.Name != model.MetricTypeLabel && lb.Name != model.MetricUnitLabel {
			rest = (rest ^ xxhash.Sum64String(lb.Name)*3 ^ xxhash.Sum64String(lb.Value)) * 0x9e3779b97f4a7c15
			rest = bits.RotateLeft64(rest, 29)
		}
	})
	return l.nth(xxhash.Sum64String(ls.Get(model.MetricNameLabel)), int(rest%uint64(l.Spread)))
}

// ShardsFor returns, in order, every shard that can hold a series which the matchers select.
func ShardsFor[S ~uint32](l Layout, ms []*labels.Matcher) []S {
	names := possibleValues(ms, model.MetricNameLabel)
	if names == nil {
		all := make([]S, l.Shards)
		for i := range all {
			all[i] = S(i)
		}
		return all
	}
	out := make([]S, 0, len(names)*l.Spread)
	for _, name := range names {
		metric := xxhash.Sum64String(name)
		for i := range l.Spread {
			out = append(out, S(l.nth(metric, i)))
		}
	}
	slices.Sort(out)
	return slices.Compact(out)
}

// possibleValues returns the values that the matchers allow a label, or nil if they do not list them.
func possibleValues(ms []*labels.Matcher, name string) []string {
	var values []string
	for _, m := range ms {
		switch {
		case m.Name != name:
		case m.Type == labels.MatchEqual:
			return []string{m.Value}
		case m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0:
			values = m.SetMatches()
		}
	}
	return values
}
