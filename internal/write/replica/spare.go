package replica

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// A copy that is outside its shard's view may still be the last. The map cannot tell: members that it shows as up may have just died,
// or have come back with empty disks. So such a copy goes only once the view's primary has said that the shard is Whole.

// Outside describes a copy that is outside its shard's view.
type Outside struct {
	Shard     cluster.ShardID
	Primary   cluster.ID
	Unwanted  bool             // the map has no more use for it
	Committed cluster.Position // that the shard must not have gone on without; zero if nothing is worth keeping
}

// Outsiders returns the copies that might be deleted.
func (n *Node) Outsiders() (copies []Outside) {
	for _, s := range n.shards {
		if !s.outside() {
			continue
		}
		c := Outside{Shard: s.id, Primary: s.view.Primary, Unwanted: n.unwanted(s)}
		if !c.Unwanted && s.precious() {
			c.Committed = s.log.At(s.commit)
		}
		copies = append(copies, c)
	}
	return copies
}

func (s *shard) outside() bool { return s.stored && !s.member && !s.forked && s.view.Epoch > 0 }

func (n *Node) unwanted(s *shard) bool {
	return !s.involved && !s.copying && !s.queued && !s.inWork && len(s.view.Dropped) == 0 && n.awake >= linger && !n.outdated(s) &&
		!slices.ContainsFunc(s.wanted, func(id cluster.ID) bool { return !s.view.Has(id) })
}

// Whole returns the epoch in which this node leads a shard, if that has committed and each member is alive with all of it.
func (n *Node) Whole(id cluster.ShardID) (epoch uint32, ok bool) {
	s := n.find(id)
	if s == nil || s.lead == nil || s.damaged || !s.committed() || n.copiesWithout(s, nil) < len(s.view.InSync) {
		return 0, false
	}
	return s.view.Epoch, true
}

// Discard deletes an Unwanted copy, if the shard was Whole in the present epoch.
func (n *Node) Discard(id cluster.ShardID, whole uint32) {
	if s := n.find(id); s.outside() && s.view.Epoch == whole && n.unwanted(s) {
		n.replaceLog(s, cluster.Position{})
		n.enqueue(s)
		s.task.Drop = true
		s.stored = false
	}
}

// Forfeit forgets a copy, if the shard was Whole in the present epoch on two others or more, and reports whether it did. The caller then
// deletes the files. That takes no Work, since the last may be waiting for the very room.
func (n *Node) Forfeit(id cluster.ShardID, whole uint32) bool {
	s := n.find(id)
	if !s.outside() || s.view.Epoch != whole || len(s.view.InSync) < 2 {
		return false
	}
	n.now = n.env.Now()
	n.breakShard(s)
	n.touch(s)
	n.reviewDirty()
	return true
}

// Spares returns the shards of which this node has a log, although the map does not say so.
func (n *Node) Spares() (ids []cluster.ShardID) {
	for _, s := range n.shards {
		if !s.involved && s.log.last.Index > 0 {
			ids = append(ids, s.id)
		}
	}
	return ids
}
