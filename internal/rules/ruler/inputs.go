package ruler

import (
	"math"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// readiness says how far a rule's inputs let it go.
type readiness struct {
	stored  int64         // the latest time for which all of them are ready
	allowed int64         // the same, but for those that an alerting rule has stopped waiting for
	foreign int64         // allowed, by only the inputs of other groups
	stalled *ruleset.Rule // one that bars the time due, and cannot go on itself
	held    bool          // such a one is RuleState.Held
}

// inputLimits is the latest times that some inputs allow.
type inputLimits struct {
	stored, allowed int64         // as in readiness
	stalled, held   int64         // allowed, by only the inputs that are RuleState.Stalled, or Held
	slowestStalled  *ruleset.Rule // the one that sets stalled
}

func noInputLimits() inputLimits {
	return inputLimits{stored: math.MaxInt64, allowed: math.MaxInt64, stalled: math.MaxInt64, held: math.MaxInt64}
}

func (a inputLimits) and(b inputLimits) inputLimits {
	a.stored = min(a.stored, b.stored)
	a.allowed = min(a.allowed, b.allowed)
	a.held = min(a.held, b.held)
	if b.stalled < a.stalled {
		a.stalled = b.stalled
		a.slowestStalled = b.slowestStalled
	}
	return a
}

// prefixLimits has the limits of each prefix of the lists that inputs share. They hold for a whole round: when a rule's
// stage begins, its Earlier and Reader inputs have had their turn, and its Later inputs have not.
type prefixLimits map[sharedList][]inputLimits

type sharedList struct {
	id       ruleset.ListID
	kind     ruleset.InputKind
	alerting bool // of the rule that waits
}

func (r *round) readinessOf(rule *ruleset.Rule, inputs []ruleset.Input, due int64) readiness {
	limits := r.limitsOfOwed(rule)
	foreign := limits.allowed
	for _, in := range inputs {
		own := r.limitsOfInput(rule, in)
		limits = limits.and(own)
		if in.Kind == ruleset.Foreign {
			foreign = min(foreign, own.allowed)
		}
	}
	ready := readiness{stored: limits.stored, allowed: limits.allowed, foreign: foreign, held: limits.held < due}
	if limits.stalled < due {
		ready.stalled = limits.slowestStalled
	}
	return ready
}

func (r *round) limitsOfInput(rule *ruleset.Rule, in ruleset.Input) inputLimits {
	if len(in.Rules) == 1 {
		return r.limitsOfSource(rule, in.Rules[0], in.Kind)
	}
	if r.prefixes == nil {
		r.prefixes = prefixLimits{}
	}
	list := sharedList{in.List(), in.Kind, rule.Alerting}
	byLength := r.prefixes[list]
	if byLength == nil {
		byLength = append(byLength, noInputLimits())
	}
	for i := len(byLength) - 1; i < len(in.Rules); i++ {
		byLength = append(byLength, byLength[i].and(r.limitsOfSource(rule, in.Rules[i], in.Kind)))
	}
	r.prefixes[list] = byLength
	return byLength[len(in.Rules)]
}

func (r *round) limitsOfSource(rule, source *ruleset.Rule, kind ruleset.InputKind) inputLimits {
	state, done, ok := r.progressOfInput(source, kind)
	if !ok || (kind == ruleset.Reader && state.Stalled) { // A reader's view of one result is not worth a second stalled rule.
		return noInputLimits()
	}
	return r.limitsOfState(rule, source, state, done, kind)
}

// limitsOfState lets an alerting rule go ahead of a recording rule that an outage has held up for eval.AlertsWait.
func (r *round) limitsOfState(rule, source *ruleset.Rule, state RuleState, done int64, kind ruleset.InputKind) inputLimits {
	limits := noInputLimits()
	limits.stored = kind.Allows(source, done, foreignSlack)
	if rule.Alerting && r.isHeldUp(source, state) && (r.stateIsOut || r.now-done > eval.AlertsWait) {
		return limits
	}
	limits.allowed = limits.stored
	if state.Stalled {
		limits.stalled = limits.stored
		limits.slowestStalled = source
	}
	if state.Stalled && state.Held {
		limits.held = limits.stored
	}
	return limits
}

// isHeldUp reports whether an outage stops a recording rule: by holding up its senders, or by refusing its queries or its writes.
func (r *round) isHeldUp(rule *ruleset.Rule, state RuleState) bool {
	isStopped := state.Stalled || r.stateIsOut
	return state.Held || (!rule.Alerting && isStopped && r.uptime.Down(r.now))
}

// unsureAfter returns the latest time that a rule may evaluate. While writes are stuck, it takes seconds to know whether that is
// an outage. A recording rule waits those out, since its senders may already be held up.
func (r *round) unsureAfter(rule *ruleset.Rule) int64 {
	if rule.Alerting || r.uptime.Down(r.now) {
		return math.MaxInt64
	}
	limit := int64(math.MaxInt64)
	if r.storedUntil < r.now {
		limit = r.storedUntil + r.group.Offset
	}
	if r.anyStuck() {
		limit = min(limit, r.uptime.LastBeat+r.group.Offset-schedule.NoticeTime)
	}
	return limit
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
	return eval.Task{Rule: inlined, Span: t.Span, MaxSamples: t.MaxSamples}
}
