package consensus

import (
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

// waitForAll is how long restarted members wait for the last of their group before a majority goes on without it.
const waitForAll = 2 * time.Second

// logEnd is the last entry of a Raft log. The zero value is an empty disk.
type logEnd struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (e logEnd) before(o logEnd) bool {
	return e.Term < o.Term || (e.Term == o.Term && e.Index < o.Index)
}

// logEnd returns the last entry that this member has stored, in its log or else in a snapshot. Others' votes depend on it,
// so if the disk cannot be read it errs upward: no entry is of a later term than the member's own.
func (g *Group) logEnd() logEnd {
	for range 3 { // Raft may cut the log between two reads.
		if end, err := g.readLogEnd(); err == nil {
			return end
		}
	}
	index := g.LastIndex()
	return logEnd{g.CurrentTerm(), index}
}

func (g *Group) readLogEnd() (logEnd, error) {
	var last raft.Log
	index, err := g.logs.LastIndex()
	if err == nil && index > 0 {
		err = g.logs.GetLog(index, &last)
	}
	if err != nil || index >= g.LastIndex() {
		return logEnd{last.Term, index}, err
	}
	snapshots, err := g.snapshots.List() // newest first
	if len(snapshots) > 0 && snapshots[0].Index > index {
		return logEnd{snapshots[0].Term, snapshots[0].Index}, nil
	}
	return logEnd{last.Term, index}, err
}

// gate stands in for what a restarted member may have forgotten: the terms in which it voted and the entries that it
// acknowledged. Both are bounded by what the others showed it after it started.
type gate struct {
	term uint64
	end  logEnd
}

// admits reports whether this member may support a candidate. If not, it also returns the term to refuse with, which
// moves a candidate that is only too early on to a term in which a vote is safe. A nil gate admits no one.
func (g *gate) admits(term uint64, end logEnd) (uint64, bool) {
	switch {
	case g == nil || end.before(g.end):
		return 0, false
	case term <= g.term:
		return g.term + 1, false
	}
	return 0, true
}

// lowered returns the gate of a member whose group has again no leader, given what compareLogs says now. The log that g asks
// for may be only on a member that has since failed. Then this one goes on as it would after a restart, but forgets no term.
func (g *gate) lowered(now *gate) *gate {
	if now == nil || !now.end.before(g.end) {
		return g
	}
	return &gate{term: max(g.term, now.term), end: now.end}
}

// compareLogs returns the gate of a member whose group has no leader to catch up from, or nil if it must wait.
//
// Every committed entry is on one of the other voters, so hearing them all is safe whatever this disk has lost. When one
// stays silent, a majority that still have disks go on, or a power cut that destroyed one machine would be the end of the
// group. An old disk cannot be told from a good one then, so the leader adopts the fleet's state, and changes no shard's view
// until its members have ruled out a lost one.
func compareLogs(self Hello, others []Hello, waited time.Duration) *gate {
	best, g := self, &gate{term: self.Term}
	for _, h := range others {
		if best.End.before(h.End) {
			best = h
		}
		g.term = max(g.term, h.Term)
	}
	g.end = best.End
	var voters, silent, withDisk int
	for _, s := range best.Servers {
		if s.Suffrage != raft.Voter {
			continue
		}
		voters++
		all := append([]Hello{self}, others...)
		switch i := slices.IndexFunc(all, func(h Hello) bool { return raft.ServerID(h.Member.ID) == s.ID }); {
		case i < 0:
			silent++
		case all[i].End != logEnd{}:
			withDisk++
		}
	}
	if (voters > 0 && silent == 0) || (self.End != (logEnd{}) && waited >= waitForAll && 2*withDisk > voters) {
		return g
	}
	return nil
}
