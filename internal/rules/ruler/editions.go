package ruler

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// Edition is a text of a group that an edit has replaced. It runs as a group of its own, on its own times in (Since, Until].
// Each rule goes on to the next text once it has evaluated those times, so a rule that is held up delays no other rule's edit.
type Edition struct {
	Spec  ruleset.GroupSpec `json:"spec"`
	Since int64             `json:"since,omitempty"`
	Until int64             `json:"until"`
	// Added is as in ruleset.Group. If the next text has another, the group was deleted in between. 0.5.0 saves none.
	Added int64 `json:"added,omitempty"`
}

// edition is a compiled Edition.
type edition struct {
	Edition
	group *ruleset.Group
}

// editions is what a worker knows of its group's texts.
type editions struct {
	latest *ruleset.Group // nil if the group is deleted
	// seen has the texts that this worker or an earlier owner saw replaced. The register of replaced texts lacks them before
	// level.Grown, or if they are too large.
	seen []Edition
	open []edition // those that the State still needs, oldest first

	compiled map[int64]*ruleset.Group // by Since
	level    level.Level              // whose defaults those have
}

// followEdits brings the worker's editions up to date with a catalog and with its State.
func (w *worker) followEdits(c *catalog) {
	e, g := &w.editions, c.groups[w.key]
	if old := e.latest; old != nil && (g == nil || g.Since != old.Since) {
		until := max(w.Now().Add(-syncEvery).UnixMilli(), old.Since+1)
		e.seen = append(e.seen, Edition{Spec: old.Spec, Since: old.Since, Added: old.Added, Until: until})
	}
	e.latest = g
	oldest := w.state.oldestNeeded(g)
	e.open = nil
	isCaughtUp := g != nil && oldest == g.Since
	if !isCaughtUp && len(c.groups) > 0 { // With no groups at all, nobody notes outages, so no time can be final.
		e.open = w.editionsAfter(c, oldest)
	}
	isClosed := func(since int64) bool {
		return !slices.ContainsFunc(e.open, func(o edition) bool { return o.Since == since })
	}
	e.seen = slices.DeleteFunc(e.seen, func(seen Edition) bool { return isClosed(seen.Since) })
	maps.DeleteFunc(e.compiled, func(since int64, _ *ruleset.Group) bool { return isClosed(since) })
}

// oldestNeeded returns a time such that the State needs only the texts that were in force after it. latest may be nil.
func (s *State) oldestNeeded(latest *ruleset.Group) int64 {
	if s.Since == 0 && len(s.Rules) == 0 { // It has never run.
		return cmp.Or(latest, &ruleset.Group{Added: math.MaxInt64}).Added
	}
	oldest := cmp.Or(s.Since, s.LastEvaluation) // 0.5.0 does not say which text it has run.
	for _, behind := range s.Behind {
		oldest = min(oldest, behind.Since)
	}
	for _, rule := range s.Rules {
		if rule.Replay != nil {
			oldest = min(oldest, rule.Replay.Done)
		}
		if len(rule.Dropped) > 0 {
			oldest = min(oldest, rule.Dropped[0].Done)
		}
	}
	return oldest
}

// editionsAfter returns the replaced texts that were in force after some time, oldest first.
func (w *worker) editionsAfter(c *catalog, after int64) (found []edition) {
	e := &w.editions
	known := slices.Concat(w.replacedEditions(w.key), e.seen)
	slices.SortStableFunc(known, func(a, b Edition) int { return cmp.Compare(a.Since, b.Since) })
	known = slices.CompactFunc(known, func(a, b Edition) bool { return a.Since == b.Since })
	if e.latest != nil {
		known = slices.DeleteFunc(known, func(k Edition) bool { return k.Since == e.latest.Since })
		known = append(known, Edition{Since: e.latest.Since, Added: e.latest.Added})
	}
	for i := range len(known) - 1 {
		if known[i].Added == known[i+1].Added {
			known[i].Until = known[i+1].Since
		}
	}
	if e.latest != nil {
		known = known[:len(known)-1]
	}
	for _, k := range known {
		if k.isAfter(after) {
			found = append(found, edition{k, w.compileEdition(c, k)})
		}
	}
	return found
}

// isAfter looks at Since too, since Until is earlier than that if all clocks were ahead when the text was loaded.
func (e Edition) isAfter(t int64) bool { return e.Until > t || e.Since >= t }

func (w *worker) compileEdition(c *catalog, k Edition) *ruleset.Group {
	e := &w.editions
	if e.compiled == nil || e.level != c.level {
		e.compiled = map[int64]*ruleset.Group{}
		e.level = c.level
	}
	if e.compiled[k.Since] == nil {
		e.compiled[k.Since] = w.compileGroup(w.key.Namespace, k.Spec.At(c.level), k.Since)
	}
	return e.compiled[k.Since]
}

// editionsToSave returns the texts that a State needs, and that the next owner would not find otherwise.
func (w *worker) editionsToSave(s *State) (unstored []Edition) {
	if len(w.editions.open) == 0 {
		return nil
	}
	oldest, stored := s.oldestNeeded(w.editions.latest), w.replacedEditions(w.key)
	for _, e := range w.editions.open {
		if e.isAfter(oldest) && !slices.ContainsFunc(stored, func(k Edition) bool { return k.Since == e.Since }) {
			unstored = append(unstored, e.Edition)
		}
	}
	return unstored
}

// running returns the group with the rules that a State runs: each rule as the text that it has come to has it. The stages of
// older texts come first, and each rule's Group is its own text.
func (w *worker) running(c *catalog, s *State) *ruleset.Group {
	latest := c.groupOrEmpty(w.key)
	if len(s.Behind) == 0 {
		return latest
	}
	mixed := *latest
	mixed.Rules = nil
	mixed.Stages = nil
	add := func(g *ruleset.Group, since int64) {
		for _, stage := range g.Stages {
			stage = slices.DeleteFunc(slices.Clone(stage), func(r *ruleset.Rule) bool { return s.Behind[r.Identity].Since != since })
			if len(stage) > 0 {
				mixed.Rules = append(mixed.Rules, stage...)
				mixed.Stages = append(mixed.Stages, stage)
			}
		}
	}
	for _, e := range w.editions.open {
		add(e.group, e.Since)
	}
	add(latest, 0)
	return &mixed
}

// ruleAfter returns the form that an alerting rule had at its first time after done, for a second evaluation.
// That form has the times in (after, until] of its Group's grid.
func (e *editions) ruleAfter(rule *ruleset.Rule, done int64) (_ *ruleset.Rule, after, until int64) {
	for _, old := range e.open {
		i := slices.IndexFunc(old.group.Rules, func(r *ruleset.Rule) bool { return r.ID == rule.ID })
		if old.Since >= rule.Group.Since || i < 0 {
			continue
		}
		// A longer query_offset has postponed the rule's clock, and done with it.
		shift := max(rule.Group.Offset-old.group.Offset, 0)
		group := *old.group
		group.Offset += shift
		group.Grid.Phase += shift
		if group.Grid.After(done) <= old.Until+shift {
			form := *old.group.Rules[i]
			form.Group = &group
			return &form, done, old.Until + shift
		}
		done = max(done, old.Until+shift)
	}
	return rule, done, math.MaxInt64
}

// lastChange returns the end of the last text after some time in which an alerting rule had another expression or other times, or 0.
func (e *editions) lastChange(rule *ruleset.Rule, done int64) (changedAt int64) {
	for {
		form, _, until := e.ruleAfter(rule, done)
		if form == rule {
			return changedAt
		}
		if form.Query != rule.Query || form.Group.Grid.Interval != rule.Group.Grid.Interval {
			changedAt = until
		}
		done = until
	}
}

// hasEnded reports whether a rule has evaluated all times of its text. It may still owe what loose ends it has.
func (s *State) hasEnded(rule *ruleset.Rule) bool {
	behind, ok := s.Behind[rule.ID]
	return ok && behind.grid().After(s.Rules[rule.ID].Done) > behind.Until
}

// hasLooseEnds reports whether an alerting rule has yet to write, or to evaluate again, times that it is done with.
func (s RuleState) hasLooseEnds() bool {
	return s.Replay != nil || s.Decided != nil || len(s.Unwritten)+len(s.Dropped) > 0
}

// looseEndsTask returns a task with no times of its own, for a rule that has ended.
func (r *round) looseEndsTask(rule *ruleset.Rule, inputsUntil int64) *task {
	done := r.next.Rules[rule.ID].Done
	t := r.newTask(rule, rule.Group.Grid.Span(done, done, 0), inputsUntil)
	t.first.Reserve = func(bytes int64) bool { return r.alerts.reserve(r.account, rule.ID, bytes) }
	return t
}

func (r *round) evaluateLooseEnds(ctx context.Context, t *task) {
	state := &t.result.State
	*state = t.state
	state.Stalled = false
	state.RefusedSince = 0
	state.Bookmarks = nil // The rule will be gone before their samples come.
	t.state.Bookmarks = nil
	r.takeUnwritten(ctx, t)
	r.replay(ctx, t)
	hasReplayed := t.state.Replay != nil && (state.Replay == nil || state.Replay.Done != t.state.Replay.Done)
	hasRewritten := len(t.state.Dropped) > 0 && (len(state.Dropped) == 0 || state.Dropped[0].Done != t.state.Dropped[0].Done)
	if !hasReplayed && !hasRewritten && t.output.Len() == 0 {
		t.err = fault.Refused("waiting for the samples that %w", eval.ErrHeld)
	}
}
