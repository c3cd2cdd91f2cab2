package policy

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/fault"
)

const (
	// No node is given a cell that takes it past roomyPercent of its series limit. So a metric that grows without end is stopped
	// by the limit of the nodes that it has, and does not fill all the others.
	roomyPercent = 60
	// In a fleet that is evenly fuller than that, no metric could move at all. So the bound is at least the fleet's own fill and
	// secondCopyPercent, which a large metric needs while it has two copies, up to cluster.SafePercent.
	secondCopyPercent = 20
	// Nor is a metric widened by itself once it takes over mostFleetPercent of all nodes' limits.
	mostFleetPercent = 30
	// An automatic move must take the metric's largest part down to gainPercent of what it is.
	gainPercent = 75
	// mostCells bounds a grid, and so the messages of a switch.
	mostCells = 512
	// mostHotCells is lower, since a query of the whole metric waits for the slowest of its shards. Readers take the rest of the heat.
	mostHotCells = 128
)

// Room is what the nodes have free, as assign.Room knows it.
type Room interface {
	Allows(s cluster.ShardID, more cluster.Size, memoryPercent int64) bool
	Reserve(s cluster.ShardID, more cluster.Size)
}

// Propose returns the Plan that meets a need, or says why there is none. census is of all the metric's shards.
func Propose(f *Fleet, room Room, need Need, census Census) (widen.Entry, error) {
	total := census.Series()
	if total == 0 {
		return widen.Entry{}, fault.Invalid("there is no live series of %q", need.Metric)
	}
	if !need.ordered && f.isRunaway(census.Memory) {
		return widen.Entry{}, fault.Refused("it takes over %d%% of all nodes' series limits; add nodes, or send fewer series", mostFleetPercent)
	}
	sources := f.Map.ShardsFor(cluster.Whole(need.Metric))
	free := len(f.Map.Shards) - len(sources)
	if free < max(need.cells, 1) {
		return widen.Entry{}, fault.Invalid("a metric moves to shards that do not hold it yet, and only %d of the cluster's %d are such", free, len(f.Map.Shards))
	}
	if need.cells > mostCells {
		return widen.Entry{}, fault.Invalid("a metric can have at most %d shards", mostCells)
	}
	cellSeries, most := need.cellSeries, min(free, mostCells)
	switch {
	case need.cells > 0:
		most = need.cells
		cellSeries = int64(ceilDiv(total, int64(most)))
	case need.ordered:
		cellSeries = min(cellSeries, int64(ceilDiv(total, 2*int64(len(sources)))))
	case need.Hot: // More cells than nodes would share the same cores.
		most = min(most, f.Nodes(), mostHotCells)
	}
	d := designFor(need.Metric, census.Sources, cellSeries, most)
	if need.cells > 0 {
		d = withCells(need.Metric, census.Sources, d, need.cells)
	}
	if !need.ordered && 100*d.fullest() > gainPercent*census.LargestPart {
		return widen.Entry{}, fault.Refused("no shape divides it better: its labels, or the number of free shards, leave %d series on one", d.fullest())
	}
	targets, err := newPlacer(f, room, sources, census).place(d.cells, census)
	if err != nil {
		return widen.Entry{}, err
	}
	return widen.PlanOf(f.Map.Directory(), need.Metric, d.shape, targets)
}

// withCells gives a design just as many cells as an operator has asked for. It has no more than that.
func withCells(metric string, sources []Source, d design, cells int) design {
	lacking := cells - len(d.cells)
	if lacking == 0 {
		return d
	}
	isSplit := func(s Source) bool {
		return slices.ContainsFunc(d.shape.Splits, func(split placement.Split) bool { return split.Job == s.Job && split.Instance == s.Instance })
	}
	rest := slices.DeleteFunc(slices.Clone(sources), isSplit)
	had := d.shape.Bands * d.shape.Rows
	grid := bestGrid(metric, rest, d.fullest(), had+lacking, had+lacking)
	grid.shape.Splits = d.shape.Splits
	grid.cells = append(grid.cells, d.cells[had:]...)
	return grid
}

func (f *Fleet) isRunaway(memory int64) bool {
	var limits int64
	for _, c := range f.Capacities {
		limits += c.MaxMemory
	}
	return limits > 0 && 100*memory*int64(f.Map.Copies) > mostFleetPercent*limits
}

// percentFull returns the share of their series limits that three quarters of the nodes have reached. A runaway on a few does not raise it.
func (f *Fleet) percentFull() int64 {
	var fills []int64
	for _, c := range f.Capacities {
		var held int64
		for _, size := range c.Shards {
			held += size.Memory
		}
		fills = append(fills, 100*held/max(c.MaxMemory, 1))
	}
	if len(fills) == 0 {
		return 0
	}
	slices.Sort(fills)
	return fills[len(fills)/4]
}

// A placer finds a shard for each cell, the fullest cell first.
type placer struct {
	*Fleet
	free        []cluster.ShardID
	arriving    []int64 // series, by shard
	nodes       map[cluster.ID]*holder
	room        Room  // The old copy counts too, since it stays until the switch.
	roomPercent int64 // of a node's series limit, which no cell may take it past
}

// A holder is a node as it will be after the move.
type holder struct {
	load  int64 // in series
	cells int64 // the part of load that is the metric's
}

func newPlacer(f *Fleet, room Room, sources []cluster.ShardID, census Census) *placer {
	p := &placer{Fleet: f, nodes: map[cluster.ID]*holder{}, room: room}
	p.roomPercent = min(max(f.percentFull()+secondCopyPercent, roomyPercent), cluster.SafePercent)
	// The nodes' reports may have some of these already. To count those twice only sends a cell elsewhere.
	p.arriving = make([]int64, len(f.Map.Shards))
	for _, c := range f.Arriving {
		for _, id := range c.Targets {
			p.arriving[id] += c.Series
		}
	}
	for i := range f.Map.Shards {
		id, shard := cluster.ShardID(i), &f.Map.Shards[i]
		isSource := slices.Contains(sources, id)
		load := f.Loads[i]
		if isSource {
			load = max(load-census.LargestPart, 0)
		}
		for _, node := range shard.Replicas {
			if p.nodes[node] == nil {
				p.nodes[node] = new(holder)
			}
			p.nodes[node].load += load + p.arriving[i]
		}
		if !isSource && isSettled(f.Map, shard) {
			p.free = append(p.free, id)
		}
	}
	return p
}

// isSettled reports whether a shard is where it should be, with all its replicas up and in sync.
func isSettled(m *cluster.Map, s *cluster.Shard) bool {
	lags := func(id cluster.ID) bool { return m.Members[id].State != cluster.Up || !s.View.Has(id) }
	return s.Target == nil && !slices.ContainsFunc(s.Replicas, lags)
}

func (p *placer) place(cells []int64, census Census) ([]cluster.ShardID, error) {
	order := make([]int, len(cells))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(cells[b], cells[a]) })
	targets := make([]cluster.ShardID, len(cells))
	for placed, cell := range order {
		size := census.sizeOf(cells[cell])
		i := p.best(size)
		if i < 0 {
			return nil, fault.Refused("only %d of the %d shards that it needs are in sync on nodes with room, which is under %d%% of the series limit and %d%% of the disk",
				placed, len(cells), p.roomPercent, cluster.SafePercent)
		}
		targets[cell] = p.free[i]
		p.free = slices.Delete(p.free, i, i+1)
		p.room.Reserve(targets[cell], size)
		for _, id := range p.Map.Shards[targets[cell]].Replicas {
			n := p.nodes[id]
			n.load += cells[cell] + 1
			n.cells += cells[cell] + 1
		}
	}
	return targets, nil
}

// best returns the index of the free shard that takes a cell with the least imbalance, or -1. The metric's own series count
// twice, since its reads come to all its cells at once. So do the shard's, since they will not be parted from the cell.
// A news shard comes last, because every query waits for its nodes.
func (p *placer) best(size cluster.Size) int {
	const lastChoice = 1 << 40
	news := placement.NewsShards[cluster.ShardID](p.Map.Layout)
	best, bestCost := -1, int64(0)
	for i, id := range p.free {
		replicas := p.Map.Shards[id].Replicas
		cost := int64(len(replicas)) * (p.Loads[id] + p.arriving[id])
		for _, node := range replicas {
			n := p.nodes[node]
			cost += n.load + n.cells
		}
		if slices.Contains(news[:], id) && p.Map.Large() {
			cost += lastChoice
		}
		if (best < 0 || cost < bestCost) && p.room.Allows(id, size, p.roomPercent) {
			best, bestCost = i, cost
		}
	}
	return best
}
