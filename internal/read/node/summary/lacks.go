package summary

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
)

// maxLacks keeps a list of lacks small enough to go with each question to a peer. Those left out only cost a wait.
const maxLacks = 50_000

// Lacks has, for each of a node's warm shards, the sorted ids of summaries that it cannot answer for, or that nobody reads.
// No query loses them when it stops. It is empty if the node has not said.
type Lacks map[cluster.ShardID][]plan.ID

// concerns reports whether the node may have any summaries of a shard.
func (l Lacks) concerns(shard cluster.ShardID) bool {
	_, listed := l[shard]
	return listed || len(l) == 0
}

func (l Lacks) has(shard cluster.ShardID, id plan.ID) bool {
	_, found := slices.BinarySearch(l[shard], id)
	return found
}

// Lacks lists a summary for the shards on which it is cold. One that has never answered and is still warming helps on none.
// Nor does one that is unread on every node.
func (k *Keeper) Lacks(unread map[plan.ID]bool) Lacks {
	lacks, listed := Lacks{}, 0
	k.workOnAll(func() {
		st := k.state.Load()
		for _, sh := range st.shards {
			lacks[sh.id] = []plan.ID{}
		}
		for _, fam := range st.families {
			started := fam.started()
			for _, s := range fam.summaries {
				answered := s.answered.Load() != 0
				if answered && s.window.Span > recent { // Its recent steps may be in use.
					continue
				}
				isWhole := s.seq <= started && s.cold.Load() == 0
				if (isWhole && !unread[s.id]) || listed >= maxLacks {
					continue
				}
				useless := !answered && (unread[s.id] || !s.holding(fam, started).Serving)
				for _, f := range fam.feeds {
					if p, followed := f.part(s); useless || (!followed && f.keeps(s)) || (p != nil && p.cold.Load()) {
						lacks[f.shard.id] = append(lacks[f.shard.id], s.id)
						listed++
					}
				}
			}
		}
	})
	for _, ids := range lacks {
		slices.Sort(ids)
	}
	return lacks
}
