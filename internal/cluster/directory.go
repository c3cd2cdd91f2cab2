package cluster

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster/placement"
)

// A Directory places every series: by its metric's grid if there is one, and otherwise by the layout. It is immutable.
// It is only a cache of what shards know, so an old one costs a redirect and never a wrong answer.
type Directory struct {
	layout placement.Layout
	grids  []*Grid // by metric
}

// NewDirectory returns a directory that knows of no widened metric.
func NewDirectory(layout placement.Layout) Directory { return Directory{layout: layout} }

// Layout returns the layout of the metrics that have no grid.
func (d Directory) Layout() placement.Layout { return d.layout }

// Grids returns all that the directory has learned, by metric. The caller must not modify the list.
func (d Directory) Grids() []*Grid { return d.grids }

func (d Directory) search(metric string) (int, bool) {
	return slices.BinarySearchFunc(d.grids, metric, func(g *Grid, name string) int { return strings.Compare(g.Metric, name) })
}

// GridOf returns nil for a metric that the layout places.
func (d Directory) GridOf(metric string) *Grid {
	if i, found := d.search(metric); found {
		return d.grids[i]
	}
	return nil
}

// Learn returns the directory with grids from a redirect, a heartbeat or a map. For each metric the highest generation wins.
// If none is new, the result has the very same list of Grids.
func (d Directory) Learn(grids []*Grid) Directory {
	owned := false
	for _, g := range grids {
		if !d.Lacks(g) {
			continue
		}
		if !owned {
			d.grids = slices.Clone(d.grids)
			owned = true
		}
		if i, found := d.search(g.Metric); found {
			d.grids[i] = g
		} else {
			d.grids = slices.Insert(d.grids, i, g)
		}
	}
	return d
}

// Lacks reports whether Learn would take a grid. It takes none that names a shard which the cluster does not have.
func (d Directory) Lacks(g *Grid) bool {
	if g == nil {
		return false
	}
	if known := d.GridOf(g.Metric); known != nil && known.Version.Generation >= g.Version.Generation {
		return false
	}
	return int(slices.Max(g.Shards)) < d.layout.Shards
}

// SpreadOf returns how many shards a metric uses.
func (d Directory) SpreadOf(metric string) int {
	if g := d.GridOf(metric); g != nil {
		return len(g.Shards)
	}
	return d.layout.SpreadOf(metric)
}

// ShardOf returns the shard of a series, and the pins that its define must carry.
func (d Directory) ShardOf(ls labels.Labels) (ShardID, []Pin) {
	if len(d.grids) > 0 {
		if g := d.GridOf(ls.Get(model.MetricNameLabel)); g != nil {
			return g.Shards[g.Shape.CellOf(ls)], []Pin{{Metric: g.Metric, Version: g.Version, Member: true}}
		}
	}
	return ShardID(d.layout.ShardOf(ls)), nil
}

// MaybeShardOf is ShardOf for a gateway that has not built the labels. It returns false if other labels have a part.
func (d Directory) MaybeShardOf(src *placement.Source) (ShardID, bool) {
	if g := d.GridOf(src.Metric); g != nil {
		cell, ok := g.Shape.MaybeCellOf(src)
		return g.Shards[cell], ok
	}
	shard, ok := d.layout.MaybeShardOf(src)
	return ShardID(shard), ok
}

// AppendShardsOf appends every shard that can hold a metric's series of a pod. A hint may narrow a Route of the same Directory to those.
func (d Directory) AppendShardsOf(dst []ShardID, metric string, p placement.Pod) []ShardID {
	g := d.GridOf(metric)
	if g == nil {
		return placement.AppendShardsOf(dst, d.layout, metric, p)
	}
	return g.appendShards(dst, g.Shape.CellsOfPod(metric, p))
}

// A Route is where some selectors are read or deleted. Replies may be combined only if they come from one Route.
type Route struct {
	Shards []ShardID // in order
	Grids  []*Grid   // of the widened metrics that the selectors allow, by metric
}

// Route returns the route of a selector.
func (d Directory) Route(ms []*labels.Matcher) (r Route) {
	r.Grids = d.gridsFor(ms)
	if r.Grids == nil {
		r.Shards = placement.ShardsFor[ShardID](d.layout, ms)
		return r
	}
	widened := func(metric string) bool { return d.GridOf(metric) != nil }
	r.Shards = placement.ShardsExcept[ShardID](d.layout, ms, widened)
	if len(r.Shards) == d.layout.Shards {
		return r
	}
	for _, g := range r.Grids {
		r.Shards = g.appendShards(r.Shards, g.Shape.CellsFor(g.Metric, ms))
	}
	slices.Sort(r.Shards)
	r.Shards = slices.Compact(r.Shards)
	return r
}

// gridsFor returns the grids of the metrics that a selector allows.
func (d Directory) gridsFor(ms []*labels.Matcher) (grids []*Grid) {
	candidates := d.grids
	for _, m := range ms {
		if m.Type != labels.MatchEqual || m.Name != model.MetricNameLabel {
			continue
		}
		i, found := d.search(m.Value)
		if !found {
			return nil
		}
		candidates = d.grids[i : i+1]
	}
	for _, g := range candidates {
		if AllowsMetric(ms, g.Metric) {
			grids = append(grids, g)
		}
	}
	return grids
}

// RouteAll returns the route of a union of selectors.
func (d Directory) RouteAll(selectors [][]*labels.Matcher) (all Route) {
	for _, ms := range selectors {
		r := d.Route(ms)
		all.Shards = append(all.Shards, r.Shards...)
		all.Grids = append(all.Grids, r.Grids...)
	}
	slices.Sort(all.Shards)
	all.Shards = slices.Compact(all.Shards)
	slices.SortFunc(all.Grids, func(a, b *Grid) int { return strings.Compare(a.Metric, b.Metric) })
	all.Grids = slices.Compact(all.Grids)
	return all
}

// Pins returns what the request to one of the route's shards must carry.
func (r Route) Pins(shard ShardID) (pins []Pin) {
	for _, g := range r.Grids {
		pins = append(pins, Pin{Metric: g.Metric, Version: g.Version, Member: slices.Contains(g.Shards, shard)})
	}
	return pins
}

// A RouteStamp tells apart the routes that one selector has had. It is 0 while the layout places all the selector's metrics.
// Results and log positions that were cached under one stamp hold under no other. Equal shards would not be enough:
// after two moves, the same shards can divide a metric in another way.
type RouteStamp uint64

// Stamp returns a hash of the route's versions.
func (r Route) Stamp() RouteStamp {
	if len(r.Grids) == 0 {
		return 0
	}
	var versions []byte
	for _, g := range r.Grids {
		versions = Pin{Metric: g.Metric, Version: g.Version}.Append(versions)
	}
	return RouteStamp(xxhash.Sum64(versions) | 1)
}

// StampOf returns the Stamp of a selector's route, without the work of listing its shards.
func (d Directory) StampOf(ms []*labels.Matcher) RouteStamp {
	return Route{Grids: d.gridsFor(ms)}.Stamp()
}

// StampOfMetric is StampOf for any selector of one metric.
func (d Directory) StampOfMetric(metric string) RouteStamp {
	if g := d.GridOf(metric); g != nil {
		return Route{Grids: []*Grid{g}}.Stamp()
	}
	return 0
}

// With returns the stamp of a list of routes: those that s stands for, and one more.
func (s RouteStamp) With(next RouteStamp) RouteStamp { return s*0x9e3779b97f4a7c15 + next }

// AllowsMetric reports whether the matchers allow a metric's name.
func AllowsMetric(ms []*labels.Matcher, metric string) bool {
	for _, m := range ms {
		if m.Name == model.MetricNameLabel && !m.Matches(metric) {
			return false
		}
	}
	return true
}

// Whole returns the selector of all series of a metric.
func Whole(metric string) []*labels.Matcher {
	return []*labels.Matcher{{Type: labels.MatchEqual, Name: model.MetricNameLabel, Value: metric}}
}
