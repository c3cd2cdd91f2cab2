package ruler

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruleset"
)

const (
	// ConcurrentRepairs is how many passes a gateway makes at a time.
	ConcurrentRepairs = 4
	// A pass has about passPoints samples, and at most passSteps times.
	passPoints, passSteps = 100_000, 1440
	// jobTime is how long a job goes on beginning passes before its worker takes their outcomes.
	jobTime = 10 * time.Second
	// passPause follows a pass that has failed, in milliseconds.
	passPause = 5000
)

// repairs is a worker's part in package repair. Passes run beside the rounds, so that no alert waits for one.
type repairs struct {
	units  map[*ruleset.Group]map[uint64]*repair.Unit
	rules  map[uint64]*watching // by the ID of the rule that holds the state
	job    *repairJob           // that is running, or whose outcomes have not been taken
	filled filledGroups
}

// repairJob is some passes of one group, which are made one after the other.
type repairJob struct {
	passes []*repairPass
	cancel func()
	done   chan struct{}
}

type repairPass struct {
	repair.Pass
	id      uint64
	isRetry bool // its times have been refused

	// The job sets these.
	isMade  bool
	outcome repair.Outcome
	err     error
	took    time.Duration
}

// reset forgets everything. Another owner may have found late samples that a running pass has missed, so its outcome cannot count.
func (rs *repairs) reset() {
	if rs.job != nil {
		rs.job.cancel()
		<-rs.job.done
	}
	*rs = repairs{units: map[*ruleset.Group]map[uint64]*repair.Unit{}, rules: map[uint64]*watching{}}
}

func (rs *repairs) watchingOf(id uint64) *watching {
	if rs.rules[id] == nil {
		rs.rules[id] = &watching{units: map[uint64]*repair.Unit{}}
	}
	return rs.rules[id]
}

// takeRepairs begins a round. It takes the outcomes of a job that has ended into the next State.
func (r *round) takeRepairs() {
	job := r.repairs.job
	if job == nil {
		return
	}
	select {
	case <-job.done:
	default:
		return
	}
	r.repairs.job = nil
	hasRevised := false
	for _, p := range job.passes {
		state, exists := r.next.Rules[p.id]
		w := r.repairs.rules[p.id]
		if !p.isMade || !exists || w == nil {
			continue
		}
		if outcome, ok := r.outcomeOf(p, w); ok {
			state.Repair = state.Repair.After(outcome, w.lateInPass)
			r.next.Rules[p.id] = state
			r.changed = true
			hasRevised = hasRevised || outcome.Samples > 0
		}
	}
	if hasRevised { // The rules that read the revisions follow at once.
		for _, w := range r.repairs.rules {
			w.nextLook = 0
			w.followsRevisions = true
		}
	}
}

// outcomeOf returns false if a pass must be made again.
func (r *round) outcomeOf(p *repairPass, w *watching) (_ repair.Outcome, ok bool) {
	outcome := p.outcome
	switch {
	case p.err == nil && p.InOrder && outcome.Samples > 0: // The next time will probably differ too.
		w.maxSteps = 1
	case p.err == nil:
		w.maxSteps = min(2*w.maxSteps, passSteps)
	case eval.Transient(p.err):
		w.notBefore = r.now + passPause
		if eval.TimedOut(p.err) {
			w.maxSteps = max(p.Steps()/2, 1)
		}
		return outcome, false
	case p.Steps() > 1: // It may be too large.
		w.maxSteps = p.Steps() / 2
		return outcome, false
	case !p.Alone && fault.KindOf(p.err) == fault.KindLimit:
		w.isLarge = true
		return outcome, false
	default:
		outcome = p.Refuse(p.err)
	}
	if len(outcome.Refused) > 0 && !p.isRetry && r.logs.Allow() {
		r.cfg.Logger.Warn("a repair was refused, and will be tried again", "namespace", r.key.Namespace.Name, "group", r.key.Name, "rule", p.Unit.Rules[0].Name, "err", outcome.Refusal)
	}
	w.pace.Passed(outcome, p.isRetry, r.now, p.took.Milliseconds())
	return outcome, true
}

// planRepairs ends a round. It returns the passes that can be made now, and takes the times that need none out of the next State.
func (r *round) planRepairs() (passes []*repairPass) {
	isInUse := map[*ruleset.Group]bool{}
	holders := map[uint64]bool{}
	for _, rule := range r.group.Rules {
		u := r.unitHeldBy(rule)
		isInUse[rule.Group] = true
		holders[rule.ID] = u != nil
		if u != nil {
			r.announceLoop(u, r.repairs.watchingOf(rule.ID))
		}
		if u == nil || r.repairs.job != nil {
			continue
		}
		if p := r.planPass(u, r.repairs.watchingOf(rule.ID)); p != nil {
			passes = append(passes, p)
		}
	}
	maps.DeleteFunc(r.repairs.units, func(g *ruleset.Group, _ map[uint64]*repair.Unit) bool { return !isInUse[g] })
	maps.DeleteFunc(r.repairs.rules, func(id uint64, _ *watching) bool { return !holders[id] })
	// The oldest come first, so that a job which runs out of time leaves no rule out for good.
	slices.SortStableFunc(passes, func(a, b *repairPass) int { return cmp.Compare(a.Times.From, b.Times.From) })
	return slices.DeleteFunc(passes, r.isAheadOfLoop)
}

// announceLoop tells the readers of a loop to wait for its repair, which begins only once they can have heard. Until that is done,
// a running total falls where its repaired results meet the others, and `rate` would take that for a reset.
func (r *round) announceLoop(u *repair.Unit, w *watching) {
	state := r.next.Rules[u.Rules[0].ID]
	wasAwaited := w.isAwaited
	w.isAwaited = !state.Repair.DueHull.IsEmpty() && r.loopOf(u, w) == repair.OrderedLoop
	if state.Repair.DueHull.IsEmpty() {
		return
	}
	if w.isAwaited && !wasAwaited {
		w.notBefore = max(w.notBefore, r.now+2*syncEvery.Milliseconds())
	}
	r.changed = r.changed || state.Repair.InOrder != w.isAwaited
	state.Repair.InOrder = w.isAwaited
	r.next.Rules[u.Rules[0].ID] = state
}

// isAheadOfLoop reports whether a pass of a loop would read a result that is due itself, and so be outdated at once.
func (r *round) isAheadOfLoop(p *repairPass) bool {
	if !p.InOrder || p.isRetry {
		return false
	}
	own := r.index().Writers(p.Unit.Rules[0].Name, nil)
	i := slices.IndexFunc(own, func(rule *ruleset.Rule) bool { return rule.Group.Key == r.key && rule.ID == p.id })
	if i < 0 {
		return false
	}
	upstream, _ := r.index().UpstreamRules(own[i], maxUpstream)
	return slices.ContainsFunc(upstream, func(source *ruleset.Rule) bool {
		due := r.next.Rules[source.ID].Repair.Due()
		if source.Group.Key != r.key || len(due) == 0 {
			return false
		}
		return due[0].From < p.Times.From || (due[0].From == p.Times.From && source.Precedes(own[i]))
	})
}

// planPass returns nil if no time is ready. Refused times come first, since a sender that always lags leaves no pause.
func (r *round) planPass(current *repair.Unit, w *watching) *repairPass {
	state := r.next.Rules[current.Rules[0].ID].Repair
	if r.now < w.notBefore || (state.DueHull.IsEmpty() && len(state.Refused) == 0) {
		return nil
	}
	refused, maxSteps := w.pace.Retry(state, r.now)
	if p := r.firstPass(current, refused, w); p != nil {
		p.isRetry = true
		p.MaxSteps = min(p.MaxSteps, cmp.Or(maxSteps, passSteps))
		return p
	}
	p := r.firstPass(current, w.pace.Ready(state, r.now), w)
	if p != nil && p.InOrder && p.Times.From > r.next.Rules[p.id].Repair.Due()[0].From { // An earlier time is backing off.
		return nil
	}
	return p
}

// firstPass returns a pass over the first of some times, or nil. It gives up those that no pass can repair.
func (r *round) firstPass(current *repair.Unit, ready repair.Stretches, w *watching) *repairPass {
	id := current.Rules[0].ID
	for {
		state := r.next.Rules[id]
		times, text, ok := state.Repair.First(ready)
		if !ok {
			return nil
		}
		if u := r.earlierUnit(id, text); u != nil && r.loopOf(u, w) != repair.TangledLoop {
			return r.newPass(current, u, times, w)
		}
		state.Repair = state.Repair.GiveUp(times)
		ready = ready.Without(repair.Stretches{times})
		r.next.Rules[id] = state
		r.changed = true
	}
}

func (r *round) loopOf(u *repair.Unit, w *watching) repair.Loop {
	if w.loopIn != r.rules || w.loopUnit != u {
		w.loopIn = r.rules
		w.loopUnit = u
		w.loop = u.LoopIn(r.index())
	}
	return w.loop
}

// evaluatesSoon reports whether the evaluation after a unit's last stored one is due within lookEvery, or has only just been.
func (r *round) evaluatesSoon(u *repair.Unit, stored int64) bool {
	g := u.Rules[0].Group
	wait := g.Grid.After(stored+g.Offset) - r.now
	return -lookEvery < wait && wait < lookEvery
}

// newPass returns nil if those times must wait for the next evaluation. u is the current unit as it was then.
func (r *round) newPass(current, u *repair.Unit, times repair.Stretch, w *watching) *repairPass {
	stored, _ := r.progressOf(current)
	inOrder := r.loopOf(u, w) == repair.OrderedLoop
	times.To = min(times.To, stored)
	// The next evaluation would not end a series that a pass adds at the last time. A loop cannot wait, since it reads that time.
	if !inOrder && r.evaluatesSoon(current, stored) {
		times.To = min(times.To, stored-1)
	}
	if times.IsEmpty() {
		return nil
	}
	p := &repairPass{id: current.Rules[0].ID}
	p.Pass = repair.Pass{Cluster: r.cfg.Repairs, Evaluator: r.cfg.Evaluator, Unit: u, Times: times, Stored: stored, InOrder: inOrder, Tenant: r.index()}
	p.Timetable = r.next.Rules[p.id].Repair.Timetable(u, func(text uint64) *repair.Unit { return r.earlierUnit(p.id, text) })
	p.Alone = w.isLarge
	p.Cursor = r.next.Rules[p.id].Repair.Cursor
	p.Latest.Series = eval.SeriesSet{}
	series := 0
	for _, rule := range current.Rules {
		last := task{state: r.next.Rules[rule.ID], memory: cmp.Or(r.memory[rule.ID], &ruleMemory{})}
		maps.Copy(p.Latest.Series, last.lastSeries())
		p.Latest.At = max(p.Latest.At, last.state.SampledAt)
		p.Latest.Unlisted = p.Latest.Unlisted || (last.state.Unlisted > 0 && len(last.memory.series) == 0)
		series += last.state.count()
	}
	p.MaxSteps = min(max(passPoints/max(series, 1), 1), cmp.Or(w.maxSteps, passSteps))
	w.lateInPass = repair.Stretch{}
	return p
}

// startRepairs begins a job, which wakes the worker when it ends.
func (w *worker) startRepairs(ctx context.Context, g *ruleset.Group, passes []*repairPass) {
	if len(passes) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	job := &repairJob{passes: passes, cancel: cancel, done: make(chan struct{})}
	w.repairs.job = job
	base := w.base
	owns := func() bool {
		if !w.awaitOwnership(ctx, g) {
			return false
		}
		saved := w.savedState(w.key) // The group may have gone to another gateway and come back.
		return saved.version == base || saved.Writer == w.id
	}
	go func() {
		defer pulse.Wake(w.wake)
		defer close(job.done)
		defer cancel()
		began := time.Now()
		for _, p := range passes {
			turns := int64(1)
			if p.Alone {
				turns = ConcurrentRepairs
			}
			if w.repairing.Acquire(ctx, turns) != nil {
				return
			}
			p.Owns = owns
			w.makePass(ctx, p)
			w.repairing.Release(turns)
			if time.Since(began) > jobTime {
				return
			}
		}
	}()
}

func (r *Ruler) makePass(ctx context.Context, p *repairPass) {
	var charged int64
	defer func() { r.results.Release(charged) }()
	p.Afford = func(bytes int64) error {
		if !takeSeries(r.results, bytes) {
			return errNoRoomForResult
		}
		charged += bytes
		return nil
	}
	began := time.Now()
	panicked := r.contain(func() { p.outcome, p.err = p.Run(ctx) })
	p.err = cmp.Or(panicked, p.err)
	p.took = time.Since(began)
	p.isMade = true
	r.metrics.repeated.Add(float64(p.outcome.Steps))
	r.metrics.revised.Add(float64(p.outcome.Samples))
}

// pauseOfRepairs returns how long the worker may sleep before a look or a pass is due.
func (r *round) pauseOfRepairs() time.Duration {
	next := int64(math.MaxInt64)
	for id, w := range r.repairs.rules {
		next = min(next, w.nextLook)
		next = min(next, w.pace.WakeAt(r.next.Rules[id].Repair, r.now))
		if w.notBefore > r.now {
			next = min(next, w.notBefore)
		}
	}
	if next == math.MaxInt64 {
		return math.MaxInt64
	}
	return max(time.UnixMilli(next).Sub(r.Now()), retryPause)
}
