package partial

import (
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

// GroupHash stands for a group's labels. Groups with one hash are treated alike, so a clash only costs time.
type GroupHash uint32

// HashOf returns the hash of a group.
func HashOf(group labels.Labels) GroupHash { return GroupHash(group.Hash() >> 32) }

// GroupSet is a sorted set.
type GroupSet []GroupHash

// With returns the union of s and some hashes in any order. It leaves both alone.
func (s GroupSet) With(more []GroupHash) GroupSet {
	if len(more) == 0 {
		return s
	}
	all := slices.Concat(s, more)
	slices.Sort(all)
	return slices.Compact(all)
}

// Has reports whether h is in s.
func (s GroupSet) Has(h GroupHash) bool {
	_, ok := slices.BinarySearch(s, h)
	return ok
}

// Append encodes s.
func (s GroupSet) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(s)))
	for _, h := range s {
		b = binary.LittleEndian.AppendUint32(b, uint32(h))
	}
	return b
}

// ReadGroupSet decodes what Append wrote.
func ReadGroupSet(r *wire.Reader) (s GroupSet) {
	raw := r.Take(4 * r.Count())
	for s = slices.Grow(s, len(raw)/4); len(raw) > 0; raw = raw[4:] {
		s = append(s, GroupHash(binary.LittleEndian.Uint32(raw)))
	}
	if !slices.IsSorted(s) {
		r.Failf("a set of groups is out of order")
	}
	return s
}

// Patch says which part of a table a reader lacks: every step of Groups, and of the other groups those from the time From on.
type Patch struct {
	From   int64
	Groups GroupSet
}

// patching is a table's Patch, applied to its grid and groups.
type patching struct {
	*Patch
	first int    // the step at From
	whole []bool // by group, as far as any has been written
}

// Patch makes a table drop what is written outside p, or nothing if p is nil. It returns t, which must have no Join.
func (t *Table) Patch(p *Patch) *Table {
	if p != nil && p.From > t.grid.Start {
		t.ensureExtra().patch = &patching{Patch: p, first: t.grid.Search(p.From)}
	} else if t.extra != nil {
		t.extra.patch = nil
	}
	return t
}

// From returns the first step that is worth writing for a group.
func (t *Table) From(group int) int {
	if t.extra == nil || t.extra.patch == nil {
		return 0
	}
	p := t.extra.patch
	for len(p.whole) <= group {
		p.whole = append(p.whole, p.Groups.Has(HashOf(t.groups[len(p.whole)].labels)))
	}
	if p.whole[group] {
		return 0
	}
	return p.first
}

// wanted keeps the times of o that are worth writing for a group.
func (t *Table) wanted(group int, o overlap) overlap {
	if from := t.From(group); from > 0 {
		return o.flipped().clip(from, t.grid.N).flipped()
	}
	return o
}
