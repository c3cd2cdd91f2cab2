package node

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// minCopies is how many replicas in sync a shard needs for writes and reads.
const minCopies = 2

// A stay is a stopping node's reason to serve on.
type stay struct {
	shards   int          // that would be down without the node
	peers    []cluster.ID // that the node waits for, in order
	outstays []cluster.ID // as in controlapi.Fitness
}

func (s *stay) String() string {
	if s.shards > 0 {
		return fmt.Sprintf("%d shards would be down without it, until %v have returned or been replaced", s.shards, s.peers)
	}
	return fmt.Sprintf("%v are still catching up or warming summaries", s.peers)
}

// decideStay returns nil if self may stop now. A cluster is not inService once its gateways or its controllers have
// stopped. Shards that go down are then taken to be what the operator wants.
func decideStay(m *cluster.Map, self controlapi.Fitness, peers map[cluster.ID]heard, now time.Time, inService bool) *stay {
	staying := present(peers, now)
	s := &stay{}
	if inService {
		s.shards, s.peers = dependentShards(m, self.ID, peers, staying)
	}
	if s.shards == 0 && self.CaughtUp { // One that is catching up itself stays only to keep shards up.
		s.peers = awaitedPeers(m, self, staying)
	}
	if len(s.peers) == 0 {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(peers)) {
		if peers[id].Stopping && id < self.ID {
			s.outstays = append(s.outstays, id)
		}
	}
	return s
}

// dependentShards counts the shards that would have too few copies without self, and returns the replicas that they lack.
// A shard whose running replicas have all been told to stop does not count.
//
// If two of three replicas are told to stop at once, neither counts on the other at first. The one with the higher id
// then says that it outstays the other, which lets that one go.
func dependentShards(m *cluster.Map, self cluster.ID, peers map[cluster.ID]heard, staying map[cluster.ID]controlapi.Fitness) (shards int, lacking []cluster.ID) {
	for i := range m.Shards {
		s := &m.Shards[i]
		if !slices.Contains(s.View.InSync, self) {
			continue
		}
		var sound, unsound []cluster.ID
		isWanted := false
		for _, id := range partners(s, self) {
			inSync := slices.Contains(s.View.InSync, id)
			if !inSync && !slices.Contains(s.Replicas, id) {
				continue // a reader
			}
			if _, ok := staying[id]; ok {
				isWanted = true
			}
			if inSync && peers[id].servesAfter(self) {
				sound = append(sound, id)
			} else {
				unsound = append(unsound, id)
			}
		}
		if isWanted && len(sound) < minCopies && len(unsound) > 0 {
			shards++
			lacking = append(lacking, unsound...)
		}
	}
	slices.Sort(lacking)
	return shards, slices.Compact(lacking)
}

// servesAfter reports whether the peer serves now, and will still do so once self has stopped.
func (h heard) servesAfter(self cluster.ID) bool {
	if h.silent || !h.CaughtUp {
		return false
	}
	return !h.Stopping || slices.Contains(h.Outstays, self)
}
