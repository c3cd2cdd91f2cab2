package assign

import (
	"time"

	"harborline.example/tidemark/internal/sched"
)

// A move costs syncs, views, a warm-up, and a new map for every member, however small its shard. So the number of moves at once
// follows the waits of rules and established queries, as the gateways see them. No node can tell: its machine may be shared, and
// the cost falls on others too.
const (
	judgeEvery = 2 * time.Second
	// With fewer reads than this between two judgements, their mean wait says little, and moves are not bounded.
	leastReads = 100
	// These are moves for each node. The fewest are what makes the moves end however busy the cluster is.
	firstMoves, fewestMoves = 0.5, 0.125
	moreMoves, fewerMoves   = 1.25, 0.6
)

// Throttle finds Reports.MostMoves. The zero value is ready.
type Throttle struct {
	waits    sched.Latency
	reads    int64 // since judgedAt
	judgedAt time.Time
	perNode  float64 // or 0 for no bound
}

// NoteReads takes what some reads have waited in all.
func (t *Throttle) NoteReads(count int64, waited time.Duration) {
	t.reads += count
	t.waits.ObserveAll(count, waited)
}

// MostMoves returns the bound for a cluster with so many nodes and moves under way.
func (t *Throttle) MostMoves(now time.Time, nodes, moves int) int {
	if now.Sub(t.judgedAt) >= judgeEvery {
		t.judgedAt = now
		t.judge(nodes, moves)
	}
	return t.bound(nodes)
}

func (t *Throttle) bound(nodes int) int {
	if t.perNode == 0 {
		return 0
	}
	return max(int(t.perNode*float64(nodes)), 1)
}

func (t *Throttle) judge(nodes, moves int) {
	reads := t.reads
	t.reads = 0
	// Reads that stay slow beside the fewest moves have another cause, such as a load that only new nodes will relieve.
	slowed := t.waits.Slowed(moves == 0 || t.perNode == fewestMoves)
	switch {
	case reads < leastReads:
		t.perNode = 0
	case t.perNode == 0 && !slowed:
		t.perNode = firstMoves
	case slowed:
		t.perNode = max(t.perNode*fewerMoves, fewestMoves)
	case moves >= t.bound(nodes):
		t.perNode *= moreMoves
	case moves == 0:
		t.perNode = min(t.perNode*moreMoves, firstMoves)
	}
}

// isThrottled reports whether the next move must wait for others to end. Those that bring back a lost copy may always be as many as the nodes.
func (f *fleet) isThrottled() bool {
	most := f.mostMoves
	if !f.canWait {
		most = max(most, f.staying)
	}
	return f.mostMoves > 0 && f.moves >= most
}
