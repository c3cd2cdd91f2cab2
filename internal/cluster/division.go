package cluster

import "slices"

// A shard whose reads overload its replicas gets readers, which are further holders. If each holder kept all of the shard's
// summaries, each new one would repeat all their upkeep. So the summaries are divided among the holders by hashing. A holder that
// has a summary is one of its keepers.

// A Division says which holders of a shard with readers keep which of its summaries. It is immutable, and has all that decides
// that, so nothing but a handover to another division takes a summary from a node.
//
// Invariant: each summary has two keepers, in different zones if there is a choice, and at least one of them is a replica.
// So any number of further holders may go at once, or any one node, or any zone.
type Division struct {
	// Number tells apart a shard's divisions, also those with the same keepers.
	Number  uint64   `json:"number"`
	Keepers []Keeper `json:"keepers"`
	// Whole says that each keeper has every summary, as on a shard with no readers.
	Whole bool `json:"whole,omitempty"`
}

// A Keeper is a holder that has a part in a Division.
type Keeper struct {
	ID      ID     `json:"id"`
	Zone    string `json:"zone,omitempty"`
	Replica bool   `json:"replica,omitempty"`
}

// Names reports whether a node is one of the keepers. d may be nil.
func (d *Division) Names(id ID) bool {
	return d != nil && slices.ContainsFunc(d.Keepers, func(k Keeper) bool { return k.ID == id })
}

// IDs lists the keepers. d may be nil.
func (d *Division) IDs() (ids []ID) {
	if d == nil {
		return nil
	}
	for _, k := range d.Keepers {
		ids = append(ids, k.ID)
	}
	return ids
}

// Alike reports whether two divisions, which may be nil, give each summary to the same nodes.
func (d *Division) Alike(other *Division) bool {
	if d == nil || other == nil {
		return d == other
	}
	return d.Whole == other.Whole && slices.Equal(d.Keepers, other.Keepers)
}

// Gives reports whether a node keeps the summaries of an affinity. d may be nil.
func (d *Division) Gives(id ID, a Affinity) bool {
	if !d.Names(id) {
		return false
	}
	if d.Whole || a == Everywhere {
		return true
	}
	first, second := d.pair(a)
	return id == first || id == second
}

// pair returns the two keepers of an affinity, by rendezvous hashing. The first ranks highest, and gets the range reads. The
// second is chosen to make one of the two a replica, then to be in another zone, and then by rank. It is empty if there is only
// one keeper.
func (d *Division) pair(a Affinity) (first, second ID) {
	top := d.best(a, func(Keeper) int { return 1 })
	partner := d.best(a, func(k Keeper) int {
		if k.ID == top.ID {
			return 0
		}
		fit := 1
		if k.Replica || top.Replica {
			fit += 2
		}
		if k.Zone == "" || k.Zone != top.Zone {
			fit++
		}
		return fit
	})
	return top.ID, partner.ID
}

// best returns the keeper that ranks highest among those with the highest fit. A fit of 0 rules a keeper out.
func (d *Division) best(a Affinity, fitOf func(Keeper) int) (best Keeper) {
	bestFit, bestRank := 1, uint64(0)
	for _, k := range d.Keepers {
		fit := fitOf(k)
		if fit < bestFit {
			continue
		}
		if rank := a.Rank(NodeHash(k.ID)); fit > bestFit || rank >= bestRank {
			best, bestFit, bestRank = k, fit, rank
		}
	}
	return best
}

// Keeps reports whether a node of Warm has the summaries of an affinity, or is warming them to take them over.
func (s *Shard) Keeps(id ID, a Affinity) bool {
	return s.AskedFirst(id, a) || s.Handover.Gives(id, a)
}

// AskedFirst is Keeps without the nodes that are only taking over.
func (s *Shard) AskedFirst(id ID, a Affinity) bool {
	return s.Division == nil || s.Division.Gives(id, a)
}

// ReadBy returns the affinity that ranks a summary's keepers for range reads, given that of its expression and the one that picked them.
func (s *Shard) ReadBy(expression, keptBy Affinity) Affinity {
	if s.Division == nil || s.Division.Whole || keptBy == Everywhere {
		return expression
	}
	return keptBy
}
