package widen

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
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

// Grids returns all that the directory has learned. The caller must not modify the list.
func (d Directory) Grids() []*Grid { return d.grids }

func (d Directory) search(metric string) (int, bool) {
	return slices.BinarySearchFunc(d.grids, metric, func(g *Grid, name string) int { return strings.Compare(g.Metric, name) })
}

func (d Directory) gridOf(metric string) *Grid {
	if i, found := d.search(metric); found {
		return d.grids[i]
	}
	return nil
}

// Learn returns the directory with grids from a redirect, a heartbeat or a map. For each metric the highest generation wins.
func (d Directory) Learn(grids []*Grid) Directory {
	for _, g := range grids {
		i, found := d.search(g.Metric)
		if !found {
			d.grids = slices.Insert(slices.Clone(d.grids), i, g)
		} else if g.Version.Generation > d.grids[i].Version.Generation {
			d.grids = slices.Clone(d.grids)
			d.grids[i] = g
		}
	}
	return d
}

// ShardOf returns the shard of a series, and the pins that its define must carry.
func (d Directory) ShardOf(ls labels.Labels) (cluster.ShardID, []Pin) {
	g := d.gridOf(ls.Get(model.MetricNameLabel))
	if g == nil {
		return cluster.ShardID(d.layout.ShardOf(ls)), nil
	}
	return g.Shards[g.Shape.CellOf(ls)], []Pin{{Metric: g.Metric, Version: g.Version, Member: true}}
}

// AppendShardsOf appends every shard that can hold a metric's series of a pod. A hint may narrow a Route of the same Directory to those.
func (d Directory) AppendShardsOf(dst []cluster.ShardID, metric string, p placement.Pod) []cluster.ShardID {
	g := d.gridOf(metric)
	if g == nil {
		return placement.AppendShardsOf(dst, d.layout, metric, p)
	}
	return g.appendShards(dst, g.Shape.CellsOfPod(metric, p))
}

// A Route is where one selector is read or deleted. Replies may be combined only if they come from one Route.
type Route struct {
	Shards []cluster.ShardID // in order
	grids  []*Grid           // of the widened metrics that the selector allows
}

// Route returns the route of a selector.
func (d Directory) Route(ms []*labels.Matcher) (r Route) {
	for _, g := range d.grids {
		if selects(ms, g.Metric) {
			r.grids = append(r.grids, g)
			r.Shards = g.appendShards(r.Shards, g.Shape.CellsFor(g.Metric, ms))
		}
	}
	widened := func(metric string) bool { return d.gridOf(metric) != nil }
	r.Shards = append(r.Shards, placement.ShardsExcept[cluster.ShardID](d.layout, ms, widened)...)
	slices.Sort(r.Shards)
	r.Shards = slices.Compact(r.Shards)
	return r
}

// Pins returns what the request to one of the route's shards must carry.
func (r Route) Pins(shard cluster.ShardID) (pins []Pin) {
	for _, g := range r.grids {
		pins = append(pins, Pin{Metric: g.Metric, Version: g.Version, Member: slices.Contains(g.Shards, shard)})
	}
	return pins
}

// Equal reports whether results and log positions that were cached under one route hold under the other.
// Equal shards are not enough: after two moves, the same shards can divide a metric in another way.
func (r Route) Equal(o Route) bool {
	same := func(a, b *Grid) bool { return a.Metric == b.Metric && a.Version == b.Version }
	return slices.Equal(r.Shards, o.Shards) && slices.EqualFunc(r.grids, o.grids, same)
}

// Plan returns the entry that starts a move, for the log of its Move.Coordinator. The targets, one for each cell, may be any
// shards that do not hold the metric now. The coordinator refuses the plan of a directory that is out of date.
func (d Directory) Plan(metric string, shape placement.Shape, targets []cluster.ShardID) (Entry, error) {
	whole := []*labels.Matcher{{Type: labels.MatchEqual, Name: model.MetricNameLabel, Value: metric}}
	move := &Move{
		From:    versionOf(d.gridOf(metric)),
		Sources: d.Route(whole).Shards,
		To:      &Grid{Metric: metric, Shape: shape, Shards: targets},
	}
	if err := move.validate(); err != nil {
		return Entry{}, err
	}
	return move.entry(Plan), nil
}
