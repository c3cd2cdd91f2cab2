package placement

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// A grid is a metric's shards in a cluster that a release up to 0.3.0 created. The job label picks a band, the instance label a
// row in it, and all labels together a column. A series without one of the two labels leaves that choice to all its labels too.
type grid struct{ bands, rows, columns int }

// gridOf gives a metric two bands of four rows, or as many of those as divide the spread.
func (l Layout) gridOf(metric string) grid {
	cells := min(l.Spread&-l.Spread, 8)
	g := grid{bands: min(cells, 2), rows: max(cells/2, 1), columns: l.Spread / cells}
	if l.doublesRows(metric) {
		g.rows *= 2
	}
	return g
}

// choose returns the one of n bands or rows that a label's value picks. It differs by metric, so that two large jobs
// share a band only in some metrics.
func choose(metric uint64, value string, n int) int {
	return chooseBy(metric, xxhash.Sum64String(value), n)
}

func chooseBy(metric, hash uint64, n int) int {
	return int(((metric ^ hash) * golden >> 32) % uint64(n))
}

// at returns the shard at a place in a metric's grid. A row's columns share a bundle.
func (l Layout) at(metric uint64, g grid, band, row, column int) int {
	line := row*g.bands + band
	if !l.Bundled {
		return l.shardAt(metric, column*g.rows*g.bands+line, 0)
	}
	return l.shardAt(metric, line, column)
}

// columnOf is ShardOf for a grid.
func (l Layout) columnOf(name string, ls labels.Labels) int {
	metric := xxhash.Sum64String(name)
	g := l.gridOf(name)
	i := int(seriesHash(ls) % uint64(l.SpreadOf(name)))
	band, row, column := i%g.bands, i/g.bands%g.rows, i/g.bands/g.rows
	if job := ls.Get(model.JobLabel); job != "" {
		band = choose(metric, job, g.bands)
	}
	if instance := ls.Get(model.InstanceLabel); instance != "" {
		row = choose(metric, instance, g.rows)
	}
	return l.at(metric, g, band, row, column)
}

// appendColumns appends every shard of a metric's grid that can hold a series which the matchers select.
func appendColumns[S ~uint32](dst []S, l Layout, name string, ms []*labels.Matcher) []S {
	metric := xxhash.Sum64String(name)
	g := l.gridOf(name)
	rows := choices(metric, possibleValues(ms, model.InstanceLabel), g.rows)
	for _, band := range choices(metric, possibleValues(ms, model.JobLabel), g.bands) {
		for _, row := range rows {
			for column := range g.columns {
				dst = append(dst, S(l.at(metric, g, band, row, column)))
			}
		}
	}
	return dst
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
