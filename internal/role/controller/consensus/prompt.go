package consensus

import (
	"time"

	"github.com/hashicorp/raft"
)

// A leader is patient with a slow disk only because the others' may be no better. Each follower says in its hello if its own is.
const (
	promptBelow = stalledAfter / writesPerElection // for a write, so that an election takes less than the leader has waited
	promptFor   = 3 * time.Second                  // after a hello, which comes every second
)

func (g *Group) diskIsPrompt() bool {
	slowest := max(time.Duration(g.disk.slowest.Load()), g.guard.waited())
	return slowest < promptBelow && g.guard.trouble() == nil
}

func (g *Group) notePromptness(h Hello) {
	if h.PromptDisk && h.Voting {
		g.promptAt.Store(raft.ServerID(h.Member.ID), time.Now())
	} else {
		g.promptAt.Delete(raft.ServerID(h.Member.ID))
	}
}

// othersArePrompt reports whether a majority of the voters, without this one, have prompt disks.
func (g *Group) othersArePrompt() bool {
	var voters, prompt int
	for _, s := range g.Servers() {
		if s.Suffrage != raft.Voter {
			continue
		}
		voters++
		at, heard := g.promptAt.Load(s.ID)
		if heard && s.ID != raft.ServerID(g.cfg.Self.ID) && time.Since(at.(time.Time)) < promptFor {
			prompt++
		}
	}
	return 2*prompt > voters
}
