package partial

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/wire"
)

// ErrWindow means that Pieces which rely on a Window have what it cannot hold, such as a histogram. Read again without Kept.
var ErrWindow = errors.New("a window cannot hold this result")

// A directory is given up once it has grown by half, and by crowdedLinks.
const crowdedLinks = 64

// Keep makes r take Pieces, which were asked for with old's Kept, and returns r. old may be nil.
func (r *Replies) Keep(old *Window) *Replies {
	r.keeps = true
	if old.Serves(r.head.grid) {
		r.old = old
	}
	return r
}

// AddPieces keeps the pieces of one reply, and returns their memory.
func (r *Replies) AddPieces(pieces []Piece) (bytes int) {
	for _, p := range pieces {
		bytes += len(p.Known) + len(p.Table)
	}
	r.pieces = append(r.pieces, pieces...)
	r.bytes = r.bytes + bytes
	return bytes
}

// finishPieces returns a result that is a Window, or else makes r as if it had been given the tables.
func (r *Replies) finishPieces(charge func(bytes int) error) (res Result, done bool, err error) {
	w := &Window{Grid: r.head.grid, dir: &directory{leaf: r.head.leaf}, withRests: r.head.hasRests(), traits: new(atomic.Uint32)}
	w.patched = slices.ContainsFunc(r.pieces, func(p Piece) bool { return p.Patch.From > w.Grid.Start })
	if w.patched && r.old == nil {
		return res, true, errMalformed
	} else if w.patched {
		w.dir = r.old.dir
	}
	f := finisher{leaf: r.head.leaf, grid: w.Grid}
	if err = w.renew(r, &f, charge); err == nil {
		f.Window = w
		res, err = f.conclude(&r.head)
	}
	if w.patched || !errors.Is(err, ErrWindow) {
		return res, true, err
	}
	for _, p := range r.pieces {
		if len(p.Table) == 0 {
			continue
		}
		bytes, err := r.Add(p.Table)
		if err == nil {
			err = charge(bytes - len(p.Table))
		}
		if err != nil {
			return res, true, err
		}
	}
	return res, false, nil
}

// renew fills w from r's pieces, and tells f of their notes.
func (w *Window) renew(r *Replies, f *finisher, charge func(bytes int) error) error {
	d := w.dir
	d.mu.Lock()
	defer d.mu.Unlock()
	jobs, work := make([]renewal, len(r.pieces)), 0
	for i := range jobs {
		j := &jobs[i]
		if err := j.begin(w, r, &r.pieces[i]); err != nil {
			return err
		}
		// Before the memory is taken. Each of the groups that come by name may be new.
		if err := charge(j.named*groupBytes + 8*j.op.width*((w.Grid.N-j.first)*(len(j.roster.rows.Hashes)+j.named)+j.first*j.named)); err != nil {
			return err
		}
		work += 4*len(j.Known) + 200*j.named + j.table.left()
	}
	fan.Each(len(jobs), work/max(len(jobs), 1), func(lo, hi int) {
		for i := lo; i < hi; i++ {
			jobs[i].err = jobs[i].run()
		}
	})
	for i := range jobs { // Even after an error, since other windows go on with the directory.
		if !d.linkLocked(jobs[i].number, jobs[i].fresh) {
			jobs[i].err = ErrWindow
		}
	}
	for i := range jobs {
		j := &jobs[i]
		if j.err != nil {
			return j.err
		}
		if err := f.notes(j.notes); err != nil {
			return err
		}
		for _, step := range j.out.steps {
			w.bytes += capBytes(step)
		}
		w.bytes += capBytes(j.out.lateOf) + len(j.out.late)*(32+8*j.op.width*j.first)
	}
	if !w.patched {
		d.firstLinks = len(d.links)
	}
	w.groups, w.bytes, w.crowded = len(d.labels), w.bytes+d.bytesLocked(), len(d.links) > d.firstLinks*3/2+crowdedLinks
	return w.checkCollisionsLocked()
}

func (d *directory) bytesLocked() int {
	n := d.groups.Bytes() + capBytes(d.labels) + capBytes(d.first) + capBytes(d.links) + d.labelBytes
	for _, r := range d.rosters {
		n += r.rows.Bytes()
	}
	return n
}

// linkLocked enters the rows that a roster has gained, and copies those of their labels that it lacks. It returns false if one has the
// hash of another group.
func (d *directory) linkLocked(number int, fresh []labels.Labels) (ok bool) {
	r, before := d.rosters[number], len(d.labels)
	d.groups.Reserve(len(fresh))
	ok = true
	for i, hash := range r.rows.Hashes[r.linked:] {
		g, isNew := d.groups.Add(hash)
		switch {
		case isNew:
			d.labels, d.first, d.labelBytes = append(d.labels, fresh[i]), append(d.first, 0), d.labelBytes+int(fresh[i].ByteSize())
		case !labels.Equal(d.labels[g], fresh[i]):
			ok = false
			continue
		case d.leaf.Op == leaf.None && d.links[d.first[g]-1].next == 0:
			d.repeated = append(d.repeated, int32(g))
		}
		d.links = append(d.links, link{int32(number), int32(r.linked + i), d.first[g]})
		d.first[g] = int32(len(d.links))
	}
	r.linked = len(r.rows.Hashes)
	wire.PackLabels(len(d.labels)-before, func(i int) *labels.Labels { return &d.labels[before+i] })
	return ok
}

// checkCollisionsLocked looks for series of different pieces that have the same labels, and a value at the same step.
func (w *Window) checkCollisionsLocked() error {
	d, seen, more := w.dir, make([]float64, w.Grid.N), make([]float64, w.Grid.N)
	for _, g := range d.repeated {
		fill(seen, Absent())
		for next := d.first[g]; next != 0; next = d.links[next-1].next {
			if !w.gather(d.links[next-1], 1, more) {
				continue
			}
			for j := range more {
				if !IsAbsent(seen[j]) && !IsAbsent(more[j]) {
					return ErrSameLabelset
				}
			}
			overlay(seen, more)
		}
	}
	return nil
}

// A renewal applies one Piece. Several run at once, under the directory's lock. Each changes only its own roster.
type renewal struct {
	*Piece
	dir    *directory
	roster *roster
	number int // of the roster
	op     rowOp
	first  int   // the step at Patch.From
	time   int64 // of the grid's start, in steps

	table decoder // at its groups
	named int     // how many those are
	texts []string

	out   *keptPiece
	fresh []labels.Labels // of the rows that it has added; they point into the table
	notes notes           // with no steps
	err   error
}

func (j *renewal) begin(w *Window, r *Replies, p *Piece) error {
	d := w.dir
	*j = renewal{Piece: p, dir: d, op: rowOpOf(d.leaf.Op), first: w.Grid.Search(p.Patch.From), time: w.Grid.Start / stepOf(w.Grid)}
	j.number = slices.IndexFunc(d.rosters, func(r *roster) bool { return r.id == p.ID })
	if j.number < 0 {
		j.number = len(d.rosters)
		d.rosters = append(d.rosters, &roster{id: p.ID})
	}
	w.pieces = append(w.pieces, make([]*keptPiece, len(d.rosters)-len(w.pieces))...)
	if w.pieces[j.number] != nil {
		return errMalformed
	}
	j.roster = d.rosters[j.number]
	j.out = &keptPiece{id: p.ID, steps: make([][]float64, w.Grid.N)}
	w.pieces[j.number] = j.out
	if j.first > 0 && !j.inherit(r.old, w.Grid) {
		return errMalformed
	}
	if len(p.Table) == 0 {
		return nil
	}
	var err error
	if p.Table, err = unsqueezed(p.Table); err != nil {
		return err
	}
	j.table = decoder{b: p.Table}
	grid, texts, err := r.head.readHeader(&j.table)
	if err == nil && (grid.N != w.Grid.N || align(w.Grid, grid) != identity(grid.N)) {
		err = errMalformed
	}
	j.texts, j.named = texts, j.table.upTo(j.table.left()/2)
	return err
}

// inherit takes the steps before the patch from old, and reports whether it has them.
func (j *renewal) inherit(old *Window, g leaf.Grid) bool {
	skip := old.Grid.Search(g.Start)
	if j.number >= len(old.pieces) || old.pieces[j.number] == nil || skip+j.first > old.Grid.N {
		return false
	}
	from := old.pieces[j.number]
	copy(j.out.steps, from.steps[skip:][:j.first])
	for _, l := range from.late {
		if len(l.v) > skip*j.op.width && !j.Patch.Groups.Has(j.roster.rows.Hashes[l.row]) {
			j.out.late = append(j.out.late, lateRow{l.row, l.v[skip*j.op.width : min(len(l.v), (skip+j.first)*j.op.width)]})
		}
	}
	return true
}

func (j *renewal) run() error {
	rows, err := j.numberNamed()
	if err != nil {
		return err
	}
	out, n := j.out, len(j.roster.rows.Hashes)
	for i := j.first; i < len(out.steps); i++ {
		out.steps[i] = newStep(n*j.op.width, j.time+int64(i))
	}
	for _, hash := range j.Patch.Groups {
		if row := j.roster.rows.Find(hash); row >= 0 && j.first > 0 {
			out.late = append(out.late, lateRow{int32(row), slices.Repeat([]float64{Absent()}, j.first*j.op.width)})
		}
	}
	if len(out.late) > 0 {
		out.lateOf = make([]int32, n)
	}
	for i, l := range out.late {
		out.lateOf[l.row] = int32(i + 1)
	}
	if err := j.readNamed(rows); err != nil {
		return err
	}
	return j.readKnown()
}

// newStep returns the numbers of the nth step since 1970, all absent. Large arrays begin on a page, and a row's steps would then
// compete for one set of a cache. So each is moved by some cache lines.
func newStep(numbers int, nth int64) []float64 {
	skip := 0
	if numbers >= 2048 {
		skip = int(nth&63) * 8
	}
	step := make([]float64, skip+numbers)[skip:]
	fill(step, Absent())
	return step
}

// numberNamed returns the row of each group in the table. Every group comes by name before it comes by hash, so this is where two
// with the same hash are found out.
func (j *renewal) numberNamed() ([]int32, error) {
	rows, d := make([]int32, j.named), j.table
	j.roster.rows.Reserve(max(j.named-len(j.roster.rows.Hashes), 0))
	for i := range rows {
		lset, ok := borrowLabels(d.bytes())
		d.bytes()
		if !ok {
			return nil, errMalformed
		}
		hash := lset.Hash()
		if g := j.dir.groups.Find(hash); g >= 0 && !labels.Equal(j.dir.labels[g], lset) {
			return nil, ErrWindow
		}
		row, isNew := j.roster.rows.Add(hash)
		rows[i] = int32(row)
		if isNew {
			j.fresh = append(j.fresh, lset)
		} else if row >= j.roster.linked && !labels.Equal(j.fresh[row-j.roster.linked], lset) {
			return nil, ErrWindow
		}
	}
	if d.failed || d.left() > 0 {
		return nil, errMalformed
	}
	return rows, nil
}

func (j *renewal) readNamed(rows []int32) error {
	c, w, steps := scratchCells.Get().(*cells), j.op.width, j.out.steps
	defer c.release()
	for _, row := range rows {
		j.table.bytes()
		c.reset()
		if !c.read(j.table.bytes(), j.dir.leaf.Op, j.texts, len(steps), 0, len(steps)) {
			return errMalformed
		}
		if c.hasObjects() {
			return ErrWindow
		}
		for _, n := range c.notes {
			j.notes.add(n.text, 0, 0)
		}
		var late []float64
		if j.first > 0 && j.Patch.Groups.Has(j.roster.rows.Hashes[row]) {
			late = j.out.late[j.out.lateOf[row]-1].v
		}
		for step, v := c.rows.lo, c.rows.v; len(v) > 0; step, v = step+1, v[w:] {
			switch {
			case IsAbsent(v[0]):
			case step >= j.first:
				j.put(steps[step][int(row)*w:][:w], v)
			case late != nil:
				j.put(late[step*w:][:w], v)
			}
		}
	}
	return nil
}

// put merges the row with which src begins. A group comes twice if several of a node's cores worked on the piece.
func (j *renewal) put(row, src []float64) {
	switch {
	case IsAbsent(row[0]):
		for i := range row {
			row[i] = src[i]
		}
	case j.dir.leaf.Op == leaf.None:
		j.notes.add(noteCollision, 0, 0)
	default:
		j.op.merge(row, src[:len(row)])
	}
}

func (j *renewal) readKnown() error {
	if len(j.Known) == 0 {
		return nil
	}
	d, w := decoder{b: j.Known}, j.op.width
	for range d.count() {
		j.notes.add(string(d.bytes()), 0, 0)
	}
	var (
		rows   [blockGroups]int
		values [blockGroups * maxRowWidth]float64
	)
	for row := -1; d.left() > 0; {
		hashes := d.take(8 * d.upTo(blockGroups))
		n := len(hashes) / 8
		for i := range n {
			// Groups come in much the same order each time.
			if hash, all := binary.LittleEndian.Uint64(hashes[8*i:]), j.roster.rows.Hashes; row+1 < len(all) && all[row+1] == hash {
				row++
			} else {
				row = j.roster.rows.Find(hash)
				if row < 0 {
					return ErrWindow
				}
			}
			rows[i] = row
		}
		for _, step := range j.out.steps[j.first:] {
			absent := d.uvarint()
			for col := range w {
				d.column(n, 0, values[min(col, n*w):n*w], w)
			}
			for i, row := range rows[:n] {
				if absent>>i&1 == 0 {
					j.put(step[row*w:][:w], values[i*w:])
				}
			}
		}
	}
	if d.failed {
		return errMalformed
	}
	return nil
}
