package partial

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Load gives an empty table the groups that Append encoded for one with the same leaf and grid, and leaves them packed. So it
// does not check them, and b must be from this program and undamaged. keep returns the labels to use for some that are on loan.
func (t *Table) Load(b []byte, keep func(labels.Labels) labels.Labels) error {
	d := decoder{b: b}
	grid, texts, err := t.readHeader(&d)
	if err != nil {
		return err
	}
	if grid != t.grid {
		return errMalformed
	}
	if len(texts) > 0 {
		t.ensureExtra().texts = texts
	}
	var (
		sb   labels.ScratchBuilder
		lset labels.Labels
	)
	n := d.count()
	t.groups = make([]group, 0, n)
	for range n {
		if !readLabels(&sb, d.bytes()) {
			return errMalformed
		}
		sb.Overwrite(&lset)
		g := &t.groups[t.addGroup(keep(lset), nil)]
		g.packed = slices.Clone(d.bytes())
		t.held += cap(g.packed)
	}
	if d.failed || d.left() > 0 {
		return errMalformed
	}
	return nil
}
