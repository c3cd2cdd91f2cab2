package replica

import "harborline.example/tidemark/internal/cluster"

// Under a view that GivesUp, the best log may be in a bucket: after a loss, or for a restore. So each member first looks there,
// by a copy from FromBucket, and leads only afterwards. A member that is too late catches up from the leader as usual.
// The same step makes a broken copy usable, with or without a bucket, since there may be no leader to copy from.

// FromBucket is the source of such a copy. The caller asks Seeding what to load.
const FromBucket cluster.ID = ""

// unseeded reports whether we have yet to look in the bucket.
func (n *Node) unseeded(s *shard) bool {
	switch {
	case !s.member || !s.view.GivesUp():
		return false
	case s.view.Seed != nil:
		return s.broken || !s.reachesBase()
	}
	return (n.m.Bucket.URL != "" || s.broken) && s.seeded != s.view.Epoch
}

// Seeding returns the view for which a copy FromBucket is made, and the end of the log that it would replace. ok is false if
// the copy is no longer needed.
func (n *Node) Seeding(id cluster.ShardID) (view cluster.View, own cluster.Position, ok bool) {
	s := n.byID[id]
	if !s.broken {
		own = s.log.last
	}
	return s.view, own, n.unseeded(s)
}

// Seeded says that the bucket has nothing better than this copy, for the view of an epoch. Copied must follow.
func (n *Node) Seeded(id cluster.ShardID, epoch uint32) { n.byID[id].seeded = epoch }

// Broken reports whether the store of a shard is unreadable, so that its log has been forgotten.
func (n *Node) Broken(id cluster.ShardID) bool { return n.byID[id].broken }
