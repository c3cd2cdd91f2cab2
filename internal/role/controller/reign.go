package controller

import (
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/role/controller/consensus"
)

const (
	// A reign's number is a count, and below it random bits that tell apart two terms which did not know of each other.
	reignTagBits = 20
	// An epoch that must differ from a lost view's is 1 to leapSizes leaps ahead, by the count of the reign.
	leap, leapSizes = 64, 64
)

// reign is what a term knows about views that its log may have lost.
//
// A term's first map has a higher Reign than any it has seen. A member that takes that map had no view which the map
// lacks, and refuses every map of an earlier reign from then on. So it is fenced: it will never accept a lost view.
type reign struct {
	number  uint64 // 0 until claimed
	since   time.Time
	founded bool // this term made the cluster, so nothing came before it
	fenced  map[cluster.ID]bool
	changed map[cluster.ShardID]bool // their views are of this reign
}

func (r *reign) note(from controlapi.From) {
	if r.number != 0 && from.Have.Reign == r.number {
		r.fenced[from.ID] = true
	}
}

// claimLocked starts a reign in next, unless it is of this term's. A map adopted from a member can end that.
func (l *leader) claimLocked(now time.Time, old, next *cluster.Map) {
	if next == nil || l.reign.number != 0 && next.Reign == l.reign.number {
		return
	}
	next.Reign = (next.Reign>>reignTagBits+1)<<reignTagBits | rand.Uint64N(1<<reignTagBits)
	l.reign = reign{next.Reign, now, old == nil, map[cluster.ID]bool{}, map[cluster.ShardID]bool{}}
}

// nextEpochLocked returns the epoch for a shard's next view, or false if it may not have one yet.
//
// A view drops at most one member of the view before, and commits nothing until all of its own have accepted it. So
// with all but one member fenced, a lost view has done nothing and never will. The last member may still hold it,
// though, and replicas know views by their epochs, so then the next view leaps over the epochs that it can have.
func (l *leader) nextEpochLocked(m *cluster.Map, id cluster.ShardID) (uint32, bool) {
	r, s := &l.reign, &m.Shards[id]
	if r.founded || r.changed[id] {
		return s.View.Epoch + 1, true
	}
	members := s.View.InSync
	if s.View.Epoch == 0 {
		members = s.Replicas
	}
	doubtful := slices.DeleteFunc(slices.Clone(members), func(id cluster.ID) bool {
		return r.fenced[id] || !m.Live(id) && slices.Contains(m.Leaving, id) // the operator has written it off
	})
	// With one copy, a view can do without any member but one.
	if len(doubtful) > 1 || len(doubtful) == 1 && (len(members) == 1 || len(members) == 2 && m.Copies < 2) {
		return 0, false
	}
	epoch, now := s.View.Epoch+1, time.Now()
	for _, id := range slices.Concat(members, s.Replicas) {
		if r.fenced[id] {
			continue
		}
		if l.sessions[id].fresh(now) && now.Sub(r.since) < controlapi.BeatInterval {
			return 0, false // its next beat is on the way
		}
		epoch = s.View.Epoch + leap*uint32(1+r.number>>reignTagBits%leapSizes)
	}
	r.changed[id] = true
	return epoch, true
}

// checkInheritance keeps a controller that has no map from taking over a cluster whose controllers are mostly others.
// They may still be running, or come back.
func (c *Controller) checkInheritance(b controlapi.Beat) error {
	if b.Have.Cluster == "" || c.Map() != nil {
		return nil
	}
	ours := append([]string{string(c.self.ID), c.self.Address}, c.cfg.Peers...)
	for _, s := range c.group.Servers() {
		ours = append(ours, string(s.ID))
	}
	others := slices.DeleteFunc(slices.Clone(b.Controllers), func(mb cluster.Member) bool {
		return slices.Contains(ours, string(mb.ID)) || slices.Contains(ours, mb.Address)
	})
	if len(others) == 0 || 2*len(others) < len(b.Controllers) {
		if b.Member.Role == cluster.Node {
			c.veteran.Store(new(time.Now()))
		}
		return nil
	}
	c.group.SuspectGroup()
	err := fault.Refused("cluster %s has other controllers, such as %s at %s; start this one with --peers, or with that --id if it replaces it",
		b.Have.Cluster, others[0].ID, others[0].Address)
	c.warnOnce.Do(func() { c.cfg.Logger.Error("not taking over a member's cluster", "member", b.ID, "err", err) })
	return err
}

// mayInherit reports whether it is too early to tell that there is no cluster to take over.
func (c *Controller) mayInherit(now time.Time) bool {
	last := c.veteran.Load()
	return now.Sub(c.started) < consensus.ListenFirst || last != nil && now.Sub(*last) < downAfter
}
