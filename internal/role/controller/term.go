package controller

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/role/controller/leader"
)

const (
	// The pause after a round lets the requests of a burst share map versions. It grows with the fleet, as does the cost
	// of a version. A request that comes alone does not wait.
	commitPause    = 15 * time.Millisecond
	pausePerMember = 100 * time.Microsecond
	// fetchRate, in bytes a second, paces large updates, so that they leave room on the network for Raft's heartbeats.
	fetchRate = 16 << 20
	// spreadPoll is how often a command looks whether the members have its map.
	spreadPoll = 20 * time.Millisecond
)

var errNotLeading = fault.Refused("this controller does not lead; try again in a few seconds")

// term drives a leader.Leader: it has the clock, the log and the network. One goroutine writes the map, and another the plan.
type term struct {
	*Controller
	ctx       context.Context
	planner   Planner
	observing chan struct{} // holds a token while the planner takes a report
	edits     chan edit
	nudge     chan struct{} // a round is wanted before the next tick
	fetches   *rate.Limiter
	packer    feed.Packer
	tasks     sync.WaitGroup

	mu   sync.Mutex
	lead *leader.Leader
	held map[cluster.ID]chan struct{} // the beats that wait for news
}

// edit is a change to the map that a caller waits for.
type edit struct {
	change leader.Edit
	founds bool // it is an operator's word that a cluster may be founded
	done   chan error
}

func newTerm(ctx context.Context, c *Controller) *term {
	notes := c.machine.notes.Load()
	t := &term{
		Controller: c, ctx: ctx, edits: make(chan edit, 4096), nudge: make(chan struct{}, 1),
		observing: make(chan struct{}, 1), fetches: rate.NewLimiter(fetchRate, fetchRate/8), held: map[cluster.ID]chan struct{}{},
		lead: leader.New(leader.Config{
			Self: c.self, ExpectNodes: c.cfg.ExpectNodes, Layout: c.cfg.Layout, RebuildAfter: c.cfg.RebuildAfter, Halt: c.cfg.Halt, Random: rand.Uint64,
			AutoWiden: c.cfg.AutoWiden, FitsSpread: c.cfg.SpreadFlag == 0 && c.cfg.Layout.BySource,
		}, time.Now(), c.machine.state(), notes.Clock, notes.Commits),
	}
	t.planner = c.cfg.NewPlanner(t.clock, notes.Planner)
	return t
}

// do makes calls to the state machine, and starts on their effects.
func (t *term) do(calls func(l *leader.Leader, now time.Time)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	calls(t.lead, time.Now())
	e := t.lead.Effects()
	for _, id := range e.Wake {
		if beat := t.held[id]; beat != nil {
			pulse.Wake(beat)
		}
	}
	if e.Round {
		pulse.Wake(t.nudge)
	}
	if e.HandOver {
		t.tasks.Go(func() {
			err := t.group.LeadershipTransfer().Error()
			t.cfg.Logger.Warn("no node is heard, so another controller should lead", "err", err)
		})
	}
	if e.Halted != 0 {
		go t.cfg.Halt.Reached(e.Halted)
	}
}

func (t *term) clock() (reading time.Duration) {
	t.do(func(l *leader.Leader, now time.Time) { reading = l.Clock(now) })
	return reading
}

func (t *term) run() {
	defer t.tasks.Wait()
	t.tasks.Go(t.keepPlanning)
	t.tasks.Go(t.keepWidening)
	t.tasks.Go(t.keepRenaming)
	ticker := time.NewTicker(leader.Tick)
	defer ticker.Stop()
	for noteAt := time.Now(); ; {
		var edits []edit
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		case <-t.nudge:
		case e := <-t.edits:
			edits = append(edits, e)
		}
		for range len(t.edits) {
			edits = append(edits, <-t.edits)
		}
		pause := commitPause
		if t.round(edits) {
			pause += time.Duration(len(t.Map().Members)) * pausePerMember
		}
		if time.Now().After(noteAt) { // also so that a leader which cannot commit finds out
			var reported commits
			t.do(func(l *leader.Leader, now time.Time) { noteAt, reported = now.Add(l.LogClockEvery()), l.Commits() })
			_ = t.commit(entry{Commits: reported.encode()}, feed.Update{}) // the term ends if it fails
		}
		time.Sleep(pause)
	}
}

// edit returns once a change is committed.
func (t *term) edit(ctx context.Context, change leader.Edit) error {
	return t.submit(ctx, edit{change: change})
}

func (t *term) submit(ctx context.Context, e edit) error {
	e.done = make(chan error, 1)
	for queue := t.edits; ; {
		select {
		case queue <- e:
			queue = nil
		case err := <-e.done:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-t.ctx.Done():
			return errNotLeading
		}
	}
}

// command is edit for an operator, who is told of success only once the members have the change too.
func (t *term) command(ctx context.Context, change leader.Edit) error {
	if err := t.edit(ctx, change); err != nil {
		return err
	}
	version := t.Map().Version
	return t.await(ctx, func(l *leader.Leader, now time.Time) bool { return l.Spread(now, version) })
}

// await polls the state machine until a condition holds.
func (t *term) await(ctx context.Context, holds func(*leader.Leader, time.Time) bool) error {
	for {
		var done bool
		t.do(func(l *leader.Leader, now time.Time) { done = holds(l, now) })
		if done {
			return nil
		}
		if !pulse.Sleep(ctx, spreadPoll) || t.ctx.Err() != nil {
			return errNotLeading
		}
	}
}

// round reports whether it made a map version.
func (t *term) round(edits []edit) bool {
	var (
		changes []leader.Edit
		draft   leader.Draft
		results []error
		err     error
	)
	for _, e := range edits {
		changes = append(changes, e.change)
	}
	old := t.Map()
	asked := slices.ContainsFunc(edits, func(e edit) bool { return e.founds })
	group := leader.Group{Seats: t.group.Seats(), MayFound: t.whyNotFound(time.Now(), asked) == ""}
	group.FolderLevel = t.cfg.Level.Folder()
	t.do(func(l *leader.Leader, now time.Time) { draft, results = l.Round(now, group, changes) })
	update, delta := draft.Finish()
	if update.Size() > 0 {
		if draft.Replaces {
			err = t.commitOtherPlan(update)
		} else {
			err = t.commit(entry{}, update)
		}
		if err == nil {
			t.logChanges(old, delta)
		}
	}
	if draft.Adopts {
		t.cfg.Logger.Warn("the log was older than the fleet; adopting its map and plan", "map", delta.Head.Version, "plan", t.Plan().Version, "err", err)
		t.metrics.adoptions.Inc()
		t.do(func(l *leader.Leader, _ time.Time) { l.Adopted(err == nil) })
	}
	for i, e := range edits {
		if err != nil {
			results[i] = fault.Refused("committing the map: %w", err)
		}
		e.done <- results[i]
	}
	return update.Size() > 0 && err == nil
}

// commit logs an entry with a reading of the cluster's clock, and tells the state machine.
func (t *term) commit(e entry, u feed.Update) error {
	e.Clock = t.clock()
	err := t.log(e.with(u))
	t.do(func(l *leader.Leader, _ time.Time) { l.Committed(t.machine.state()) })
	return err
}

// commitOtherPlan commits an update whose whole plan replaces the log's, by restating all of the state.
func (t *term) commitOtherPlan(u feed.Update) error {
	next, err := t.machine.state().WithMaps(u.Maps)
	if err == nil {
		next, err = next.WithOtherPlan(u.Plan)
	}
	if err != nil {
		return err
	}
	return t.commit(entry{Whole: new(next.Stamp())}, next.Whole())
}

func (t *term) logChanges(old *cluster.Map, d cluster.MapDelta) {
	if k := d.Head.Keeping; old == nil || old.Keeping != k {
		t.cfg.Logger.Warn("the cluster's retention is set", "retention", time.Duration(k.Retention)*time.Millisecond, "lowering_to", time.Duration(k.Lowering.To)*time.Millisecond)
	}
	for _, sentence := range t.Map().IgnoredFlags() {
		if old == nil || !slices.Contains(old.IgnoredFlags(), sentence) {
			t.cfg.Logger.Warn(sentence)
		}
	}
	if old == nil {
		t.cfg.Logger.Info("the cluster has a map", "cluster", d.Head.Cluster, "members", len(d.Head.Members), "copies", d.Head.Copies)
		return
	}
	if old.Levels != d.Head.Levels {
		t.cfg.Logger.Info("the feature level is set", "reached", d.Head.Reached, "target", d.Head.Target)
	}
	for _, g := range d.Head.Grids {
		t.cfg.Logger.Info("a metric has moved", "metric", g.Metric, "generation", g.Version.Generation, "shards", len(g.Shards))
	}
	for id, s := range d.Shards {
		if s.Target != nil && old.Shards[id].Target == nil {
			t.metrics.moves.Inc()
		}
	}
	for _, mb := range d.Head.Members {
		if mb.State == cluster.Down && mb.Role != cluster.Controller && old.Live(mb.ID) {
			t.metrics.markedDown.Inc()
		}
		t.cfg.Logger.Info("member changed", "id", mb.ID, "role", mb.Role, "state", mb.State, "address", mb.Address)
		if mb.RetentionFlag > 0 && mb.RetentionFlag < d.Head.Retention && mb.State != cluster.Down {
			t.cfg.Logger.Warn("a --retention below the cluster's has no effect; `tidemark retention` lowers it", "id", mb.ID)
		}
	}
	for _, id := range d.Removed {
		t.cfg.Logger.Info("member removed", "id", id)
	}
}
