package planner

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/wire"
)

// maxArchived bounds an Archive's bytes. It is above a hundred versions of 2*MaxChanges ordinary changes.
const maxArchived = 64 << 20

// An Archive has all the changes of the versions in a plan's history, which itself names only a few of each. Every
// controller keeps one, so whichever leads can list them. The zero value is empty, and it is safe for concurrent use.
type Archive struct {
	mu       sync.Mutex
	versions []archived // oldest first, and never changed in place
}

type archived struct {
	version uint64
	time    int64
	changes []byte // compressed
}

// Add takes a committed delta, with the versions before and after it.
func (a *Archive) Add(d plan.Delta, p, after *plan.Plan) {
	b := binary.AppendUvarint(nil, uint64(len(d.Changes)))
	for _, c := range d.Changes {
		expr := cmp.Or(after.Get(c.ID), p.Get(c.ID)).Leaf.String()
		b = wire.AppendString(wire.AppendString(binary.AppendUvarint(append(b, byte(c.Kind)), uint64(c.ID)), expr), c.Reason)
	}
	next := archived{d.Version, d.Time, slices.Clone(s2.Encode(nil, b))}
	a.mu.Lock()
	defer a.mu.Unlock()
	kept := slices.DeleteFunc(slices.Clone(a.versions), func(old archived) bool { return old.version >= d.Version })
	a.versions = adopt.Newest(append(kept, next), len(p.History)+1, maxArchived, func(v archived) int { return len(v.changes) })
}

func (a *Archive) all() []archived {
	if a == nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.versions
}

func (a *Archive) changesOf(e plan.Event) ([]plan.EventChange, bool) {
	all := a.all()
	i := slices.IndexFunc(all, func(v archived) bool { return v.version == e.Version && v.time == e.Time })
	if i < 0 {
		return nil, false
	}
	b, err := s2.Decode(nil, all[i].changes)
	r, changes := wire.NewReader(b), []plan.EventChange{}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		changes = append(changes, plan.EventChange{Kind: plan.Kind(r.Byte()).String(), ID: plan.ID(r.Uvarint()), Expr: r.String(), Reason: r.String()})
	}
	return changes, err == nil && r.Done() == nil
}

// Encode returns what Restore reads, with a checksum.
func (a *Archive) Encode() []byte {
	var b []byte
	for _, v := range a.all() {
		b = wire.AppendBytes(binary.AppendVarint(binary.AppendUvarint(b, v.version), v.time), v.changes)
	}
	return wire.AppendChecksum(b)
}

// Restore replaces all that a has, unless it fails.
// If b is empty or malformed, the archive is left empty.
func (a *Archive) Restore(b []byte) error {
	var versions []archived
	r := wire.NewCheckedReader(b)
	for r.Len() > 0 && r.Err() == nil {
		versions = append(versions, archived{r.Uvarint(), r.Varint(), slices.Clone(r.Bytes())})
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.versions = nil
	if err := r.Done(); err != nil && len(b) > 0 {
		return err
	}
	a.versions = versions
	return nil
}
