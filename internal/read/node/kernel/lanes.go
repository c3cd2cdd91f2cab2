package kernel

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// lanes evaluates a window function on all the lanes of a strip at once.
//
// Lanes can differ in which rows they have: one was born later, missed a scrape, or has not got the newest yet. So a pass takes
// one lane as its leader, and evaluates all as if they had the leader's rows. That is right for a lane at every step whose window
// has no row in which the two differ. Further passes redo the other steps, for those lanes only. Each has fewer lanes than the
// one that called for it, since a leader never differs from itself.
type lanes struct {
	in     *store.StripReader
	window *window
	reach  int64

	whole, again pass // the first pass, which a source's strips mostly share, and the latest of the others
	redos        []redo
	overflows    lane.Mask // the lanes in which some pass has met a sum that is not finite
	cancelled    lane.Mask // likewise one that has cancelled, and must be added up in order

	// Scratch.
	redone, firsts, between []lane.Row
	rowOf                   []int32
	drops                   []drop
	extremes                []lane.Row
	sums                    []rowSums
}

// redo says that some lanes are still wrong at the steps in [lo, hi).
type redo struct {
	lo, hi int
	mask   lane.Mask
}

// pass is what follows from the times of a leader's samples.
type pass struct {
	frame            // its grid, times and windows
	valid    bool    // for the reader's times, as long as they stay the same
	from, to int32   // the samples are in the rows [from, to)
	rowOf    []int32 // the row of each, unless they have them all
	own      []int64 // holds the times in that case

	// The rows to pick for each step. A step with too few samples is in empty, and has any rows that keep the lists in order.
	firsts, lasts []int32
	empty         []int32
	windows       []rowWindow
}

// row returns the reader's row of the leader's sample i.
func (ps *pass) row(i int32) int32 {
	if len(ps.rowOf) == 0 {
		return ps.from + i
	}
	return ps.rowOf[i]
}

// sampleFrom returns the leader's first sample in or after a row.
func (ps *pass) sampleFrom(row int32) int32 {
	if len(ps.rowOf) == 0 {
		return min(max(row-ps.from, 0), int32(len(ps.t)))
	}
	i, _ := slices.BinarySearch(ps.rowOf, row)
	return int32(i)
}

// eval writes the values on g of the strip that is open in a reader.
func (e *lanes) eval(out []lane.Row, in *store.StripReader, p *Program, g leaf.Grid) error {
	e.in = in
	e.window = &p.window
	e.reach = p.reach
	e.overflows = 0
	e.cancelled = 0
	e.redos = e.redos[:0]
	if err := e.run(out, &e.whole, g, redo{0, g.N, in.Mask}); err != nil {
		return err
	}
	for i := 0; i < len(e.redos); i++ {
		job := e.redos[i]
		e.redone = resize(e.redone, job.hi-job.lo)
		e.again.valid = false
		if err := e.run(e.redone, &e.again, g, job); err != nil {
			return err
		}
		lane.Copy(out[job.lo:], e.redone, job.mask)
	}
	return nil
}

// overflowed returns the lanes whose results may owe to an overflow. Those depend on the order of operations, so Prometheus'
// function has to give them.
func (e *lanes) overflowed(out []lane.Row) (m lane.Mask) {
	for l := range e.overflows.All() {
		if slices.ContainsFunc(out, func(row lane.Row) bool { return row[l]*0 != 0 && !partial.IsAbsent(row[l]) }) {
			m |= lane.Only(l)
		}
	}
	return m
}

// run is one pass, over some steps of g. It lists what it leaves wrong.
func (e *lanes) run(out []lane.Row, ps *pass, g leaf.Grid, job redo) error {
	steps := g.Slice(job.lo, job.hi)
	from, to := e.in.Between(steps.Start-e.reach+1, steps.End())
	some, all := e.lacking(from, to, job.mask)
	leader := cmp.Or(job.mask&^some, job.mask&^all, job.mask).First()
	if some != 0 && all != job.mask && job.mask.Len() > 1 {
		e.listRedos(g, job, from, to, leader)
	}
	e.rowOf = e.rowOf[:0]
	if some.Has(leader) {
		from, to = e.rowsOf(leader, from, to)
	}
	if from == to {
		fillAbsent(out)
		return nil
	}

	same := ps.valid && ps.grid == steps && ps.from == from && ps.to == to && slices.Equal(ps.rowOf, e.rowOf)
	if !same {
		e.cut(ps, steps, from, to)
	}
	if err := e.window.ofRows.values(e, ps, out, job.mask); err != nil {
		return err
	}
	for _, step := range ps.empty {
		out[step] = absentRow
	}
	return nil
}

// marked returns those of the rows [from, to) that a lane may lack.
func (e *lanes) marked(from, to int32) (int32, int32) {
	to = min(to, e.in.MarkedTo)
	return min(max(from, e.in.MarkedFrom), to), to
}

// lacking returns the lanes of m that lack some of the rows [from, to), and those that lack all.
func (e *lanes) lacking(from, to int32, m lane.Mask) (some, all lane.Mask) {
	first, end := e.marked(from, to)
	if end-first == to-from {
		all = m
	}
	for _, lacks := range e.in.Absent[first:end] {
		some |= lacks
		all &= lacks
	}
	return some & m, all
}

// rowsOf narrows the rows [from, to) to those from a lane's first sample to its last. If it lacks any of those, it lists the rest in e.rowOf.
func (e *lanes) rowsOf(l int, from, to int32) (int32, int32) {
	absent := e.in.Absent
	for from < to && absent[from].Has(l) {
		from++
	}
	for from < to && absent[to-1].Has(l) {
		to--
	}
	first, end := e.marked(from, to)
	if !slices.ContainsFunc(absent[first:end], func(lacks lane.Mask) bool { return lacks.Has(l) }) {
		return from, to
	}
	rows := resize(e.rowOf, int(to-from))
	n := 0
	for k, lacks := range absent[from:to] {
		rows[n] = from + int32(k)
		n += int(^lacks >> l & 1)
	}
	e.rowOf = rows[:n]
	return from, to
}

// listRedos lists the steps of a job whose windows hold one of the rows [from, to) in which a lane differs from the leader.
func (e *lanes) listRedos(g leaf.Grid, job redo, from, to int32, leader int) {
	differs := func(row int32) lane.Mask {
		lacks := e.in.Absent[row]
		if lacks.Has(leader) {
			lacks = ^lacks
		}
		return lacks & job.mask
	}
	first := len(e.redos)
	from, to = e.marked(from, to)
	for row := from; row < to; row++ {
		mask := differs(row)
		if mask == 0 {
			continue
		}
		mint, maxt := e.in.T[row], e.in.T[row]
		for ; row+1 < to && differs(row+1) != 0; row++ {
			mask |= differs(row + 1)
			mint = min(mint, e.in.T[row+1])
			maxt = max(maxt, e.in.T[row+1])
		}
		lo := max(g.Search(mint), job.lo)
		hi := min(g.Search(maxt+e.reach), job.hi)
		if lo < hi {
			e.redos = append(e.redos, redo{lo, hi, mask})
		}
	}
	e.redos = e.redos[:first+len(joinRedos(e.redos[first:]))]
}

// joinRedos merges those that share a step, in place.
func joinRedos(redos []redo) []redo {
	slices.SortFunc(redos, func(a, b redo) int { return a.lo - b.lo })
	joined := redos[:0]
	for _, next := range redos {
		if n := len(joined); n > 0 && next.lo < joined[n-1].hi {
			last := &joined[n-1]
			last.hi = max(last.hi, next.hi)
			last.mask |= next.mask
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// cut finds the windows of g among the leader's samples, which are e.rowOf or else all the rows [from, to).
func (e *lanes) cut(ps *pass, g leaf.Grid, from, to int32) {
	ps.valid = true
	ps.grid = g
	ps.reach = e.reach
	ps.from = from
	ps.to = to
	ps.rowOf = append(ps.rowOf[:0], e.rowOf...)
	ps.t = e.in.T[from:to]
	if len(ps.rowOf) > 0 {
		ps.own = resize(ps.own, len(ps.rowOf))
		for i, row := range ps.rowOf {
			ps.own[i] = e.in.T[row]
		}
		ps.t = ps.own
	}

	ps.firsts = ps.firsts[:0]
	ps.lasts = ps.lasts[:0]
	ps.empty = ps.empty[:0]
	e.window.ofRows.cut(ps)
}

// rowsAt sets rows[i] to the reader's row of the leader's sample cuts[i]+shift, or of the nearest that there is.
func (ps *pass) rowsAt(rows, cuts []int32, shift int32) []int32 {
	rows = resize(rows, len(cuts))
	last := int32(len(ps.t) - 1)
	// The cuts rise, so only some at either end can be out of range.
	lo, hi := 0, len(cuts)
	for ; lo < hi && cuts[lo]+shift < 0; lo++ {
		rows[lo] = ps.row(0)
	}
	for ; lo < hi && cuts[hi-1]+shift > last; hi-- {
		rows[hi-1] = ps.row(last)
	}
	within := rows[lo:hi]
	cuts = cuts[lo:hi][:len(within)]
	if len(ps.rowOf) > 0 {
		for i, cut := range cuts {
			within[i] = ps.rowOf[cut+shift]
		}
		return rows
	}
	shift += ps.from
	for i, cut := range cuts {
		within[i] = cut + shift
	}
	return rows
}

// absentRow is a constant.
var absentRow = rowOf(partial.Absent())

func rowOf(x float64) (row lane.Row) {
	for l := range row {
		row[l] = x
	}
	return row
}

func fillAbsent(rows []lane.Row) {
	for i := range rows {
		rows[i] = absentRow
	}
}
