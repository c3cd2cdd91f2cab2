package assign

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// settled returns a shard's replicas without the one that is still being filled.
func settled(s *cluster.Shard) []cluster.ID {
	if s.Joining != "" {
		return s.Replicas[:len(s.Replicas)-1]
	}
	return s.Replicas
}

func serves(m *cluster.Map, s *cluster.Shard, id cluster.ID) bool {
	return m.Live(id) && slices.Contains(s.View.InSync, id)
}

// callOff ends a move where it stands.
func callOff(s *cluster.Shard) {
	s.Replicas = settled(s)
	s.Target = nil
	s.Joining = ""
	s.Rebuilding = false
}

// canWait reports whether a shard lacks only one replica, which is down and may yet return. So a rescue ends once the shard is up again.
func canWait(m *cluster.Map, s *cluster.Shard, r Reports) bool {
	missing := slices.DeleteFunc(slices.Clone(settled(s)), func(n cluster.ID) bool { return serves(m, s, n) })
	if len(missing) != 1 || len(settled(s)) < MaxCopies || !r.Steady {
		return false
	}
	n := missing[0]
	return !m.Live(n) && !r.Lost[n] && !m.Members[n].WrittenOff && !slices.Contains(m.Leaving, n)
}

// awaitsItsZone reports whether a rescue's joiner must go on standing in for a replica that may yet return, since it is of another zone
// that has a copy. A node at 88% of its limit would never be given the shard back, and the shard would stay in two zones.
func awaitsItsZone(m *cluster.Map, s *cluster.Shard, replaced cluster.ID, r Reports) bool {
	isGivenUp := func(n cluster.ID) bool {
		return r.Lost[n] || r.Stuck[n] || m.Members[n].WrittenOff || slices.Contains(m.Leaving, n)
	}
	if !s.Rebuilding || slices.ContainsFunc(settled(s), isGivenUp) {
		return false
	}
	zone := m.Members[s.Joining].Zone
	sharesZone := func(n cluster.ID) bool { return zone != "" && m.Members[n].Zone == zone }
	losesZone := !sharesZone(replaced) && slices.ContainsFunc(settled(s), sharesZone)
	return losesZone && slices.ContainsFunc(settled(s), m.Live) // With only the joiner up, the move must make way for another rescue.
}

// finishStep lets the joining replica take its place once it is ready, and calls off a move to a node that has gone or is stuck.
// It also calls off a rebuild whose lost node is back in sync, which would only be refilled for balance afterwards.
func finishStep(m *cluster.Map, id cluster.ShardID, r Reports) {
	s := &m.Shards[id]
	have := settled(s)
	gone := func(n cluster.ID) bool {
		_, member := m.Members[n]
		return !slices.Contains(have, n) && (!member || r.Away[n] || (r.Stuck[n] && !s.View.Has(n)) || slices.Contains(m.Leaving, n))
	}
	wanting := func(n cluster.ID) bool { return !serves(m, s, n) || slices.Contains(m.Leaving, n) }
	isNeedless := s.Rebuilding && len(have) == len(s.Target) && (!slices.ContainsFunc(have, wanting) || canWait(m, s, r))
	if slices.ContainsFunc(s.Target, gone) || isNeedless {
		callOff(s)
		return
	}
	if s.Joining == "" || !serves(m, s, s.Joining) {
		return
	}
	// A replica that was to stay may have been lost meanwhile. Its place comes first, and what is left of the move is planned again.
	lost := slices.IndexFunc(have, func(n cluster.ID) bool {
		return slices.Contains(s.Target, n) && (r.Lost[n] || m.Members[n].WrittenOff) && !m.Live(n)
	})
	switch slot := slices.Index(s.Target, s.Joining); {
	case slot >= len(have):
		s.Joining = ""
	case awaitsItsZone(m, s, have[slot], r):
	case lost >= 0 && m.Live(have[slot]) && !joinerIsWarm(s, id, r):
		s.Replicas = slices.Clone(have)
		s.Replicas[lost], s.Target, s.Joining, s.Rebuilding = s.Joining, nil, "", false
	case joinerIsWarm(s, id, r) || !m.Live(have[slot]) || r.Lost[have[slot]]: // a source that is down has no warm summaries to wait for
		s.Replicas = slices.Clone(have)
		s.Replicas[slot], s.Joining = s.Joining, ""
	}
	if s.Joining == "" && slices.Equal(s.Replicas, s.Target) {
		s.Target = nil
		s.Rebuilding = false
	}
}

// startStep adds the next replica of a move, once the view has shrunk back from the last step. It does not wait for the
// replaced member itself to go, because the nodes keep that one for as long as the shard is short without it. Nor does it wait
// for members that are lost: a view with one whole copy can drop none of them until it has another.
func startStep(m *cluster.Map, s *cluster.Shard, r Reports) {
	if s.Target == nil || s.Joining != "" {
		return
	}
	lost := func(n cluster.ID) bool { return !m.Live(n) && (r.Lost[n] || m.Members[n].WrittenOff) }
	if len(slices.DeleteFunc(slices.Clone(s.View.InSync), lost)) > len(s.Holders()) {
		return
	}
	next := -1
	for slot, id := range s.Target {
		if slices.Contains(s.Replicas, id) {
			continue
		}
		if next < 0 {
			next = slot
		}
		if slot >= len(s.Replicas) || !m.Live(s.Replicas[slot]) || r.Lost[s.Replicas[slot]] { // a missing copy comes first
			next = slot
			break
		}
	}
	if next >= 0 && !r.Away[s.Target[next]] {
		s.Joining = s.Target[next]
		s.Replicas = append(slices.Clone(s.Replicas), s.Joining)
	}
}
