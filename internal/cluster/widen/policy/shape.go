package policy

import (
	"slices"

	"harborline.example/tidemark/internal/cluster/placement"
)

// A shape divides a metric's series into cells, one for each shard. The job picks a band, and the instance picks a row within it.
// With 4 bands of 8 rows, a query for one job asks 8 of the 32 shards, and one for an instance asks 4. A source, which is a job
// and an instance, is split off into cells of its own if it is too large to share one.
//
// This file searches for a shape by placing the census in each candidate, and looking at the fullest cell.

const (
	// leastSplit is the fewest series for which a source gets cells of its own.
	leastSplit = 1000
	// Hashing fills cells unevenly. The fullest may have this many percent of its aim.
	fullestPercent = 150
	// The search for a shape gives up at so many times the cells that even filling would take.
	mostSurplus = 3
)

// A design is a shape, and the series that each of its cells will have.
type design struct {
	shape placement.Shape
	cells []int64
}

func (d design) fullest() int64 { return slices.Max(d.cells) }

// readCost weighs the shards that queries ask. Most filter by job and ask a band's rows, some filter by instance and ask one
// cell of each band, and the rest ask all.
func (d design) readCost() int {
	return 4*d.shape.Rows + 2*d.shape.Bands + d.shape.Bands*d.shape.Rows
}

// designFor returns a shape of at most so many cells. It is the cheapest to read of those whose cells have about cellSeries,
// or else the most even.
func designFor(metric string, sources []Source, cellSeries int64, mostCells int) design {
	for {
		splits, rest := splitOff(sources, cellSeries)
		least := max(ceilDiv(Census{Sources: rest}.Series(), cellSeries), 1)
		if room := mostCells - len(splits.cells); room >= least {
			best := bestGrid(metric, rest, cellSeries, least, min(room, mostSurplus*least))
			best.shape.Splits = splits.shape.Splits
			best.cells = append(best.cells, splits.cells...)
			return best
		}
		cellSeries += cellSeries/16 + 1
	}
}

func ceilDiv(a, b int64) int { return int((a + b - 1) / b) }

// splitOff gives cells of their own to the sources that would fill most of one. Two of those could otherwise meet.
func splitOff(sources []Source, cellSeries int64) (splits design, rest []Source) {
	for _, s := range sources {
		if s.Instance == 0 || s.Series < max(cellSeries*2/3, leastSplit) {
			rest = append(rest, s)
			continue
		}
		cells := ceilDiv(s.Series, cellSeries)
		splits.shape.Splits = append(splits.shape.Splits, placement.Split{
			Job: s.Job, Instance: s.Instance, Cells: cells, ByLabels: cells > 1 && s.LargestPod > cellSeries/4,
		})
		splits.cells = append(splits.cells, slices.Repeat([]int64{s.Series / int64(cells)}, cells)...)
	}
	return splits, rest
}

// bestGrid tries bands and rows that make from least to most cells.
func bestGrid(metric string, sources []Source, cellSeries int64, least, most int) (best design) {
	fits := func(d design) bool { return 100*d.fullest() <= fullestPercent*cellSeries }
	better := func(d design) bool {
		switch {
		case best.cells == nil:
			return true
		case fits(d) && fits(best):
			return d.readCost() < best.readCost()
		}
		return d.fullest() < best.fullest()
	}
	for bands := 1; bands <= most; bands += bands/3 + 1 {
		for rows := ceilDiv(int64(least), int64(bands)); bands*rows <= most; rows += rows/8 + 1 {
			d := fill(metric, sources, placement.Shape{Bands: bands, Rows: rows})
			if better(d) {
				best = d
			}
			if fits(d) {
				break
			}
		}
	}
	return best
}

// fill places the sources in a shape with no splits. One that lacks a label spreads evenly over the cells that are left open,
// but for its largest pod.
func fill(metric string, sources []Source, shape placement.Shape) design {
	d := design{shape, make([]int64, shape.Cells())}
	for _, s := range sources {
		p := placement.Pod{Job: s.Job, Instance: s.Instance}
		if p.Job == 0 {
			p.Job = p.Instance
		}
		cells := shape.CellsOfPod(metric, p)
		spread := s.Series - s.LargestPod
		for i, cell := range cells {
			d.cells[cell] += (spread + int64(i)) / int64(len(cells))
		}
		d.cells[cells[s.Job%uint64(len(cells))]] += s.LargestPod
	}
	return d
}
