package ruler

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruleset"
)

const (
	// lookTimeout is how long an evaluation waits for its look. After one that fails, the next covers more.
	lookTimeout = time.Second
	// lookEvery is how often a rule with a longer interval looks for late samples, in milliseconds.
	lookEvery = 60_000
)

// watching is what a worker knows of the repair.Unit that one rule holds the state of.
type watching struct {
	isAwaited  bool                    // as a loop with due times
	isLarge    bool                    // Its passes must run alone.
	units      map[uint64]*repair.Unit // by the text of each era; nil if that is no longer kept
	nextLook   int64
	pace       repair.Pace
	notBefore  int64 // for the next pass, if the last has failed
	maxSteps   int   // of the next pass, if one has been too large
	lateInPass repair.Stretch
	// followsRevisions says that passes of the group have revised samples since the last look.
	followsRevisions bool

	loop     repair.Loop // that loopUnit is in loopIn
	loopIn   *catalog
	loopUnit *repair.Unit
}

// unitHeldBy returns the unit whose state a rule holds, or nil.
func (r *round) unitHeldBy(rule *ruleset.Rule) *repair.Unit {
	if u := r.unitOf(rule); u != nil && u.Rules[0].ID == rule.ID {
		return u
	}
	return nil
}

// unitOf returns nil for a rule that gets no repairs.
func (r *round) unitOf(rule *ruleset.Rule) *repair.Unit {
	if rule.Alerting || r.rules.level < level.Grown {
		return nil
	}
	units := r.repairs.units[rule.Group]
	if units == nil {
		units = repair.Units(rule.Group)
		r.repairs.units[rule.Group] = units
	}
	return units[rule.ID]
}

// earlierUnit returns the unit of an era in the state that a rule holds, or nil. An edit may have put that rule into the unit since.
func (r *round) earlierUnit(id, text uint64) *repair.Unit {
	w := r.repairs.rules[id]
	u, isKnown := w.units[text]
	if isKnown {
		return u
	}
	if r.texts == nil {
		r.texts = map[uint64]*repair.Unit{}
		for _, g := range r.textsOf(r.rules) {
			for _, u := range repair.Units(g) {
				r.texts[u.UnorderedText()] = cmp.Or(r.texts[u.UnorderedText()], u)
				r.texts[u.Text()] = u
			}
		}
	}
	w.units[text] = r.texts[text]
	return r.texts[text]
}

// repairStateOf returns the state of a rule's unit, given the states of the rules of its text. Each twin takes that state through
// an edit, since the edit may remove the twin that holds it.
func (r *round) repairStateOf(rule *ruleset.Rule, states map[uint64]RuleState) repair.State {
	if u := r.unitOf(rule); u != nil {
		return states[u.Rules[0].ID].Repair
	}
	return states[rule.ID].Repair
}

// gatherRepairStates leaves the state of each unit with its first rule, once an edit has brought some rules to a text.
func (r *round) gatherRepairStates(g *ruleset.Group, states map[uint64]RuleState) {
	for _, rule := range g.Rules {
		twin := states[rule.ID]
		if !rule.HasTwin || len(twin.Repair.Eras) == 0 {
			continue
		}
		u := r.unitOf(rule)
		if u == nil || u.Rules[0] == rule {
			continue
		}
		if first, ok := states[u.Rules[0].ID]; ok && len(first.Repair.Eras) == 0 {
			first.Repair = twin.Repair
			states[u.Rules[0].ID] = first
		}
		twin.Repair = repair.State{}
		states[rule.ID] = twin
	}
}

// textsOf returns the texts that the worker's group has had within repair.Reach.
func (w *worker) textsOf(c *catalog) []*ruleset.Group {
	texts := []*ruleset.Group{c.groupOrEmpty(w.key)}
	for _, e := range w.editionsAfter(c, w.Now().UnixMilli()-repair.Reach) {
		texts = append(texts, e.group)
	}
	return texts
}

// lookBeforeStage asks the shards what they have got since the last look of each rule that is about to run, and notes the times
// that have missed it. Each stage looks for itself, so that the results of the earlier stages pass for no late samples.
func (r *round) lookBeforeStage(ctx context.Context, stage []*ruleset.Rule, tasks []*task) {
	isRunning := make(map[*ruleset.Rule]bool, len(tasks))
	for _, t := range tasks {
		isRunning[t.Rule] = !t.decided
	}
	var (
		units   []*repair.Unit
		looks   []repair.Look
		watches []repair.Watch
	)
	for _, rule := range stage {
		u := r.unitHeldBy(rule)
		if u == nil {
			continue
		}
		r.adoptBackfills(ctx, u)
		w := r.repairs.watchingOf(rule.ID)
		isEdited := w.units[u.Text()] == nil
		if !isRunning[rule] && !isEdited && r.now < w.nextLook {
			continue
		}
		w.nextLook = r.now + lookEvery
		look := r.beginLook(u, w)
		units = append(units, u)
		looks = append(looks, look)
		watches = append(watches, look.Watch)
	}
	for i, changes := range r.askShards(ctx, watches) {
		if changes.Err == nil {
			r.noteChanges(units[i], looks[i], changes)
		}
	}
}

// askShards returns the Changes of each watch, or nil once a look of the round has timed out. So a node that hangs costs a round one wait.
func (r *round) askShards(ctx context.Context, watches []repair.Watch) []repair.Changes {
	if len(watches) == 0 || r.lookTimedOut.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	changes := r.cfg.Repairs.Look(ctx, r.key.Namespace.Tenant, watches)
	if ctx.Err() != nil {
		r.lookTimedOut.Store(true)
	}
	return changes
}

func (r *round) beginLook(u *repair.Unit, w *watching) repair.Look {
	id := u.Rules[0].ID
	_, evaluated := r.progressOf(u)
	state := r.next.Rules[id]
	w.units[u.Text()] = u
	state.Repair = state.Repair.Evaluating(u, evaluated)
	r.next.Rules[id] = state
	maps.DeleteFunc(w.units, func(text uint64, _ *repair.Unit) bool {
		return !slices.ContainsFunc(state.Repair.Eras, func(e repair.Era) bool { return e.Text == text })
	})
	return state.Repair.Look(evaluated, func(text uint64) *repair.Unit { return r.earlierUnit(id, text) })
}

// progressOf returns the sample times up to which all of a unit's rules have stored their results, and some rule has evaluated.
func (r *round) progressOf(u *repair.Unit) (stored, evaluated int64) {
	offset := u.Rules[0].Group.Offset
	stored = r.next.Rules[u.Rules[0].ID].Done
	evaluated = stored
	for _, rule := range u.Rules {
		state, ok := r.next.Rules[rule.ID]
		if !ok { // It has yet to leave an earlier text.
			continue
		}
		stored = min(stored, state.Done)
		evaluated = max(evaluated, state.Done)
		if state.Decided != nil {
			evaluated = max(evaluated, state.Decided.State.Done)
		}
	}
	return stored - offset, evaluated - offset
}

func (r *round) noteChanges(u *repair.Unit, look repair.Look, changes repair.Changes) {
	id := u.Rules[0].ID
	_, evaluated := r.progressOf(u)
	state := r.next.Rules[id]
	wasDue := state.Repair.DueHull
	next, late, isNews := state.Repair.Noting(look, changes, evaluated)
	state.Repair = next
	r.next.Rules[id] = state
	r.changed = r.changed || isNews

	w := r.repairs.rules[id]
	w.lateInPass = w.lateInPass.With(late)
	// Each revision of a loop is a late sample for its next time. That is no backlog, which would make those times wait.
	isOwnDoing := w.loop == repair.OrderedLoop && (w.followsRevisions || r.repairs.job != nil)
	if isOwnDoing && !wasDue.IsEmpty() && late.From >= wasDue.From {
		late = repair.Stretch{}
	}
	w.followsRevisions = false
	w.pace.Looked(late, r.now)
}

// noteHidden makes a task's times due if a view has hidden samples from them. Those may be stored already, and so never come late.
func (r *round) noteHidden(t *task) {
	u := r.unitOf(t.Rule)
	if u == nil || !t.memory.viewing.HasViewIn(t.Span) {
		return
	}
	id, offset := u.Rules[0].ID, t.Rule.Group.Offset
	if state, ok := r.next.Rules[id]; ok {
		state.Repair = state.Repair.Owing(repair.Stretch{From: t.Span.First - offset, To: t.Span.Last() - offset})
		r.next.Rules[id] = state
	}
}

// noteUnstored tells the repair of a task's times whose results are not stored. Those that the cluster has refused are tried again.
// Where another writer has stored a sample, the repair must not replace that.
func (r *round) noteUnstored(t *task) {
	u := r.unitOf(t.Rule)
	if u == nil || (t.rejected == nil && t.refusal == nil) {
		return
	}
	id := u.Rules[0].ID
	state, ok := r.next.Rules[id]
	if !ok {
		return
	}
	offset := t.Rule.Group.Offset
	times := repair.Stretch{From: t.Span.At(-1) + 1 - offset, To: t.Span.Last() - offset}
	switch {
	case errors.Is(t.rejected, eval.ErrConflict):
		state.Repair = state.Repair.Bar(times)
	case t.rejected != nil:
		state.Repair = state.Repair.Refusing(repair.Stretches{times}, eval.ErrorText(t.rejected))
	default:
		state.Repair = state.Repair.Refusing(repair.StepsAt(t.refusedAt, t.Span.Step), eval.ErrorText(t.refusal))
	}
	r.next.Rules[id] = state
	if len(state.Repair.Refused) > 0 {
		r.repairs.watchingOf(id).pace.Refused(r.now)
	}
}
