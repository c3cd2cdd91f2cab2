package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// task is one rule's part of a round.
type task struct {
	eval.Task
	state  RuleState // before the task
	memory *ruleMemory
	missed int

	inputsUntil int64     // the latest time for which the rules that it reads have stored their results
	first       eval.Task // what it evaluates now: Task, with its view
	// sources is set if it is ahead of its inputs.
	sources []eval.Source
	// recordedInputs is set if the rule has a Replay for late samples.
	recordedInputs []recordedInput
	// earlierSamples is how many of RuleState.Unwritten it tries to write.
	earlierSamples int

	done      chan struct{} // is closed once evaluate has set the next fields
	err       error         // If set, the task must be repeated.
	tally     eval.Tally
	refusedAt []int64 // as in eval.Recorded
	refusal   error
	output    eval.Output
	took      time.Duration
	series    eval.SeriesSet // of a recording rule's last result
	charged   int64          // to Ruler.results
	result    Result
	decided   bool // result is in the State

	// decide and write set these.
	unwritten error // why the output is not stored yet
	rejected  error // why some of it never will be
}

func (t *task) isAhead() bool { return t.Span.Last() > t.inputsUntil }

// evaluate runs beside the round's other tasks, and changes only t.
func (r *round) evaluate(ctx context.Context, t *task) {
	if t.decided {
		return
	}
	began := time.Now()
	panicked := r.contain(func() {
		if t.Span.N == 0 {
			r.evaluateLooseEnds(ctx, t)
			return
		}
		if t.Rule.Alerting {
			r.evaluateAlerts(ctx, t)
		} else {
			r.evaluateRecording(ctx, t)
		}
		if t.err == nil && t.Span.First <= t.memory.repeatsUntil {
			r.endStrays(ctx, t)
		}
	})
	t.err = cmp.Or(panicked, t.err)
	t.took = time.Since(began)
	if t.err != nil {
		r.dropResult(t)
		return
	}
	state := &t.result.State
	state.Done = t.Span.Last()
	state.Error = eval.ErrorText(t.tally.LastErr)
	state.Timing = Timing{r.now, t.took.Seconds()}
	if awaited := t.memory.backlog.AwaitedUntil; t.Rule.Alerting && r.now < awaited {
		state.AwaitedUntil = awaited
	}
	if closing := t.memory.backlog.Closing; r.now < closing.Until {
		state.Closing = closing
	}
	if closing := t.memory.backlog.MostClosing; r.now < closing.Until {
		state.MostClosing = closing
	}
}

// endStrays ends what an earlier attempt at a task's times may have stored. An alert does not wait for the shards of ALERTS.
func (r *round) endStrays(ctx context.Context, t *task) {
	before := t.lastSeries()
	if t.Rule.Alerting {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, saveTimeout)
		defer cancel()
		before = eval.SeriesOf(t.state.Alerts)
	} else if len(before) < t.state.Unlisted {
		before = nil
	}
	markers, err := r.cfg.EndStrays(ctx, t.Task, r.index(), before, t.output)
	t.output.Add(markers)
	if !t.Rule.Alerting {
		t.err = err
	}
}

func (r *round) senders(t *task) eval.Senders {
	s := eval.Senders{Index: r.index().WithReplaced(r.replacedRecorders), Uptime: r.uptime, Now: r.now, HasAlerts: len(t.state.Alerts) > 0, Backlog: &t.memory.backlog, Silences: r.silences}
	if r.rules.level < level.Grown {
		s.Looks = &r.looks
	}
	return s
}

func (r *round) evaluateRecording(ctx context.Context, t *task) {
	final, err := r.cfg.Final(ctx, t.Task, r.senders(t))
	if err != nil {
		t.err = err
		return
	}
	t.Span = final
	t.first.Span = final
	t.first.Afford = func(bytes int64) error { return r.affordResult(t, bytes) }
	res, err := r.cfg.Record(ctx, t.first, t.lastRecording())
	t.err = err
	t.tally = res.Tally
	t.Span.N = res.Steps
	t.refusedAt = res.RefusedAt
	t.refusal = res.Refusal
	t.output = res.Output
	t.series = res.After.Series
	t.result.State = RuleState{SampledAt: res.After.At, Metric: t.Rule.Name, savedSeries: saveSeries(t.series, t.Rule.HasTwin)}
}

// lastRecording lets a new rule go on from the series that a backfill has stored at its previous time, so that it ends them.
// The store cannot tell those of twins apart, so the backfill ends these itself.
func (t *task) lastRecording() eval.Recording {
	if g := t.Rule.Group; t.state.SampledAt == 0 && !t.Rule.HasTwin {
		return eval.Recording{At: g.Grid.Latest(t.state.Done) - g.Offset, Unlisted: g.Grid.Interval < ruleset.Lookback}
	}
	return eval.Recording{Series: t.lastSeries(), At: t.state.SampledAt, Unlisted: t.state.Unlisted > 0 && len(t.memory.series) == 0}
}

func (r *round) evaluateAlerts(ctx context.Context, t *task) {
	watched := t.Task
	if t.isAhead() {
		watched.Rule = r.withUpstream(t.Rule)
	}
	span, provisional, err := r.cfg.CheckAlert(ctx, watched, r.senders(t))
	if err != nil {
		t.err = err
		return
	}
	e, span, err := r.provideAhead(ctx, t, span)
	if err != nil {
		t.err = err
		return
	}
	t.Span = span
	t.first.Span = span
	t.first.Reserve = func(bytes int64) bool { return r.alerts.reserve(r.account, t.Rule.ID, bytes) }
	t.first.Lingering = t.state.Lingering
	doubts := e.Doubts(t.first, r.senders(t), t.state.Alerts, r.unconfirmed(t, provisional))
	res, err := e.Alert(ctx, t.first, t.state.Alerts, doubts)
	if err == nil {
		err = doubts.Confirm(ctx)
	}
	t.err = err
	t.tally = res.Tally
	if err != nil {
		return
	}
	t.Span.N = res.Steps
	t.result.Resolved = res.Resolved
	t.result.State = RuleState{SampledAt: t.Span.Last() - r.group.Offset, Alerts: res.Active, Lingering: res.Lingering, Replay: t.state.Replay}
	r.takeUnwritten(ctx, t)
	t.addOutput(res.Output)
	if (provisional || t.isAhead() || doubts.KeptPending) && t.state.Replay == nil {
		// After an edit of the interval, the time before the span may precede the evaluation that these alerts are from.
		t.result.State.Replay = &Replay{Done: max(t.Span.At(-1), t.state.Done), Alerts: t.state.Alerts}
	}
	r.replay(ctx, t)
}

// write stores the outputs of some tasks in one request.
func (r *round) write(ctx context.Context, tasks []*task) {
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool { return t.unwritten != nil })
	var all eval.Output
	var writers []*task // for each of all.Samples
	for _, t := range tasks {
		all.Add(t.output)
		writers = append(writers, slices.Repeat([]*task{t}, len(t.output.Samples))...)
	}
	if all.Len() == 0 {
		return
	}
	if r.writeErr == nil {
		rejected, err := r.cfg.Cluster.Write(ctx, r.key.Namespace.Tenant, slices.Concat(all.Samples, all.Stale))
		if fault.KindOf(err) != fault.KindInvalid {
			r.writeErr = err
		}
		// An evaluation that is repeated finds the samples of the first attempt.
		repeated := errors.Is(err, eval.ErrConflict) && r.undisturbed < 2
		culprits := map[*task]bool{}
		for _, i := range rejected {
			if i < len(writers) && !repeated {
				culprits[writers[i]] = true
			}
		}
		r.blame(ctx, culprits, err)
	}
	for _, t := range tasks {
		if t.output.Len() > 0 {
			t.unwritten = r.writeErr
		}
	}
}

// blame gives each task the reason why its samples were rejected. A write's error names only one, so several are written again alone.
func (r *round) blame(ctx context.Context, culprits map[*task]bool, err error) {
	for t := range culprits {
		t.rejected = err
		if len(culprits) > 1 {
			_, t.rejected = r.cfg.Cluster.Write(ctx, r.key.Namespace.Tenant, t.output.Samples)
		}
	}
}

// settle takes a task's outcome into the next State. A recording rule moves on only once its samples are stored.
func (r *round) settle(t *task) {
	err := t.err
	if err == nil && t.unwritten != nil && (!t.Rule.Alerting || t.Span.N == 0) {
		if !t.decided {
			t.memory.repeatsUntil = max(t.memory.repeatsUntil, t.Span.Last())
		}
		err = fmt.Errorf("writing the result: %w", t.unwritten)
	}
	if err != nil {
		r.retryLater(t, err)
		return
	}
	t.memory.pace.Succeeded(t.Span, t.took.Milliseconds())
	r.keepSeries(t.memory, t.series)
	state := t.result.State
	state.Text = t.state.Text
	r.noteHidden(t)
	r.noteUnstored(t)
	state.Repair = r.next.Rules[t.Rule.ID].Repair
	state.Error = cmp.Or(state.Error, eval.ErrorText(t.rejected))
	state.Alerts = slices.Clone(state.Alerts) // A saved State shares the result.
	resolved := slices.Clone(t.result.Resolved)
	now := r.Now().UnixMilli()
	alert.MarkNoticed(state.Alerts, now)
	alert.MarkNoticed(resolved, now)
	if t.unwritten != nil {
		state.Unwritten = r.unwrittenAfter(t)
		state.Error = eval.ErrorText(fmt.Errorf("writing ALERTS: %w", t.unwritten))
	}
	r.next.Rules[t.Rule.ID] = state
	if len(state.Alerts)+len(resolved) > 0 {
		r.next.resolve(t.Rule.ID, resolved, r.now)
	}
	if len(t.result.Replayed) > 0 {
		r.next.announceMissed(t.Rule.ID, slices.Clone(t.result.Replayed), r.Now().UnixMilli())
	}
	r.changed = true
	r.progressed = true
	r.counts.add(t)
	r.logFailure(t, state.Error)
}

func (r *round) retryLater(t *task, why error) {
	if eval.TimedOut(t.err) {
		t.memory.pace.TimedOut()
	} else {
		t.memory.pace.Refused()
	}
	r.stall(t.Rule, errors.Is(why, eval.ErrHeld), why)
	r.refused = true
	r.anyRefused.Store(true)
	r.counts.retries++
	r.logFailure(t, eval.ErrorText(why))
}

// logFailure logs only the first of a run of failures.
func (r *round) logFailure(t *task, text string) {
	if text != "" && t.state.Error == "" && r.logs.Allow() {
		r.cfg.Logger.Warn("a rule has failed", "namespace", r.key.Namespace.Name, "group", r.key.Name, "rule", t.Rule.Name, "err", text)
	}
}
