// Package policy decides which metric to widen, to what shape and onto which shards. It has no I/O, and the same input gives the
// same answer. Package widen makes any such move safe, so a mistake here costs only work.
//
// The unit is a Part: one metric's series on one shard. A shard is the least that package assign can move, so a part that is a
// large share of a node keeps the nodes from being even. The steps are:
//
//  1. Outgrown finds the metric whose part is furthest over a limit, from what the nodes report anyway.
//  2. The caller asks the metric's shards for a Census of its sources.
//  3. Propose finds the shape that asks the fewest shards and leaves no large part, and shards with room for its cells.
//
// A Pacer lets a few moves run at a time, and backs off from a metric whose move has failed.
package policy

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

const (
	// LeastPart is the fewest series for which a part counts as too large. No node is burdened by less.
	LeastPart = 20_000
	// A new cell gets cellPercent of a mean node's series, and a part is too large at twice that. So a metric must double to move
	// again. Smaller cells balance better, but a query of the whole metric asks them all.
	cellPercent = 40
	// Such cells can be too coarse for package assign, as when ten of them lie on eight teams with little else to even those out.
	// If it then leaves a node above heavyPercent, that node's parts above coarsePercent are divided into cells of finePercent.
	heavyPercent, coarsePercent, finePercent = 135, 35, 20

	// However large the nodes, a part is too large at mostPart, and a new cell gets at most mostCell. One core copies a source, and
	// must outrun its writes, so a part that has grown much further could no longer move.
	mostPart, mostCell = 4_000_000, 1_500_000

	// A part is too hot if its reads take hotPart times the CPU of a median node. Until then readers are enough, since each of a
	// shard's eight holders takes well under one median. They also cost far less than a move, which would come at the peak.
	hotPart = 6
	// leastCPU is the median under which no node holds anything up, in millionths of a core.
	leastCPU = 70_000
	// leastHotCell is the fewest series that a cell gets for the sake of CPU. Below it, the cost of a read is in the asking.
	leastHotCell = 2000
)

// A Part is one metric on one shard, as one node reports it.
type Part struct {
	Metric string          `json:"metric"`
	Shard  cluster.ShardID `json:"shard"`
	Series int64           `json:"series"`        // live
	CPU    int64           `json:"cpu,omitempty"` // of that node's reads, as in cluster.Effort
}

// Fleet is what the controller knows.
type Fleet struct {
	Map        *cluster.Map
	Loads      []int64 // the live series of each shard
	Parts      []Part  // the largest and hottest of all nodes
	Efforts    map[cluster.ID]cluster.Effort
	Capacities map[cluster.ID]cluster.Capacity
	Arriving   []Copies // of the moves under way
}

// Copies is what one move brings to its targets.
type Copies = cluster.Growth

// CopiesOf returns those of a metric that has this census.
func CopiesOf(to *cluster.Grid, census Census) Copies {
	series := census.Series() / int64(len(to.Shards))
	return Copies{Targets: to.Shards, Each: census.sizeOf(series), Series: series}
}

// A Need is a metric that should move, and how large its cells should be.
type Need struct {
	Metric string
	Why    string // for an operator
	Hot    bool   // the cause is its reads, and not its size

	cellSeries int64
	excess     float64 // how many times over its limit the worst part is
	cells      int     // for a command: how many were asked for, or 0
	ordered    bool    // by an operator
}

// Ordered returns the need behind an operator's command. With 0 cells, the policy chooses their number.
func Ordered(f *Fleet, metric string, cells int) Need {
	return Need{Metric: metric, Why: "an operator asked for it", cellSeries: f.cellSeries(), cells: cells, ordered: true}
}

// Nodes returns how many nodes will hold shards.
func (f *Fleet) Nodes() (count int) {
	for _, mb := range f.Map.Members {
		if mb.Role == cluster.Node && mb.State == cluster.Up {
			count++
		}
	}
	return count
}

// series returns the live series of all shards.
func (f *Fleet) series() (total int64) {
	for _, series := range f.Loads {
		total += series
	}
	return total
}

// nodeSeries returns the series of a mean node, copies included.
func (f *Fleet) nodeSeries() int64 {
	return f.series() * int64(f.Map.Copies) / int64(max(f.Nodes(), 1))
}

func (f *Fleet) cellSeries() int64 {
	return min(max(f.nodeSeries()*cellPercent/100, LeastPart/2), mostCell)
}

// medianCPU returns false if too few nodes have reported, or so many are behind that a copy would only add to an overload.
func (f *Fleet) medianCPU() (int64, bool) {
	var all []int64
	behind := 0
	for _, e := range f.Efforts {
		all = append(all, e.CPU)
		if e.Behind {
			behind++
		}
	}
	if 2*len(all) <= f.Nodes() || 3*behind > len(all) {
		return 0, false
	}
	slices.Sort(all)
	return max(all[len(all)/2], leastCPU), true
}

// parts merges the nodes' reports. It leaves out the copies that a move has left behind, or has yet to switch to.
func (f *Fleet) parts() []Part {
	all := slices.Clone(f.Parts)
	slices.SortFunc(all, func(a, b Part) int { return cmp.Or(cmp.Compare(a.Metric, b.Metric), cmp.Compare(a.Shard, b.Shard)) })
	var (
		merged []Part
		shards []cluster.ShardID // of the present metric
	)
	for i, p := range all {
		if i == 0 || p.Metric != all[i-1].Metric {
			shards = f.Map.ShardsFor(cluster.Whole(p.Metric))
		}
		last := len(merged) - 1
		switch {
		case !slices.Contains(shards, p.Shard):
		case last >= 0 && merged[last].Metric == p.Metric && merged[last].Shard == p.Shard:
			merged[last].Series = max(merged[last].Series, p.Series)
			merged[last].CPU += p.CPU
		default:
			merged = append(merged, p)
		}
	}
	return merged
}

// Outgrown returns the metrics that are too large or too hot for their shards, the worst first.
func Outgrown(f *Fleet) []Need {
	if f.Nodes() <= f.Map.Copies || len(f.Loads) != len(f.Map.Shards) { // Every node holds everything, or too little is known.
		return nil
	}
	nodeSeries := f.nodeSeries()
	parts := f.parts()
	var heavy map[cluster.ID]bool
	if f.isMostlyCoarse(parts, nodeSeries) {
		heavy = f.heavyNodes(nodeSeries)
	}
	medianCPU, knowsCPU := f.medianCPU()
	worst := map[string]Need{}
	consider := func(n Need) {
		if old, known := worst[n.Metric]; n.excess > 1 && (!known || n.outranks(old)) {
			worst[n.Metric] = n
		}
	}
	for _, p := range parts {
		onHeavyNode := slices.ContainsFunc(f.Map.Shards[p.Shard].Replicas, func(id cluster.ID) bool { return heavy[id] })
		consider(sizeNeed(p, nodeSeries, onHeavyNode))
		hasRoomToCool := 100*f.Map.Directory().SpreadOf(p.Metric) < gainPercent*min(f.Nodes(), mostHotCells)
		if knowsCPU && hasRoomToCool {
			consider(heatNeed(p, medianCPU))
		}
	}
	var needs []Need
	for _, n := range worst {
		n.cellSeries = min(n.cellSeries, f.cellSeries())
		needs = append(needs, n)
	}
	slices.SortFunc(needs, func(a, b Need) int { return cmp.Or(cmp.Compare(b.excess, a.excess), cmp.Compare(a.Metric, b.Metric)) })
	return needs
}

// outranks compares two needs of one metric. Size comes before heat, which gets only so many cells.
func (n Need) outranks(other Need) bool {
	if n.Hot != other.Hot {
		return other.Hot
	}
	return n.excess > other.excess
}

// isMostlyCoarse reports whether most series are in parts above coarsePercent. Otherwise package assign has enough small shards
// to even the nodes out, and a heavy node is one that it has yet to relieve, or has filled because its shards are seldom read.
func (f *Fleet) isMostlyCoarse(parts []Part, nodeSeries int64) bool {
	var coarse int64
	for _, p := range parts {
		if 100*p.Series > coarsePercent*nodeSeries {
			coarse += p.Series
		}
	}
	return 2*coarse > f.series()
}

// heavyNodes returns those that have far more series than the mean, and give no shard away.
func (f *Fleet) heavyNodes(nodeSeries int64) map[cluster.ID]bool {
	series, shedding := map[cluster.ID]int64{}, map[cluster.ID]bool{}
	for i := range f.Map.Shards {
		s := &f.Map.Shards[i]
		for _, id := range s.Replicas {
			series[id] += f.Loads[i]
			shedding[id] = shedding[id] || s.Target != nil
		}
	}
	heavy := map[cluster.ID]bool{}
	for id, n := range series {
		heavy[id] = 100*n > heavyPercent*nodeSeries && !shedding[id]
	}
	return heavy
}

func sizeNeed(p Part, nodeSeries int64, onHeavyNode bool) Need {
	n := Need{Metric: p.Metric, cellSeries: math.MaxInt64}
	limit := max(2*nodeSeries*cellPercent/100, LeastPart)
	if onHeavyNode && p.Series <= limit {
		limit = max(nodeSeries*coarsePercent/100, LeastPart)
		n.cellSeries = max(nodeSeries*finePercent/100, LeastPart/2)
	}
	n.excess = float64(p.Series) / float64(min(limit, mostPart))
	if n.excess > 1 {
		n.Why = fmt.Sprintf("it has %d series on shard %d, and a mean node has %d in all", p.Series, p.Shard, nodeSeries)
	}
	return n
}

// heatNeed aims at cells whose reads take the CPU of one median node, which two replicas share.
func heatNeed(p Part, medianCPU int64) Need {
	if p.Series < 2*leastHotCell || p.CPU == 0 {
		return Need{}
	}
	times := float64(p.CPU) / float64(medianCPU)
	return Need{
		Metric: p.Metric, Hot: true, excess: times / hotPart, cellSeries: max(int64(float64(p.Series)/times), leastHotCell),
		Why: fmt.Sprintf("its reads on shard %d take %.1f times the CPU of a median node", p.Shard, times),
	}
}
