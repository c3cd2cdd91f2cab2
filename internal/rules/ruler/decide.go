package ruler

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/mirror"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// maxDecidedSeries is the most series of a result that is saved even though the round cannot write it.
const maxDecidedSeries = 20_000

// Result is the outcome of some consecutive evaluations of a rule.
//
// Samples come late, so a second evaluation of a time may find other series than the first: `topk(1, load)` would store two.
// An owner therefore saves each result by compare-and-set before it writes it. Whoever finds a saved result writes that one.
type Result struct {
	State    RuleState     `json:"state"` // the rule's, once the output is stored
	Resolved []alert.Alert `json:"resolved,omitempty"`
	Replayed []alert.Alert `json:"replayed,omitempty"` // the firings that have ended in a Replay
	Output   []byte        `json:"output,omitempty"`   // an encoded eval.Output, if the result is saved
}

var errUndecided = fault.Refused("the shard that holds the rules cannot save it first")

// decide saves the results of some tasks. It returns false if another owner was first. If the save fails, their samples must wait.
// Only what is too large to save goes on without, and eval.EndStrays ends what a second evaluation then leaves.
func (r *round) decide(ctx context.Context, tasks []*task) bool {
	open := slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool {
		series := len(t.output.Samples) + len(t.output.Stale)
		isLarge := series > r.decidedSeries
		if isLarge && r.writeErr != nil { // After that error it is not written.
			return true
		}
		return (t.decided && !r.unsaved) || series == 0
	})
	if len(open) == 0 || r.isTooLarge() {
		return true
	}
	deciding := r.next.withResults(open)
	err := errUndecided
	if r.canSave() {
		err = r.put(ctx, deciding, encode(deciding))
	}
	switch {
	case errors.Is(err, mirror.ErrLost):
		_ = r.syncBriefly(ctx)
		return false
	case r.isTooLarge():
		return true
	case err == nil:
		r.state = deciding
	}
	for _, t := range open {
		// A save that has failed may yet take effect, so the next attempt has the same result.
		t.decided = true
		r.next.Rules[t.Rule.ID] = deciding.Rules[t.Rule.ID]
		r.changed = true
		if err != nil {
			t.unwritten = errUndecided
		}
	}
	return err == nil || r.isOwner(ctx)
}

func (s *State) withResults(tasks []*task) *State {
	next := s.clone()
	for _, t := range tasks {
		result := t.result
		result.Output = t.output.Encode()
		state := next.Rules[t.Rule.ID]
		state.Decided = &result
		next.Rules[t.Rule.ID] = state
	}
	return next
}

func (w *worker) isTooLarge() bool { return w.tooLarge || fault.KindOf(w.putErr) == fault.KindLimit }

// canSave reports whether a save is likely to end quickly.
func (w *worker) canSave() bool {
	answered := w.putErr == nil || errors.Is(w.putErr, mirror.ErrLost)
	return answered && w.standing() == schedule.Synced
}

// decidedTask returns the task that writes a rule's saved result, or nil if it has none.
func (r *round) decidedTask(rule *ruleset.Rule) *task {
	state := r.next.Rules[rule.ID]
	if state.Decided == nil {
		return nil
	}
	output, err := eval.DecodeOutput(state.Decided.Output)
	if err != nil { // A new evaluation replaces it.
		return nil
	}
	span := r.group.Grid.Span(state.Done, state.Decided.State.Done, math.MaxInt)
	return &task{
		Task: eval.Task{Rule: rule, Span: span}, state: state, memory: r.memoryOf(rule),
		decided: true, result: *state.Decided, output: output, series: eval.SetOf(state.Decided.State.Series),
	}
}

// clone returns a copy that the rest of a round does not change.
func (s *State) clone() *State {
	c := *s
	c.Rules = maps.Clone(s.Rules)
	c.Resolved = slices.Clone(s.Resolved)
	c.Earlier = slices.Clone(s.Earlier)
	c.Removed = slices.Clone(s.Removed)
	return &c
}
