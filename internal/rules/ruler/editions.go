package ruler

import (
	"cmp"
	"context"
	"math"
	"slices"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// Edition is a group as it was before an edit. Each time is evaluated by the rules that the group had at that time. So an edition
// is kept while some of its rules are behind, as after an outage, and those stand in for their successors.
type Edition struct {
	Spec  ruleset.GroupSpec `json:"spec"`
	Until int64             `json:"until"` // the time of the edit

	group *ruleset.Group
}

// editions is what a worker knows of its group's edits.
type editions struct {
	latest  *ruleset.Group
	earlier []Edition // oldest first

	owing []*ruleset.Rule // of earlier editions
	// mixed is latest with those rules. until has the last time of each of them there.
	mixed *ruleset.Group
	until map[*ruleset.Rule]int64
}

// adopt takes the editions that another owner has saved.
func (e *editions) adopt(key ruleset.Key, saved []Edition) {
	e.earlier = slices.Clone(saved)
	for i, edition := range saved {
		e.earlier[i].group = ruleset.Compile(key.Namespace, edition.Spec, 0)
	}
}

// ruleAt returns a rule as it was at some time, and until when it was so.
func (e *editions) ruleAt(rule *ruleset.Rule, at int64) (_ *ruleset.Rule, until int64) {
	for _, edition := range e.earlier {
		i := slices.IndexFunc(edition.group.Rules, func(old *ruleset.Rule) bool { return old.ID == rule.ID })
		if i >= 0 && at <= edition.Until {
			old := *edition.group.Rules[i]
			old.Group = rule.Group // for its times
			return &old, edition.Until
		}
	}
	return rule, math.MaxInt64
}

func (w *worker) editionsToSave() []Edition {
	if len(w.editions.earlier) == 0 {
		return nil
	}
	return slices.Clone(w.editions.earlier)
}

// groupToRun returns the worker's group, with the earlier rules that owe evaluations.
func (w *worker) groupToRun(c *catalog) *ruleset.Group {
	e, g := &w.editions, c.groups[w.key]
	if g != e.latest {
		w.noteEdit(g)
	}
	if len(c.groups) == 0 { // Nobody notes outages any more.
		e.earlier = nil
	}
	owing := w.findOwing()
	if len(owing) == 0 {
		e.mixed, e.until = nil, nil
		return c.groupOrEmpty(w.key)
	}
	if e.mixed == nil || !slices.Equal(owing, e.owing) {
		e.owing = owing
		e.mix()
	}
	return e.mixed
}

// noteEdit takes nil for a group that has been deleted.
func (w *worker) noteEdit(g *ruleset.Group) {
	e := &w.editions
	until := w.Now().Add(-syncEvery).UnixMilli()
	if g != nil {
		until = g.Since
	}
	if e.latest != nil {
		e.earlier = append(e.earlier, Edition{e.latest.Spec, until, e.latest})
	}
	e.latest = g
	e.mixed = nil
}

// findOwing returns the earlier rules that have times left, and forgets the editions that are no longer needed.
func (w *worker) findOwing() (owing []*ruleset.Rule) {
	earlierTexts := map[ruleText]bool{}
	taken := map[uint64]bool{} // states that an older edition's rule goes on with
	firstNeeded := len(w.editions.earlier)
	for i, edition := range w.editions.earlier {
		ids := w.state.idsOf(edition.group, earlierTexts)
		for _, rule := range edition.group.Rules {
			earlierTexts[textOf(rule)] = true
			id, ok := ids[rule]
			state := w.state.Rules[id]
			owes := ok && !taken[id] && w.owes(rule, state, edition.Until)
			if owes {
				taken[id] = true
				owing = append(owing, rule)
			}
			if owes || (ok && state.Replay != nil && state.Replay.Done < edition.Until) {
				firstNeeded = min(firstNeeded, i)
			}
		}
	}
	w.editions.earlier = w.editions.earlier[firstNeeded:]
	return owing
}

// idsOf finds the states of an edition's rules. Each has that rule's text, or still has an earlier one.
func (s *State) idsOf(g *ruleset.Group, earlierTexts map[ruleText]bool) map[*ruleset.Rule]uint64 {
	type form struct {
		identity uint64
		text     ruleText
	}
	byForm := map[form]uint64{}
	ids := map[*ruleset.Rule]uint64{}
	for _, rule := range g.Rules {
		for id := rule.Identity; rule.ID == rule.Identity && s.has(id); id++ { // The edit may have moved its namesakes.
			byForm[form{rule.Identity, s.Rules[id].Text}] = id
		}
		if id, ok := byForm[form{rule.Identity, textOf(rule)}]; ok {
			ids[rule] = id
		} else if earlierTexts[s.Rules[rule.ID].Text] {
			ids[rule] = rule.ID
		}
	}
	return ids
}

// owes reports whether a rule must go on as it was before an edit. One that is stuck for no fault of the cluster need not, since
// the edit may be its cure. Nor does an edit wait for long to end an alert.
func (w *worker) owes(rule *ruleset.Rule, state RuleState, until int64) bool {
	grid := cmp.Or(w.editions.latest, w.editions.earlier[len(w.editions.earlier)-1].group).Grid
	now := w.Now().UnixMilli()
	isFiring := slices.ContainsFunc(state.Alerts, func(a alert.Alert) bool { return a.State() == alert.Firing })
	if isFiring && now-until > eval.AlertsWait {
		return false
	}
	if max(rule.Group.Grid.After(state.Done), grid.After(state.Done)) > until {
		owesReplay := state.Replay != nil && grid.After(state.Replay.Done) <= state.Done && now-until < schedule.MaxBuffered
		return owesReplay && !w.editions.hasSuccessor(rule) // A successor would carry the Replay on.
	}
	uptime, _ := w.savedUptime()
	return !state.Stalled || state.Held || len(uptime.Unsettled(state.Done-rule.Group.Offset, now, false)) > 0
}

func (e *editions) hasSuccessor(rule *ruleset.Rule) bool {
	return e.latest != nil && slices.ContainsFunc(e.latest.Rules, func(r *ruleset.Rule) bool { return r.Identity == rule.Identity })
}

// hasEnded reports whether a rule is an earlier one that has evaluated all of its times. It may still owe a Replay.
func (r *round) hasEnded(rule *ruleset.Rule) bool {
	until, isEarlier := r.editions.until[rule]
	return isEarlier && r.group.Grid.After(r.next.Rules[rule.ID].Done) > until
}

// replayTask returns a task with no times of its own, for a rule that has ended.
func (r *round) replayTask(rule *ruleset.Rule, inputsUntil int64) *task {
	state := r.next.Rules[rule.ID]
	t := &task{Task: eval.Task{Rule: rule, Span: r.group.Grid.Span(state.Done, state.Done, 0)}, state: state, memory: r.memoryOf(rule), inputsUntil: inputsUntil}
	t.first.Reserve = func(bytes int64) bool { return r.alerts.reserve(r.account, rule.ID, bytes) }
	return t
}

func (r *round) evaluateOnlyReplay(ctx context.Context, t *task) {
	t.result.State = t.state
	t.result.State.Stalled = false
	r.replay(ctx, t)
	if after := t.result.State.Replay; after != nil && after.Done == t.state.Replay.Done {
		t.err = fault.Refused("waiting for the samples that %w", eval.ErrHeld)
	}
}

func (e *editions) mix() {
	last := e.earlier[len(e.earlier)-1]
	base := e.latest
	if base == nil {
		empty := last.Spec
		empty.Rules = nil
		base = ruleset.Compile(last.group.Key.Namespace, empty, last.Until)
	}
	var origins map[*ruleset.Rule]*ruleset.Group
	e.mixed, origins = base.WithEarlier(e.owing)
	e.until = map[*ruleset.Rule]int64{}
	for rule, origin := range origins {
		i := slices.IndexFunc(e.earlier, func(edition Edition) bool { return edition.group == origin })
		e.until[rule] = e.earlier[i].Until
	}
}

// storedByPredecessors returns how far the earlier rules that record a rule's metric have come, in its group or in a deleted one.
// The rule itself begins only at the edit, as after a group has been renamed.
func (r *round) storedByPredecessors(rule *ruleset.Rule) int64 {
	done := int64(math.MaxInt64)
	if rule.Alerting {
		return done
	}
	look := func(g *ruleset.Group) {
		s := r.savedState(g.Key)
		if len(s.Rules) <= len(g.Rules) || g.Key == r.key {
			return
		}
		for _, state := range s.Rules {
			if state.Metric == rule.Name {
				done = min(done, state.Done)
			}
		}
	}
	look(rule.Group)
	for _, g := range *r.deleted.Load() {
		if g.Key.Namespace.Tenant == r.key.Namespace.Tenant {
			look(g)
		}
	}
	return done
}
