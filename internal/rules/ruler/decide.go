package ruler

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/mirror"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// maxDecidedSeries is the most series of a result that is saved before it is written. All of them pass through one shard's log.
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

// decide saves the results of some tasks. It returns false if another owner was first.
// If the State cannot be saved, the tasks go on without, and eval.EndStrays mends what a second evaluation then leaves.
func (r *round) decide(ctx context.Context, tasks []*task) bool {
	fresh := slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool {
		series := len(t.output.Samples) + len(t.output.Stale)
		return t.decided || series == 0 || series > maxDecidedSeries
	})
	if len(fresh) == 0 || !r.canSave() {
		return true
	}
	deciding := r.next.clone()
	for _, t := range fresh {
		result := t.result
		result.Output = t.output.Encode()
		state := deciding.Rules[t.Rule.ID]
		state.Decided = &result
		deciding.Rules[t.Rule.ID] = state
	}
	err := r.put(ctx, deciding, encode(deciding))
	if errors.Is(err, mirror.ErrLost) {
		_ = r.syncBriefly(ctx)
		return false
	}
	if err != nil {
		return r.isOwner(ctx)
	}
	r.state = deciding
	for _, t := range fresh {
		t.decided = true
		r.next.Rules[t.Rule.ID] = deciding.Rules[t.Rule.ID]
	}
	return true
}

// canSave reports whether a save is likely to end quickly.
func (w *worker) canSave() bool {
	answered := w.putErr == nil || errors.Is(w.putErr, mirror.ErrLost)
	return answered && !w.tooLarge && w.standing() == schedule.Synced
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
	c.Removed = slices.Clone(s.Removed)
	return &c
}
