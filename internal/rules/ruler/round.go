package ruler

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// liveAge is how old a time may be, in milliseconds, and still count as the present for the planner.
	liveAge = 30_000
	// liveInterval is the longest interval at which rules use summaries. The planner would drop one between rarer evaluations.
	liveInterval = 5 * 60_000
	// liveSteps is how many times may count as the present if they have waited together for another group.
	liveSteps = 8
	// viewedSteps is the most times of one task if each takes a query of its own.
	viewedSteps = 32
	// concurrentRules is how many rules of one group are evaluated at a time.
	concurrentRules = 16
	// writePoints is how many samples a round collects before it writes them.
	writePoints = 100_000
	// taskPoints ends a task that makes up for lost time, if its rule turns out to have far more series than before.
	taskPoints = 500_000
)

// round is one pass over a group's rules. Each rule goes as far as it can: one evaluation if it is on time, many if it is behind.
type round struct {
	*worker
	rules  *catalog
	group  *ruleset.Group // that of worker.running. While a stage runs, it is the text of that stage.
	now    int64
	uptime schedule.Uptime
	next   *State
	// stateIsOut says that an outage has taken the shard of the registers, which stops every recording rule.
	stateIsOut bool
	// Gateways have stored what senders had brought by storedUntil.
	storedUntil int64
	silences    []schedule.Silence // of gateways

	prefixes prefixLimits
	owed     *ruleset.Index   // set by owedIndex
	barred   map[uint64]int64 // as in published
	dueAt    map[uint64]int64 // as in readiness, by rule

	changed    bool  // next must be saved
	progressed bool  // some rule has finished an evaluation
	refused    bool  // some rule must try again
	writeErr   error // of the first write that was refused. No other is tried, since each could wait as long.
	probed     bool  // it has tried whether an outage is over
	counts     counts

	lookTimedOut atomic.Bool                                // so the rest of the round makes no look
	texts        map[uint64]*repair.Unit                    // by Unit.Text; set by earlierUnit
	units        map[*ruleset.Group]map[uint64]*repair.Unit // set by recordedInputs
	passes       []*repairPass                              // to begin once the round counts
}

func (w *worker) newRound(c *catalog) *round {
	r := &round{worker: w, rules: c, group: c.groupOrEmpty(w.key), barred: map[uint64]int64{}, now: w.Now().UnixMilli()}
	r.dueAt = map[uint64]int64{}
	r.units = map[*ruleset.Group]map[uint64]*repair.Unit{}
	r.uptime, _ = w.savedUptime()
	r.stateIsOut = r.uptime.Down(r.now) && w.standing() == schedule.Unsynced
	r.noteHeldSenders()
	r.fit()
	r.group = w.running(c, r.next)
	r.next.Editions = w.editionsToSave(r.next)
	r.changed = r.changed || len(r.next.Editions) != len(w.state.Editions)
	r.next.Writer = w.id
	r.next.Gateway = w.cfg.Self
	return r
}

// run returns false if the round is void, as finish decides.
func (r *round) run(ctx context.Context) bool {
	began := time.Now()
	r.takeRepairs()
	running := r.group
	for _, stage := range running.Stages {
		r.group = stage[0].Group
		tasks := r.tasksOf(ctx, stage)
		r.lookBeforeStage(ctx, stage, tasks)
		if !r.runStage(ctx, tasks) {
			return false
		}
	}
	r.group = running
	r.lastBarred = r.barred
	if r.progressed || r.refused {
		r.next.Timing = Timing{r.now, time.Since(began).Seconds()}
	}
	r.next.Removed = slices.DeleteFunc(r.next.Removed, func(s removedSeries) bool { return r.endSeries(ctx, s) })
	r.passes = r.planRepairs()
	return ctx.Err() == nil
}

func (r *round) tasksOf(ctx context.Context, stage []*ruleset.Rule) (tasks []*task) {
	for _, rule := range stage {
		if t := r.decidedTask(rule); t != nil {
			tasks = append(tasks, t)
			continue
		}
		state := r.next.Rules[rule.ID]
		due := r.group.Grid.After(state.Done)
		if due > r.now {
			continue
		}
		memory := r.memoryOf(rule)
		ready := r.readinessOf(rule, memory.inputs, due)
		if r.next.hasEnded(rule) {
			if r.hasWorkLeft(rule, state) {
				tasks = append(tasks, r.looseEndsTask(rule, ready.stored))
			}
			continue
		}
		series := max(state.count(), len(state.Alerts))
		r.dueAt[rule.ID] = ready.dueAt
		common := min(ready.foreign, r.takeoverAfter(ctx, rule))
		if common < r.now {
			r.barred[rule.ID] = common
		}
		allowed := min(ready.allowed, r.unsureAfter(rule), common)
		if text, isBehind := r.next.Behind[rule.ID]; isBehind {
			allowed = min(allowed, text.Until)
		}
		span, missed := memory.pace.Next(schedule.Situation{
			Grid: r.group.Grid, Done: state.Done, Inputs: allowed, Series: series, Now: r.now, Uptime: r.uptime,
		})
		if span.N > 0 {
			t := r.newTask(rule, span, ready.stored)
			t.missed = missed
			tasks = append(tasks, t)
		} else if ready.stalled != nil {
			r.stall(rule, ready.held, fmt.Errorf("waiting for rule %q of group %q, which cannot be evaluated", ready.stalled.Name, ready.stalled.Group.Key.Name))
		}
	}
	return tasks
}

// newTask takes inputsUntil as in task.
func (r *round) newTask(rule *ruleset.Rule, span schedule.Span, inputsUntil int64) *task {
	memory := r.memoryOf(rule)
	t := &task{state: r.next.Rules[rule.ID], memory: memory, inputsUntil: inputsUntil, earlierSamples: r.earlierSamples()}
	t.Task = eval.Task{Rule: rule, Span: withinBatch(memory.viewing, span), MaxSamples: taskPoints}
	isPresent := span.N == 1 || (span.N <= liveSteps && hasForeign(memory.inputs))
	t.Live = isPresent && r.now-span.First < liveAge && span.Step <= liveInterval
	t.first = t.Task
	t.first.Rule = memory.viewing
	if span.N > 0 && t.isAhead() {
		t.sources = r.sourcesOf(rule)
	}
	if t.state.Replay != nil && t.state.Replay.Held.End != 0 {
		t.recordedInputs = r.recordedInputs(rule)
	}
	return t
}

func (r *round) memoryOf(rule *ruleset.Rule) *ruleMemory {
	memory := r.memory[rule.ID]
	if memory == nil {
		state := r.next.Rules[rule.ID]
		memory = &ruleMemory{backlog: eval.Backlog{Closing: state.Closing, MostClosing: state.MostClosing, AwaitedUntil: state.AwaitedUntil}}
		memory.readsJobs = map[eval.MissingScrape]bool{}
		if state.SampledAt != 0 {
			memory.repeatsUntil = r.now
		}
		r.memory[rule.ID] = memory
	}
	if memory.catalog != r.rules || memory.rule != rule {
		memory.viewing = r.viewingIndex().WithView(rule)
		memory.rule = rule
		memory.catalog = r.rules
		memory.inputs = r.index().Inputs(rule)
	}
	return memory
}

// viewingIndex returns the index that gives rules their views. The round's tasks may call it concurrently.
func (r *round) viewingIndex() ruleset.Index {
	rules := r.rules.tenants[r.key.Namespace.Tenant]
	if rules.replaced == nil {
		return rules.index
	}
	return rules.index.WithReplaced(func(metric string) []*ruleset.Group { return rules.replaced()[metric] })
}

// withinBatch shortens a span whose times take a query each, so that the group's other rules do not wait for long.
func withinBatch(rule *ruleset.Rule, span schedule.Span) schedule.Span {
	if span.N > viewedSteps && rule.HasViewIn(span) {
		span.N = viewedSteps
	}
	return span
}

func (r *round) index() ruleset.Index { return r.rules.tenants[r.key.Namespace.Tenant].index }

// stall shows why a rule cannot go on. Its alerts stay as they are.
func (r *round) stall(rule *ruleset.Rule, held bool, why error) {
	state := r.next.Rules[rule.ID]
	awaitedUntil := state.AwaitedUntil
	if memory := r.memory[rule.ID]; memory != nil {
		awaitedUntil = memory.backlog.AwaitedUntil
	}
	isAsBefore := state.Stalled && held == (state.RefusedSince == 0) && awaitedUntil == state.AwaitedUntil
	if isAsBefore && r.now-state.LastEvaluation < r.group.Grid.Interval { // Saving each retry would add to an overload.
		return
	}
	state.Stalled = true
	state.Held = held && !rule.Alerting
	state.RefusedSince = cmp.Or(state.RefusedSince, r.now)
	if held {
		state.RefusedSince = 0
	}
	state.AwaitedUntil = awaitedUntil
	state.Error = eval.ErrorText(why)
	state.LastEvaluation = r.now
	r.next.Rules[rule.ID] = state
	r.changed = true
}

// runStage evaluates tasks concurrently, and writes their samples together, in the group's order. So of two rules that write
// one series, the first wins.
func (r *round) runStage(ctx context.Context, tasks []*task) bool {
	if len(tasks) == 0 {
		return true
	}
	if points := backlogOf(tasks); points > 0 {
		if r.backlog.Acquire(ctx, points) != nil {
			return false
		}
		defer r.backlog.Release(points)
	}
	begun := make(chan *task, concurrentRules-1)
	go func() {
		defer close(begun)
		for _, t := range tasks {
			t.done = make(chan struct{})
			begun <- t
			go func() {
				defer close(t.done)
				r.evaluate(ctx, t)
			}()
		}
	}()

	defer func() { // After a panic, no task may outlive its round.
		for t := range begun {
			<-t.done
		}
		for _, t := range tasks {
			r.dropResult(t)
		}
	}()

	owned := true
	var unwritten []*task
	points := 0
	for t := range begun {
		<-t.done
		unwritten = append(unwritten, t)
		points += t.output.Len()
		if points >= writePoints {
			owned = owned && r.finish(ctx, unwritten)
			unwritten = nil
			points = 0
		}
	}
	return owned && r.finish(ctx, unwritten)
}

// backlogOf estimates the samples of the tasks that make up for lost time. It is 0 if they are too few to matter.
func backlogOf(tasks []*task) (points int64) {
	for _, t := range tasks {
		points += int64(t.Span.N-1) * int64(t.state.count())
	}
	if points < backlogPoints/256 {
		return 0
	}
	return min(points, backlogPoints/2)
}

// finish writes the samples of some tasks, and takes their outcomes into the next State. It returns false if the group has
// another owner by now, as after a pause, or if the tasks have run ahead of the senders.
func (r *round) finish(ctx context.Context, tasks []*task) bool {
	if !r.isOwner(ctx) {
		return false
	}
	horizon := r.horizon(ctx)
	if slices.ContainsFunc(tasks, func(t *task) bool { return !t.decided && t.Span.N > 0 && t.Span.Last() > horizon }) {
		return false
	}
	if !r.decide(ctx, tasks) {
		return false
	}
	r.write(ctx, tasks)
	for _, t := range tasks {
		r.settle(t)
		r.dropResult(t)
	}
	return true
}

// isOwner goes by the latest text, as the worker does, since the time for a takeover depends on the interval.
func (r *round) isOwner(ctx context.Context) bool {
	return r.awaitOwnership(ctx, r.rules.groupOrEmpty(r.key)) && !r.overtaken()
}

// horizon returns the latest time whose result may count. A query that waits out an outage is answered the moment that it
// ends, before any beat has recorded the end. So during an outage each round tries a beat of its own.
func (r *round) horizon(ctx context.Context) int64 {
	uptime, _ := r.savedUptime()
	if !r.probed && uptime.Down(r.Now().UnixMilli()) {
		r.probed = true
		r.probeOutage(ctx)
		uptime, _ = r.savedUptime()
	}
	return uptime.Horizon(max(r.now, r.Now().UnixMilli()))
}

// endSeries reports whether the series of a removed rule have got their stale markers.
func (r *round) endSeries(ctx context.Context, s removedSeries) bool {
	if r.now < s.CheckAt || r.refused || r.awaitsSuccessor(s) {
		return false
	}
	out, err := r.cfg.End(ctx, r.group, s.Metric, eval.Recording{Series: eval.SetOf(s.Series), At: s.SampledAt, Unlisted: s.Unlisted > 0}, s.EndAt, r.now)
	if err == nil && out.Len() > 0 {
		_, err = r.cfg.Cluster.Write(ctx, r.key.Namespace.Tenant, out.Stale)
	}
	if eval.Transient(err) {
		r.refused = true
		return false
	}
	r.changed = true
	return true
}

// awaitsSuccessor reports whether a new rule that may carry some series on is late with its first evaluation.
func (r *round) awaitsSuccessor(s removedSeries) bool {
	for id, state := range r.next.Rules { // A text in between may have the rule again.
		text, isBehind := r.next.Behind[id]
		hasYetToBegin := isBehind && state.SampledAt == 0 && text.grid().After(state.Done) <= text.Until
		hasYetToWrite := len(state.Unwritten) > 0 && state.Unwritten[0].Time <= s.EndAt
		if hasYetToBegin || hasYetToWrite {
			return true
		}
	}
	return slices.ContainsFunc(r.index().Writers(s.Metric, nil), func(rule *ruleset.Rule) bool {
		first := rule.Group.Grid.After(rule.Group.Since)
		return s.SampledAt < first && first <= s.CheckAt && r.stateOf(rule).Done < first
	})
}

// pause returns how long to wait before the next round.
func (r *round) pause() time.Duration {
	pause := min(r.pauseOfRules(), r.pauseOfRepairs())
	if at, ok := r.next.firstUntold(); ok {
		pause = min(pause, max(time.UnixMilli(at+tellTime).Sub(r.Now()), retryPause))
	}
	return pause
}

func (r *round) pauseOfRules() time.Duration {
	now := r.Now()
	untilNext := time.UnixMilli(r.group.Grid.After(r.now)).Sub(now)
	behind := false
	dueAt := int64(math.MaxInt64) // when the first of the rules that are behind can go on
	for _, rule := range r.group.Rules {
		if r.group.Grid.After(r.next.Rules[rule.ID].Done) <= r.now {
			behind = true
			dueAt = min(dueAt, r.dueAt[rule.ID])
		}
	}
	switch {
	case !behind && len(r.next.Behind) == 0:
		return untilNext
	case r.refused:
		return min(retryPause<<min(r.refusals-1, maxDoublings), max(untilNext, schedule.Tick))
	case r.progressed:
		return 0
	case len(r.next.Behind) > 0:
		return schedule.Tick
	}
	return max(min(time.UnixMilli(max(dueAt, r.now)).Sub(now), untilNext), schedule.Tick)
}
