package assign

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// The summaries of a shard with readers are divided among its holders (cluster.Division). When the holders change, no summary may
// go cold, so the division changes in two maps. The first names a Handover, whose keepers warm their parts while the Division
// still answers. The second makes it the Division, once all its keepers report that they cover their parts. Only then does a node
// drop anything. If other keepers are wanted meanwhile, the Handover is replaced and the Division stays.

// divide advances the division of a shard's summaries among the holders that are wanted warm. s.Warm must still be the last map's.
func divide(m *cluster.Map, id cluster.ShardID, wanted []cluster.ID, r Reports) {
	s := &m.Shards[id]
	if s.Division == nil { // Until now, every warm holder has had every summary.
		s.Division = &cluster.Division{Number: m.Version, Keepers: keepersOf(m, s, s.Warm), Whole: true}
	}
	next := wantedDivision(m, s, wanted, r)
	switch {
	case next.Alike(s.Division) || len(next.Keepers) == 0:
		s.Handover = nil
	case !next.Alike(s.Handover):
		next.Number = max(m.Version, s.Division.Number) + 1
		if s.Handover != nil {
			next.Number = max(next.Number, s.Handover.Number+1)
		}
		s.Handover = next
	case isTakenOver(m, id, r):
		s.Division = s.Handover
		s.Handover = nil
	}
	if next.Whole && next.Alike(s.Division) {
		s.Division = nil
	}
}

// wantedDivision leaves out the holders that could not warm their parts now. One that may only be restarting keeps its part.
// A joining replica takes the place of the one that it is to replace, which can then go with nothing lost.
func wantedDivision(m *cluster.Map, s *cluster.Shard, wanted []cluster.ID, r Reports) *cluster.Division {
	able := slices.DeleteFunc(slices.Clone(wanted), func(n cluster.ID) bool {
		mayBeRestarting := s.Division.Names(n) && !r.Stuck[n]
		return r.Away[n] || (!s.View.Has(n) && !mayBeRestarting)
	})
	if len(s.Readers) == 0 {
		return &cluster.Division{Keepers: keepersOf(m, s, able), Whole: true}
	}
	slot := slices.Index(s.Target, s.Joining)
	if have := settled(s); slices.Contains(able, s.Joining) && slot >= 0 && slot < len(have) {
		able = slices.DeleteFunc(able, func(n cluster.ID) bool { return n == have[slot] })
	}
	return &cluster.Division{Keepers: keepersOf(m, s, able)}
}

func keepersOf(m *cluster.Map, s *cluster.Shard, ids []cluster.ID) (keepers []cluster.Keeper) {
	for _, n := range slices.Sorted(slices.Values(ids)) {
		keepers = append(keepers, cluster.Keeper{ID: n, Zone: m.Members[n].Zone, Replica: slices.Contains(s.Replicas, n)})
	}
	return keepers
}

// isTakenOver reports whether every keeper of a shard's Handover can be read, and covers its part.
func isTakenOver(m *cluster.Map, id cluster.ShardID, r Reports) bool {
	s := &m.Shards[id]
	return !slices.ContainsFunc(s.Handover.Keepers, func(k cluster.Keeper) bool {
		return !serves(m, s, k.ID) || r.TakenOver[k.ID][id] != s.Handover.Number
	})
}

// joinerIsWarm reports whether a shard's joining replica has all the summaries that it needs to replace another.
func joinerIsWarm(s *cluster.Shard, id cluster.ShardID, r Reports) bool {
	hasItsPart := s.Division == nil || (s.Handover == nil && s.Division.Names(s.Joining))
	return hasItsPart && r.Warm(s.Joining, id)
}
