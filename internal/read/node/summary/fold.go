package summary

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/node/summary/members"
	"harborline.example/tidemark/internal/read/node/summary/memo"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

const (
	// batchSize is the most strips that are handled at a time, and so between two chances for other work to run.
	batchSize = 256
	// longBatch takes its place for the series of a selection.
	longBatch = 512
	// maxBinnedSteps is the longest grid that goes through bins. Only a series that arrives with its history has more.
	maxBinnedSteps = 16
)

// sink is where values are added: the part's panes, or the result of a read.
type sink interface {
	// table returns the table for the time t, and the last time that it holds.
	table(t int64) (table *partial.Table, until int64)
	// row returns where one of the part's groups is in the table that was returned last.
	row(group int32) int32
}

// task is some lanes that are wanted on a grid.
type task struct {
	members.Member
	grid leaf.Grid
}

// folder adds the values of a part's series to a sink. The caller holds the part's lock, and ends with flush.
type folder struct {
	*part
	sc   *scratch
	sink sink
	leaf *leaf.Leaf // of the sink
	memo *memo.Memo // nil unless the values are final
	keep bool       // they are worth leaving in the memo

	binned leaf.Grid // what sc.bins has values on
}

// foldTasks adds the values of some members, and reorders the list.
func (f *folder) foldTasks(tasks []task) error {
	byGrid := func(a, b task) int {
		return cmp.Or(cmp.Compare(a.grid.Start, b.grid.Start), cmp.Compare(a.grid.N, b.grid.N))
	}
	if !slices.IsSortedFunc(tasks, byGrid) {
		slices.SortStableFunc(tasks, byGrid)
	}
	for len(tasks) > 0 {
		g, some := tasks[0].grid, f.sc.batch[:0]
		for most := f.summary.stripsAtOnce(g); len(tasks) > 0 && tasks[0].grid == g && len(some) < most; tasks = tasks[1:] {
			some = append(some, tasks[0].Member)
		}
		f.sc.batch = some
		if err := f.fold(some, g); err != nil {
			return err
		}
	}
	return nil
}

// fold adds the values of some members on g, and overwrites the list.
func (f *folder) fold(some []members.Member, g leaf.Grid) error {
	v := memo.Visitor{
		Rows: func(i int, rows *partial.Rows) {
			m := &some[i]
			f.addRows(f.members.GroupsOf(m, &f.sc.uniform), f.members.SeriesOf(m), rows)
		},
		Steps: func(i, l int, steps *partial.Steps) {
			m, lset := &some[i], labels.EmptyLabels()
			if series := f.members.SeriesOf(m); series != nil {
				lset = series[l]
			}
			f.addSteps(f.members.GroupOf(m, l), lset, steps)
		},
	}
	if f.memo != nil && f.summary.shares {
		some = f.foldFromMemo(some, g, v)
	}
	if len(some) == 0 {
		return nil
	}
	strips := f.sc.stripsOf(some)
	if f.keep {
		v = f.memo.Recorder(strips, g, v)
	}
	err := f.sc.evalStrips(f.part, strips, g, f.markLocked, v)
	if err != nil && f.keep { // The memo takes the missing values for absent.
		f.memo.ForgetValues()
	}
	return err
}

// foldFromMemo visits the members that the memo has, and returns the others.
func (f *folder) foldFromMemo(some []members.Member, g leaf.Grid, v memo.Visitor) []members.Member {
	f.memo.Revise(f.feed.revision.Load())
	missing := 0
	for i, m := range some {
		if strip := (store.Strip{ID: m.Strip, Mask: m.Lanes}); f.memo.Has(strip, g) {
			f.memo.Visit(i, strip, g, v)
		} else {
			some[missing] = m
			missing++
		}
	}
	return some[:missing]
}

// foldRetirees adds the values that some of the part's retirees have on g, and overwrites the list. If stored is set, it adds
// only those past their watermarks.
func (f *folder) foldRetirees(places []int32, g leaf.Grid, stored bool) error {
	list := f.retired.list
	for len(places) > 0 {
		n, open := len(places), g
		if through := list[places[0]].through; stored {
			n = 1
			for n < len(places) && list[places[n]].through == through {
				n++
			}
			open = g.Within(through+1, forever)
		}
		if err := f.evaluateRetirees(f.foldConstants(places[:n], open), open); err != nil {
			return err
		}
		places = places[n:]
	}
	return nil
}

// foldConstants adds those of some retirees that have one value all along g, and returns the others.
func (f *folder) foldConstants(places []int32, g leaf.Grid) []int32 {
	if g.N == 0 {
		return nil
	}
	if f.sc.floor != 0 {
		return places
	}
	floor := f.sc.store.Floor() + f.sc.store.FloorReach()
	return slices.DeleteFunc(places, func(i int32) bool {
		r := &f.retired.list[i]
		if !r.constantOn(g, f.summary, floor) {
			return false
		}
		f.addConstantOf(r.series.Labels(), r.group, r.plateau.Value, g)
		return true
	})
}

// addConstant adds one value at every step of g, for a summary that keeps no labels of its series.
func (f *folder) addConstant(group int32, value float64, g leaf.Grid) {
	f.addConstantOf(labels.EmptyLabels(), group, value, g)
}

func (f *folder) addConstantOf(series labels.Labels, group int32, value float64, g leaf.Grid) {
	steps := &f.sc.cutSteps
	steps.Resize(g)
	for j := range steps.V {
		steps.V[j] = value
	}
	f.addSteps(group, series, steps)
}

func (f *folder) evaluateRetirees(places []int32, g leaf.Grid) error {
	sc := f.sc
	sc.series = sc.series[:0]
	sc.owners = sc.owners[:0]
	for _, i := range places {
		r := &f.retired.list[i]
		sc.series = append(sc.series, r.series)
		sc.owners = append(sc.owners, r.group)
	}
	return f.evaluateSeries(g)
}

// evaluateSeries adds the values of sc.series, whose groups are in sc.owners.
func (f *folder) evaluateSeries(g leaf.Grid) error {
	sc := f.sc
	if len(sc.series) == 0 {
		return nil
	}
	return sc.evalSeries(f.part, sc.series, g, kernel.Visitor{
		Rows: func(indexes *[lane.Count]int32, rows *partial.Rows) {
			for l := range rows.Mask.All() {
				sc.uniform[l] = sc.owners[indexes[l]]
			}
			f.addRows(&sc.uniform, f.labelsOf(sc.series, indexes, rows.Mask), rows)
		},
		Steps: func(i int, steps *partial.Steps) { f.addSteps(sc.owners[i], sc.series[i].Labels(), steps) },
	})
}

// labelsOf returns nil unless the summary keeps the labels of its series.
func (f *folder) labelsOf(series []store.Series, indexes *[lane.Count]int32, lanes lane.Mask) *[lane.Count]labels.Labels {
	if !f.summary.needsLabels {
		return nil
	}
	return f.sc.labelsOf(series, indexes, lanes)
}

// addRows adds the lanes of a strip. series is nil unless the summary keeps their labels.
func (f *folder) addRows(groups *[lane.Count]int32, series *[lane.Count]labels.Labels, rows *partial.Rows) {
	if rows.Note == "" && f.bin(rows.Grid) {
		f.sc.bins.AddRows(groups, rows.Mask, rows.V)
		return
	}
	rows.Note = cmp.Or(rows.Note, f.summary.doubt)
	if series == nil && partial.NeedsSeries(f.leaf) {
		series = &f.sc.laneLabels
		for i := range rows.Mask.All() {
			series[i] = f.groups[groups[i]].labels
		}
	}
	for g, j := rows.Grid, 0; j < g.N; {
		table, until := f.sink.table(g.At(j))
		end := g.Search(until + 1)
		for i := range rows.Mask.All() {
			f.sc.rows[i] = -1
			if !allAbsent(rows.Column(i)[j:end]) {
				f.sc.rows[i] = f.sink.row(groups[i])
			}
		}
		table.AddRows(&f.sc.rows, series, rows)
		j = end
	}
}

func allAbsent(values []float64) bool {
	for _, v := range values {
		if !partial.IsAbsent(v) {
			return false
		}
	}
	return true
}

// addSteps adds one series, whose labels matter only if the summary keeps them.
func (f *folder) addSteps(group int32, series labels.Labels, steps *partial.Steps) {
	if steps.Plain() && f.bin(steps.Grid) {
		f.sc.bins.Add([]int32{group}, steps.V)
		return
	}
	if !f.summary.needsLabels { // A summary with no aggregation also serves topk and the like. Its groups are then the series.
		series = f.groups[group].labels
	}
	steps.AnnotateFloats(f.summary.doubt)
	for g, j := steps.Grid, 0; j < g.N; {
		table, until := f.sink.table(g.At(j))
		if !steps.EmptyBetween(g.At(j), until) {
			table.Add(int(f.sink.row(group)), series, steps)
		}
		j = g.Search(until + 1)
	}
}

// bin makes the bins ready for values on g, if they are worth using. They visit a table's group once for all its series.
func (f *folder) bin(g leaf.Grid) bool {
	if g.N == 0 || g.N > maxBinnedSteps {
		return false
	}
	if g == f.binned {
		return true
	}
	if !partial.CanBin(f.leaf) || f.series < 2*len(f.groups) {
		return false
	}
	f.flush()
	f.sc.bins.Reset(f.leaf, g, len(f.groups))
	f.binned = g
	return true
}

// flush empties the bins into the sink.
func (f *folder) flush() {
	bins, g := &f.sc.bins, f.binned
	for lo := 0; lo < g.N; {
		table, until := f.sink.table(g.At(lo))
		hi := g.Search(until + 1)
		for bin, group := range bins.Groups {
			if !bins.Empty(bin, lo, hi) {
				table.AddBin(int(f.sink.row(group)), bins, bin, f.summary.doubt)
			}
		}
		lo = hi
	}
	f.binned = leaf.Grid{}
}
