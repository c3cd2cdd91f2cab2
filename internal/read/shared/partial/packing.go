package partial

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

// Packing describes packed groups that are kept apart from any table, and so from their labels.
type Packing struct {
	Leaf  *leaf.Leaf
	Grid  leaf.Grid
	Texts []string // the notes to which the groups refer by number
}

// FoldPacked is Fold for a group that a Packer has written. It keeps no part of packed, which must be undamaged.
func (t *Table) FoldPacked(group int, p *Packing, lset labels.Labels, packed []byte) {
	o := t.wanted(group, align(t.grid, p.Grid))
	if o.n == 0 {
		return
	}
	c := p.decode(packed, o)
	if j := t.joiner(); j != nil {
		j.fold(o, source{c, p.Leaf, lset})
	} else {
		t.fold(group, o, source{c, p.Leaf, lset})
	}
	c.release()
}

// decode returns scratch cells with at least the source's steps of o.
func (p *Packing) decode(packed []byte, o overlap) *cells {
	c := scratchCells.Get().(*cells)
	if lo, hi := o.srcRange(); !c.read(packed, p.Leaf.Op, p.Texts, p.Grid.N, lo, hi) {
		panic("partial: cannot read back a packed group of " + p.Leaf.String())
	}
	return c
}

// Packer packs one group after another, each merged from any number of sources that have its leaf.
type Packer struct {
	Packing
	cells cells
}

// Add folds a group of a table into the next that is packed, at the times that both grids share.
func (p *Packer) Add(src *Table, group int) {
	g, o := &src.groups[group], align(p.Grid, src.grid)
	if g.packed != nil {
		p.AddPacked(&Packing{src.leaf, src.grid, src.texts()}, g.labels, g.packed)
	} else if g.open != nil && o.n > 0 {
		p.fold(o, source{g.open, src.leaf, g.labels})
	}
}

// AddPacked is Add for a packed group.
func (p *Packer) AddPacked(src *Packing, lset labels.Labels, packed []byte) {
	if o := align(p.Grid, src.Grid); o.n > 0 {
		c := src.decode(packed, o)
		p.fold(o, source{c, src.Leaf, lset})
		c.release()
	}
}

func (p *Packer) fold(o overlap, src source) {
	if !p.cells.foldInPlace(p.Leaf, o, src) {
		p.cells.fold(p.Leaf, o, src)
	}
}

// Next appends the group, or nothing if it is empty, and begins another.
func (p *Packer) Next(b []byte) []byte {
	if c := &p.cells; !c.empty(rowWidth(p.Leaf.Op)) {
		c.settleDistributions(p.Leaf)
		p.Texts = c.notes.listTexts(p.Texts)
		b = c.append(b, p.Leaf, p.Texts)
	}
	p.cells.reset()
	return b
}

// Before returns the only groups that are worth writing before a step. ok is false if any may be.
func (t *Table) Before(step int) (groups GroupSet, ok bool) {
	if t.extra == nil || t.extra.patch == nil || step > t.extra.patch.witness {
		return nil, false
	}
	return t.extra.patch.Groups, true
}
