package serve

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shardapi"
	"harborline.example/tidemark/internal/spare"
)

const (
	// A query's remaining work is unknown, but long ones tend to go on, so the CPU
	// time that it has used stands in for it, within these bounds. The upper one
	// keeps a few huge queries from looking like overload.
	leastBacklog = 250 * time.Microsecond
	mostBacklog  = 100 * time.Millisecond

	// longestSlice is the most that a slice counts as. Slices are timed by the wall clock, so a longer one mostly
	// measures how long its thread was kept off a core.
	longestSlice = 4 * slice

	// A class is refused while the backlog per slot is above its limit. Repeats have burstLimit until each slot has
	// done burstGrace of work above repeatLimit: dashboards that open together pass, and a storm does not.
	repeatLimit    = 500 * time.Millisecond
	burstLimit     = 2 * time.Second
	burstGrace     = 3 * time.Second
	calmAfter      = 5 * time.Second // below repeatLimit, which renews the grace
	firstTimeLimit = 4 * time.Second
	// While repeats have less backlog than this themselves, shedding them would not help.
	fewRepeats = repeatLimit / 4

	// Behind the brake, a queue stands from so many queries. Fewer are a few long reads, which a small one overtakes.
	standingQueue = 16

	// repeatWeight is how much faster a Repeat query uses up its share.
	repeatWeight = 4
)

// gate shares CPU among the queries on the exact path. They work in slices of
// about half a millisecond, and a free slot goes to the query that has had the least
// since it arrived. So a small query waits for one slice, not for a large query.
type gate struct {
	slots int
	brake *spare.Brake

	mu      sync.Mutex
	running int // in slots
	express int // free slots of a second kind, which go to first slices only and have no queue
	waiting waiters
	clock   time.Duration // the share of the query served last, at which a new one starts
	backlog time.Duration // summed over the admitted queries
	repeats time.Duration // the part of backlog that is the repeats'
	arrived uint64

	admitted int // queries

	strain     time.Duration // work done above repeatLimit, since the last calm
	strainedAt time.Time
	overload   spare.Overload // of what the brake allows
}

// newGate leaves a quarter of the cores to ingest and summaries. Only first slices may borrow them.
func newGate(cores int) *gate {
	quarter := (cores + 3) / 4
	return &gate{slots: max(cores-quarter, 1), express: quarter}
}

// turn is one admitted query. All its workers share it. Its fields are guarded by gate.mu.
type turn struct {
	gate   *gate
	weight time.Duration
	used   time.Duration
	share  time.Duration // on the gate's clock

	repeat              bool
	mayBorrow, borrowed bool // an express slot
}

// admit lets a query in, or sheds it. The caller must call leave.
func (g *gate) admit(class shardapi.Class) (*turn, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.noteOverloadLocked()
	t := &turn{gate: g, weight: 1, share: g.clock - slice, repeat: class == shardapi.Repeat, mayBorrow: class != shardapi.Repeat}
	switch {
	case t.repeat && g.shedsRepeatsLocked():
		return nil, fault.Refused("the node is overloaded and this query has no summary yet; retry in a few seconds")
	case class == shardapi.FirstTime && g.perSlot(g.backlog) > firstTimeLimit:
		return nil, fault.Refused("the node is overloaded with queries; retry in a few seconds")
	case t.repeat:
		t.weight, t.share = repeatWeight, g.clock
	}
	g.admitted++
	t.countLocked(t.backlog())
	return t, nil
}

// perSlot returns how long some work takes on the slots. The brake slows them at once, but that counts, and so sheds
// reads, only under lasting overload.
func (g *gate) perSlot(d time.Duration) time.Duration {
	if g.overload.Lasting() {
		return g.braked(d)
	}
	return d / time.Duration(g.slots)
}

// braked returns how long some work takes on as much of the slots as the brake allows.
func (g *gate) braked(d time.Duration) time.Duration {
	return time.Duration(float64(d) / min(float64(g.slots), g.brake.Allowed()))
}

func (g *gate) noteOverloadLocked() {
	g.overload.Note(g.brake.On() && g.admitted >= standingQueue && g.braked(g.backlog) > repeatLimit/2, g.admitted)
}

func (g *gate) shedsRepeatsLocked() bool {
	load := g.perSlot(g.backlog)
	if g.perSlot(g.repeats) < fewRepeats {
		return load > 2*firstTimeLimit
	}
	return load > burstLimit || load > repeatLimit && g.perSlot(g.strain) > burstGrace
}

func (t *turn) backlog() time.Duration { return min(leastBacklog+t.used, mostBacklog) }

// countLocked changes the backlog on this query's account.
func (t *turn) countLocked(d time.Duration) {
	if t.gate.backlog += d; t.repeat {
		t.gate.repeats += d
	}
}

func (t *turn) leave() {
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	t.countLocked(-t.backlog())
	t.gate.admitted--
	t.gate.noteOverloadLocked()
}

// acquire waits for a slot. Unless it fails, the caller holds one.
func (t *turn) acquire(ctx context.Context) error {
	g := t.gate
	g.mu.Lock()
	borrow := t.mayBorrow && g.express > 0
	if t.mayBorrow = false; !borrow {
		return t.waitAndUnlock(ctx)
	}
	g.express, t.borrowed = g.express-1, true
	g.mu.Unlock()
	return nil
}

// rejoin is called after a wait elsewhere, which earns no claim on the slots.
func (t *turn) rejoin() {
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	t.share = max(t.share, t.gate.clock)
}

// yield ends a slice, which counts heft times against the query's share, and waits to begin the next.
// If it fails, the caller holds no slot.
func (t *turn) yield(ctx context.Context, spent, heft time.Duration) error {
	t.gate.mu.Lock()
	t.endSliceLocked(spent)
	t.share += spent * t.weight * (heft - 1)
	return t.waitAndUnlock(ctx)
}

// release ends a slice and gives up the slot.
func (t *turn) release(spent time.Duration) {
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	t.endSliceLocked(spent)
	t.gate.dispatchLocked()
}

func (t *turn) endSliceLocked(spent time.Duration) {
	g := t.gate
	if g.brake.Charge(spare.ExactReads, spent); t.borrowed {
		g.express, t.borrowed = g.express+1, false
	} else {
		g.running--
	}
	before, work := t.backlog(), min(spent, longestSlice)
	t.used += work
	t.share += spent * t.weight
	if t.countLocked(t.backlog() - before); g.perSlot(g.backlog) <= repeatLimit {
		return
	}
	now := time.Now()
	if now.Sub(g.strainedAt) > calmAfter {
		g.strain = 0
	}
	g.strain, g.strainedAt = g.strain+work, now
}

func (t *turn) waitAndUnlock(ctx context.Context) error {
	g := t.gate
	if len(g.waiting) == 0 && g.takeLocked(t.share) {
		g.mu.Unlock()
		return nil
	}
	g.arrived++
	w := &waiter{share: t.share, order: g.arrived, granted: make(chan struct{})}
	heap.Push(&g.waiting, w)
	g.dispatchLocked()
	g.mu.Unlock()
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if w.index >= 0 {
		heap.Remove(&g.waiting, w.index)
	} else {
		g.running-- // granted meanwhile
	}
	g.dispatchLocked()
	return ctx.Err()
}

// takeLocked takes a slot, if one is free, for a query with the given share.
func (g *gate) takeLocked(share time.Duration) bool {
	if g.running >= g.slots {
		return false
	}
	g.running++
	g.clock = max(g.clock, share)
	return true
}

func (g *gate) dispatchLocked() {
	for len(g.waiting) > 0 && g.takeLocked(g.waiting[0].share) {
		close(heap.Pop(&g.waiting).(*waiter).granted)
	}
}

// queued returns the number of workers that wait for a slot.
func (g *gate) queued() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.waiting)
}

type waiter struct {
	share   time.Duration
	order   uint64
	index   int // in gate.waiting, or -1 once granted
	granted chan struct{}
}

// waiters is a heap with the least share first, and the latest last among equals.
type waiters []*waiter

func (ws waiters) Len() int { return len(ws) }

func (ws waiters) Less(i, j int) bool {
	a, b := ws[i], ws[j]
	return a.share < b.share || a.share == b.share && a.order < b.order
}

func (ws waiters) Swap(i, j int) {
	ws[i], ws[j] = ws[j], ws[i]
	ws[i].index, ws[j].index = i, j
}

func (ws *waiters) Push(x any) {
	w := x.(*waiter)
	w.index = len(*ws)
	*ws = append(*ws, w)
}

func (ws *waiters) Pop() any {
	last := len(*ws) - 1
	w := (*ws)[last]
	(*ws)[last], *ws, w.index = nil, (*ws)[:last], -1
	return w
}
