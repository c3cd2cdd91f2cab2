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

// Layout is a cluster's fixed geometry.
//
// A metric's shards form a grid. The job label picks a band, the instance label a row in it, and all labels together a
// column, so that one source is never on fewer shards than there are columns. A series without one of the two labels
// leaves that choice to all its labels too.
type Layout struct {
	Shards int `json:"shards"` // a power of two
	Spread int `json:"spread"` // the shards that a metric uses, at most Shards; see SpreadOf
	// Bundled puts the columns of each row in one bundle of shards, which nodes can hold together. Clusters that were
	// created by 0.1.0 do not have it.
	Bundled bool `json:"bundled,omitempty"`
}

// Default lets a cluster grow from three nodes to about 400.
func Default() Layout { return Layout{Shards: 1024, Spread: 24, Bundled: true} }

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
	return 1 << bits.Len(uint(l.gridOf("").columns-1))
}

type grid struct{ bands, rows, columns int }

// gridOf gives a metric two bands of four rows, or as many of those as divide the spread. With more, a metric that
// comes from one job or one instance would be a hot spot. Histograms' buckets get twice the rows, since they tend to
// be the largest metrics, and the name is all that tells so in advance.
func (l Layout) gridOf(metric string) grid {
	cells := min(l.Spread&-l.Spread, 8)
	g := grid{bands: min(cells, 2), rows: max(cells/2, 1), columns: l.Spread / cells}
	if strings.HasSuffix(metric, "_bucket") && 2*l.Spread <= l.Shards {
		g.rows *= 2
	}
	return g
}

func (g grid) size() int { return g.bands * g.rows * g.columns }

// SpreadOf returns how many shards a metric uses.
func (l Layout) SpreadOf(metric string) int { return l.gridOf(metric).size() }

// choose returns the one of n bands or rows that a label's value picks. It differs by metric, so that two large jobs
// share a band only in some metrics.
func choose(metric uint64, value string, n int) int {
	return chooseBy(metric, xxhash.Sum64String(value), n)
}

func chooseBy(metric, hash uint64, n int) int {
	return int(((metric ^ hash) * golden >> 32) % uint64(n))
}

// at returns the shard at a place in a metric's grid. The stride is odd and the number of bundles a power of two, so no
// bundle comes twice; it differs by metric, so two large metrics seldom share more than a few.
func (l Layout) at(metric uint64, g grid, band, row, column int) int {
	stride, line := metric>>32|1, uint64(row*g.bands+band)
	if !l.Bundled {
		return int((metric + (uint64(column*g.rows*g.bands)+line)*stride) & uint64(l.Shards-1))
	}
	size := uint64(l.Bundle())
	return int(((metric+line*stride)*size + (metric>>24+uint64(column))&(size-1)) & uint64(l.Shards-1))
}

// HomeOf returns a metric's first shard.
func (l Layout) HomeOf(metric string) int {
	return l.at(xxhash.Sum64String(metric), l.gridOf(metric), 0, 0, 0)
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
	rest := seriesHash(ls)
	name := ls.Get(model.MetricNameLabel)
	metric := xxhash.Sum64String(name)
	g := l.gridOf(name)
	i := int(rest % uint64(g.size()))
	band, row, column := i%g.bands, i/g.bands%g.rows, i/g.bands/g.rows
	if job := ls.Get(model.JobLabel); job != "" {
		band = choose(metric, job, g.bands)
	}
	if instance := ls.Get(model.InstanceLabel); instance != "" {
		row = choose(metric, instance, g.rows)
	}
	return l.at(metric, g, band, row, column)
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
	jobs := possibleValues(ms, model.JobLabel)
	instances := possibleValues(ms, model.InstanceLabel)
	for _, name := range names {
		if left(name) {
			continue
		}
		metric := xxhash.Sum64String(name)
		g := l.gridOf(name)
		rows := choices(metric, instances, g.rows)
		for _, band := range choices(metric, jobs, g.bands) {
			for _, row := range rows {
				for column := range g.columns {
					out = append(out, S(l.at(metric, g, band, row, column)))
				}
			}
		}
	}
	slices.Sort(out)
	return slices.Compact(out)
}

// choices returns those of n bands or rows that can hold a series with one of a label's values. No list means any
// value, and the empty value a series without the label, which can be anywhere.
func choices(metric uint64, values []string, n int) []int {
	out := make([]int, 0, n)
	if values == nil || slices.Contains(values, "") {
		for i := range n {
			out = append(out, i)
		}
		return out
	}
	for _, v := range values {
		if i := choose(metric, v, n); !slices.Contains(out, i) {
			out = append(out, i)
		}
	}
	return out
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
