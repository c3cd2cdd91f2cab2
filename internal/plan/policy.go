package plan

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/tenant"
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
	l = l.Exact()
	keys := []string{l.Key(), BeforeTenants(l).Key()}
	return slices.IndexFunc(p.Forbidden, func(f Forbid) bool { return slices.Contains(keys, f.Leaf.Exact().Key()) })
}

// BeforeTenants returns l as releases up to 0.3.0 had it, and as their forbids still do: without the default tenant's boundary.
func BeforeTenants(l *leaf.Leaf) *leaf.Leaf {
	i := slices.IndexFunc(l.Matchers, func(m *labels.Matcher) bool {
		id, isBoundary := tenant.BoundaryOf(m)
		return isBoundary && id == tenant.Default
	})
	if i < 0 {
		return l
	}
	earlier := *l
	earlier.Matchers = slices.Concat(l.Matchers[:i], l.Matchers[i+1:])
	return leaf.New(earlier)
}

// Touches reports whether a summary of l would be one for a forbidden leaf, alone or among others. Only queries of l itself
// can earn such a summary.
func (p Policy) Touches(l *leaf.Leaf) bool {
	if len(p.Forbidden) == 0 {
		return false
	}
	l = l.Exact()
	earlier := BeforeTenants(l)
	return slices.ContainsFunc(p.Forbidden, func(f Forbid) bool { return MadeFor(l, f.Leaf) || (earlier != l && MadeFor(earlier, f.Leaf)) })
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

// Owner names the query of an operator's command, however that is spelled.
type Owner uint64

// Owners is a set of them, as eight bytes each, so that it is immutable and comparable. It is empty for a pin or forbid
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
