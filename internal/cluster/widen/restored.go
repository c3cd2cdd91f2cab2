package widen

import "harborline.example/tidemark/internal/cluster"

// The shards of a restored cluster were saved at different times, so no move can go on there. The restore's directory has
// only grids whose targets were all saved with a whole copy. Those moves are finished, and all others are undone.

// ReadyFor returns the grids of which the shard has a whole copy that it has not opened yet.
func (s State) ReadyFor() (grids []*Grid) {
	for _, m := range s.metrics {
		if m.stage == ready {
			grids = append(grids, m.move.To)
		}
	}
	return grids
}

// Endings returns entries that end a restored shard's part in moves. Apply them and ask again, until there are none.
func (s State) Endings(shard cluster.ShardID, d cluster.Directory) (entries []Entry) {
	for _, m := range s.metrics {
		if m.coordinated != nil {
			entries = append(entries, m.coordinated.entry(Finish))
		}
		switch {
		case m.stage == ready && leadsTo(m.move, versionOf(d.GridOf(m.name))):
			entries = append(entries, m.move.entry(Open))
		case m.move != nil:
			entries = append(entries, m.move.entry(Rollback))
		}
	}
	if len(entries) > 0 {
		return entries
	}
	return s.Adoptions(shard, d)
}
