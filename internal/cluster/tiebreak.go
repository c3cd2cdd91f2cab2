package cluster

import "slices"

// Tiebreak lets a new leader change a view of two while one of its members is away. One of two is no majority, so the view names
// further nodes, its arbiters, which only hold maps. Either member needs one of its arbiters to go on without the other. So whoever
// hears all arbiters of the member that is away knows whether that has happened. Package fence has the rules.
//
// A Tiebreak is immutable.
type Tiebreak struct {
	Members IDs `json:"members"` // the two
	// Epoch is that of the latest view that had only them. So had each view from the epoch Since to that one.
	Epoch    uint32    `json:"epoch"`
	Since    uint32    `json:"since"`
	Arbiters []Arbiter `json:"arbiters"`
}

// Arbiter is a node outside a view of two.
type Arbiter struct {
	ID ID `json:"id"`
	// Folder is its Member.Folder. With another folder it may have forgotten a map.
	Folder int64 `json:"folder,omitempty"`
	// Beside is the member whose zone it shares, if any. It is no arbiter of that member, since they may be lost together.
	Beside ID `json:"beside,omitempty"`
}

// Covers reports whether t, which may be nil, is for exactly some members.
func (t *Tiebreak) Covers(members []ID) bool {
	return t != nil && len(members) == len(t.Members) && t.Members.HasAll(members)
}

// ArbitersOf returns a member's arbiters. The two members have at least one in common.
func (t *Tiebreak) ArbitersOf(member ID) []Arbiter {
	return slices.DeleteFunc(slices.Clone(t.Arbiters), func(a Arbiter) bool { return a.Beside == member })
}

// Decides reports whether one of some members is present, and the arbiters of the other all remember. t may be nil.
func (t *Tiebreak) Decides(members []ID, present func(ID) bool, remembers func(Arbiter) bool) bool {
	if !t.Covers(members) {
		return false
	}
	absent := slices.DeleteFunc(slices.Clone(members), present)
	forgets := func(a Arbiter) bool { return !remembers(a) }
	return len(absent) == 1 && !slices.ContainsFunc(t.ArbitersOf(absent[0]), forgets)
}

// Outlived reports whether a later view than those of the two has committed, with both of them.
func (t *Tiebreak) Outlived(base Position) bool { return base.Epoch > t.Epoch }
