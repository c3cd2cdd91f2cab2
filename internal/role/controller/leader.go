package controller

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/cluster/fence"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/pulse"
)

const (
	tick = 250 * time.Millisecond
	// The pause after a round lets the requests of a burst share map versions. It grows with the fleet, as does the cost
	// of a version. A request that comes alone does not wait.
	commitPause    = 15 * time.Millisecond
	pausePerMember = 100 * time.Microsecond
	// fetchRate, in bytes a second, paces whole plans to a fleet that starts together, so that they do not all sit in
	// memory at once.
	fetchRate = 256 << 20
)

var errNotLeading = fault.Refused("this controller does not lead; try again in a few seconds")

// leader is one term of leadership. One goroutine writes the map, and another the plan.
type leader struct {
	*Controller
	ctx          context.Context
	began        time.Time
	planner      Planner
	observations chan observation
	edits        chan edit
	nudge        chan struct{} // a session needs the map's goroutine before its next tick
	fetches      *rate.Limiter
	tasks        sync.WaitGroup

	// Only the map's goroutine uses these.
	lastTick, lastAssign, lastFloor, lastHandOver, lastTally time.Time
	moving                                                   bool
	clock                                                    assign.LoneClock

	mu           sync.Mutex
	sessions     map[cluster.ID]*session
	awake        time.Time // since when this process has run without a stall; no silence before it is held against a member
	othersSought time.Time // when another controller last said that nodes reach it
	loads        []int64
	hearing      hearing
	term         fence.Term
	halted       *haltedPush
}

// edit is a change to the map that a caller waits for.
type edit struct {
	change func(*cluster.Map) error // runs with mu held, and leaves the map alone if it fails
	done   chan error
}

func newLeader(ctx context.Context, c *Controller) *leader {
	now := time.Now()
	return &leader{
		Controller: c, ctx: ctx, began: now, awake: now, lastTick: now, lastFloor: now, lastTally: now,
		planner: c.cfg.NewPlanner(), edits: make(chan edit, 4096), nudge: make(chan struct{}, 1),
		observations: make(chan observation, maxObservations),
		fetches:      rate.NewLimiter(fetchRate, fetchRate/4), sessions: map[cluster.ID]*session{},
	}
}

func (l *leader) run() {
	defer l.tasks.Wait()
	l.tasks.Go(l.keepPlanning)
	l.tasks.Go(l.keepObserving)
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		var edits []edit
		select {
		case <-l.ctx.Done():
			return
		case <-ticker.C:
		case <-l.nudge:
		case e := <-l.edits:
			edits = append(edits, e)
		}
		for range len(l.edits) {
			edits = append(edits, <-l.edits)
		}
		before := l.Map().Stamp()
		l.round(time.Now(), edits)
		pause := commitPause
		if m := l.Map(); m.Stamp() != before {
			pause += time.Duration(len(m.Members)) * pausePerMember
		}
		time.Sleep(pause)
	}
}

// edit returns once a change is committed.
func (l *leader) edit(ctx context.Context, change func(*cluster.Map) error) error {
	e := edit{change, make(chan error, 1)}
	for queue := l.edits; ; {
		select {
		case queue <- e:
			queue = nil
		case err := <-e.done:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-l.ctx.Done():
			return errNotLeading
		}
	}
}

// round makes at most one map version, from the edits and from what the heartbeats have shown.
func (l *leader) round(now time.Time, edits []edit) {
	l.adoptFound()
	old := l.machine.state().Map
	servers := l.group.Servers()
	results := make([]error, len(edits))

	l.mu.Lock()
	if now.Sub(l.lastTick) > downAfter/2 {
		l.awake = now
	}
	l.lastTick = now
	l.noteControllerLocked(l.self, l.Plan().Version)
	next := l.draftLocked(now, old)
	if len(servers) > 1 && l.cutOffLocked(now, old) {
		l.tasks.Go(l.handOver)
	}
	if next != nil {
		l.term.Claim(next, old == nil, rand.Uint64())
	}
	for i, e := range edits {
		if results[i] = fault.Refused("%s", l.noteLocked(old)); next != nil {
			results[i] = e.change(next)
		}
	}
	var decide func()
	if next != nil {
		l.rosterLocked(now, next, servers)
		l.tallyLocked(now, next)
		l.floorLocked(now, old, next)
		decide = l.assignLocked(now, next)
	}
	l.mu.Unlock()

	var err error
	if next != nil {
		decide()
		err = l.publish(old, next, adopt.Update{})
	}
	for i, e := range edits {
		if err != nil {
			results[i] = fault.Refused("committing the map: %w", err)
		}
		e.done <- results[i]
	}
}

// draftLocked returns the map to edit, or nil if this leader may not write one yet.
func (l *leader) draftLocked(now time.Time, old *cluster.Map) *cluster.Map {
	switch {
	case !l.settleLocked(now):
		return nil
	case old == nil:
		return l.foundLocked(now)
	}
	return old.Clone()
}

// publish commits next, if it differs from old, with a plan update, and wakes the members that it concerns.
func (l *leader) publish(old, next *cluster.Map, p adopt.Update) error {
	if old != nil && reflect.DeepEqual(old, next) {
		return nil
	}
	next.Version, next.Tag = max(next.Version, old.Stamp().Version)+1, rand.Uint64()>>11 // exact in any JSON reader
	d := cluster.Diff(old, next)
	if err := l.commit(step(feed.Update{Maps: [][]byte{feed.EncodeMap(d)}, Plan: p})); err != nil {
		return err
	}
	l.logChanges(old, d)
	concerned := concerned(old, next, d)
	all := old != nil && old.Reign != next.Reign
	l.wakeSessions(func(s *session) bool { return all || s.member.Role == cluster.Gateway || concerned[s.member.ID] })
	return nil
}

// concerned returns the nodes that should hear of a delta at once. The others hear of it with their next beat, so a
// burst of view changes costs messages in proportion to the shards and not to the fleet.
func concerned(old, next *cluster.Map, d cluster.MapDelta) map[cluster.ID]bool {
	ids := map[cluster.ID]bool{}
	changed := func(id cluster.ID) bool { return d.Head.Members[id].ID == id }
	for id := range d.Head.Members {
		ids[id] = true
	}
	for i := range next.Shards {
		s := &next.Shards[i]
		if _, ok := d.Shards[cluster.ShardID(i)]; !ok && !slices.ContainsFunc(s.Replicas, changed) {
			continue
		}
		holders := slices.Concat(s.Replicas, s.View.InSync)
		if old != nil {
			holders = append(holders, old.Shards[i].View.InSync...)
		}
		for _, id := range holders {
			ids[id] = true
		}
	}
	return ids
}

func (l *leader) wakeSessions(which func(*session) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wakeLocked(which)
}

func (l *leader) wakeLocked(which func(*session) bool) {
	for _, s := range l.sessions {
		if which(s) {
			pulse.Wake(s.news)
		}
	}
}

func everyone(*session) bool { return true }

func (l *leader) logChanges(old *cluster.Map, d cluster.MapDelta) {
	if k := d.Head.Keeping; old == nil || old.Keeping != k {
		l.cfg.Logger.Warn("the cluster's retention is set", "retention", time.Duration(k.Retention)*time.Millisecond, "lowering_to", time.Duration(k.Lowering.To)*time.Millisecond)
	}
	if old == nil {
		l.cfg.Logger.Info("the cluster has a map", "cluster", d.Head.Cluster, "members", len(d.Head.Members), "copies", d.Head.Copies)
		return
	}
	for id, s := range d.Shards {
		if s.Target != nil && old.Shards[id].Target == nil {
			l.metrics.moves.Inc()
		}
	}
	for _, mb := range d.Head.Members {
		if mb.State == cluster.Down && old.Members[mb.ID].State == cluster.Down {
			continue // only its count has grown
		}
		if mb.State == cluster.Down && mb.Role != cluster.Controller && old.Live(mb.ID) {
			l.metrics.markedDown.Inc()
		}
		l.cfg.Logger.Info("member changed", "id", mb.ID, "role", mb.Role, "state", mb.State, "address", mb.Address)
		if mb.RetentionFlag > 0 && mb.RetentionFlag < d.Head.Retention && mb.State != cluster.Down {
			l.cfg.Logger.Warn("a --retention below the cluster's has no effect; `tidemark retention` lowers it", "id", mb.ID)
		}
	}
	for _, id := range d.Removed {
		l.cfg.Logger.Info("member removed", "id", id)
	}
}
