package gather

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan/leaf"
)

const (
	// wideSamples is about where the work of an exact read outweighs two more messages.
	wideSamples = 200_000
	// A summary evaluates each series of an instant. From wideInstant series on, that is worth the cores of every warm replica.
	wideInstant = 50_000
	// With manyNodes, the shards that share a node are those of a small metric, so a part of them is not worth more frames.
	manyNodes = 48
)

// widthOf guesses whether an exact read is large, from the last one whose selector had the same shape, and whether to ask every holder.
func (g *Gatherer) widthOf(rd *Read) (wide, spread bool) {
	if rd.Grid.N == 0 {
		return false, false
	}
	last, known := g.sizes.Get(SelectorShape(rd.Leaf))
	if !known {
		return true, g.currentRoutes().nodes < manyNodes || !slices.ContainsFunc(rd.Leaf.Matchers, picksSources)
	}
	wide = last.samplesPerMilli*rd.span()+float64(last.series)*float64(rd.Grid.N) > wideSamples
	return wide, wide
}

// picksSources reports whether a matcher is likely to leave a small part of the fleet.
func picksSources(m *labels.Matcher) bool {
	return slices.Contains([]string{model.JobLabel, model.InstanceLabel, placement.PodLabel, "namespace"}, m.Name) &&
		(m.Type == labels.MatchEqual || (m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0))
}

// A size is what an exact read found.
type size struct {
	series          int64
	samplesPerMilli float64
}

// span returns the milliseconds that the read's samples come from.
func (rd *Read) span() float64 { return float64(max(rd.Grid.End()-rd.Grid.Start+rd.Leaf.Reach, 1)) }

// SeriesOf returns how many series the last exact read selected whose selector had the shape of l's.
func (g *Gatherer) SeriesOf(l *leaf.Leaf) (series int64, known bool) {
	last, known := g.sizes.Get(SelectorShape(l))
	return last.series, known
}

// SelectorShape hashes a selector without the values of its equalities, which a dashboard's variables fill in.
func SelectorShape(l *leaf.Leaf) uint64 {
	var h uint64
	for _, m := range l.Matchers {
		h = h*31 + xxhash.Sum64String(m.Name) + uint64(m.Type)
		if m.Type != labels.MatchEqual || m.Name == model.MetricNameLabel {
			h = h*31 + xxhash.Sum64String(m.Value)
		}
	}
	return h
}
