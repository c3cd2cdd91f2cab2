package summary

import (
	"cmp"
	"errors"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// run computes a stretch of a part's stored steps from samples, for a backfill or a repair. It selects the series from the
// store, since the dead are no members, and takes each up to the watermark that it had when the run began. So it needs no
// lock, and upkeep may meanwhile add what lies past those watermarks.
type run struct {
	span
	part    *part
	births  uint32 // series born after this are laggards from their first sample on
	floor   int64  // that the part had absorbed
	members []member
	through map[int32]int64 // of the laggards, by number
	// table has the groups of the members first, by their numbers in the part. If closed, it takes no others.
	table    *partial.Table
	closed   bool
	series   int   // that it has taken
	groups   int   // that the part had, at least 1
	expected int64 // bytes of its table; only for a backfill
	err      error
}

// member is a series by its number, and its row in the table of a run.
type member struct{ number, row int32 }

// newRunLocked begins a run over some of the part's groups, or all if that is nil. The part must be sealed up to its end.
func (p *part) newRunLocked(stretch span, groups []int32) *run {
	s := p.summary
	r := &run{span: stretch, part: p, births: p.births, floor: p.floor, through: map[int32]int64{}, closed: groups != nil, groups: max(len(p.groups), 1)}
	r.table = partial.New(s.leaf, s.steps(stretch.from, stretch.to))
	rows := make([]int32, len(p.groups)) // plus one
	for _, g := range groups {
		rows[g] = int32(r.table.Group(p.groups[g].labels)) + 1
	}
	if !r.closed {
		r.members = make([]member, 0, p.members.len())
	}
	for i := range int32(p.members.len()) {
		g := p.members.groups.at(i)
		if rows[g] == 0 && !r.closed {
			rows[g] = int32(r.table.Group(p.groups[g].labels)) + 1
		}
		if rows[g] > 0 {
			r.members = append(r.members, member{p.members.numbers.at(i), rows[g] - 1})
		}
	}
	for _, l := range p.laggards {
		if l.through < stretch.to {
			r.through[p.members.numbers.at(l.member)] = l.through
		}
	}
	return r
}

// bytes estimates the memory that the run takes until its panes are packed.
func (r *run) bytes() int64 {
	const copied = unsafe.Sizeof(member{}) + unsafe.Sizeof(taker{})
	return r.expected + int64(len(r.members)*int(copied))
}

func (r *run) wanted() bool { return r.err == nil && !r.part.summary.gone.Load() }

// slabs packs the result, with the rows of the table for groups. Unless to is nil, it spills the old panes.
func (r *run) slabs(to *spillFile, between func()) (slabs []*slab) {
	const few = 64
	s, all := r.part.summary, r.table.Grid()
	for t := all.Start; all.N > 0 && t <= all.End(); {
		pane := r.part.paneOf(t)
		b := s.newSlab(pane)
		for row := range r.table.Len() {
			b.Add(r.table, row)
			b.next(int32(row))
			if row%few == few-1 {
				between()
			}
		}
		if to != nil {
			to = s.spillFileFor(pane)
		}
		slabs, t = append(slabs, b.finish(to)), pane.At(paneSteps)
	}
	return slabs
}

// taker is a member of a run. next is the one before it that is the same series, plus one.
type taker struct{ run, row, next int32 }

// pass computes runs of one expression, step and phase on one feed, and evaluates each series once for all of them.
type pass struct {
	runs   []*run
	sc     *scratch
	grid   leaf.Grid
	family *family // of the runs' summaries
	places map[*summary]int32
	last   []int32 // by number: its last taker, plus one
	takers []taker
	// classes has the needs of some classes of dead series, which the store tells apart by the labels that the runs use.
	classes map[uint32][]need
	// unlabelled says that live series come without their labels, since nearly all are members.
	unlabelled bool

	// These are for one batch. The needs of series i end at ends[i].
	series []store.Series
	needs  []need
	ends   []int
	known  []numbered
	view   partial.Steps
}

// need is the steps that one run wants of a series.
type need struct {
	run     *run
	row     int32
	through int64
}

// compute fills some runs, or sets their errors. It calls between often, and stops if that returns false.
func compute(runs []*run, matchers []*labels.Matcher, sc *scratch, between func() bool) {
	ps := newPass(runs, sc)
	p := runs[0].part
	if ps.grid.N == 0 {
		return
	}
	selection := p.store().Selection(matchers, ps.grid.Start-p.summary.leaf.Reach+1, ps.grid.End()).ForOneRead(labelsFor(runs))
	ps.unlabelled = !slices.ContainsFunc(runs, func(r *run) bool { return r.part.summary.needsLabels })
	if ps.unlabelled {
		selection.LiveAs(p.summary.name)
	}
	var batch []store.Series
	for {
		var err error
		if batch, err = selection.NextWith(batch[:0], batchSize, sc.whileWanted(between)); err == nil && len(batch) > 0 {
			err = ps.add(batch, between)
		}
		if err != nil {
			for _, r := range runs {
				r.err = cmp.Or(r.err, err)
				if errors.Is(r.err, errSeriesTooLarge) {
					r.shorten()
				}
			}
		}
		if err != nil || len(batch) == 0 || !between() {
			return
		}
	}
}

func newPass(runs []*run, sc *scratch) *pass {
	ps := &pass{runs: runs, sc: sc, classes: map[uint32][]need{}, places: make(map[*summary]int32, len(runs))}
	all, total, top := span{forever, never}, 0, int32(-1)
	summaries := make([]*summary, len(runs))
	for i, r := range runs {
		all, total = span{min(all.from, r.from), max(all.to, r.to)}, total+len(r.members)
		summaries[i], ps.places[r.part.summary] = r.part.summary, int32(i)
		for _, m := range r.members {
			top = max(top, m.number)
		}
	}
	ps.grid, ps.family = summaries[0].steps(all.from, all.to), newFamily("", nil, summaries)
	ps.last = make([]int32, top+1)
	ps.takers = make([]taker, 0, total)
	for i, r := range runs {
		for _, m := range r.members {
			ps.takers = append(ps.takers, taker{int32(i), m.row, ps.last[m.number]})
			ps.last[m.number] = int32(len(ps.takers))
		}
		r.members = nil
	}
	return ps
}

// add evaluates those of a batch of selected series that any run needs.
func (ps *pass) add(batch []store.Series, between func() bool) error {
	p := ps.runs[0].part
	if !p.feed.follow() { // It must have seen their births.
		return errFeedLost
	}
	ps.series, ps.needs, ps.ends = ps.series[:0], ps.needs[:0], append(ps.ends[:0], 0)
	ps.known = p.feed.roster.entriesOf(ps.known, batch)
	for i, known := range ps.known {
		if s := &batch[i]; ps.unlabelled && s.Ref() != 0 && known.is(revenant) {
			with, found, err := p.feed.labelled(s.ID, ps.grid.Start-p.summary.leaf.Reach+1)
			if err != nil {
				return err
			} else if !found { // The floor has passed it.
				continue
			}
			*s = with
		}
		ps.findNeeds(batch[i], known)
		if len(ps.needs) > ps.ends[len(ps.series)] {
			ps.series, ps.ends = append(ps.series, batch[i]), append(ps.ends, len(ps.needs))
		}
	}
	var again []int // series that some run wants only a part of, and whose steps cannot be cut
	size := max(4*batchValues/ps.grid.N, 1)
	if minutes := int(p.summary.leaf.Reach / 60_000); minutes >= 30 { // Each value may take a pass over its whole window.
		size = max(size/minutes, 1)
	}
	for first := 0; first < len(ps.series); first += size {
		err := ps.sc.evalEach(p.summary, p.sketches, ps.series[first:min(first+size, len(ps.series))], ps.grid, func(i int, steps *partial.Steps) {
			if !ps.addSeries(first+i, steps) {
				again = append(again, first+i)
			}
		})
		if err != nil || !between() {
			return err
		}
	}
	for _, i := range again {
		for _, n := range ps.needs[ps.ends[i]:ps.ends[i+1]] {
			add := func(_ int, steps *partial.Steps) {
				steps.AnnotateFloats(p.summary.doubt)
				ps.addNeed(n, ps.series[i], steps)
			}
			if err := ps.sc.evalEach(p.summary, p.sketches, ps.series[i:i+1], ps.grid.Within(n.run.from, n.through), add); err != nil {
				return err
			}
		}
	}
	return nil
}

// numbered is a series' entry, with number -1 if it has none.
type numbered struct {
	entry
	number int32
}

// entriesOf returns the entries of some series, in out's memory.
func (r *roster) entriesOf(out []numbered, series []store.Series) []numbered {
	out = resize(out, len(series))
	r.mu.Lock()
	defer r.mu.Unlock()
	n, known := int32(-1), false
	for i := range series {
		n, known = r.findAfterLocked(n, series[i].ID)
		if known {
			out[i] = numbered{r.entries[n], n}
		} else {
			out[i] = numbered{number: -1}
		}
	}
	return out
}

// findNeeds appends the needs of one series.
func (ps *pass) findNeeds(s store.Series, e numbered) {
	first := len(ps.needs)
	if e.number >= 0 && int(e.number) < len(ps.last) {
		for i := ps.last[e.number]; i > 0; i = ps.takers[i-1].next {
			t := ps.takers[i-1]
			n := need{run: ps.runs[t.run], row: t.row, through: ps.runs[t.run].to}
			if through, lags := n.run.through[e.number]; lags {
				n.through = through
			}
			ps.needs = append(ps.needs, n)
		}
	}
	if s.Ref() != 0 && !e.is(revenant) {
		return // It is a member of all that select it, or too new for them.
	}
	byClass := e.number < 0 && s.Class() != 0
	if needs, known := ps.classes[s.Class()]; known && byClass {
		ps.needs = append(ps.needs, needs...)
		return
	}
	members := len(ps.needs)
	lset := ps.sc.store.Labels(s)
	ps.family.selecting(lset, func(sum *summary) {
		r := ps.runs[ps.places[sum]]
		if e.born > r.births || slices.ContainsFunc(ps.needs[first:members], func(n need) bool { return n.run == r }) {
			return
		}
		if row, ok := r.rowOf(lset, ps.sc); ok {
			ps.needs = append(ps.needs, need{run: r, row: int32(row), through: r.to})
		}
	})
	if byClass {
		if len(ps.classes) == maxClasses {
			clear(ps.classes)
		}
		ps.classes[s.Class()] = slices.Clone(ps.needs[first:])
	}
}

const maxClasses = 4096

// rowOf returns the row of a series that is no member, or false if the run does not take its group.
func (r *run) rowOf(lset labels.Labels, sc *scratch) (int, bool) {
	s := r.part.summary
	s.kind.Note(partial.KindOf(lset))
	row, known := r.table.Find(sc.borrowGroup(s.leaf, lset))
	if known || r.closed {
		return row, known
	}
	return r.table.Group(s.leaf.GroupLabels(lset)), true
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

// addSeries adds one series to all the runs that need it, and reports whether it could.
func (ps *pass) addSeries(i int, steps *partial.Steps) bool {
	needs := ps.needs[ps.ends[i]:ps.ends[i+1]]
	lags := func(n need) bool { return n.through < n.run.to }
	if !steps.Plain() && slices.ContainsFunc(needs, lags) {
		return false
	}
	doubt := ps.runs[0].part.summary.doubt
	steps.AnnotateFloats(doubt)
	for _, n := range needs {
		if !lags(n) {
			ps.addNeed(n, ps.series[i], steps)
		} else if g := steps.Grid.Within(never, n.through); g.N > 0 {
			ps.view.Resize(g)
			copy(ps.view.V, steps.V)
			ps.view.AnnotateFloats(doubt)
			ps.addNeed(n, ps.series[i], &ps.view)
		}
	}
	return true
}

func (ps *pass) addNeed(n need, s store.Series, steps *partial.Steps) {
	if n.run.err != nil {
		return
	}
	n.run.series++
	n.run.table.Add(int(n.row), ps.sc.store.Labels(s), steps)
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
