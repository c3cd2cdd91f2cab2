package widen

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// After accept-loss, the only copy of a metric's history may be on shards that the metric has left. A salvage brings it to the
// members of the directory's grid. Each shard drives its own part:
//
//	a member that lacks its copy               a shard that has old series, a keeper
//	logs Salvage, and takes only writes        logs Salvage, and hides those series
//	sends Salvage to every possible keeper     sends Salvage to every member, until none is gathering
//	gets its cell from each keeper, in Loads   logs Discard
//	logs Gathered
//
// A shard can be both. Its Discard then spares its own cell, and it answers reads only after that.
//
//  1. No old series is dropped while a member may need it, since a member has logged Salvage before it replies to one.
//  2. A keeper's series take no writes, so one pass copies them all.
//  3. Nothing that was deleted comes back. A deletion is also logged by the Former shards, so one of those that goes back to
//     before it waits for accept-loss and repeats it, like any other shard. A member takes no deletion while it gathers.

// Former returns the shards that may have had series of a selector before a grid. After a loss, any of them can be a keeper.
func Former(l placement.Layout, g *Grid, ms []*labels.Matcher) []cluster.ShardID {
	byLayout := cluster.NewDirectory(l)
	if g.Version.Generation > 1 {
		return byLayout.Route(nil).Shards // No directory has the grids in between.
	}
	return byLayout.Route(slices.Concat(cluster.Whole(g.Metric), ms)).Shards
}

// RouteOfDeletion is the route of some selectors, with the Former shards of their widened metrics.
func RouteOfDeletion(d cluster.Directory, selectors [][]*labels.Matcher) cluster.Route {
	route := d.RouteAll(selectors)
	for _, g := range route.Grids {
		for _, ms := range selectors {
			if len(route.Shards) == d.Layout().Shards || !cluster.AllowsMetric(ms, g.Metric) {
				continue
			}
			route.Shards = append(route.Shards, Former(d.Layout(), g, ms)...)
			slices.Sort(route.Shards)
			route.Shards = slices.Compact(route.Shards)
		}
	}
	return route
}

// MayKeep reports whether a salvage could use the series that the shard has of a metric.
func (s State) MayKeep(metric string) bool {
	m := s.get(metric)
	return m.hasOwnSeries(true)
}

// Salvages is Adoptions that gives up no series.
func (s State) Salvages(shard cluster.ShardID, d cluster.Directory) []Entry {
	entries := s.Adoptions(shard, d)
	for i, e := range entries {
		entries[i] = salvageOf(e.Grid, shard, d)
	}
	return entries
}

func salvageOf(g *Grid, shard cluster.ShardID, d cluster.Directory) Entry {
	return Entry{
		Step: Salvage, Metric: g.Metric, Version: g.Version, Grid: g,
		Member: slices.Contains(g.Shards, shard), InLayout: InLayout(d.Layout(), g.Metric, shard),
	}
}

// Salvaging returns the metrics in whose salvage the shard has a part.
func (s State) Salvaging() (names []string) {
	for _, m := range s.metrics {
		if m.keeps || m.stage == gathering {
			names = append(names, m.name)
		}
	}
	return names
}

// Gathering returns the grids under which the shard has yet to gather its cell.
func (s State) Gathering() (grids []*Grid) {
	for _, m := range s.metrics {
		if m.stage == gathering {
			grids = append(grids, m.grid)
		}
	}
	return grids
}

// Keeps reports whether the shard is a keeper of a metric.
func (s State) Keeps(metric string) bool { return s.get(metric).keeps }

// Predates reports whether the shard has series that were all written before any request with a pin, if its log leads to the pin's move.
func (s State) Predates(shard cluster.ShardID, l placement.Layout, pin Pin) bool {
	m := s.get(pin.Metric)
	generation := versionOf(m.grid).Generation
	if m.stage == kept {
		return generation <= pin.Version.Generation
	}
	return m.hasOwnSeries(InLayout(l, m.name, shard)) && generation < pin.Version.Generation
}

// KeptPredate is Predates for just the series that the shard keeps for other cells. Those of its own may have later writes.
func (s State) KeptPredate(pin Pin) bool {
	m := s.get(pin.Metric)
	return m.keeps && versionOf(m.grid).Generation <= pin.Version.Generation
}

// IsInForce reports whether a pin's grid is the very one that a directory has. A later grid proves nothing about the pin's: the cluster
// may have been put back to before that move, taken writes, and moved the metric twice more.
func IsInForce(d cluster.Directory, pin Pin) bool {
	return versionOf(d.GridOf(pin.Metric)) == pin.Version
}

// hasOwnSeries leaves out what has been given up, and the copy of a move that may have been cancelled.
func (m *metricState) hasOwnSeries(inLayout bool) bool {
	switch m.stage {
	case released, loading, ready:
		return false
	}
	return m.grid != nil || inLayout
}

// applySalvage applies Salvage, Gathered or Discard.
func (m *metricState) applySalvage(e Entry) (Result, Effect) {
	effect := NoEffect
	if e.Step == Salvage && m.lags(e.Grid) {
		effect = m.beginSalvage(e)
	}
	switch {
	case versionOf(m.grid) != e.Version:
		return Result{Pending: e.Step == Salvage && e.Member && m.lags(e.Grid)}, effect
	case e.Step == Salvage:
		return Result{OK: m.keeps, Pending: m.stage == gathering}, effect
	case e.Step == Gathered && m.stage == gathering:
		m.stage = serving
		if m.keeps {
			m.stage = gathered
		}
	case e.Step == Discard && m.stage == kept:
		m.stage = released
		m.keeps = false
		effect = DropMetric
	case e.Step == Discard && m.stage == gathered:
		m.stage = serving
		m.keeps = false
		effect = PruneMetric
	default:
		return Result{}, effect
	}
	return Result{OK: true}, effect
}

// beginSalvage takes two entries for a member that has the copy of another move, as adopt does.
func (m *metricState) beginSalvage(e Entry) Effect {
	m.keeps = m.hasOwnSeries(e.InLayout)
	next, effect := gathering, NoEffect
	switch {
	case m.keeps && e.Member:
		effect = RetireSeries
	case m.keeps:
		next = kept
	case !e.Member && m.move == nil:
		return NoEffect
	case !e.Member, m.move != nil && !leadsTo(m.move, e.Version):
		return m.adopt(e.Grid, e.Member)
	case m.stage == released:
		effect = ClearMetric
	}
	m.grid = e.Grid
	m.leaveMove(next)
	return effect
}

// gathers reports whether the shard takes the Loads of a salvage, and writes.
func (m *metricState) gathers(v Version) bool { return m.stage == gathering && versionOf(m.grid) == v }

// salvagePhase returns where a run for the shard's part in a salvage begins, or ended.
func (m *metricState) salvagePhase() phase {
	switch m.stage {
	case gathering:
		return findingKeepers
	case kept, gathered:
		return awaitingMembers
	}
	return ended
}

// followSalvage keeps just the run that the shard's stage needs.
func (d *Driver) followSalvage(m metricState, dir cluster.Directory) {
	first := m.salvagePhase()
	for _, r := range d.runs {
		if r.salvage == nil || r.move.To.Metric != m.name {
			continue
		}
		if r.salvage.first == first && r.move.To.Version == versionOf(m.grid) {
			return
		}
		r.enter(ended)
	}
	if first == ended || dir.Layout().Shards == 0 {
		return
	}
	r := &run{
		move:    &Move{To: m.grid, Salvages: true},
		salvage: &salvageRun{shard: d.shard, dir: dir, first: first, cursors: map[cluster.ShardID]Cursor{}},
	}
	r.enter(first)
	d.runs = append(d.runs, r)
}

// salvageRun is what a run knows of a salvage. The run's move has the keepers as its sources.
type salvageRun struct {
	shard   cluster.ShardID
	dir     cluster.Directory
	first   phase
	keepers []cluster.ShardID          // that have replied in this round
	cursors map[cluster.ShardID]Cursor // by keeper. No log has them, so a successor copies everything again.
}

// salvageDone is done for a salvage, which no failure cancels.
func (r *run) salvageDone(c Call, result Result) {
	s := r.salvage
	switch {
	case r.phase == findingKeepers && result.OK:
		s.keepers = append(s.keepers, c.Shard)
	case r.phase == copyingKept && len(result.Cursors) == 1:
		s.cursors[c.Shard] = result.Cursors[0]
	case r.phase == copyingKept:
		r.pending = true
	}
	switch {
	case slices.Contains(r.answered, false):
	case r.phase == findingKeepers:
		r.move = &Move{Sources: s.keepers, To: r.move.To, Salvages: true}
		s.keepers = nil
		r.enter(copyingKept)
	case r.phase == copyingKept && r.pending:
		r.enter(findingKeepers)
	case r.phase == copyingKept, r.pending:
		r.enter(r.phase)
	case r.phase == awaitingMembers:
		r.enter(discarding)
	default:
		r.enter(ended)
	}
}

func (r *run) salvageCalls() (calls []Call) {
	s, grid := r.salvage, r.move.To
	switch r.phase {
	case findingKeepers:
		return s.askOthers(grid, Former(s.dir.Layout(), grid, nil))
	case copyingKept:
		for i, keeper := range r.move.Sources {
			req := CopyRequest{Move: r.move, Source: i}
			p := Progress{Cell: slices.Index(grid.Shards, s.shard), Cursor: s.cursors[keeper]}
			if p.Cursor.Before != EndOfTime {
				calls = append(calls, req.Call(p))
			}
		}
	case endingGathering:
		return r.appends(Gathered, s.shard)
	case awaitingMembers:
		return s.askOthers(grid, grid.Shards)
	case discarding:
		return r.appends(Discard, s.shard)
	}
	return calls
}

func (s *salvageRun) askOthers(g *Grid, shards []cluster.ShardID) (calls []Call) {
	for _, id := range shards {
		if id != s.shard {
			calls = append(calls, Call{Action: Append, Shard: id, Entry: salvageOf(g, id, s.dir)})
		}
	}
	return calls
}
