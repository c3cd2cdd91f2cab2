// Package fence is the rule by which a controller accepts views although its log may be any that it ever had: an old
// one, or one that it once lost. It has no I/O.
//
// The nodes are the evidence, as the acceptors are in Paxos:
//
//  1. A term's maps have a Ballot whose count is above any that it has seen. A member that takes such a map had no view
//     which the map lacks, and takes no other ballot of that count or below again. It is then fenced.
//  2. Nothing commits under a later view until a majority of a view's members have moved on from it. So a term
//     changes a view of an earlier ballot only once a majority of its members are fenced: then no
//     successor that the log lacks has done anything, or ever will. If the view may never have opened, it could be a lost
//     one itself, and the same goes for the members of the last view that did. The two members beside
//     a pair of twins count as a majority, since the twins cannot go on without them. So does one member of two with the
//     other's arbiters: see arbiters.go.
//  3. An epoch rises by Leap for each ballot that has begun since the view before. So of two rivals the later ballot's
//     has the higher epoch, and replaces the other wherever they meet.
//
// This holds while no node takes back its map as well, and while fewer than Leap views in a row go unaccepted.
package fence

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// Leap is what each ballot adds to an epoch.
const Leap = 1000

// Term is what one term of leadership knows. The zero value has claimed no ballot. It is not safe for concurrent use.
type Term struct {
	ballot  cluster.Ballot
	founded bool // this term made the cluster, so nothing came before it
	fenced  map[cluster.ID]holding
	sighted map[cluster.ShardID]sighting
}

// holding is the version of a member's saved map, and the folder that it is in.
type holding struct {
	version uint64
	folder  int64
}

// Claim starts a ballot in the unpublished map m, unless m has this term's. A map adopted from a member can end that.
func (t *Term) Claim(m *cluster.Map, founding bool, random uint64) {
	if t.ballot == 0 || m.Ballot != t.ballot {
		m.Ballot = m.Ballot.Next(random)
		*t = Term{m.Ballot, founding, map[cluster.ID]holding{}, map[cluster.ShardID]sighting{}}
	}
}

// Heard notes the ballot of a member's map, and the latest version of that ballot which is on its disk.
func (t *Term) Heard(mb cluster.Member, ballot cluster.Ballot, version uint64) {
	if t.ballot != 0 && ballot == t.ballot {
		t.fenced[mb.ID] = holding{version, mb.Folder}
	}
}

// Accept puts a proposed view into m, which has been through Claim, and reports whether it did. It does not if the
// proposal is not for the shard's present view, or if that may not change yet.
func (t *Term) Accept(m *cluster.Map, p cluster.Proposal) bool {
	s, count := &m.Shards[p.Shard], t.ballot.Count()
	members := s.View.InSync
	if s.View.Epoch == 0 {
		members = s.Replicas
	}
	ours := t.founded || s.View.Ballot == count
	if p.View.Epoch != s.View.Epoch+1 || m.Thins(p) || m.Loses(p) || (!ours && (!t.fences(m, &s.View, members) || !t.fences(m, &s.View, p.View.PriorMembers()))) {
		return false
	}
	p.View.Epoch = max(p.View.Epoch, p.Witnessed+1) + Leap*(count-max(s.View.Ballot, 1))
	p.View.Ballot = count
	p.View.RaiseBase(s.View.Base)
	if !t.mayPart(m, p.Shard, &p.View) {
		return false
	}
	p.View.Tiebreak = nextTiebreak(m, s, &p.View)
	s.View = p.View
	return true
}

// fences reports whether enough of some members of a view are fenced, or gone.
func (t *Term) fences(m *cluster.Map, v *cluster.View, members []cluster.ID) bool {
	present := func(id cluster.ID) bool {
		_, fenced := t.fenced[id]
		return fenced || isGone(m, id)
	}
	remembers := func(a cluster.Arbiter) bool {
		h, fenced := t.fenced[a.ID]
		return fenced && h.folder == a.Folder
	}
	return v.Quorate(members, present) || v.Tiebreak.Decides(members, present, remembers)
}

func isGone(m *cluster.Map, id cluster.ID) bool {
	return m.Members[id].WrittenOff || (!m.Live(id) && slices.Contains(m.Departed, id))
}
