package ruler

import (
	"context"
	"slices"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// An alerting rule goes ahead of the recording rules that it reads only if they cannot store their results. It then evaluates
// them itself, and keeps the results in memory: see eval.Provisional.

// isGivenUp reports whether alerts have waited long enough for a recording rule that an outage holds up: eval.AlertsWait while the
// outage lasts, and as long again after it. They do not wait at all if the outage has taken the shard of the registers,
// unless a replaced text is involved. Provisional results are those of the latest text, and so only close to that one's.
func (r *round) isGivenUp(who reader, source *ruleset.Rule, state RuleState, done int64) bool {
	if !r.isHeldUp(source, state) {
		return false
	}
	since := source.Group.Grid.After(done)
	if n := len(r.uptime.Outages); n > 0 && !r.uptime.Down(r.now) {
		since = max(since, r.uptime.Outages[n-1].End)
	}
	return (r.stateIsOut && !r.involvesReplaced(who, source)) || r.now-since > eval.AlertsWait
}

// isHeldUp reports whether an outage stops a recording rule: by holding up its senders, or by refusing its queries or its writes.
func (r *round) isHeldUp(rule *ruleset.Rule, state RuleState) bool {
	isStopped := state.Stalled || r.stateIsOut
	return state.Held || (!rule.Alerting && isStopped && r.uptime.Down(r.now))
}

// upstreamRecorders returns the recording rules that a rule reads, directly or not. ok is false if they are too many to list.
func (r *round) upstreamRecorders(rule *ruleset.Rule) (_ []*ruleset.Rule, ok bool) {
	upstream, ok := r.index().UpstreamRules(rule, maxUpstream)
	return slices.DeleteFunc(upstream, func(source *ruleset.Rule) bool { return source.Alerting }), ok
}

// canGoAhead is false while the backlog of some recorder's samples gains ground. The alert would only find those missing too.
func (r *round) canGoAhead(rule *ruleset.Rule) bool {
	recorders, ok := r.upstreamRecorders(rule)
	isAwaited := func(source *ruleset.Rule) bool { return r.now < r.stateOf(source).AwaitedUntil }
	return ok && (r.uptime.Down(r.now) || !slices.ContainsFunc(recorders, isAwaited))
}

// sourcesOf returns a rule's recorders, each as far as it has stored its results.
func (r *round) sourcesOf(rule *ruleset.Rule) (sources []eval.Source) {
	recorders, _ := r.upstreamRecorders(rule)
	for _, source := range recorders {
		state, done, _ := r.progressOfInput(source, ruleset.Foreign)
		last := eval.Recording{Series: eval.SetOf(state.Series), At: state.SampledAt, Unlisted: state.Unlisted > 0}
		sources = append(sources, eval.Source{Rule: source, Done: min(done, state.Done), Last: last})
	}
	return sources
}

// withUpstream returns a copy of a rule that has the selectors of those that it reads too, so that it waits for their senders.
func (r *round) withUpstream(rule *ruleset.Rule) *ruleset.Rule {
	watched := *rule
	watched.Selectors, _ = r.index().Upstream(rule, maxUpstream)
	return &watched
}

// provideAhead returns the evaluator of a task's first evaluation, and the first times of a span that it has the inputs for.
func (r *round) provideAhead(ctx context.Context, t *task, span schedule.Span) (*eval.Evaluator, schedule.Span, error) {
	if t.sources == nil {
		t.memory.ahead = nil
		return &r.cfg.Evaluator, span, nil
	}
	if t.memory.ahead == nil {
		t.memory.ahead = &eval.Provisional{Afford: r.affordKept}
	}
	t.first.Rule = t.first.Rule.InHindsight() // No Reader input keeps a provisional result back.
	return r.provide(ctx, t.memory.ahead, eval.Task{Rule: t.first.Rule, Span: span}, t.sources)
}

// provideUnrepaired is provideAhead for a step of a Replay. Before level.Grown no repair follows late samples, so the right
// results of the recording rules are never stored.
func (r *round) provideUnrepaired(ctx context.Context, t *task, step eval.Task) (*eval.Evaluator, schedule.Span, error) {
	held := t.result.State.Replay.Held
	recorders, ok := r.upstreamRecorders(t.Rule)
	if held.End == 0 || r.rules.level >= level.Grown || !ok {
		t.memory.unrepaired = nil
		return &r.cfg.Evaluator, step.Span, nil
	}
	if t.memory.unrepaired == nil {
		t.memory.unrepaired = &eval.Provisional{Afford: r.affordKept, Replaces: true}
	}
	var sources []eval.Source
	for _, source := range recorders {
		g := source.Group
		done := g.Grid.Latest(max(held.Start-eval.UsualLag+g.Offset, g.Added))
		sources = append(sources, eval.Source{Rule: source, Done: done, Last: eval.Recording{At: done - g.Offset, Unlisted: true}})
	}
	return r.provide(ctx, t.memory.unrepaired, step, sources)
}

func (r *round) provide(ctx context.Context, p *eval.Provisional, task eval.Task, sources []eval.Source) (*eval.Evaluator, schedule.Span, error) {
	span, err := p.Provide(ctx, &r.cfg.Evaluator, task, r.viewingIndex(), sources, r.now)
	return p.Evaluator(&r.cfg.Evaluator), span, err
}
