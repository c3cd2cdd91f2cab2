package quota

import (
	"time"

	"harborline.example/tidemark/internal/store"
)

// A group is steady once it has not grown for twice as long as it was seen to grow, within these bounds.
const shortestWait, longestWait = time.Second, 5 * time.Minute

// trend follows a group's counted size, to learn the size at which it holds steady.
type trend struct {
	steady    int64
	inherited int64 // came with shards since, and passes for steady unless the group has been refused
	dormant   int64 // came with shards too, but had ended, as all series have after a long outage

	seenAt, grewAt time.Time
	high           int64 // since it last held steady
}

func (t *trend) steadySize() int64 { return t.steady + t.inherited }

// settle takes a group for steady if it had held still for long enough when the node last had room. On a full node a runaway
// holds still too.
func (g *group) settle(roomyAt time.Time) {
	wait := min(max(2*g.grewAt.Sub(g.seenAt), shortestWait), longestWait)
	// A leak has fresh series at each scrape, however far apart those are. Mere churn has ended ones to match.
	isLeaking := g.Newborn > g.Resident-g.Counted
	if isLeaking || roomyAt.Sub(g.grewAt) < wait {
		return
	}
	if g.Counted > 0 {
		// In a rollout the size falls as old series end, and the allowance must outlast that.
		g.steady = max(g.Counted, min(g.steadySize(), g.Resident))
		g.inherited = 0
		g.dormant = 0
	}
	g.high = g.Counted
}

// distrust keeps a group that is being refused from doubling again on each node that gets its shards.
func (t *trend) distrust() {
	t.inherited = 0
	t.dormant = 0
}

// follow comes after a change by a sender.
func (g *group) follow(c store.Change, now time.Time) {
	if !c.Born && c.Counted > 0 {
		woken := min(c.Counted, g.dormant)
		g.dormant -= woken
		g.inherited += woken
	}
	if g.Counted > g.high {
		g.grewAt = now
		g.high = g.Counted
	}
}

// inherit takes series that have come or gone with a shard.
func (t *trend) inherit(c store.Count) {
	t.high = max(t.high+c.Counted, 0)
	t.dormant = max(t.dormant+c.Resident-c.Counted, 0)
	t.inherited += c.Counted
	if t.inherited < 0 {
		t.steady = max(t.steady+t.inherited, 0)
		t.inherited = 0
	}
}
