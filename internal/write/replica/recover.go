package replica

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// This file decides who leads a shard after all of its members have restarted. No copy is trusted then, since any disk may have
// come back old or empty. So the members compare the ends of their logs, and the log that ends latest leads. With three members,
// two intact logs are enough and the third member may stay away. A member whose shard cannot go on in this way is stranded.

// strandedAfter is how long a restarted member has no one to follow before the census counts it.
const strandedAfter = 5 * time.Second

// reachesBase reports whether our log has all that the view knows to have committed. An empty one proves nothing unless the
// view says that nothing has been acknowledged.
func (s *shard) reachesBase() bool {
	return s.log.last.Compare(s.view.Base) >= 0 && (s.log.last.Index > 0 || s.view.Fresh)
}

func (s *shard) intact() bool { return !s.doubtful && s.log.last.Index > 0 && s.reachesBase() }

// baseless reports whether the primary should propose a view that knows of a commit.
func (s *shard) baseless() bool { return s.view.Fresh || s.view.Base == cluster.Position{} }

// mayRecover reports whether we should lead a shard whose members have all restarted. At most one of them has lost
// data, so the best of two intact logs, or of all, holds everything that has committed. So does one sealed log.
// After a loss any one may be the best.
func (n *Node) mayRecover(s *shard) bool {
	// Entries that are still on their way to the store do not count: once trusted, we would answer without them.
	intact := 0
	missing := false
	best := s.reachesBase() && !s.queued && !s.inWork && !n.unseeded(s)
	if s.intact() {
		intact++
	}
	for _, l := range s.links {
		switch {
		case !l.member || n.writtenOff(l):
		case n.unresponsive(l):
			missing = true
		case !l.current() || l.heard.is(Trusted) || l.heard.last.Compare(s.log.last) > 0:
			best = false
		case l.heard.is(Intact):
			intact++
		}
	}
	enoughLogs := (intact >= 2 || n.sealed(s)) && !s.view.GivesUp()
	enoughLogs = enoughLogs || s.view.Seed != nil // All members load the same.
	if !best || (missing && !enoughLogs) {
		s.troubleSince = n.awake
		return false
	}
	return n.myTurn(s, s.troubleSince, func(l *link) bool { return l.member && n.offers(l) && l.heard.last == s.log.last })
}

// stranded reports whether we are a restarted member of a shard that cannot go on.
func (n *Node) stranded(s *shard) bool {
	return s.member && !s.trusted && !s.copying && s.pull.from == nil && n.awake-s.adoptedAt >= strandedAfter
}

// missesAMember reports whether a member is silent that may yet come back.
func (n *Node) missesAMember(s *shard) bool {
	return slices.ContainsFunc(s.links, func(l *link) bool { return l.member && n.unresponsive(l) && !n.writtenOff(l) })
}

// Stranded returns the epoch of each shard in which this node waits for a better disk.
func (n *Node) Stranded() map[cluster.ShardID]uint32 {
	epochs := map[cluster.ShardID]uint32{}
	for _, s := range n.shards {
		if n.stranded(s) {
			epochs[s.id] = s.view.Epoch
		}
	}
	return epochs
}

// precious reports whether what we know to have committed may include a write.
func (s *shard) precious() bool { return !s.view.Fresh && s.log.At(s.commit).Epoch > s.view.LastFresh }

// contradicts reports whether a log that has pos must lack an entry that we know to have committed.
func (s *shard) contradicts(pos cluster.Position) bool {
	committed := s.log.At(s.commit)
	return pos.Epoch > committed.Epoch && pos.Index <= committed.Index
}

// lacks reports whether a log whose floor for our last position is hint lacks an entry that we know to have committed.
func (s *shard) lacks(hint cluster.Position) bool {
	keep, ok := s.log.maybeFloor(hint)
	return !ok || keep.Index < s.commit
}
