package gather

import (
	"context"
	"errors"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/timing"
)

const (
	// DefaultHotReads is how many reads in one second make a summary hot, for hotFor.
	DefaultHotReads = 100
	hotFor          = 10 * time.Second
	// defaultHotInstants takes its place for instants off the summary's grid. Those are of different milliseconds, so a round
	// saves them only frames, and at a lower rate it has too few to be worth their wait.
	defaultHotInstants = 1000
	// viewPace is the least time between the starts of a view's rounds.
	viewPace = 20 * time.Millisecond
	// After maxViewGap without a round, what has been written since the last one would pass for late data.
	maxViewGap = 5 * time.Second
	// maxUnions and maxViewBytes bound one round. Reads that do not fit go alone.
	maxUnions    = 64
	maxViewBytes = 64 << 20
	// maxViews is how many summaries have their reads counted.
	maxViews = 1 << 12
)

// A sharedRead lets the queries of a hot summary share rounds. Each round reads the groups that any of its queries wants,
// merged over all shards, and each query picks out its own. So messages follow rounds, not queries.
//
// A query joins only a round that has not begun, so it sees every sample acknowledged before it arrived.
type sharedRead struct {
	summary *plan.Summary

	mu              sync.Mutex
	steps, instants heat
	next            *viewRound // has not begun; nil if nobody waits
	running         bool
	lastRound       time.Duration
	writes          writeChain
}

// heat counts one kind of reads.
type heat struct {
	second   time.Duration // in which they were counted
	reads    int
	hotUntil time.Duration
}

// A viewKey has the summary's route, since a view's chain of positions holds only for one.
type viewKey struct {
	summary plan.ID
	route   cluster.RouteStamp
}

type viewRound struct {
	m      *cluster.Map
	unions []*union
	open   map[unionKey]*union // those with room for more values

	done chan struct{}
	err  error
	mark Mark
}

// A ticket is one read's place in a round.
type ticket struct {
	view  *sharedRead
	round *viewRound
	union *union
	pick  selection
}

// join puts a read of a summary into its view's next round. It returns nil if the read should go alone.
func (g *Gatherer) join(m *cluster.Map, s *plan.Summary, rd *Read) *ticket {
	view := viewKey{summary: s.ID}
	if len(m.Grids) > 0 {
		view.route = m.Directory().StampOf(s.Leaf.Equalities())
	}
	v, ok := g.views.Get(view)
	if !ok {
		v = &sharedRead{summary: s}
		g.views.Add(view, v)
	}
	kind, hotReads := &v.steps, g.cfg.HotReads
	if rd.Grid.N == 1 && !s.Window.OnGrid(rd.Grid) {
		kind = &v.instants
		if hotReads == DefaultHotReads {
			hotReads = defaultHotInstants
		}
	}
	// Where the nodes would merge many groups into few, a view would bring all of them here.
	if !v.count(kind, g.now(), hotReads) || !s.Leaf.Fits(rd.Leaf) {
		return nil
	}
	t := &ticket{view: v, pick: selectionOf(s.Leaf, rd.Leaf)}
	key := unionKey{rd.Grid, rd.Cover, t.pick.form()}

	v.mu.Lock()
	defer v.mu.Unlock()
	if v.next == nil {
		v.next = &viewRound{m: m, open: map[unionKey]*union{}, done: make(chan struct{})}
	}
	t.round = v.next
	t.union = t.round.open[key]
	if t.union == nil || t.union.full() {
		if len(t.round.unions) == maxUnions {
			return nil
		}
		t.union = newUnion(key, t.pick)
		t.round.open[key], t.round.unions = t.union, append(t.round.unions, t.union)
	}
	t.union.add(t.pick)
	if !v.running {
		v.running = true
		go g.runView(v)
	}
	g.sharedReads.Inc()
	return t
}

// count notes one read, and reports whether the summary is hot for its kind.
func (v *sharedRead) count(h *heat, now time.Duration, hotReads int) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if second := now.Truncate(time.Second); second > h.second {
		h.second = second
		h.reads = 0
	}
	h.reads++
	if h.reads >= hotReads {
		h.hotUntil = now + hotFor
	}
	return now < h.hotUntil
}

// runView runs rounds, one at a time, until nobody waits for one.
func (g *Gatherer) runView(v *sharedRead) {
	for {
		v.mu.Lock()
		if g.now()-v.lastRound > maxViewGap {
			v.writes = writeChain{}
		}
		v.lastRound = g.now()
		r, since := v.next, Read{Since: v.writes.positions, SinceAt: v.writes.began}
		v.next = nil
		v.running = r != nil
		v.mu.Unlock()
		if r == nil {
			return
		}
		began := time.Now()
		if err := g.cfg.Contain(func() { r.err = g.runRound(v, r, since, began) }); err != nil {
			r.err = err
		}
		close(r.done)
		time.Sleep(viewPace - time.Since(began))
	}
}

func (g *Gatherer) runRound(v *sharedRead, r *viewRound, since Read, began time.Time) error {
	if err := g.readUnions(v.summary, r, since); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	r.mark = v.writes.extend(r.unions)
	if r.mark != (Mark{}) {
		v.writes.began = began
	}
	return nil
}

var errOverBudget = errors.New("the replies take too much memory")

// budget returns a Query.Charge for a read that is no one query's.
func budget(bytes int) func(int) error {
	return func(more int) error {
		bytes -= more
		if bytes < 0 {
			return errOverBudget
		}
		return nil
	}
}

// readUnions reads all the unions of a round from the summary, with one frame to each node.
func (g *Gatherer) readUnions(s *plan.Summary, r *viewRound, since Read) error {
	ctx, cancel := context.WithTimeout(context.Background(), g.cfg.Timeout)
	defer cancel()
	q := Query{Charge: budget(maxViewBytes)}
	for _, u := range r.unions {
		l, err := u.leaf(s.Leaf)
		if err != nil {
			return err
		}
		q.Reads = append(q.Reads, Read{Leaf: l, Grid: u.grid, Cover: u.cover, Since: since.Since, SinceAt: since.SinceAt, Candidates: []*plan.Summary{s}})
	}
	l := g.newLeaves(r.m, q)
	l.seed = uint64(s.ID) * 0x9e3779b97f4a7c15
	l.forView = true
	if err := l.run(ctx, l.startAll()); err != nil {
		return err
	}
	for i, u := range r.unions {
		u.fill(&l.answers[i], l.reads[i].table)
	}
	return nil
}

// collect waits for the rounds that leaves have joined. It returns jobs for those that their round did not answer.
func (l *leaves) collect(ctx context.Context) (again []*job, err error) {
	for i := range l.reads {
		state := &l.reads[i]
		t := state.ticket
		if t == nil {
			continue
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-t.round.done:
		}
		timing.Of(ctx).Lap(timing.Queue)
		state.ticket = nil
		state.alone = true
		switch {
		// It may be another query's trouble, such as groups that need repair.
		case t.round.err != nil || (t.union.answer.Summary == nil && l.q.Reads[i].HadSummary):
			state.candidates = append([]*plan.Summary{l.answers[i].Summary}, state.candidates...)
			again = appendJob(again, l.start(i))
		case t.union.answer.Summary == nil:
			again = appendJob(again, l.restart(i, t.union.answer.Miss))
		default:
			if err := l.takeShare(i, t); err != nil {
				return nil, err
			}
		}
	}
	return again, nil
}

// takeShare answers leaf i from its union. Series and samples are counted for a union, and divided by its groups.
func (l *leaves) takeShare(i int, t *ticket) error {
	state, a, all := &l.reads[i], &l.answers[i], t.union.answer
	a.Applied = all.Applied
	a.From = all.From
	a.To = all.To
	a.Positions = all.Positions
	a.Floor = all.Floor
	a.Floors = all.Floors
	a.FloorSum = all.FloorSum
	a.Suspects = all.Suspects.Matching(l.q.Reads[i].Leaf.Matchers)
	a.Mark = t.round.mark
	t.view.mu.Lock()
	a.Oldest = t.view.writes.oldestSince(l.q.Reads[i].Mark)
	t.view.mu.Unlock()
	if state.table == nil {
		return nil
	}
	picked := t.union.foldInto(state.table, t.pick)
	of := int64(max(t.union.table.Len(), 1))
	a.Series = (all.Series*picked + of - 1) / of
	a.Samples = all.Samples * picked / of
	return l.charge(i, state.table.Bytes())
}
