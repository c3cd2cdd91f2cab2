package assign

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// chooseWarm names the first two replicas, their stand-ins, the joining one and the readers. A replica that is no
// longer wanted stays until the wanted ones are warm, and have taken over its part of a division.
func chooseWarm(m *cluster.Map, id cluster.ShardID, r Reports) {
	s := &m.Shards[id]
	var want []cluster.ID
	present, ready := 0, true
	for _, n := range settled(s) {
		if present == warmCopies {
			break
		}
		want = append(want, n)
		if !needsStandIn(m, s, n, r) {
			present++
			ready = ready && m.Live(n) && r.Warm(n, id)
		}
	}
	if isDivided(s) {
		unwanted := func(n cluster.ID) bool { return !slices.Contains(want, n) && !helps(s, n) }
		divide(m, id, slices.DeleteFunc(slices.Clone(s.Holders()), unwanted), r)
	}
	for _, n := range s.Holders() {
		stays := s.Division.Names(n) || (!ready && slices.Contains(s.Warm, n))
		if !slices.Contains(want, n) && (helps(s, n) || stays) {
			want = append(want, n)
		}
	}
	s.Cold = coldAmong(m, id, want, r)
	s.Warm = want
}

func helps(s *cluster.Shard, n cluster.ID) bool {
	return n == s.Joining || slices.Contains(s.Readers, n)
}

func isDivided(s *cluster.Shard) bool { return s.Division != nil || len(s.Readers) > 0 }

// needsStandIn reports whether the next replica should keep summaries in the place of n. A replica that is away gets no stand-in
// while the other warm one serves: after the loss of a zone, the nodes that are left would compute a third of all summaries again.
// A divided shard is too hot for one node, and a replica that is shut out may be the only one that some gateways can reach.
func needsStandIn(m *cluster.Map, s *cluster.Shard, n cluster.ID, r Reports) bool {
	if r.Stuck[n] && !s.View.Has(n) { // as when it cannot reach the primary
		return true
	}
	first := settled(s)[:min(warmCopies, len(settled(s)))]
	hasKeeper := slices.ContainsFunc(first, func(o cluster.ID) bool { return serves(m, s, o) })
	return r.Away[n] && (isDivided(s) || !hasKeeper)
}

// coldAmong returns the keepers that gateways should ask last: those that do not cover the summaries, while another does.
// The shard's Warm and Cold must still be the last map's.
func coldAmong(m *cluster.Map, id cluster.ShardID, keepers []cluster.ID, r Reports) (cold []cluster.ID) {
	s := &m.Shards[id]
	covers := func(n cluster.ID) bool { return serves(m, s, n) && r.Warm(n, id) }
	isCovered := slices.ContainsFunc(keepers, covers)
	for _, n := range keepers {
		// A new leader may not have heard from a replica yet, and must not take that one's reads away.
		wasAskedFirst := slices.Contains(s.Warm, n) && !slices.Contains(s.Cold, n)
		mayBeUnheard := !r.Steady && wasAskedFirst && serves(m, s, n)
		switch {
		case helps(s, n) && !r.Warm(n, id):
			cold = append(cold, n)
		case !helps(s, n) && isCovered && !covers(n) && !mayBeUnheard:
			cold = append(cold, n)
		}
	}
	return cold
}
