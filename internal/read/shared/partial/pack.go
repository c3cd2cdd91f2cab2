package partial

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/plan/leaf"
)

// The first byte of a packed group says which parts follow, in this order.
const (
	partNotes = 1 << iota
	partRows
	partGaps // the rows have a bitmap of presence
	partObjects
	partMembers
)

// Pack compresses the table in place. A packed group is read as it is, and unpacked when written.
func (t *Table) Pack() { t.PackSome(0, len(t.groups)) }

// PackSome is Pack for the groups in [from, to). The range may reach past the last.
func (t *Table) PackSome(from, to int) {
	var buf []byte
	for i := from; i < min(to, len(t.groups)); i++ {
		g := &t.groups[i]
		if g.open == nil {
			continue
		}
		t.held -= g.open.bytes()
		if !t.Empty(i) {
			g.open.settleDistributions(t.leaf)
			if len(g.open.notes) > 0 {
				t.ensureExtra().texts = g.open.notes.listTexts(t.texts())
			}
			buf = g.open.append(buf[:0], t.leaf, t.texts())
			g.packed = slices.Clone(buf)
			t.held += cap(g.packed)
		}
		g.open = nil
	}
	if to >= len(t.groups) && cap(t.groups) > len(t.groups)+len(t.groups)/8 {
		t.groups = slices.Clone(t.groups)
	}
}

// decodePacked returns scratch cells with at least the steps in [lo, hi) of one of t's groups.
func (t *Table) decodePacked(g *group, lo, hi int) *cells {
	c := scratchCells.Get().(*cells)
	if !c.read(g.packed, t.leaf.Op, t.texts(), t.grid.N, lo, hi) {
		panic("partial: cannot read back a packed group of " + t.leaf.String())
	}
	return c
}

// append packs c. texts must hold those of its notes.
func (c *cells) append(b []byte, l *leaf.Leaf, texts []string) []byte {
	head := len(b)
	b = append(b, 0)
	if len(c.notes) > 0 {
		b[head] |= partNotes
		b = binary.AppendUvarint(b, uint64(len(c.notes)))
		for _, n := range c.notes {
			b = binary.AppendUvarint(b, uint64(slices.Index(texts, n.text)))
			b = appendRange(b, n.lo, n.hi)
		}
	}
	if len(c.rows.v) > 0 {
		b = c.appendRows(b, head, l)
	}
	if c.hasObjects() {
		b[head] |= partObjects
		b = c.appendObjects(b)
	}
	if !c.members.empty() {
		b[head] |= partMembers
		b = c.members.append(b)
	}
	return b
}

func appendRange(b []byte, lo, hi int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(lo)), uint64(hi-lo-1))
}

// stepRange reads a range of one or more steps of a grid of n.
func (d *decoder) stepRange(n int) (lo, hi int) {
	lo = d.upTo(n - 1)
	return lo, lo + d.upTo(n-1-lo) + 1
}

func (c *cells) appendRows(b []byte, head int, l *leaf.Leaf) []byte {
	w := rowWidth(l.Op)
	lo, hi := trim(c.rows.v, w)
	if lo == hi {
		return b
	}
	b[head] |= partRows
	b = appendRange(b, c.rows.lo+lo, c.rows.lo+hi)

	scratch := scratchCells.Get().(*cells)
	defer scratch.release()
	rows := append(scratch.rows.v, c.rows.v[lo*w:hi*w]...)
	scratch.rows.v = rows
	bitmap := len(b)
	b = append(b, make([]byte, ceilDiv(hi-lo, 8))...)
	for i := range hi - lo {
		if row := rows[i*w:][:w]; IsAbsent(row[0]) {
			fill(row, Absent())
			b[bitmap+i/8] |= 1 << (i % 8)
			b[head] |= partGaps
		} else if l.Op.Adds() {
			normalize(row)
		}
	}
	if b[head]&partGaps == 0 {
		b = b[:bitmap]
	}
	for col := range w {
		b = appendColumn(b, rows[col:], w)
	}
	return b
}

// normalize moves into a row's sum all of its error that fits. Without the rest, the last digit of a total would depend
// on how its terms were split.
func normalize(row []float64) {
	sum := widen(row[0], errorOf(row[1]))
	if errorOf(sum.lo) == sum.lo {
		row[0], row[1] = sum.hi, withLoss(sum.lo, lossOf(row[1]))
	}
}

func (c *cells) appendObjects(b []byte) []byte {
	var dict dictionary
	b = appendRange(b, c.objects.lo, c.objects.hi(1))
	start := len(b)
	for _, obj := range c.objects.v {
		at := len(b)
		if obj != nil {
			b = obj.append(b, &dict)
		}
		b = prefixLength(b, at)
	}
	series := binary.AppendUvarint(nil, uint64(dict.series.Len()))
	for i := range dict.series.Len() {
		series = appendLabels(series, dict.series.Labels(i))
	}
	return slices.Insert(b, start, series...)
}

// read fills empty cells with at least the steps in [lo, hi) of a packed group on a grid of n
// steps, and reports success. The cells may then only be read.
func (c *cells) read(packed []byte, op leaf.Op, texts []string, n, lo, hi int) bool {
	if isRaw(packed) {
		return readRaw(&c.rows, packed, rowWidth(op), n, lo, hi)
	}
	d := decoder{b: packed}
	parts := d.byte()
	if parts&partNotes != 0 {
		for range d.count() {
			i := d.upTo(len(texts) - 1)
			from, to := d.stepRange(n)
			if d.failed {
				return false
			}
			c.notes = append(c.notes, note{texts[i], from, to})
		}
	}
	if parts&partRows != 0 {
		c.readRows(&d, rowWidth(op), parts&partGaps != 0, n, lo, hi)
	}
	if parts&partObjects != 0 {
		rest := d // a copy, so that only this rarer path puts a decoder on the heap
		c.readObjects(&rest, op, n, lo, hi)
		d = rest
	}
	if parts&partMembers != 0 && op == leaf.Distinct {
		c.members = d.members(n, lo, hi)
	}
	return !d.failed && d.left() == 0
}

func (c *cells) readRows(d *decoder, w int, gaps bool, n, lo, hi int) {
	first, end := d.stepRange(n)
	var bitmap []byte
	if gaps {
		bitmap = d.take(ceilDiv(end-first, 8))
	}
	if d.failed || w == 0 {
		d.fail()
		return
	}
	lo = min(max(lo, first), end)
	hi = max(min(hi, end), lo)
	rows := slices.Grow(c.rows.v, (hi-lo)*w)[:(hi-lo)*w]
	c.rows = span[float64]{lo, rows}
	for col := range w {
		d.column(end-first, lo-first, rows[min(col, len(rows)):], w)
	}
	for i := lo - first; gaps && i < hi-first; i++ {
		if bitmap[i/8]>>(i%8)&1 != 0 {
			rows[(first+i-lo)*w] = Absent()
		}
	}
}

func (c *cells) readObjects(d *decoder, op leaf.Op, n, lo, hi int) {
	first, end := d.stepRange(n)
	d.series = make([]rankedSeries, d.count())
	for i := range d.series {
		d.series[i].encoded = d.bytes()
	}
	for step := first; step < end && !d.failed; step++ {
		encoded := d.bytes()
		if len(encoded) == 0 || step < lo || step >= hi {
			continue
		}
		obj, next := c.newObject(op), d.at
		if obj == nil {
			d.fail()
			return
		}
		c.objects.cover(step, step+1, 1, nil)[0] = obj
		d.at -= len(encoded)
		obj.read(d)
		if d.at != next {
			d.fail()
		}
	}
}
