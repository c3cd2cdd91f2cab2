package widen

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// After accept-loss a shard may have forgotten steps that had committed. A source would then serve a metric that has left it,
// and a target would lack its grid. The directory has only decided grids, so such a shard can go by it.

// Adoptions returns the entries that bring a shard up to a directory. The shard must take no write before them. Without a loss
// there are none, except for a source whose Release or a target whose Rollback is on its way.
func (s State) Adoptions(shard cluster.ShardID, d cluster.Directory) (entries []Entry) {
	for _, g := range d.Grids() {
		m := s.get(g.Metric)
		if !m.lags(g) {
			continue
		}
		e := Entry{Step: Adopt, Metric: g.Metric, Version: g.Version, Grid: g, Member: slices.Contains(g.Shards, shard)}
		if e.Member || m.mayHaveSeries(shard, d) {
			entries = append(entries, e)
		}
	}
	return entries
}

func (m *metricState) mayHaveSeries(shard cluster.ShardID, d cluster.Directory) bool {
	if m.move != nil || m.grid != nil {
		return m.stage != released
	}
	return InLayout(d.Layout(), m.name, shard)
}

// InLayout reports whether a shard has series of a metric that has never moved.
func InLayout(l placement.Layout, metric string, shard cluster.ShardID) bool {
	return slices.Contains(cluster.NewDirectory(l).Route(cluster.Whole(metric)).Shards, shard)
}

// lags reports whether a decided grid is news to the shard. A target that is ready for it must wait for Open.
func (m *metricState) lags(g *Grid) bool {
	switch {
	case versionOf(m.grid).Generation >= g.Version.Generation:
		return false
	case m.move != nil && m.move.To.Version.Generation > g.Version.Generation:
		return false
	}
	return m.stage != ready || !leadsTo(m.move, g.Version)
}

// adopt takes two entries for a member that has lost its Begin: one gives up the series of any other grid, and one clears them.
func (m *metricState) adopt(g *Grid, member bool) Effect {
	m.keeps = false
	switch {
	case !member:
		m.grid = g
		m.leaveMove(released)
		return DropMetric
	case leadsTo(m.move, g.Version):
		m.grid = g
		m.leaveMove(serving)
		return NoEffect
	case m.stage != released:
		m.leaveMove(released)
		return DropMetric
	}
	m.grid = g
	m.leaveMove(serving)
	return ClearMetric
}

// Outdated returns the grids of a directory that are newer than a read's pins. A node redirects such a read whatever its
// shards say, since one may not have logged its Adoptions yet.
func Outdated(d cluster.Directory, pins []Pin, selectors ...[]*labels.Matcher) (grids []*Grid) {
	for _, g := range d.Grids() {
		selects := func(ms []*labels.Matcher) bool { return cluster.AllowsMetric(ms, g.Metric) }
		if g.Version.Generation > pinOf(pins, g.Metric).Version.Generation && slices.ContainsFunc(selectors, selects) {
			grids = append(grids, g)
		}
	}
	return grids
}
