// Package placement decides which shard holds a series. It is a pure function of the labels and of a Layout that is
// fixed when a cluster is created, so it is part of the data format: changing a result here loses users' data.
package placement

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

const golden = 0x9e3779b97f4a7c15

// Layout is a cluster's fixed geometry: the shards of each metric that has not been widened.
type Layout struct {
	Shards int `json:"shards"` // a power of two
	Spread int `json:"spread"` // the shards that a metric uses, at most Shards; see SpreadOf
	// BySource gives each metric a Shape, so that a source's series of it share a shard. Clusters that releases up to 0.3.0
	// created lack it, and have the grid of columns.go.
	BySource bool `json:"by_source!,omitempty"`
	// Bundled puts a metric's shards in a few bundles, each of which nodes can hold together. Clusters that were
	// created by 0.1.0 do not have it.
	Bundled bool `json:"bundled,omitempty"`
}

// bundleShards is the size of a bundle in a layout by source: the rows of one band, by default.
const bundleShards = 4

// Default is the layout of a cluster that is founded with up to about 400 nodes. It can grow to 1,000.
func Default() Layout { return Layout{Shards: 1024, Spread: 8, BySource: true, Bundled: true} }

// For returns the layout of a cluster that is founded with some nodes. It has at least 2.5 shards for each, so that
// whole bundles divide evenly among them. A small cluster gets no more, since each shard costs its nodes some CPU even when it is idle.
func For(nodes int) Layout {
	l := Default()
	for l.Shards < min(5*nodes/2, maxCells) {
		l.Shards *= 2
	}
	return l
}

// ForDense returns the layout with the spread that suits so many large nodes: 8 for every ten of them, up to 64. A metric with
// a sixth of all series then has under four million on a shard, and each node is asked about as many shards as in a cluster of ten.
func (l Layout) ForDense(nodes int) Layout {
	const step, most = 8, 64
	l.Spread = max(l.Spread, min(step*((nodes+5)/10), most, l.Shards/2))
	return l
}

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

// Bundle returns how many consecutive shards make a bundle. It is a power of two, and the first bundle begins at 0.
func (l Layout) Bundle() int {
	if !l.Bundled {
		return 1
	}
	if l.BySource {
		return min(bundleShards, l.Shards)
	}
	return 1 << bits.Len(uint(l.gridOf("").columns-1))
}

// doublesRows reports whether a metric gets twice the rows. Histograms' buckets do, since they tend to be the largest
// metrics, and the name is all that tells so in advance.
func (l Layout) doublesRows(metric string) bool {
	return strings.HasSuffix(metric, "_bucket") && 2*l.Spread <= l.Shards
}

// SpreadOf returns how many shards a metric uses.
func (l Layout) SpreadOf(metric string) int {
	if l.doublesRows(metric) {
		return 2 * l.Spread
	}
	return l.Spread
}

// shapeOf gives a metric two bands if the spread is even. With more, a metric that comes from one job would be a hot spot.
func (l Layout) shapeOf(metric string) Shape {
	bands := 2 - l.Spread%2
	return Shape{Bands: bands, Rows: l.SpreadOf(metric) / bands}
}

// shardAt returns the shard at a place in one of a metric's bundles. The stride is odd and the number of bundles a power of two, so no
// bundle comes twice; it differs by metric, so two large metrics seldom share more than a few.
func (l Layout) shardAt(metric uint64, bundle, place int) int {
	stride := metric>>32 | 1
	size := uint64(l.Bundle())
	first := (metric + uint64(bundle)*stride) * size
	offset := (metric>>24 + uint64(place)) & (size - 1)
	return int((first + offset) & uint64(l.Shards-1))
}

// shardOfCell returns the shard of a cell of a metric's shape.
func (l Layout) shardOfCell(metric uint64, cell int) int {
	return l.shardAt(metric, cell/l.Bundle(), cell%l.Bundle())
}

// appendCells appends the shards of some cells of a metric's shape.
func appendCells[S ~uint32](dst []S, l Layout, name string, cells []int) []S {
	metric := xxhash.Sum64String(name)
	for _, cell := range cells {
		dst = append(dst, S(l.shardOfCell(metric, cell)))
	}
	return dst
}

// HomeOf returns a metric's first shard.
func (l Layout) HomeOf(metric string) int {
	if !l.BySource {
		return l.at(xxhash.Sum64String(metric), l.gridOf(metric), 0, 0, 0)
	}
	return l.shardOfCell(xxhash.Sum64String(metric), 0)
}

// StreamLabel names one replica's stream of a series. It has no part in placement, so all of them are on the series' shard.
const StreamLabel = "__tidemark_replica__"

// seriesHash mixes the labels of a series. The labels that PromQL drops together with the name take no part, so that
// series of one metric which collide once those are gone meet on one shard. Nor does le: a histogram's buckets have the
// same timestamps, so a shard that holds them all decodes those and finds their windows once.
func seriesHash(ls labels.Labels) uint64 {
	var rest uint64
	ls.Range(func(lb labels.Label) {
		switch lb.Name {
		case model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel, model.BucketLabel, StreamLabel:
		default:
			if namesProcess(lb) {
				return
			}
			rest = (rest ^ xxhash.Sum64String(lb.Name)*3 ^ xxhash.Sum64String(lb.Value)) * golden
			rest = bits.RotateLeft64(rest, 29)
		}
	})
	return rest
}

// ShardOf returns the shard of a series.
func (l Layout) ShardOf(ls labels.Labels) int {
	name := ls.Get(model.MetricNameLabel)
	if !l.BySource {
		return l.columnOf(name, ls)
	}
	return l.shardOfCell(xxhash.Sum64String(name), l.shapeOf(name).CellOf(ls))
}

// ProcessLabel tells apart OTLP processes with equal resources, by a start time in RFC 3339.
const ProcessLabel = "otel_stream"

// namesProcess reports whether a label sets a process apart from a series, whose shard it must share. Releases up to 0.3.0
// put a hash in that label, and their series stay where they are.
func namesProcess(l labels.Label) bool {
	return l.Name == ProcessLabel && strings.HasSuffix(l.Value, "Z")
}

// ShardsFor returns, in order, every shard that can hold a series which the matchers select.
func ShardsFor[S ~uint32](l Layout, ms []*labels.Matcher) []S {
	return ShardsExcept[S](l, ms, func(string) bool { return false })
}

// ShardsExcept is ShardsFor without the metrics that have left the layout.
func ShardsExcept[S ~uint32](l Layout, ms []*labels.Matcher, left func(metric string) bool) []S {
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
		switch {
		case left(name):
		case l.BySource:
			out = appendCells(out, l, name, l.shapeOf(name).CellsFor(name, ms))
		default:
			out = appendColumns(out, l, name, ms)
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
