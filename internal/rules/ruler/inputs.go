package ruler

import (
	"math"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// A rule's inputs are the other rules that it must wait for, mainly those whose series it reads. A rule evaluates a time only
// once its inputs have stored their results for that time, or it would see a gap. An alert must not wait for ever, though. If an
// outage holds up a recording rule for eval.AlertsWait, the alerts that read it go ahead, and evaluate its expression themselves.

// readiness says how far a rule's inputs let it go.
type readiness struct {
	stored  int64         // the latest time for which all inputs are ready
	allowed int64         // the same, without the inputs that an alerting rule has stopped waiting for
	stalled *ruleset.Rule // an input that bars the time due, and cannot go on itself
	held    bool          // such an input is RuleState.Held
}

// readinessOf lets an alerting rule go ahead of the recording rules that an outage has held up for eval.AlertsWait.
func (r *round) readinessOf(rule *ruleset.Rule, inputs []ruleset.Input, due int64) readiness {
	ready := readiness{stored: math.MaxInt64, allowed: math.MaxInt64}
	for _, in := range inputs {
		state := r.stateOf(in.Rule)
		done := state.stored(in.Rule)
		if in.Kind == ruleset.Reader {
			if state.Stalled { // Its view of one result is not worth a second stalled rule.
				continue
			}
			done = state.Done
		}
		limit := in.Allows(done, foreignSlack)
		ready.stored = min(ready.stored, limit)
		if rule.Alerting && r.isHeldUp(in.Rule, state) && r.now-done > eval.AlertsWait {
			continue
		}
		ready.allowed = min(ready.allowed, limit)
		if limit < due && state.Stalled {
			ready.stalled = in.Rule
			ready.held = ready.held || state.Held
		}
	}
	return ready
}

// isHeldUp reports whether an outage stops a recording rule: by holding up its senders, or by refusing its queries or its writes.
func (r *round) isHeldUp(rule *ruleset.Rule, state RuleState) bool {
	return state.Held || (!rule.Alerting && state.Stalled && r.uptime.Down(r.now))
}

// unsureAfter returns the latest time that a rule may evaluate. While writes are stuck, it takes seconds to know whether that is
// an outage. A recording rule waits those out, since its senders may already be held up.
func (r *round) unsureAfter(rule *ruleset.Rule) int64 {
	if rule.Alerting || r.uptime.Down(r.now) || !r.anyStuck() {
		return math.MaxInt64
	}
	return r.uptime.LastBeat + r.group.Offset
}

func (r *round) stateOf(rule *ruleset.Rule) RuleState {
	if rule.Group.Key == r.key {
		return r.next.Of(rule)
	}
	return r.savedState(rule.Group.Key).Of(rule)
}

// ahead returns a task of an alerting rule that evaluates the expressions of the recording rules which are behind.
func (r *round) ahead(t eval.Task) eval.Task {
	last := t.Span.Last()
	inlined := r.index().Inline(t.Rule, last-r.group.Offset, func(source *ruleset.Rule) (sampledAt int64, behind bool) {
		state := r.stateOf(source)
		isLate := source.Group.Grid.After(state.Done)+foreignSlack <= last
		return state.Done - source.Group.Offset, isLate || r.isHeldUp(source, state)
	})
	return eval.Task{Rule: inlined, Span: t.Span}
}
