package ruler

import (
	"context"
	"math"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// A replay for late samples reads the recorded series as they are stored. So it waits until their repair is done.

// recordedInput is a recording rule that an alerting rule reads, directly or not, as of the start of a task.
type recordedInput struct {
	unit      *repair.Unit
	state     repair.State
	evaluated int64 // the time of its latest samples
}

// recordedInputs returns those of a rule that get repairs.
func (r *round) recordedInputs(rule *ruleset.Rule) (inputs []recordedInput) {
	if r.rules.level < level.Grown {
		return nil
	}
	recorders, _ := r.upstreamRecorders(rule)
	for _, source := range recorders {
		if r.units[source.Group] == nil {
			r.units[source.Group] = repair.Units(source.Group)
		}
		if u := r.units[source.Group][source.ID]; u != nil {
			state := r.stateOf(u.Rules[0])
			inputs = append(inputs, recordedInput{u, state.Repair, state.Done - source.Group.Offset})
		}
	}
	return inputs
}

// repairedUntil returns the time up to which the stored samples of some rules are what their expressions give. It asks the shards
// with each rule's own cursor, so it also counts the late samples that the rule has not heard of. ok is false if they do not answer.
func (r *round) repairedUntil(ctx context.Context, inputs []recordedInput) (until int64, ok bool) {
	return repairedUntil(inputs, func(watches []repair.Watch) []repair.Changes { return r.askShards(ctx, watches) })
}

func repairedUntil(inputs []recordedInput, ask func([]repair.Watch) []repair.Changes) (until int64, ok bool) {
	looks := make([]repair.Look, len(inputs))
	watches := make([]repair.Watch, len(inputs))
	for i, in := range inputs {
		looks[i] = in.state.Look(in.evaluated, func(uint64) *repair.Unit { return in.unit })
		watches[i] = looks[i].Watch
	}
	answers := ask(watches)
	if len(answers) < len(watches) {
		return 0, false
	}
	until = math.MaxInt64
	for i, changes := range answers {
		if changes.Err != nil {
			return 0, false
		}
		state, _, _ := inputs[i].state.Noting(looks[i], changes, inputs[i].evaluated)
		if due := state.Due(); len(due) > 0 {
			until = min(until, due[0].From-1)
		}
	}
	return until, true
}
