package consensus

import (
	"fmt"
	"slices"

	"github.com/hashicorp/raft"
)

// A majority with old disks can elect a leader that lacks entries which this member has applied. Raft cannot take those back: it
// would skip whatever comes in their places, even the first entries of a term that this member leads. So the member
// starts again with an empty log. The fleet has what those entries said.
var errDiverged = fmt.Errorf("%w: the leader lacks entries that it has applied", ErrStartAgain)

// progress is how far a member has got. Every leader of term or a later one must have all up to applied.
type progress struct{ applied, term uint64 }

func (g *Group) progress() progress {
	applied := g.AppliedIndex() // first, so that none of it is from a later term
	return progress{applied, g.CurrentTerm()}
}

// checkEntries stops this member if a leader's entries contradict those that it has applied.
func (g *Group) checkEntries(r *raft.AppendEntriesRequest) bool {
	p := g.progress()
	contradicts := func(l *raft.Log) bool {
		var ours raft.Log
		return l.Index <= p.applied && g.guard.GetLog(l.Index, &ours) == nil && ours.Term != l.Term
	}
	if r.Term >= p.term && (contradicts(&raft.Log{Index: r.PrevLogEntry, Term: r.PrevLogTerm}) || slices.ContainsFunc(r.Entries, contradicts)) {
		g.diverge()
		return false
	}
	return true
}

// checkLeader stops this member if a leader's log ends before what it had applied when it asked.
func (g *Group) checkLeader(before progress, h Hello) {
	if h.Leads && h.Term >= before.term && h.End.Index < before.applied {
		g.diverge()
	}
}

func (g *Group) diverge() {
	if g.ctx.Err() == nil {
		g.cfg.Logger.Error("the other controllers have gone on from older disks; setting the log aside, to catch up with them")
	}
	g.stop(errDiverged)
}
