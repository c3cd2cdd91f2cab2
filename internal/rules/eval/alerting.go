package eval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// MaxAlerts is the most alerts that one rule may have. An evaluation with more fails, and the earlier alerts stay.
const MaxAlerts = 100_000

var errDuplicateAlerts = errors.New("vector contains metrics with the same labelset after applying alert labels")

// Alerted is the outcome of Alert.
type Alerted struct {
	Tally
	Output           Output // of ALERTS and ALERTS_FOR_STATE
	Active, Resolved []alert.Alert
	// Lingering is the series of the alerts that a limit has cleared. A failed evaluation writes nothing, so the next result ends them.
	Lingering []labels.Labels
}

// Alert evaluates an alerting rule. Its errors are Transient. A failed evaluation changes no alert, except that passing the
// group's limit clears them all, as in Prometheus. doubts may be nil.
func (e *Evaluator) Alert(ctx context.Context, task Task, before []alert.Alert, doubts *Doubts) (Alerted, error) {
	a := alerter{expander: expander{Evaluator: e, ctx: ctx, rule: task.Rule}, doubts: doubts, out: newAppender(SeriesOf(before).With(task.Lingering))}
	if err := a.run(task, before); err != nil {
		return Alerted{}, err
	}
	a.annotate(a.Active)
	a.Output = a.out.out
	if len(a.Active) == 0 {
		a.Lingering = slices.Collect(maps.Values(a.out.live))
	}
	return a.Alerted, nil
}

// Replay is Alert for a backtest. It makes no samples and no annotations.
func (e *Evaluator) Replay(ctx context.Context, task Task, before []alert.Alert) (Alerted, error) {
	a := alerter{expander: expander{Evaluator: e, ctx: ctx, rule: task.Rule}}
	err := a.run(task, before)
	return a.Alerted, err
}

// alerter is one task of an alerting rule.
type alerter struct {
	Alerted
	expander
	doubts    *Doubts
	admission admission
	out       *appender // nil in a backtest, which needs neither samples nor annotations
	// latest has the last sample of each alert. Annotations are expanded from that alone, since templates are costly.
	latest map[uint64]promql.Sample
}

func (a *alerter) run(task Task, before []alert.Alert) error {
	a.Active = before
	a.latest = map[uint64]promql.Sample{}
	a.admission = newAdmission(&a.expander, task, before)
	var cached []labels.Labels
	err := a.eachStep(a.ctx, task, a.out, func(t table, i int) {
		if i == 0 {
			a.Series = max(a.Series, len(t.series))
			cached = make([]labels.Labels, len(t.series))
		}
		a.note(a.step(t, i, cached))
	})
	return cmp.Or(err, a.refusal)
}

func (a *alerter) step(t table, i int, cached []labels.Labels) error {
	points, at := t.steps[i], t.span.At(i)
	if t.err != nil {
		return t.err
	}
	if len(points) > MaxAlerts {
		return fmt.Errorf("exceeded limit of %d with %d alerts", MaxAlerts, len(points))
	}
	varying := labelsVary(a.rule)
	seen := make(map[uint64]bool, len(points))
	var admitted, refused []candidate
	for _, p := range points {
		c := candidate{labels: cached[p.series], sample: promql.Sample{Metric: t.series[p.series], T: at, F: p.f, H: p.h}}
		if varying || c.labels.IsEmpty() {
			c.labels = a.labels(c.sample)
		}
		c.hash = c.labels.Hash()
		seen[c.hash] = true
		if a.admission.admits(c) {
			cached[p.series] = c.labels
			admitted = append(admitted, c)
		} else if len(refused) < alwaysAdmitted {
			refused = append(refused, c)
		}
	}
	if len(seen) < len(points) {
		return errDuplicateAlerts
	}
	admitted = append(admitted, refused[:min(len(refused), max(alwaysAdmitted-len(admitted), 0))]...)
	present := make(map[uint64]alert.Alert, len(admitted))
	for _, c := range admitted {
		present[c.hash] = alert.Alert{Labels: c.labels, Value: model.SampleValue(c.sample.F)}
		a.latest[c.hash] = c.sample
	}
	return a.apply(at, present, len(points)-len(admitted))
}

func (a *alerter) apply(at int64, present map[uint64]alert.Alert, leftOut int) error {
	evaluation := alert.Evaluation{Time: at, For: a.rule.For, KeepFiringFor: a.rule.KeepFiringFor, Present: present}
	if a.doubts != nil {
		evaluation.Excused = func(x alert.Alert) bool { return a.doubts.excuses(a.ctx, x, at) }
		evaluation.Doubted = func(x alert.Alert) bool { return a.doubts.holdsBack(a.ctx, x, at) }
	}
	active, resolved := evaluation.Apply(a.Active)
	a.annotate(resolved)
	a.Resolved = append(a.Resolved, resolved...)
	if limit := a.rule.Group.Spec.Limit; limit > 0 && len(active)+leftOut > limit {
		a.clear(at, active)
		return fmt.Errorf("exceeded limit of %d with %d alerts", limit, len(active)+leftOut)
	}
	a.Active = active
	if a.out == nil {
		return nil
	}
	sampleTime := at - a.rule.Group.Offset
	for _, x := range active {
		state, forState := seriesOfAlert(x)
		a.out.add(state.Hash(), state, sampleTime, point{f: 1})
		a.out.add(forState.Hash(), forState, sampleTime, point{f: float64(x.ActiveAt / 1000)})
	}
	a.out.endStep(sampleTime)
	if leftOut > 0 {
		return fmt.Errorf("%d new alerts are left out, since the cluster's alerts have taken their share of a gateway's --memory", leftOut)
	}
	return nil
}

// clear drops the alerts of a rule that has passed its limit.
func (a *alerter) clear(at int64, active []alert.Alert) {
	first := len(a.Resolved)
	for _, x := range active {
		if x.FiredAt != 0 && x.FiredAt < at {
			a.Resolved = append(a.Resolved, x.Cleared(at))
		}
	}
	a.annotate(a.Resolved[first:])
	a.Active = nil
}

// annotate fills in the annotations of the alerts that the task has seen.
func (a *alerter) annotate(alerts []alert.Alert) {
	if a.out == nil {
		return
	}
	samples := map[int64][]promql.Sample{} // by time
	places := map[int64][]int{}
	for i := range alerts {
		if sample, ok := a.latest[alerts[i].Labels.Hash()]; ok {
			samples[sample.T] = append(samples[sample.T], sample)
			places[sample.T] = append(places[sample.T], i)
		}
	}
	for at := range samples {
		for i, annotations := range a.annotations(samples[at], a.admission.afford) {
			alerts[places[at][i]].Annotations = annotations
		}
	}
}

func seriesOfAlert(a alert.Alert) (state, forState labels.Labels) {
	b := labels.NewBuilder(a.Labels)
	forState = b.Set(model.MetricNameLabel, ruleset.ForStateMetric).Labels()
	state = b.Set(model.MetricNameLabel, ruleset.AlertsMetric).Set("alertstate", a.State()).Labels()
	return state, forState
}

// SeriesOf returns the series of ALERTS and ALERTS_FOR_STATE that some alerts have.
func SeriesOf(alerts []alert.Alert) SeriesSet {
	set := make(SeriesSet, 2*len(alerts))
	for _, a := range alerts {
		state, forState := seriesOfAlert(a)
		set[state.Hash()] = state
		set[forState.Hash()] = forState
	}
	return set
}
