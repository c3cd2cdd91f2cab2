package partial

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// GroupSet is a sorted set of groups, each as the labels.Hash by which Prometheus tells groups and series apart.
type GroupSet []uint64

// NewGroupSet takes hashes in any order, and uses them up.
func NewGroupSet(hashes []uint64) GroupSet {
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// Has reports whether a group is in s.
func (s GroupSet) Has(hash uint64) bool {
	_, ok := slices.BinarySearch(s, hash)
	return ok
}

func (s GroupSet) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(s)))
	for _, h := range s {
		b = binary.LittleEndian.AppendUint64(b, h)
	}
	return b
}

func readGroupSet(r *wire.Reader) (s GroupSet) {
	raw := r.Take(8 * r.Count())
	for s = slices.Grow(s, len(raw)/8); len(raw) > 0; raw = raw[8:] {
		s = append(s, binary.LittleEndian.Uint64(raw))
	}
	if !slices.IsSorted(s) {
		r.Failf("a set of groups is out of order")
	}
	return s
}

// Patch says which part of a table the gateway lacks in a refresh (see Window). That is every step of Groups, which are the
// groups with late samples, and the steps of all other groups from the time From on.
type Patch struct {
	From   int64
	Groups GroupSet
}

// Covers reports whether p has all that o has.
func (p Patch) Covers(o Patch) bool {
	return p.From <= o.From && !slices.ContainsFunc(o.Groups, func(h uint64) bool { return !p.Groups.Has(h) })
}

// patching is a table's Patch, applied to its grid and groups.
type patching struct {
	Patch
	// witness is the step before From. It is written but not sent: a group with a value there is one that the reader has.
	witness int
	// By group, as far as any has been written.
	hashes []uint64
	whole  []bool
}

// Patch makes a table drop what is written outside p, or nothing if p is nil. It returns t, which must have no Join.
func (t *Table) Patch(p *Patch) *Table {
	if p != nil && p.From > t.grid.Start {
		t.ensureExtra().patch = &patching{Patch: *p, witness: t.grid.Search(p.From) - 1}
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
		hash := t.groups[len(p.whole)].labels.Hash()
		p.hashes, p.whole = append(p.hashes, hash), append(p.whole, p.Groups.Has(hash))
	}
	if p.whole[group] {
		return 0
	}
	return p.witness
}

// wanted keeps the times of o that are worth writing for a group.
func (t *Table) wanted(group int, o overlap) overlap {
	if from := t.From(group); from > 0 {
		return o.flipped().clip(from, t.grid.N).flipped()
	}
	return o
}
