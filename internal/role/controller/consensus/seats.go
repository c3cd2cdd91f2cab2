package consensus

import (
	"context"
	"slices"
	"strings"

	"github.com/hashicorp/raft"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
)

// nowhere begins the address of a seat whose member has left its own to another, and has not yet been given its new one.
const nowhere = "moved/"

func isNowhere(addr raft.ServerAddress) bool { return strings.HasPrefix(string(addr), nowhere) }

// seat returns a member's place in a list of servers.
func seat(servers []raft.Server, id cluster.ID) (raft.Server, bool) {
	i := slices.IndexFunc(servers, func(s raft.Server) bool { return s.ID == raft.ServerID(id) })
	if i < 0 {
		return raft.Server{}, false
	}
	return servers[i], true
}

// welcome is the leader's side of a hello. It returns why the caller must not run, if so.
func (g *Group) welcome(ctx context.Context, h Hello) (dismissed string, err error) {
	s, seated := seat(g.Servers(), h.Member.ID)
	if !seated && h.End != (logEnd{}) {
		if err := g.Barrier(changeTimeout).Error(); err != nil { // Departed must know all of the log
			return "", fault.Refused("confirming the leadership: %w", err)
		}
		if g.cfg.Departed(h.Member.ID) {
			return cluster.Decommissioned(h.Member.ID) + "; to use it again, empty its data folder", nil
		}
	}
	inPlace := seated && string(s.Address) == h.Member.Address
	if h.Joining || (inPlace && s.Suffrage != raft.Voter) { // The entry that gave it a vote may have been lost with its leader.
		if err := g.admit(ctx, h, s, seated); err != nil {
			return "", err
		}
	}
	if inPlace {
		g.cfg.OnHello(h)
	}
	return "", nil
}

// admit seats a new member in two steps, without a vote until it has caught up, and follows one that has moved.
func (g *Group) admit(ctx context.Context, h Hello, s raft.Server, seated bool) error {
	// It stopped before it had recorded its cluster's name. Its log is not from this group, in which it has no seat.
	if !seated && h.Cluster == "" && h.End != (logEnd{}) {
		return fault.Invalid("controller %s has the log of another group; to use it here, empty its data folder", h.Member.ID)
	}
	// The caller will take this leader's log as the one to catch up with, so it must not be a deposed leader's.
	if err := g.VerifyLeader().Error(); err != nil {
		return fault.Refused("confirming the leadership: %w", err)
	}
	id, addr := raft.ServerID(h.Member.ID), raft.ServerAddress(h.Member.Address)
	if seated && s.Address != addr {
		there := g.greet(ctx, []string{string(s.Address), h.Member.Address}, g.hello())
		if other, ok := there[h.Member.Address]; ok && other.Member.ID != h.Member.ID {
			return fault.Invalid("controller %s gives its address as %s, where %s is running", id, addr, other.Member.ID)
		}
		other, ok := there[string(s.Address)]
		if h.Member.ID == g.cfg.Self.ID || (ok && other.Member.ID == h.Member.ID && other.Boot != h.Boot) {
			return fault.Invalid("controller %s is already running at %s", id, s.Address)
		}
		g.net.addresses.Store(id, h.Member.Address)
		return g.move(s, addr)
	}
	switch {
	case !seated:
		return g.changeSeat(h.Member.ID, s, func() error { return g.add(id, addr) })
	case h.Voting && s.Suffrage != raft.Voter:
		return g.changeSeat(h.Member.ID, s, func() error { return g.AddVoter(id, addr, 0, changeTimeout).Error() })
	}
	return nil
}

// changeSeat makes a change only if a member's seat, or its lack of one, is still what the change was decided on.
// A member repeats a hello that is slow, so the leader can have several in hand.
func (g *Group) changeSeat(id cluster.ID, was raft.Server, change func() error) error {
	g.seating.Lock()
	defer g.seating.Unlock()
	if s, _ := seat(g.Servers(), id); s != was {
		return fault.Refused("the seat of controller %s has just changed", id)
	}
	return change()
}

// add gives a new member a seat without a vote.
func (g *Group) add(id raft.ServerID, addr raft.ServerAddress) error {
	for _, old := range g.Servers() {
		if old.Address == addr && old.ID != raft.ServerID(g.cfg.Self.ID) { // replaced under a new id
			if err := g.unseat(cluster.ID(old.ID)); err != nil {
				return err
			}
		}
	}
	g.net.addresses.Delete(id)
	return g.AddNonvoter(id, addr, 0, changeTimeout).Error()
}

// Remove takes a member out of the group. Only the leader can.
func (g *Group) Remove(id cluster.ID) error {
	g.seating.Lock()
	defer g.seating.Unlock()
	return g.unseat(id)
}

func (g *Group) unseat(id cluster.ID) error {
	if err := g.RemoveServer(raft.ServerID(id), 0, changeTimeout).Error(); err != nil {
		return fault.Refused("removing controller %s: %w", id, err)
	}
	return nil
}

// move gives a seat another address, and a voter stays a voter. Raft lets no two seats share one, so a seat that has it gives
// it up first: two members may have swapped theirs.
func (g *Group) move(moved raft.Server, to raft.ServerAddress) error {
	return g.changeSeat(cluster.ID(moved.ID), moved, func() error {
		for _, s := range g.Servers() {
			if s.Address == to && s.ID != moved.ID {
				if err := g.AddNonvoter(s.ID, raft.ServerAddress(nowhere+s.ID), 0, changeTimeout).Error(); err != nil {
					return err
				}
			}
		}
		return g.AddNonvoter(moved.ID, to, 0, changeTimeout).Error()
	})
}
