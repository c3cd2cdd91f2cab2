package ruler

import (
	"cmp"
	"math"
	"strings"
	"sync/atomic"

	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// A rule waits for the recording rules that it reads. After an edit, a metric may also be owed by a rule of a replaced text, which
// the catalog no longer has: say its group was renamed during an outage. This file finds those rules in the groups' States.

// editedGroup is a group that has been edited or deleted, and whose replaced texts may still owe evaluations.
type editedGroup struct {
	key   ruleset.Key
	since int64 // of its latest text, or math.MaxInt64 if it is deleted

	isSettled atomic.Bool // Its replaced texts are done, so nobody need decode its State for them.
	owed      atomic.Pointer[owedByState]
}

type owedByState struct {
	state *State
	rules []*ruleset.Rule
}

// editedGroups returns those of a new catalog, by tenant.
func (r *Ruler) editedGroups(old, c *catalog) map[string][]*editedGroup {
	known := map[ruleset.Key]*editedGroup{}
	for _, groups := range old.edited {
		for _, e := range groups {
			known[e.key] = e
		}
	}
	edited := map[string][]*editedGroup{}
	add := func(key ruleset.Key, since int64) {
		e := known[key]
		if e == nil || e.since != since {
			e = &editedGroup{key: key, since: since}
		}
		edited[key.Namespace.Tenant] = append(edited[key.Namespace.Tenant], e)
	}
	now := r.Now().UnixMilli()
	for key, g := range c.groups {
		hasState := len(r.mirror.Get(statePrefix+key.String()).Value) > 0
		isUnchanged := old.groups[key] == g && (known[key] == nil || known[key].isSettled.Load())
		if hasState && !isUnchanged && now-g.Since < schedule.MaxBacklog {
			add(key, g.Since)
		}
	}
	for _, reg := range r.mirror.List(statePrefix) {
		key := ruleset.ParseKey(strings.TrimPrefix(reg.Key, statePrefix))
		if c.groups[key] == nil && !c.unreadable(key.Namespace) {
			add(key, math.MaxInt64)
		}
	}
	return edited
}

// owedBy returns the recording rules of a group's replaced texts that have times left.
func (r *Ruler) owedBy(e *editedGroup) []*ruleset.Rule {
	if e.isSettled.Load() {
		return nil
	}
	s := r.savedState(e.key).State
	if cached := e.owed.Load(); cached != nil && cached.state == s {
		return cached.rules
	}
	hasSeenEdit := s.Since == e.since || (s.Since == 0 && s.LastEvaluation > e.since) // 0.5.0 saves no Since.
	hasSeenEdit = hasSeenEdit || (e.since == math.MaxInt64 && len(s.Rules) == 0)
	if hasSeenEdit && len(s.Behind) == 0 {
		e.isSettled.Store(true)
		e.owed.Store(nil)
		return nil
	}
	owed := &owedByState{s, s.owed(e.key)}
	if !hasSeenEdit {
		owed.rules = append(owed.rules, r.owedSinceEdit(e, s)...)
	}
	e.owed.Store(owed)
	return owed.rules
}

// standIn returns a recording rule that stores nothing up to its Group's Since, and may store something at any time after it.
// A State does not say whether an offset was written, so one of the default's length is taken for the default.
func standIn(key ruleset.Key, id uint64, metric string, done, offset int64) *ruleset.Rule {
	g := &ruleset.Group{Key: key, Since: done, Grid: schedule.Grid{Interval: 1}, Offset: offset}
	if offset == ruleset.DefaultOffset {
		g.Delay = offset
	}
	return &ruleset.Rule{Group: g, ID: id, Name: metric}
}

// owed returns stand-ins for the recording rules that are Behind. One that has ended may have times in the next text.
func (s *State) owed(key ruleset.Key) (rules []*ruleset.Rule) {
	for id, text := range s.Behind {
		if state := s.Rules[id]; state.Metric != "" {
			rules = append(rules, standIn(key, id, state.Metric, min(text.grid().After(state.Done)-1, text.Until), text.Offset))
		}
	}
	return rules
}

// owedSinceEdit returns stand-ins for what will be Behind once a State has followed the latest edits.
func (r *Ruler) owedSinceEdit(e *editedGroup, s *State) (rules []*ruleset.Rule) {
	for id, state := range s.Rules {
		_, isBehind := s.Behind[id]
		if due := s.grid().After(state.Done); state.Metric != "" && !isBehind && due <= e.since {
			rules = append(rules, standIn(e.key, id, state.Metric, due-1, s.Offset))
		}
	}
	for _, text := range r.replacedEditions(e.key) {
		if text.Since <= cmp.Or(s.Since, s.LastEvaluation) || text.Since == e.since {
			continue
		}
		offset, _ := text.Spec.At(r.catalog().level).Offsets()
		for _, spec := range text.Spec.Rules {
			if spec.Record != "" {
				rules = append(rules, standIn(e.key, 0, spec.Record, text.Since, offset))
			}
		}
	}
	return rules
}

// owedIndex returns the index of all such rules of the tenant.
func (r *round) owedIndex() ruleset.Index {
	if r.owed == nil {
		all := &ruleset.Group{Rules: r.next.owed(r.key)}
		for _, e := range r.rules.edited[r.key.Namespace.Tenant] {
			if e.key != r.key {
				all.Rules = append(all.Rules, r.owedBy(e)...)
			}
		}
		r.owed = new(ruleset.NewIndex([]*ruleset.Group{all}))
	}
	return *r.owed
}

// limitsOfOwed returns how far the rules of replaced texts let a rule go. Its own text's rules are among its inputs.
func (r *round) limitsOfOwed(rule *ruleset.Rule, who reader) inputLimits {
	limits := noInputLimits()
	for _, source := range r.owedIndex().ReadBy(rule) {
		kind := ruleset.Foreign
		if source.Group.Key == r.key {
			kind = ruleset.Earlier
		}
		if kind == ruleset.Foreign || r.next.Behind[source.ID].Since < rule.Group.Since {
			limits = limits.and(r.limitsOfState(who, source, r.stateOf(source), source.Group.Since, kind))
		}
	}
	limits.foreign = limits.allowed
	return limits
}

// doneIn returns how far a rule is done in the times of a later text, as refit will find it. limitsOfOwed has its earlier times.
func (t timetable) doneIn(g *ruleset.Group, done int64) int64 {
	switch {
	case t.Since == g.Since:
	case t.Interval != g.Grid.Interval:
		done = max(done, g.Since)
	case t.grid() != g.Grid || t.Offset != g.Offset:
		done = max(done, t.grid().Latest(g.Since))
	}
	return done + g.Offset - t.Offset
}

// progressOfInput returns the state of a rule's input, and how far it is done in the times of that input's text.
// ok is false if the input is done with that text.
func (r *round) progressOfInput(source *ruleset.Rule, kind ruleset.InputKind) (state RuleState, done int64, ok bool) {
	g, s := source.Group, r.next
	if g.Key != r.key {
		s = r.savedState(g.Key).State
	}
	state = s.Of(source)
	done = state.stored(source)
	if kind == ruleset.Reader {
		done = state.Done
	}
	at := s.timetableOfRule(source.Identity)
	switch {
	case kind == ruleset.Foreign:
		if s.has(source.ID) {
			done = at.doneIn(g, done)
		}
	case !s.has(source.Identity), s.hasEnded(source) && at.Since == g.Since:
		return state, 0, false
	case at.Since < g.Since && len(s.Behind) > 0:
		done = min(done, g.Grid.Latest(g.Since)-1)
	case at.Since != g.Since:
		return state, 0, false
	}
	return state, done, true
}
