package ruler

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// A rule evaluates a time only once each rule that it reads has stored the results that Prometheus would have by then. So its
// result is the same whenever it is evaluated, and its query needs no change. Each wait is for a sample that is no later than
// the time that the waiting rule's query is for, so only rules with the very same times could wait for each other in a circle.

const (
	// loopSlack is how far rules of different groups that read each other may be apart, in milliseconds. If they took strict
	// turns, each would wait for the news of the other's result, and short intervals would fall behind.
	loopSlack = 2000
	// strictInterval is the interval from which either of two such rules leaves time for strict turns.
	strictInterval = 10_000
	// maxUpstream is the most selectors that are followed from a rule through those that it reads.
	maxUpstream = 256
)

// readiness says how far a rule's inputs let it go.
type readiness struct {
	stored  int64         // the latest time for which all of them are ready
	allowed int64         // the same, but for those that an alerting rule has stopped waiting for
	foreign int64         // allowed, by only what this group cannot hasten: other groups, and the rules that wait for those
	dueAt   int64         // no evaluation of the time due can begin before
	stalled *ruleset.Rule // one that bars the time due, and cannot go on itself
	held    bool          // such a one is RuleState.Held
}

// inputLimits is the latest times that some inputs allow.
type inputLimits struct {
	stored, allowed, foreign int64         // as in readiness
	stalled, held            int64         // allowed, by only the inputs that are RuleState.Stalled, or Held
	slowestStalled           *ruleset.Rule // the one that sets stalled
	// onTime is what other groups would allow if they were on time. That rises no sooner than risesAt.
	onTime, risesAt int64
}

func noInputLimits() inputLimits {
	const none = math.MaxInt64
	return inputLimits{stored: none, allowed: none, foreign: none, stalled: none, held: none, onTime: none}
}

func (a inputLimits) and(b inputLimits) inputLimits {
	a.stored = min(a.stored, b.stored)
	a.allowed = min(a.allowed, b.allowed)
	a.foreign = min(a.foreign, b.foreign)
	a.held = min(a.held, b.held)
	if b.stalled < a.stalled {
		a.stalled = b.stalled
		a.slowestStalled = b.slowestStalled
	}
	if b.onTime < a.onTime {
		a.onTime = b.onTime
		a.risesAt = b.risesAt
	}
	return a
}

// A reader is all that the limits of its inputs take from a rule.
type reader struct {
	group         *ruleset.Group
	visibleOffset int64
	// mayGoAhead says that it stops waiting for the rules that an outage holds up.
	mayGoAhead bool
	loops      bool // as ruleset.Index.Loops says
	// isRepairedInOrder says that it is part of such a loop itself, and so waits for no repair.
	isRepairedInOrder bool
}

// prefixLimits has the limits of each prefix of the lists that inputs share. They hold for a whole round: when a rule's
// stage begins, its Earlier and Reader inputs have had their turn, and its Later inputs have not.
type prefixLimits map[sharedList][]inputLimits

type sharedList struct {
	id   ruleset.ListID
	kind ruleset.InputKind
	reader
}

func (r *round) readinessOf(rule *ruleset.Rule, inputs []ruleset.Input, due int64) readiness {
	who := reader{group: rule.Group, visibleOffset: rule.VisibleOffset(), mayGoAhead: rule.Alerting}
	who.isRepairedInOrder = r.next.Rules[rule.ID].Repair.InOrder
	who.loops = hasForeign(inputs) && r.index().Loops(rule)
	limits := r.limitsOfInputs(rule, who, inputs)
	if limits.allowed > limits.stored && !r.canGoAhead(rule) {
		who.mayGoAhead = false
		limits = r.limitsOfInputs(rule, who, inputs)
	}
	ready := readiness{stored: limits.stored, allowed: limits.allowed, foreign: limits.foreign, held: limits.held < due}
	if limits.stalled < due {
		ready.stalled = limits.slowestStalled
	}
	if limits.onTime < due {
		ready.dueAt = limits.risesAt
	}
	return ready
}

func hasForeign(inputs []ruleset.Input) bool {
	return slices.ContainsFunc(inputs, func(in ruleset.Input) bool { return in.Kind == ruleset.Foreign })
}

func (r *round) limitsOfInputs(rule *ruleset.Rule, who reader, inputs []ruleset.Input) inputLimits {
	limits := r.limitsOfOwed(rule, who)
	for _, in := range inputs {
		limits = limits.and(r.limitsOfInput(who, in))
	}
	return limits
}

func (r *round) limitsOfInput(who reader, in ruleset.Input) inputLimits {
	if len(in.Rules) == 1 {
		return r.limitsOfSource(who, in.Rules[0], in.Kind)
	}
	if r.prefixes == nil {
		r.prefixes = prefixLimits{}
	}
	list := sharedList{in.List(), in.Kind, who}
	byLength := r.prefixes[list]
	if byLength == nil {
		byLength = append(byLength, noInputLimits())
	}
	for i := len(byLength) - 1; i < len(in.Rules); i++ {
		byLength = append(byLength, byLength[i].and(r.limitsOfSource(who, in.Rules[i], in.Kind)))
	}
	r.prefixes[list] = byLength
	return byLength[len(in.Rules)]
}

func (r *round) limitsOfSource(who reader, source *ruleset.Rule, kind ruleset.InputKind) inputLimits {
	state, done, ok := r.progressOfInput(source, kind)
	if !ok || (kind == ruleset.Reader && state.Stalled) { // A reader's view of one result is not worth a second stalled rule.
		return noInputLimits()
	}
	limits := r.limitsOfState(who, source, state, done, kind)
	if kind != ruleset.Reader && !who.isRepairedInOrder {
		limits = limits.and(r.limitsOfRepair(who, source, state, kind))
	}
	return limits
}

// limitsOfRepair keeps a reader before the times of a loop that are being repaired, for at most eval.AlertsWait. See announceLoop.
func (r *round) limitsOfRepair(who reader, source *ruleset.Rule, state RuleState, kind ruleset.InputKind) inputLimits {
	limits := noInputLimits()
	if !state.Repair.InOrder || r.uptime.Down(r.now) {
		return limits
	}
	if due := state.Repair.Due(); len(due) > 0 {
		done := max(due[0].From-1+source.Group.Offset, r.now-eval.AlertsWait)
		limits.stored = kind.Allows(who.group, who.visibleOffset, source.Group, done)
		limits.allowed = limits.stored
		limits.foreign = limits.stored
	}
	return limits
}

func (r *round) limitsOfState(who reader, source *ruleset.Rule, state RuleState, done int64, kind ruleset.InputKind) inputLimits {
	allows := func(done int64) int64 {
		return kind.Allows(who.group, who.visibleOffset, source.Group, done) + r.slackOf(who, source, kind)
	}
	limits := noInputLimits()
	limits.stored = allows(done)
	if who.mayGoAhead && r.isGivenUp(who, source, state, done) {
		// Senders' samples get as long to come as the source would have given them.
		limits.allowed = max(limits.stored, r.now+who.group.Offset-source.Group.Delay)
		limits.foreign = limits.allowed
		return limits
	}
	limits.allowed = limits.stored
	if kind == ruleset.Foreign {
		limits.foreign = limits.stored
		limits.onTime = allows(max(done, r.now))
		limits.risesAt = source.Group.Grid.After(r.now)
	} else if barred, ok := r.barredAt(source); ok {
		limits.foreign = max(limits.stored, allows(barred))
	}
	if state.Stalled {
		limits.stalled = limits.stored
		limits.slowestStalled = source
	}
	if state.Stalled && state.Held {
		limits.held = limits.stored
	}
	return limits
}

// slackOf returns by how many milliseconds a reader may be ahead of a source, so that no two rules wait for each other.
// The Index knows no loop through a replaced text. There it is enough that neither waits for a sample of its very own time.
func (r *round) slackOf(who reader, source *ruleset.Rule, kind ruleset.InputKind) int64 {
	switch {
	case kind != ruleset.Foreign:
		return 0
	case who.loops && r.index().Loops(source):
		if max(who.group.Grid.Interval, source.Group.Grid.Interval) >= strictInterval {
			return 1
		}
		return loopSlack
	case r.involvesReplaced(who, source):
		return 1
	}
	return 0
}

func (r *round) involvesReplaced(who reader, source *ruleset.Rule) bool {
	return who.group != r.rules.groups[r.key] || source.Group != r.rules.groups[source.Group.Key]
}

// barredAt returns the time past which a rule of the own group cannot go for now, as this round or the last has found it.
func (r *round) barredAt(rule *ruleset.Rule) (int64, bool) {
	if at, ok := r.barred[rule.ID]; ok {
		return at, true
	}
	at, ok := r.lastBarred[rule.ID]
	return at, ok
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
