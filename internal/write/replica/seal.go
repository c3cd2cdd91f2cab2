package replica

import "harborline.example/tidemark/internal/cluster"

// A Seal is a process's last word on its copy of a shard: under Token, it acknowledged nothing after End.
//
// A restarted replica cannot usually tell its own disk from an older copy of it. But only a disk from after the end of the
// process has that process's seal. So if the view still names Token, and the log reaches End, the log has all that has committed.
//
// This matters after a cluster has been stopped node by node. The first of a shard's nodes is dropped, which leaves a view of two.
// With a seal, either of those two resumes the shard without the other.
type Seal struct {
	Token uint64
	End   cluster.Position
}

// Seals returns what the next process should be given as Config.Seals. The Node must not be used afterwards.
func (n *Node) Seals() map[cluster.ShardID]Seal {
	seals := map[cluster.ShardID]Seal{}
	for _, s := range n.shards {
		isNamed := s.view.Token(n.id) == s.token
		switch {
		case isNamed && s.applied:
			seals[s.id] = Seal{Token: s.token, End: s.log.At(s.done)}
		case s.seal != Seal{}: // The earlier process's word is still true.
			seals[s.id] = s.seal
		}
	}
	return seals
}

// sealed reports whether our log is known to have all that has committed, with no other log to compare it with.
//
// It holds only in a view of two. In a larger one a later process may have been confirmed by its peers, and may have
// acknowledged writes while the view still named the sealed token. The view of two must also have opened in our log,
// since the larger view before it can go on until then. An earlier view of the same two will do, if no larger one came between.
func (n *Node) sealed(s *shard) bool {
	isNamed := s.seal.Token != 0 && s.seal.Token == s.view.Token(n.id)
	isComplete := s.intact() && s.log.last.Compare(s.seal.End) >= 0
	tie := s.view.Tiebreak
	hasOpened := s.opened() || (tie.Covers(s.view.InSync) && s.log.last.Epoch >= tie.Since)
	return len(s.view.InSync) == 2 && hasOpened && isNamed && isComplete
}
