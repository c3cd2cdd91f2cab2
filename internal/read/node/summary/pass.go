package summary

import (
	"cmp"
	"errors"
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

// pass computes runs of one expression, step and phase on one feed, and evaluates each series once for all of them.
type pass struct {
	runs    []*run
	part    *part // that of the first run, which evaluates for all
	sc      *scratch
	grid    leaf.Grid
	between func() error
}

// compute fills some runs, or sets their errors. It calls between often, and stops if that returns false.
func compute(runs []*run, matchers []*labels.Matcher, sc *scratch, between func() bool) {
	all := span{forever, never}
	for _, r := range runs {
		r.addGroups()
		all = span{min(all.from, r.from), max(all.to, r.to)}
	}
	p := runs[0].part
	ps := pass{runs: runs, part: p, sc: sc, grid: p.summary.steps(all.from, all.to), between: sc.whileWanted(between)}
	if ps.grid.N == 0 {
		return
	}
	err := ps.addMembers()
	if err == nil {
		err = ps.addRetired(matchers)
	}
	for i := 0; err != nil && i < len(runs); i++ {
		r := runs[i]
		r.err = cmp.Or(r.err, err)
		if errors.Is(r.err, errSeriesTooLarge) {
			r.shorten()
		}
	}
}

// oldestMark returns a point at which or after which the members of every run were live.
func (ps *pass) oldestMark() store.Mark {
	return slices.MinFunc(ps.runs, func(a, b *run) int { return a.mark.Compare(b.mark) }).mark
}

// taker is a member of a run.
type taker struct {
	run    *run
	member *members.Member
}

// addMembers evaluates the strips that any run has. It goes through the runs' lists side by side, since all are in one order.
func (ps *pass) addMembers() error {
	var (
		strips []store.Strip
		takers []taker
		ends   []int // the takers of strip i are those from ends[i] to ends[i+1]
	)
	sc, doubt := ps.sc, ps.part.summary.doubt
	var v memo.Visitor
	v.Rows = func(i int, rows *partial.Rows) {
		rows.Note = cmp.Or(rows.Note, doubt)
		for _, t := range takers[ends[i]:ends[i+1]] {
			ms, lanes := &t.run.members, t.member.Lanes&rows.Mask
			for rest := lanes; rest != 0; rest &= rest - 1 { // With All, a profile-guided build allocates here.
				l := rest.First()
				sc.rows[l] = t.run.rows[ms.GroupOf(t.member, l)]
			}
			t.run.addRows(&sc.rows, ms.SeriesOf(t.member), rows, lanes, t.member.Through, sc)
		}
	}
	v.Steps = func(i, l int, steps *partial.Steps) {
		steps.AnnotateFloats(doubt)
		for _, t := range takers[ends[i]:ends[i+1]] {
			if !t.member.Lanes.Has(l) {
				continue
			}
			ms, lset := &t.run.members, labels.EmptyLabels()
			if series := ms.SeriesOf(t.member); series != nil {
				lset = series[l]
			}
			t.run.addSteps(t.run.rows[ms.GroupOf(t.member, l)], lset, steps, t.member.Through, sc)
		}
	}
	left := slices.Clone(ps.runs)
	for most := ps.part.summary.stripsAtOnce(ps.grid); ; {
		left = slices.DeleteFunc(left, func(r *run) bool { return len(r.members.List) == 0 })
		strips, takers, ends = strips[:0], takers[:0], append(ends[:0], 0)
		for len(strips) < most {
			var strip store.Strip
			if strip, takers = takeStrip(left, takers); len(takers) == ends[len(strips)] {
				break
			}
			strips = append(strips, strip)
			ends = append(ends, len(takers))
		}
		if len(strips) == 0 {
			return nil
		}
		if err := cmp.Or(sc.evalStrips(ps.part, strips, ps.grid, ps.oldestMark, v), ps.between()); err != nil {
			return err
		}
	}
}

// takeStrip moves the members of the first strip that any run has left to takers.
func takeStrip(runs []*run, takers []taker) (store.Strip, []taker) {
	var strip store.Strip
	for _, r := range runs {
		if list := r.members.List; len(list) > 0 && (strip.ID == store.StripID{} || members.CompareStrips(list[0].Strip, strip.ID) < 0) {
			strip.ID = list[0].Strip
		}
	}
	for _, r := range runs {
		for list := &r.members.List; len(*list) > 0 && (*list)[0].Strip == strip.ID; *list = (*list)[1:] {
			strip.Mask |= (*list)[0].Lanes
			takers = append(takers, taker{r, &(*list)[0]})
		}
	}
	return strip, takers
}

// need says that a run takes a retired series.
type need struct {
	run *run
	row int32
}

// retiredPass is the part of a pass that takes the retired series.
type retiredPass struct {
	*pass
	selection *retiredSelection
	family    *family // of the runs' summaries
	bySummary map[*summary]*run
	// classes has the needs of some classes of series, which the store tells apart by the labels that the runs use.
	classes map[uint32][]need

	// These are for one batch.
	series   []store.Series
	needs    [][]need  // parallel to series
	portions []portion // for one strip
}

// maxClasses bounds retiredPass.classes.
const maxClasses = 4096

// addRetired selects the series that were retired at any run's mark, and evaluates those that a run needs.
func (ps *pass) addRetired(matchers []*labels.Matcher) error {
	rp := retiredPass{pass: ps, bySummary: map[*summary]*run{}, classes: map[uint32][]need{}}
	summaries := make([]*summary, len(ps.runs))
	for i, r := range ps.runs {
		summaries[i] = r.part.summary
		rp.bySummary[r.part.summary] = r
	}
	rp.family = newFamily("", nil, summaries)
	s := ps.part.summary
	in := span{ps.grid.Start - s.leaf.Reach + 1, ps.grid.End()}
	rp.selection = ps.part.feed.newRetiredSelection(ps.oldestMark(), matchers, in, labelsFor(ps.runs))
	var batch []store.Series
	for {
		var err error
		if batch, err = rp.selection.next(batch, ps.between); err != nil || len(batch) == 0 {
			return err
		}
		for some := range slices.Chunk(batch, s.stripsAtOnce(ps.grid)*lane.Count) {
			if err := cmp.Or(rp.add(some), ps.between()); err != nil {
				return err
			}
		}
	}
}

func (rp *retiredPass) add(batch []store.Series) error {
	rp.series = rp.series[:0]
	rp.needs = rp.needs[:0]
	for i := range batch {
		if needs := rp.needsOf(&batch[i]); len(needs) > 0 {
			rp.series = append(rp.series, batch[i])
			rp.needs = append(rp.needs, needs)
		}
	}
	return rp.sc.evalSeries(rp.part, rp.series, rp.grid, kernel.Visitor{Rows: rp.addRows, Steps: rp.addSteps})
}

func (rp *retiredPass) addSteps(i int, steps *partial.Steps) {
	steps.AnnotateFloats(rp.part.summary.doubt)
	for _, n := range rp.needs[i] {
		n.run.addSteps(n.row, rp.series[i].Labels(), steps, n.run.watermarkOf(rp.series[i].ID), rp.sc)
	}
}

// addRows adds the lanes that go to one run together, unless they lag.
func (rp *retiredPass) addRows(places *[lane.Count]int32, rows *partial.Rows) {
	sc := rp.sc
	rows.Note = cmp.Or(rows.Note, rp.part.summary.doubt)
	series := sc.labelsOf(rp.series, places, rows.Mask)
	rp.portions = rp.portions[:0]
	for l := range rows.Mask.All() {
		for k, n := range rp.needs[places[l]] {
			p := rp.portionOf(n.run, n.run.watermarkOf(rp.series[places[l]].ID), k)
			p.lanes |= lane.Only(l)
			p.rows[l] = n.row
		}
	}
	for i := range rp.portions {
		p := &rp.portions[i]
		p.run.addRows(&p.rows, series, rows, p.lanes, p.through, sc)
	}
}

// portion is the lanes of a strip that one run takes up to one watermark.
type portion struct {
	run     *run
	through int64
	lanes   lane.Mask
	rows    [lane.Count]int32
}

// portionOf finds or adds a portion. It is mostly the one at the place guessed.
func (rp *retiredPass) portionOf(r *run, through int64, guess int) *portion {
	for k := range rp.portions {
		if p := &rp.portions[(guess+k)%len(rp.portions)]; p.run == r && p.through == through {
			return p
		}
	}
	rp.portions = append(rp.portions, portion{run: r, through: through})
	return &rp.portions[len(rp.portions)-1]
}

func (rp *retiredPass) needsOf(s *store.Series) []need {
	needs, known := rp.classes[s.Class()]
	if !known {
		rp.family.selecting(s.Labels(), func(sum *summary) {
			r := rp.bySummary[sum]
			if row, ok := r.rowOf(s.Labels(), rp.sc); ok {
				needs = append(needs, need{r, int32(row)})
			}
		})
		if len(rp.classes) == maxClasses {
			clear(rp.classes)
		}
		if s.Class() != 0 {
			rp.classes[s.Class()] = needs
		}
	}
	if rp.selection.hasChanged(s.ID) {
		return slices.DeleteFunc(slices.Clone(needs), func(n need) bool { return !rp.selection.retiredAt(n.run.mark, s.ID) })
	}
	return needs
}

// labelsFor returns the names of the labels that some runs select or group by, or nil for all.
func labelsFor(runs []*run) []string {
	names := []string{}
	for _, r := range runs {
		s := r.part.summary
		if s.groupNames() == nil {
			return nil
		}
		names = append(names, s.groupNames()...)
		for _, m := range s.leaf.Matchers {
			names = append(names, m.Name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// commonMatchers returns those that all the runs' selectors have.
func commonMatchers(runs []*run) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(runs[0].part.summary.leaf.Matchers), func(m *labels.Matcher) bool {
		return slices.ContainsFunc(runs, func(r *run) bool { return !hasMatcher(r.part.summary.leaf.Matchers, m) })
	})
}

func hasMatcher(ms []*labels.Matcher, m *labels.Matcher) bool {
	return slices.ContainsFunc(ms, func(o *labels.Matcher) bool { return o.Name == m.Name && o.Type == m.Type && o.Value == m.Value })
}
