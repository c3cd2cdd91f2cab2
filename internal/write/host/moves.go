package host

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
)

// The moves*.go files run package widen. This one keeps a driver for each shard that the node leads and that has a part in
// a move. moves_calls.go carries out the drivers' calls, moves_copy.go is a source's side of a copy, and moves_vet.go a primary's
// checks of a step. moves_retry.go repeats what fails and says what a move waits for, moves_audit.go checks a copy, and moves_salvage.go and moves_saved.go
// are for after a loss.

const (
	// moveTick is how often drivers look at the clock while there are any.
	moveTick = 100 * time.Millisecond

	// After a switch, gateways define every series again and their caches are empty. So unless the shards that have released a
	// metric have only fewSeries, they begin to shed after shedDelay, which is over a usual scrape interval, and then take turns.
	fewSeries            = 20_000
	shedDelay, shedEvery = 20 * time.Second, 200 * time.Millisecond
)

// mover is the state of runMoves.
type mover struct {
	stepped chan struct{} // a step has committed here
	results chan func()   // to run on the loop
	copying chan struct{} // turns at copying history
	warmth  atomic.Pointer[Warmth]
	guard   *contain.Guard // for a source's reads
	waits   sync.Map       // by metric: its last moveWait
	phases  sync.Map       // by moveID: its movePhase

	downloading *semaphore.Weighted // lets the disk hold one SavedCopy at a time

	// Only the loop uses these.
	drivers map[cluster.ShardID]*driver
	shedAt  time.Duration // when the next Shed is due, or 0 while there is nothing to shed
}

func newMover() mover {
	return mover{
		stepped: make(chan struct{}, 1), results: make(chan func()), copying: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4)),
		guard: contain.NewGuard(), drivers: map[cluster.ShardID]*driver{}, downloading: semaphore.NewWeighted(1),
	}
}

// driver is a widen.Driver for one term of one copy of a shard.
type driver struct {
	*widen.Driver
	id       cluster.ShardID
	shard    *store.Shard
	errands  []*errand
	progress map[moveID]*moveProgress
}

// A moveID names a move. Two metrics can have equal versions, whose positions are in different coordinators' logs.
type moveID struct {
	metric  string
	version widen.Version
}

// An errand is some calls of one round that are under way together.
type errand struct {
	calls  []widen.Call
	cancel context.CancelFunc
}

// moveProgress is when a move that is driven from here reached some of its steps.
type moveProgress struct {
	isCoordinated          bool
	began, warming, frozen time.Time
	quickest               map[cluster.ShardID]time.Duration // of each source's catch-ups
	stalled                int                               // the catch-ups of all sources that were slow, and gained nothing on their quickest
	audit                  *audit                            // from the first Warm call
}

const (
	// Writes wait for about as long as the copy before the freeze took. That is at best quickCopy, and should not be over slowCopy.
	quickCopy, slowCopy = 100 * time.Millisecond, widen.FreezeTimeout / 6
	// After mostStalled copies, more will not help, as when the time goes on a slow disk's commits. The switch is then tried all
	// the same, and is postponed if writes wait for too long.
	mostStalled = 20
)

// needsAnotherCopy notes how long a source has taken to copy its recent writes. The last copy has what was written meanwhile,
// so writes are not frozen while copies are too slow, or still getting quicker. If a switch could succeed, a move asks for only so many.
func (p *moveProgress) needsAnotherCopy(source cluster.ShardID, took time.Duration) bool {
	quickest, known := p.quickest[source]
	if isGaining := !known || took < quickest*9/10; isGaining {
		p.quickest[source] = took
		return took > quickCopy
	}
	if took <= slowCopy {
		return false
	}
	if took > widen.LongestFreeze { // No try could succeed, and each would hold up writes.
		return true
	}
	p.stalled++
	return p.stalled < mostStalled
}

func (h *Host) runMoves() {
	h.mover.guard.Register(h.cfg.Registerer, "move")
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-h.ctx.Done():
			return
		case done := <-h.mover.results:
			done()
		case <-h.mover.stepped:
			if h.driveAll() {
				continue
			}
			timer.Reset(moveTick)
		case <-timer.C:
			busy := h.settleShards()
			h.driveAll()
			if busy || len(h.mover.drivers) > 0 {
				timer.Reset(moveTick)
			} else {
				timer.Reset(pulse.Until(time.Second))
			}
		}
	}
}

// settleShards logs the steps that shards need outside any move, and reports whether they need any.
func (h *Host) settleShards() bool {
	var entries, sheds batch.Frame
	var series int64
	for _, s := range h.led() {
		sh := s.held.Load()
		if sh == nil {
			continue
		}
		entries = h.appendAdoptions(entries, s.id)
		for _, metric := range sh.Shedding() {
			sheds = append(sheds, batch.Entry{Shard: s.id, Data: batch.Step(widen.Entry{Step: widen.Shed, Metric: metric})})
			series += sh.Usage().Series
		}
	}
	entries = append(entries, h.mover.dueSheds(sheds, series, h.now())...)
	if len(entries) > 0 {
		h.step(func(n *replica.Node) {
			for _, e := range entries {
				n.Submit(e.Shard, e.Data, nil)
			}
		})
	}
	return len(entries)+len(sheds) > 0
}

// dueSheds picks the entries to log now. series is what their shards have in all.
func (m *mover) dueSheds(sheds batch.Frame, series int64, now time.Duration) batch.Frame {
	switch {
	case series <= fewSeries:
		m.shedAt = 0
		return sheds
	case m.shedAt == 0:
		m.shedAt = now + shedDelay
	case now >= m.shedAt:
		m.shedAt = now + shedEvery
		return sheds[:1]
	}
	return nil
}

// driveAll starts and drops drivers, and runs each. It reports whether there were any before.
func (h *Host) driveAll() (wasDriving bool) {
	old := h.mover.drivers
	wasDriving = len(old) > 0
	h.mover.drivers = map[cluster.ShardID]*driver{}
	for _, s := range h.led() {
		sh, d := s.held.Load(), old[s.id]
		if sh == nil {
			continue
		}
		if d == nil || d.shard != sh {
			if !needsDriver(sh.Moves()) {
				continue
			}
			d = &driver{Driver: widen.NewDriver(s.id), id: s.id, shard: sh, progress: map[moveID]*moveProgress{}}
		}
		h.drive(d)
		if len(d.errands) > 0 || needsDriver(sh.Moves()) {
			h.mover.drivers[s.id] = d
		}
	}
	for id, d := range old {
		if h.mover.drivers[id] != d {
			h.mover.stop(d)
		}
	}
	return wasDriving
}

func needsDriver(s widen.State) bool { return len(s.Moves())+len(s.Salvaging()) > 0 }

func (m *mover) stop(d *driver) {
	d.cancelErrands(func(*errand) bool { return true })
	for id, p := range d.progress {
		p.stopAudit()
		if p.isCoordinated {
			m.phases.Delete(id)
		}
	}
}

func (p *moveProgress) stopAudit() {
	if p.audit != nil {
		p.audit.cancel()
	}
}

func (d *driver) cancelErrands(picks func(*errand) bool) {
	d.errands = slices.DeleteFunc(d.errands, func(e *errand) bool {
		if !picks(e) {
			return false
		}
		e.cancel()
		return true
	})
}

// drive starts the calls that have become due.
func (h *Host) drive(d *driver) {
	m := h.cfg.Control.Map()
	if m == nil {
		return
	}
	calls := d.Calls(d.shard.Moves(), m.Directory(), h.now())
	d.cancelErrands(func(e *errand) bool { return !d.Wants(e.calls[0]) })
	for len(calls) > 0 {
		n := 1
		for n < len(calls) && goTogether(calls[0], calls[n]) {
			n++
		}
		h.startErrand(d, calls[:n])
		calls = calls[n:]
	}
}

func goTogether(a, b widen.Call) bool {
	sameKind := a.SameRound(b) && a.Action == b.Action
	return sameKind && (a.Action != widen.Copy || a.Shard == b.Shard)
}

func (h *Host) startErrand(d *driver, calls []widen.Call) {
	ctx, cancel := context.WithCancel(h.ctx)
	e := &errand{calls, cancel}
	d.errands = append(d.errands, e)
	progress := h.noteProgress(d, calls[0])
	began, warmingSince, audit := time.Now(), progress.warming, progress.audit
	h.running.Go(func() {
		results := h.carryOut(ctx, calls, warmingSince, audit)
		paceSalvage(ctx, calls[0], results)
		done := func() {
			if !slices.Contains(d.errands, e) {
				return
			}
			d.cancelErrands(func(other *errand) bool { return other == e })
			catchesUp := calls[0].Action == widen.Copy && calls[0].Entry.From.Before == widen.EndOfTime
			if took := time.Since(began); catchesUp && progress.needsAnotherCopy(calls[0].Shard, took) {
				results[0].Pending = true
				if took > widen.FreezeTimeout {
					h.noteWait(calls[0].Move.To.Metric, fmt.Sprintf("shard %d took %v to copy its latest writes", calls[0].Shard, took.Round(time.Second)))
				}
			}
			for i, c := range calls {
				d.Done(c, results[i])
			}
			h.drive(d)
		}
		if ctx.Err() != nil {
			return
		}
		select {
		case h.mover.results <- done:
		case <-ctx.Done():
		}
	})
}

// noteProgress times a move's steps, and logs its start and its end.
func (h *Host) noteProgress(d *driver, c widen.Call) *moveProgress {
	to := c.Move.To
	id := moveID{to.Metric, to.Version}
	p := d.progress[id]
	if p == nil {
		p = &moveProgress{began: time.Now(), quickest: map[cluster.ShardID]time.Duration{}}
		d.progress[id] = p
	}
	if phase, postponed := c.Phase(); phase != "" {
		p.isCoordinated = true
		h.mover.phases.Store(id, movePhase{phase, postponed})
	}
	switch step := c.Entry.Step; {
	case c.Action == widen.Warm && p.warming.IsZero():
		p.warming = time.Now()
		p.audit = h.startAudit(c.Move)
	case step == widen.Freeze:
		p.frozen = time.Now()
		p.stalled = 0
		clear(p.quickest)
	case step == widen.Thaw:
		h.cfg.Logger.Warn("a metric's switch held up writes for too long, and will be tried again", "metric", to.Metric, "tries", c.Entry.Try)
	case step == widen.Finish && !p.frozen.IsZero():
		paused := time.Since(p.frozen)
		h.metrics.movePause.Observe(paused.Seconds())
		h.cfg.Logger.Info("a metric has moved to other shards", "metric", to.Metric, "from", len(c.Move.Sources), "to", len(to.Shards),
			"copy", p.warming.Sub(p.began).Round(time.Millisecond), "warm", p.frozen.Sub(p.warming).Round(time.Millisecond),
			"pause", paused.Round(time.Millisecond))
	case step == widen.Rollback && d.id == c.Move.Coordinator():
		p.stopAudit()
		h.cfg.Logger.Warn("a metric's move was cancelled, so it stays where it is", "metric", to.Metric)
	}
	return p
}

// Moves returns the grids that the shards which this node leads know of, and the moves in which they have a part.
func (h *Host) Moves() (grids []*widen.Grid, moves []*widen.Move) {
	for _, s := range h.led() {
		if sh := s.held.Load(); sh != nil {
			state := sh.Moves()
			grids = widen.AppendGrids(grids, state.Grids())
			moves = append(moves, state.Moves()...)
		}
	}
	return grids, moves
}

// reach calls Config.Breakpoint. step may be zero.
func (h *Host) reach(event string, step widen.Entry) {
	switch generation := step.Version.Generation; {
	case h.cfg.Breakpoint == nil:
	case step.Step == 0:
		h.cfg.Breakpoint(event, generation)
	case step.To.Final:
		h.cfg.Breakpoint(event+"-last-load", generation)
	default:
		h.cfg.Breakpoint(event+"-"+step.Step.String(), generation)
	}
}
