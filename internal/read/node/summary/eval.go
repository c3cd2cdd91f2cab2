package summary

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/node/summary/members"
	"harborline.example/tidemark/internal/read/node/summary/memo"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// evalSeries visits the values of some series, in any order, each on a part of g outside which it has none.
func (sc *scratch) evalSeries(p *part, series []store.Series, g leaf.Grid, v kernel.Visitor) error {
	r := sc.runnerOf(p.summary)
	r.Inner = p.inner
	counting := kernel.Visitor{Steps: func(i int, steps *partial.Steps) {
		sc.read += r.SamplesRead
		v.Steps(i, steps)
	}}
	if v.Rows != nil {
		counting.Rows = func(places *[lane.Count]int32, rows *partial.Rows) {
			sc.read += r.SamplesRead
			v.Rows(places, rows)
		}
	}
	if p.sketches == nil || sc.floor != 0 { // They have the samples before it too.
		return r.EvalSeries(sc.store, series, g, counting)
	}
	for i := range series {
		steps, err := r.EvalWith(p.sketches, sc.store, series[i], g)
		if err != nil {
			return err
		}
		counting.Steps(i, steps)
	}
	return nil
}

// evalStrips visits the values of some strips on g. mark returns a point at which their lanes were live, for those that have
// retired since.
func (sc *scratch) evalStrips(p *part, strips []store.Strip, g leaf.Grid, mark func() store.Mark, v memo.Visitor) error {
	sc.unsettled = resize(sc.unsettled, len(strips))
	r := sc.runnerOf(p.summary)
	r.Inner = p.inner
	err := r.EvalStrips(sc.store, strips, g, sc.unsettled, func(i int, rows *partial.Rows) {
		sc.read += r.SamplesRead
		v.Rows(i, rows)
	})
	if err != nil {
		return err
	}
	sc.lanes = sc.lanes[:0]
	sc.owners = sc.owners[:0]
	for i, lanes := range sc.unsettled {
		for l := range lanes.All() {
			sc.lanes = append(sc.lanes, store.Lane{Strip: strips[i].ID, Lane: uint8(l)})
			sc.owners = append(sc.owners, int32(i))
		}
	}
	if len(sc.lanes) == 0 {
		return nil
	}
	sc.findSeries(p.summary, mark())
	return sc.evalSeries(p, sc.series, g, kernel.Visitor{Steps: func(k int, steps *partial.Steps) {
		v.Steps(int(sc.owners[k]), int(sc.lanes[k].Lane), steps)
	}})
}

// findSeries sets sc.series to those in sc.lanes.
func (sc *scratch) findSeries(s *summary, mark store.Mark) {
	name := labels.EmptyLabels()
	if s.shares {
		name = s.name
	}
	sc.series = sc.store.SeriesIn(sc.series[:0], sc.lanes, mark, name)
}

// labelsOf returns the labels of some lanes, until the next call. Lane l is series[indexes[l]].
func (sc *scratch) labelsOf(series []store.Series, indexes *[lane.Count]int32, lanes lane.Mask) *[lane.Count]labels.Labels {
	for l := range lanes.All() {
		sc.laneLabels[l] = series[indexes[l]].Labels()
	}
	return &sc.laneLabels
}

// stripsOf returns the strips of some members, until the next call.
func (sc *scratch) stripsOf(some []members.Member) []store.Strip {
	sc.strips = resize(sc.strips, len(some))
	for i := range some {
		sc.strips[i] = store.Strip{ID: some[i].Strip, Mask: some[i].Lanes}
	}
	return sc.strips
}

// stripsAtOnce returns how many strips to evaluate on a grid between two chances for other work to run.
func (s *summary) stripsAtOnce(g leaf.Grid) int {
	const batchRows = 4096
	return min(max(batchRows/max(g.N, 1)/s.passes(), 1), s.batch)
}

// passes estimates how much more a step costs than one of a short window. Unless it is evaluated in rows, each may take a pass over
// all its samples.
func (s *summary) passes() int {
	if s.program.InRows() {
		return max(int(s.leaf.Reach/plateauReach), 1)
	}
	return max(int(s.leaf.Reach/longReach), 1)
}
