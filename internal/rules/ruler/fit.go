package ruler

import (
	"cmp"
	"maps"
	"slices"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// stuckFor is how long a rule must have been refused, outside any outage, before an edit counts as its cure. In milliseconds.
const stuckFor = 30_000

// timetable names a text of a group, and has its times. A rule's Done counts in those.
type timetable struct {
	Since    int64 `json:"since,omitempty"`
	Interval int64 `json:"interval"`
	Phase    int64 `json:"phase,omitempty"`
	Offset   int64 `json:"offset,omitempty"`
}

func timetableOf(g *ruleset.Group) timetable {
	return timetable{Since: g.Since, Interval: g.Grid.Interval, Phase: g.Grid.Phase, Offset: g.Offset}
}

func (t timetable) grid() schedule.Grid { return schedule.Grid{Interval: t.Interval, Phase: t.Phase} }

// earlierText is the timetable of a rule that has not come to the latest text.
type earlierText struct {
	timetable
	Until int64 `json:"until"` // as in Edition
}

func (s *State) timetableOfRule(id uint64) timetable {
	if behind, ok := s.Behind[id]; ok {
		return behind.timetable
	}
	return s.timetable
}

// fitting takes the rules of a State through the group's texts, oldest first, each as far as it may go.
// Namesakes, which are the rules with one name and the same labels, go together, since an edit may swap their IDs.
type fitting struct {
	*round
	moving  map[uint64]movingRule // by ID: the rules that are done with the texts so far
	removed []movingRule
	// restarted has the IDs whose state has been removed, or has gone to another ID.
	restarted map[uint64]bool
}

type movingRule struct {
	RuleState
	id   uint64
	from earlierText // Until is 0 if the text is not known to have ended.
}

// fit sets r.next to a copy of the worker's State in which each rule has come to the text of its next time.
// The alerts of a removed rule are resolved, and its series end at what would have been its next evaluation.
func (r *round) fit() {
	s, latest := r.state, r.rules.groupOrEmpty(r.key)
	r.next = s.withoutRules(r.now)
	f := fitting{round: r, moving: map[uint64]movingRule{}, restarted: map[uint64]bool{}}
	waiting := maps.Clone(s.Rules)
	texts := append(slices.Clip(r.editions.open), edition{Edition{Since: latest.Since, Added: latest.Added}, latest})
	for i, text := range texts {
		isLatest := text.group == latest
		if i > 0 && !texts[i-1].leadsTo(text) {
			f.removeMoving()
		}
		for id, state := range waiting {
			if from := s.timetableOfRule(id); isLatest || from.Since <= text.Since {
				f.moving[id] = movingRule{state, id, earlierText{timetable: from}}
				delete(waiting, id)
			}
		}
		arrived := f.enter(text.group, isLatest || text.Since > s.Since)
		if isLatest {
			r.next.Rules = mergeRules(r.next.Rules, arrived)
		} else {
			f.keepOwing(text, texts[i+1:], arrived)
		}
	}
	r.next.timetable = timetableOf(latest)
	if r.editions.latest == nil {
		r.next.Since = s.Since
		for _, e := range r.editions.open {
			r.next.Since = max(r.next.Since, e.Until)
		}
	}
	for _, rule := range f.removed {
		r.next.remove(rule, r.now)
	}
	maps.DeleteFunc(r.memory, func(id uint64, _ *ruleMemory) bool { return f.restarted[id] || !r.next.has(id) })
	// Other groups' rules go by the saved times, so they would wait for evaluations that are never made.
	hasNewTimes := r.next.timetable != s.timetable
	hasMoved := len(f.restarted) > 0 || !maps.Equal(r.next.Behind, s.Behind)
	r.changed = r.changed || hasNewTimes || hasMoved || len(r.next.Resolved) != len(s.Resolved)
}

func mergeRules(few, many map[uint64]RuleState) map[uint64]RuleState {
	maps.Copy(many, few)
	return many
}

// leadsTo reports whether the group was not deleted between two texts.
func (e edition) leadsTo(next edition) bool {
	return e.Added == next.Added || e.Added == 0 || next.Added == 0
}

func (f *fitting) removeMoving() {
	for _, id := range slices.Sorted(maps.Keys(f.moving)) {
		f.removed = append(f.removed, f.moving[id])
		f.restarted[id] = true
	}
	clear(f.moving)
}

// enter returns the states of the rules that come to a text, and removes the moving rules that the text lacks.
// isNew says that no rule has come to the text before. Otherwise a rule with no state has already passed it.
func (f *fitting) enter(g *ruleset.Group, isNew bool) map[uint64]RuleState {
	f.renumber(g)
	replaced := f.lastTimesOfRemoved(g)
	arrived := make(map[uint64]RuleState, len(g.Rules))
	for _, rule := range g.Rules {
		if _, isBehind := f.next.Behind[rule.Identity]; isBehind {
			continue
		}
		var state RuleState
		_, hasNamesake := arrived[rule.Identity]
		if moving, ok := f.moving[rule.ID]; ok {
			state = moving.from.refit(rule, moving.RuleState, f.now)
			delete(f.moving, rule.ID)
		} else if !isNew && !hasNamesake && !f.restarted[rule.Identity] {
			continue
		} else if last, ok := replaced[rule.Name]; ok && !rule.Alerting {
			state.Done = max(g.Since, last+g.Offset)
		} else {
			state.Done = beginningOf(rule, f.index())
		}
		state.Text = textOf(rule)
		if !rule.Alerting {
			state.Metric = rule.Name
		}
		if state.Done-g.Offset > f.now+clockSlack {
			state.Done = f.now
			f.changed = true
		}
		arrived[rule.ID] = state
	}
	f.removeMoving()
	f.gatherRepairStates(g, arrived)
	return arrived
}

// beginningOf returns the time after which a new rule has its evaluations. The alerts of a new group begin as much earlier as they
// wait for the groups that they read, so the first result comes as soon as in Prometheus. None begins before those groups did.
func beginningOf(rule *ruleset.Rule, index ruleset.Index) int64 {
	g := rule.Group
	if !rule.Alerting || g.Since != g.Added {
		return g.Since
	}
	upstream, ok := index.UpstreamRules(rule, maxUpstream)
	var wait, earliest int64
	for _, source := range upstream[1:] {
		wait = max(wait, source.Group.Delay-g.Offset)
		earliest = max(earliest, source.Group.Since-source.Group.Delay)
	}
	if !ok {
		return g.Since
	}
	return min(max(g.Since-wait, earliest), g.Since)
}

// lastTimesOfRemoved returns, by metric, the time of the last samples of the recording rules that a text lacks. A new rule of that
// metric begins after it, since the group's owner may have heard of the edit only after an evaluation, or the edit may have
// raised the query_offset. Otherwise an edit of labels would leave one time with both label sets.
func (f *fitting) lastTimesOfRemoved(g *ruleset.Group) map[string]int64 {
	isKept := make(map[uint64]bool, len(g.Rules))
	for _, rule := range g.Rules {
		isKept[rule.ID] = true
	}
	last := map[string]int64{}
	for id, rule := range f.moving {
		if isKept[id] || rule.Metric == "" {
			continue
		}
		last[rule.Metric] = max(last[rule.Metric], rule.SampledAt)
		if rule.Decided != nil {
			last[rule.Metric] = max(last[rule.Metric], rule.Decided.State.SampledAt)
		}
	}
	for id, text := range f.next.Behind {
		if metric := f.next.Rules[id].Metric; !isKept[id] && metric != "" {
			last[metric] = max(last[metric], text.grid().Latest(text.Until)-text.Offset)
		}
	}
	return last
}

// fate is what an edit does with a rule.
type fate int

const (
	isRemoved fate = iota
	comesBack      // It is removed, but the latest text has it again.
	goesOn
)

// keepOwing leaves in a replaced text the rules that still have work there. The others move on.
func (f *fitting) keepOwing(text edition, later []edition, arrived map[uint64]RuleState) {
	if len(arrived) == 0 {
		return
	}
	fates := map[uint64]fate{}
	for _, rule := range later[len(later)-1].group.Rules {
		fates[rule.Identity] = comesBack
	}
	for _, rule := range later[0].group.Rules {
		if text.leadsTo(later[0]) {
			fates[rule.Identity] = goesOn
		}
	}
	owing := map[uint64]bool{}
	for _, rule := range text.group.Rules {
		if state, ok := arrived[rule.ID]; ok && f.owes(rule, state, min(text.Until, f.now), fates[rule.Identity]) {
			owing[rule.Identity] = true
		}
	}
	times := earlierText{timetableOf(text.group), text.Until}
	for _, rule := range text.group.Rules {
		state, ok := arrived[rule.ID]
		switch {
		case owing[rule.Identity]:
			f.next.Rules[rule.ID] = state
			f.next.Behind[rule.ID] = times
		case ok:
			state.Repair = f.repairStateOf(rule, arrived).Passing(f.unitOf(rule), state.Done-text.group.Offset)
			f.moving[rule.ID] = movingRule{state, rule.ID, times}
		}
	}
}

// owes reports whether a rule must go on as it was before an edit. One that is stuck for no fault of the cluster need not, since
// the edit may be its cure. Nor does an edit that removes a firing alert wait for long to end it.
func (r *round) owes(rule *ruleset.Rule, state RuleState, until int64, next fate) bool {
	isFiring := slices.ContainsFunc(state.Alerts, func(a alert.Alert) bool { return a.State() == alert.Firing })
	if isFiring && state.Stalled && next != goesOn && r.now-until > eval.AlertsWait {
		return false
	}
	if rule.Group.Grid.After(state.Done) > until {
		// A successor takes the loose ends over. A rule that has been loaded again cannot begin until they are done.
		wait := map[fate]int64{isRemoved: schedule.MaxBuffered, comesBack: eval.AlertsWait}[next]
		return r.now-until < wait && r.hasWorkLeft(rule, state)
	}
	if state.RefusedSince == 0 || r.uptime.Down(r.now) {
		return true
	}
	stuckSince := state.RefusedSince
	for _, o := range r.uptime.Outages {
		stuckSince = max(stuckSince, o.End+o.Grace())
	}
	return state.LastEvaluation-stuckSince < stuckFor
}

// hasWorkLeft passes over a Replay that has reached the rule's last time. It would only wait for alerts that will never come.
func (r *round) hasWorkLeft(rule *ruleset.Rule, state RuleState) bool {
	if state.Replay != nil {
		form, after, _ := r.editions.ruleAfter(rule, state.Replay.Done)
		if form.Group.Grid.After(after) > state.Done {
			state.Replay = nil
		}
	}
	return state.hasLooseEnds()
}

// refit returns a rule's state under the interval and the query_offset of its group, given that under t.
func (t timetable) refit(r *ruleset.Rule, state RuleState, now int64) RuleState {
	if state.Decided != nil {
		decided := *state.Decided
		decided.State = t.refit(r, decided.State, now)
		state.Decided = &decided
	}
	g := r.Group
	// A new interval begins at its edit, unless the rule takes over evaluations that the old one has left.
	if g.Grid.Interval != t.Interval && t.grid().After(state.Done) > g.Since {
		state.Done = max(state.Done, g.Since)
	}
	// A new query_offset neither repeats nor skips a stretch of samples. But an alert's clock never goes back into the past.
	shift := g.Offset - t.Offset
	if r.Alerting {
		shift = max(shift, min(now-state.Done, 0))
	}
	if state.SampledAt == 0 || shift == 0 {
		return state
	}
	state.Done += shift
	state.Alerts = alert.Postponed(state.Alerts, shift)
	if state.Replay != nil {
		state.Replay = state.Replay.postponed(shift)
	}
	state.Bookmarks = slices.Clone(state.Bookmarks)
	for i, b := range state.Bookmarks {
		state.Bookmarks[i].From = b.From.postponed(shift)
	}
	state.Dropped = slices.Clone(state.Dropped)
	for i, d := range state.Dropped {
		state.Dropped[i] = d.postponed(shift)
	}
	return state
}

// remove ends the alerts and the series of a rule that is gone.
func (s *State) remove(rule movingRule, now int64) {
	s.endSeriesOf(rule.RuleState, rule.from.Interval, now)
	if rule.Decided != nil {
		s.endSeriesOf(rule.Decided.State, rule.from.Interval, now)
	}
	for _, a := range rule.Alerts {
		if a.State() == alert.Firing {
			a.ResolvedAt = min(max(cmp.Or(rule.from.Until, now), rule.Done), now)
			s.Resolved = append(s.Resolved, Notice{a, rule.id, now})
		}
	}
}
