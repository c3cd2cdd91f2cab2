package plan

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

// Policy is the part of a plan that says why it might not follow demand.
type Policy struct {
	Frozen     bool // by an operator
	BudgetFull bool // some repeated shapes have no summary for lack of room
	Forbidden  []Forbid

	unknown wire.Unknown
}

// Forbid is an operator's ban on summaries of a leaf, with a sketch or without.
type Forbid struct {
	Leaf *leaf.Leaf
	By   Owners

	unknown wire.Unknown
}

// Forbids reports whether an operator has ruled out a summary of l.
func (p Policy) Forbids(l *leaf.Leaf) bool { return p.FindForbid(l) >= 0 }

// FindForbid returns the index of l in Forbidden, or -1.
func (p Policy) FindForbid(l *leaf.Leaf) int {
	if len(p.Forbidden) == 0 {
		return -1
	}
	key := l.Exact().Key()
	return slices.IndexFunc(p.Forbidden, func(f Forbid) bool { return f.Leaf.Exact().Key() == key })
}

// Touches reports whether a summary of l would be MadeFor a forbidden leaf, perhaps among others. Such a summary can be earned
// only by queries of l itself, and not by lifting narrower ones.
func (p Policy) Touches(l *leaf.Leaf) bool {
	if len(p.Forbidden) == 0 {
		return false
	}
	l = l.Exact()
	return slices.ContainsFunc(p.Forbidden, func(f Forbid) bool { return MadeFor(l, f.Leaf) })
}

// ForbidsQuery reports whether an operator has forbidden a query, whichever leaves it has by now.
func (p Policy) ForbidsQuery(o Owner) bool {
	return slices.ContainsFunc(p.Forbidden, func(f Forbid) bool { return f.By.Has(o) })
}

// MadeFor reports whether a summary of made is one that queries of l earn, alone or among other texts. Sketches make no difference.
func MadeFor(made, l *leaf.Leaf) bool {
	_, ok := made.Exact().Serves(l)
	return ok && made.Fits(l)
}

// Owner identifies the query for which an operator has made a pin or a forbid, however that query is spelled. Queries can share a
// leaf, and an unpin or allow takes back only what its own query made.
type Owner uint64

// Owners is a set of Owner values, as eight bytes each, so that it is immutable and comparable. It is empty for a pin or forbid
// that release 0.2.0 or an earlier one made.
type Owners string

const ownerSize = 8

// Earlier stands for the unknown queries of such a pin or forbid, once others share it.
const Earlier Owner = 1

// OrEarlier returns the owners of a pin or forbid that is in force, which has at least one.
func (set Owners) OrEarlier() Owners { return cmp.Or(set, Earlier.alone()) }

func (o Owner) alone() Owners { return Owners(binary.LittleEndian.AppendUint64(nil, uint64(o))) }

// Has reports whether o is in the set.
func (set Owners) Has(o Owner) bool { return set.index(o) >= 0 }

func (set Owners) index(o Owner) int {
	for i, want := 0, o.alone(); i < len(set); i += ownerSize {
		if set[i:i+ownerSize] == want {
			return i
		}
	}
	return -1
}

// With returns the set with o in it.
func (set Owners) With(o Owner) Owners {
	if set.Has(o) {
		return set
	}
	return set + o.alone()
}

// Without returns the set with o left out.
func (set Owners) Without(o Owner) Owners {
	if i := set.index(o); i >= 0 {
		return set[:i] + set[i+ownerSize:]
	}
	return set
}
