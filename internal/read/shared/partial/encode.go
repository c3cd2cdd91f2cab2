package partial

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

const (
	formatVersion = 2

	// maxTime limits an encoded grid, so that its arithmetic cannot overflow.
	maxTime = 1 << 61
)

var errMalformed = errors.New("partial result is malformed")

// Append encodes the table's groups that are not empty. It does not encode the leaf.
func (t *Table) Append(b []byte) []byte {
	texts, groups := t.census(slices.Clip(t.texts()))
	return t.appendGroups(t.appendHeader(b, texts, groups), t.groups, texts)
}

// census adds the open groups' notes to texts, and counts the groups that are not empty.
func (t *Table) census(texts []string) (_ []string, groups int) {
	for i := range t.groups {
		if c := t.groups[i].open; c != nil {
			texts = c.notes.listTexts(texts)
		}
		if !t.Empty(i) {
			groups++
		}
	}
	return texts, groups
}

func (t *Table) appendHeader(b []byte, texts []string, groups int) []byte {
	b = append(b, formatVersion, byte(t.leaf.Op))
	b = binary.AppendVarint(b, t.grid.Start)
	b = binary.AppendUvarint(b, uint64(stepOf(t.grid)))
	b = binary.AppendUvarint(b, uint64(t.grid.N))
	b = binary.AppendUvarint(b, uint64(t.kind))
	b = binary.AppendUvarint(b, uint64(len(texts)))
	for _, text := range texts {
		b = wire.AppendString(b, text)
	}
	return binary.AppendUvarint(b, uint64(groups))
}

func (t *Table) appendGroups(b []byte, groups []group, texts []string) []byte {
	w := rowWidth(t.leaf.Op)
	for i := range groups {
		switch g := &groups[i]; {
		case g.packed != nil:
			b = wire.AppendBytes(appendLabels(b, g.labels), g.packed)
		case g.open != nil && !g.open.empty(w):
			var done bool
			b, done = g.open.appendRaw(appendLabels(b, g.labels), w)
			if !done {
				b = prefixLength(g.open.append(b, t.leaf, texts), len(b))
			}
		}
	}
	return b
}

// MergeEncoded is Merge for the Append of a table with the same leaf, on any grid. It keeps no
// part of b. After an error t holds an unknown part of b, and must be discarded.
func (t *Table) MergeEncoded(b []byte) error {
	b, err := unsqueezed(b)
	if err != nil {
		return err
	}
	d := decoder{b: b}
	grid, texts, err := t.readHeader(&d)
	if err != nil {
		return err
	}
	shared := align(t.grid, grid)
	if shared.n == 0 {
		return nil
	}
	lo, hi := shared.srcRange()
	src := scratchCells.Get().(*cells)
	defer src.release()
	for range d.count() {
		src.reset()
		lset, ok := borrowLabels(d.bytes())
		if !ok || !src.read(d.bytes(), t.leaf.Op, texts, grid.N, lo, hi) {
			return errMalformed
		}
		i, ok := t.Find(lset)
		if !ok {
			i = t.addGroup(lset.Copy(), nil)
		}
		t.fold(i, shared, source{src, t.leaf, t.groups[i].labels})
	}
	if d.failed || d.left() > 0 {
		return errMalformed
	}
	return nil
}

func (t *Table) readHeader(d *decoder) (g leaf.Grid, texts []string, err error) {
	if version := d.byte(); version != formatVersion && !d.failed {
		return g, nil, fault.Refused("partial result has format version %d, and this program reads %d", version, formatVersion)
	}
	op := leaf.Op(d.byte())
	g = leaf.Grid{Start: d.varint(), Step: int64(d.upTo(maxTime)), N: d.upTo(leaf.MaxSteps)}
	t.NoteKind(Kind(d.uvarint()))
	texts = make([]string, d.count())
	for i := range texts {
		texts[i] = string(d.bytes())
	}
	inRange := g.Start == t.grid.Start || (-maxTime < g.Start && g.Start < maxTime)
	if d.failed || g.Step == 0 || !inRange || int64(g.N) > maxTime/g.Step {
		return g, nil, errMalformed
	}
	if op != t.leaf.Op {
		return g, nil, fmt.Errorf("partial result is for aggregation %d, not for %s", op, t.leaf)
	}
	return g, texts, nil
}
