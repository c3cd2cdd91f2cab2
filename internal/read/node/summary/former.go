package summary

import (
	"maps"
	"slices"

	"harborline.example/tidemark/internal/plan"
)

// When the feature level rises, every node replaces its summaries of sums at the same moment, so no replica is left to answer.
// The former summary therefore stays in its family, with full upkeep, and answers where its successor cannot.

// formerFor is the least time that a former summary stays, for gateways that have yet to hear of the level.
const formerFor = 60_000

// formerToKeep returns the former summaries that are still needed, as far as there is room for them.
func (k *Keeper) formerToKeep(st *state) map[plan.ID]*summary {
	if len(st.former) == 0 {
		return nil
	}
	kept, excess := maps.Clone(st.former), k.bytes.Load()-k.limit()
	drop := func(id plan.ID) {
		excess -= kept[id].bytes.Load()
		delete(kept, id)
	}
	for id, s := range kept {
		if (excess > 0 || st.clock.Load()-s.replaced.Load() > formerFor) && st.isWhole(st.summaries[id]) {
			drop(id)
		}
	}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(kept))) {
		if excess > 0 {
			drop(id)
		}
	}
	return kept
}

// isWhole reports whether s covers its window on every shard that is open here.
func (st *state) isWhole(s *summary) bool {
	unstarted := func(f *feed) bool { return f.shard.store != nil && f.started.Load() < s.seq }
	return !slices.ContainsFunc(st.families[s.leaf.Metric()].feeds, unstarted) && s.cold.Load() == 0
}

// speaks reports whether s is the summary of its ID that the planner and peers are told of. That is the former, while it stays.
func (st *state) speaks(s *summary) bool {
	former := st.former[s.id]
	return former == nil || former == s
}
