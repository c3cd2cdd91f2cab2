package replica

import "harborline.example/tidemark/internal/cluster"

// The log from which a shard goes on after a loss may end before some deletions. Its views then name that end, and allow neither reads
// nor writes, until a primary has logged those deletions again. With no write in between, it does no harm if the next does so once more.

// Redos returns the shards in which this node, as the primary, waits for a call of Redo.
func (n *Node) Redos() map[cluster.ShardID]cluster.Repair {
	repairs := map[cluster.ShardID]cluster.Repair{}
	for _, s := range n.shards {
		if s.awaitsRedo() {
			repairs[s.id] = s.view.Repair()
		}
	}
	return repairs
}

func (s *shard) awaitsRedo() bool {
	return s.view.Redoing() && s.lead != nil && s.lead.opening != 0 && s.lead.redone == 0
}

// Redo logs all the deletions that a shard lacks by a Repair that Redos gave. It keeps them.
func (n *Node) Redo(id cluster.ShardID, r cluster.Repair, deletions [][]byte) {
	s := n.find(id)
	if !s.awaitsRedo() || s.view.Repair() != r {
		return
	}
	for _, d := range deletions {
		n.appendEntry(s, s.view.Epoch, d, nil)
	}
	s.lead.redone = s.log.last.Index
	n.now = n.env.Now()
	n.touch(s)
	n.reviewDirty()
}

// redone reports whether we lead, and every member has applied what Redo has logged.
func (s *shard) redone() bool {
	return s.lead != nil && s.lead.redone != 0 && s.commit >= s.lead.redone
}

// resumed returns View.Resumed for the next view.
func (s *shard) resumed() cluster.Position {
	switch v := &s.view; {
	case s.redone(), v.Seed != nil:
		return cluster.Position{}
	case v.GivesUp() && (!v.Redoing() || s.log.last.Compare(v.Resumed) < 0):
		return s.log.last
	}
	return s.view.Resumed
}
