package ruler

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/schedule"
)

// droppedStretch is the times in (Done, Until] of an alerting rule, whose samples found RuleState.Unwritten full. Alerts that flap
// make new runs at every evaluation, so the rule keeps only where the stretch began, and evaluates it again once it can write.
type droppedStretch struct {
	Done      int64           `json:"done"`
	Alerts    []alert.Alert   `json:"alerts,omitempty"`    // as of Done
	Lingering []labels.Labels `json:"lingering,omitempty"` // likewise
	Until     int64           `json:"until"`
	// Continued is the hashes of the series that the first evaluation had at Until. Its later results end those, and no others.
	Continued []byte `json:"continued,omitempty"`
}

func (d droppedStretch) postponed(by int64) droppedStretch {
	d.Done += by
	d.Until += by
	d.Alerts = alert.Postponed(d.Alerts, by)
	return d
}

// addOutput adds the samples of an alerting task's own times to its output, or drops them if too many are waiting already.
func (t *task) addOutput(out eval.Output) {
	state := &t.result.State
	room := maxUnwritten + runsPerAlert*max(len(t.state.Alerts), len(state.Alerts))
	if len(t.state.Unwritten) < room {
		t.output.Add(out)
		return
	}
	state.Dropped = slices.Clone(state.Dropped)
	if n := len(state.Dropped); n == 0 || state.Dropped[n-1].Until != t.state.Done {
		state.Dropped = append(state.Dropped, droppedStretch{Done: t.state.Done, Alerts: t.state.Alerts, Lingering: t.state.Lingering})
	}
	last := &state.Dropped[len(state.Dropped)-1]
	last.Until = t.Span.Last()
	last.Continued = eval.SeriesOf(state.Alerts).With(state.Lingering).Hashes()
}

// takeUnwritten gives a task some of the samples that its rule has yet to write: first those that wait, and then those that were dropped.
func (r *round) takeUnwritten(ctx context.Context, t *task) {
	state := &t.result.State
	t.output, state.Unwritten = takeSamples(t.state.Unwritten, t.earlierSamples)
	state.Dropped = t.state.Dropped
	if len(state.Dropped) == 0 || len(t.state.Unwritten) > 0 || t.earlierSamples == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	d := state.Dropped[0]
	rule, after, editedAt := r.editions.ruleAfter(t.Rule, d.Done)
	grid := rule.Group.Grid
	if span := grid.Span(after, min(d.Until, editedAt, t.inputsUntil), schedule.BatchFor(len(d.Alerts), schedule.MaxBatch)); span.N > 0 {
		form := r.viewingIndex().WithView(rule.InHindsight())
		span = withinBatch(form, span)
		again := eval.Task{Rule: form, Span: span, Lingering: d.Lingering, Reserve: t.first.Reserve, MaxSamples: t.earlierSamples}
		res, err := r.cfg.Alert(ctx, again, d.Alerts, nil)
		if err != nil { // The rule's next task tries again.
			return
		}
		t.output = res.Output
		after = span.At(res.Steps - 1)
		d.Done = after
		d.Alerts = res.Active
		d.Lingering = res.Lingering
	}
	if min(grid.After(after), editedAt) <= d.Until && after < d.Until {
		state.Dropped = slices.Concat([]droppedStretch{d}, state.Dropped[1:])
		return
	}
	// Late samples may have given the second evaluation an alert that the first lacked.
	continued := eval.SetOf(d.Continued)
	for hash, series := range eval.SeriesOf(d.Alerts).With(d.Lingering) {
		if _, ok := continued[hash]; !ok {
			t.output.MarkStale(series, d.Until-rule.Group.Offset+1)
		}
	}
	state.Dropped = state.Dropped[1:]
}
