package eval

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/schedule"
)

// lookBackTimeout is how long the second look at pending alerts may hold up their group. Then it has failed.
const lookBackTimeout = 10 * time.Second

// Unconfirmed is the times that a rule has evaluated without some samples. The caller evaluates them again when those have come,
// and sends the firings that it has missed. So to hold an alert back loses no firing.
type Unconfirmed struct {
	After    int64              // All later times are. It is math.MaxInt64 if no second evaluation is under way.
	Replayed []alert.Alert      // what that has found, as of After
	GivenUp  []schedule.Silence // So are their shadows.
	// EditedAt is the last time at which the rule had another expression or other times. Its present form says nothing of those.
	EditedAt int64
}

// Doubts is what missing samples mean for the alerts of one task. They may keep an alert, but they fire none: before a pending
// alert fires, its condition must show at each unconfirmed time of its `for`, and its series must have reached the present.
type Doubts struct {
	// KeptPending says that an alert has stayed pending though it was absent, or could not be checked. The caller must evaluate the task's times again once they are Final.
	KeptPending bool

	probe       gapProbe
	task        Task
	before      []alert.Alert
	unconfirmed Unconfirmed
	absentAt    lulls
	hasLooked   bool  // absentAt has the times before the task too
	lookErr     error // unless this is set
	holedAt     int64
	holed       *lackingSeries // at that time
}

// lulls has the last time at which each of some pending alerts was absent, by the hash of its labels.
type lulls map[uint64]int64

// Doubts returns those of a task that begins with some alerts.
func (e *Evaluator) Doubts(task Task, s Senders, before []alert.Alert, u Unconfirmed) *Doubts {
	return &Doubts{probe: gapProbe{Evaluator: e, Senders: s, rule: task.Rule}, task: task, before: before, unconfirmed: u, absentAt: lulls{}}
}

// Confirm fails if a probe was refused, and the rule's own query is refused too by now. The task must then be repeated, as if that
// fault had come a moment sooner.
func (d *Doubts) Confirm(ctx context.Context) error {
	if !Transient(d.probe.err) {
		return nil
	}
	if _, own := d.probe.Query(ctx, Instant(d.task.Rule.Group, d.task.Rule.Query, d.probe.probedAt)); Transient(own) {
		return own
	}
	return nil
}

// excuses reports whether an absent alert stays.
func (d *Doubts) excuses(ctx context.Context, a alert.Alert, at int64) bool {
	stays := d.probe.excuses(ctx, a, at)
	if stays && a.State() == alert.Pending {
		d.KeptPending = true
		d.absentAt[a.Labels.Hash()] = at
	}
	return stays
}

// holdsBack reports whether an alert whose `for` has run out stays pending.
func (d *Doubts) holdsBack(ctx context.Context, a alert.Alert, at int64) bool {
	// The look back comes second. Otherwise a retry could fill a hole in between, and neither check would see the lull in it.
	if d.awaitsSamples(ctx, a, at) {
		return true
	}
	if !d.hasLooked {
		d.hasLooked = true
		d.lookErr = d.lookBack(ctx)
	}
	if d.lookErr != nil && at-a.ActiveAt-d.task.Rule.For < AlertsWait && !alert.Fires(d.unconfirmed.Replayed, a.Labels) {
		d.KeptPending = true
		return true
	}
	return d.absentAt[a.Labels.Hash()]+d.task.Span.Step > at-d.task.Rule.For
}

// lookBack evaluates the unconfirmed times before the task with the samples that have come since, as far back as `for` reaches.
func (d *Doubts) lookBack(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lookBackTimeout)
	defer cancel()
	g, pending := d.task.Rule.Group, alert.OnlyPending(d.before)
	earliest := d.task.Span.At(-1) - d.task.Rule.For
	after := min(d.unconfirmed.After, d.task.Span.At(-1))
	for _, s := range d.unconfirmed.GivenUp {
		if earliest-g.Offset < s.Outage().ShadowEnd() {
			after = min(after, s.Since+g.Offset)
		}
	}
	for after = max(after, earliest, d.unconfirmed.EditedAt); after < d.task.Span.At(-1); {
		span := g.Grid.Span(after, d.task.Span.At(-1), schedule.BatchFor(len(d.before), schedule.MaxBatch))
		if err := d.absentAt.find(ctx, d.probe.Evaluator, Task{Rule: d.task.Rule.InHindsight(), Span: span}, pending, nil); err != nil {
			return err
		}
		after = span.Last()
	}
	return nil
}

// awaitsSamples reports whether an alert may rest on the last samples before a gap that its sender may yet fill.
func (d *Doubts) awaitsSamples(ctx context.Context, a alert.Alert, at int64) bool {
	if d.unconfirmed.After == math.MaxInt64 || alert.Fires(d.unconfirmed.Replayed, a.Labels) {
		return false
	}
	queried := at - d.task.Rule.Group.Offset
	lacks := slices.ContainsFunc(d.probe.shadows(queried), func(outage shadow) bool {
		return queried <= outage.holdsUntil && d.probe.lacks(ctx, a, outage, queried)
	})
	if lacks {
		return true
	}
	if d.holed == nil || d.holedAt != at {
		d.holedAt, d.holed = at, d.probe.findHoled(ctx, at)
	}
	return d.holed.bearOn(a)
}

// RestartAtLulls returns a copy of a rule's alerts in which no pending one is active from before a lull. That is one of the task's
// times, which must be Final, at which it is absent with no excuse. Its errors are Transient.
func (e *Evaluator) RestartAtLulls(ctx context.Context, task Task, s Senders, alerts []alert.Alert) ([]alert.Alert, error) {
	found, probe := lulls{}, &gapProbe{Evaluator: e, Senders: s, rule: task.Rule, isFinal: true}
	if err := found.find(ctx, e, task, alert.OnlyPending(alerts), probe); err != nil || len(found) == 0 {
		return alerts, err
	}
	alerts = slices.Clone(alerts)
	for i, a := range alerts {
		if at, ok := found[a.Labels.Hash()]; ok {
			alerts[i].ActiveAt = at + task.Span.Step
		}
	}
	return alerts, nil
}

// find adds the times of a task at which some alerts were active, but are absent. It passes over those that a probe excuses, if it has one.
func (l lulls) find(ctx context.Context, e *Evaluator, task Task, alerts []alert.Alert, probe *gapProbe) error {
	if !slices.ContainsFunc(alerts, func(a alert.Alert) bool { return a.ActiveAt <= task.Span.Last() }) {
		return nil
	}
	x, varying := expander{Evaluator: e, ctx: ctx, rule: task.Rule}, labelsVary(task.Rule)
	var hashes []uint64 // of the alerts of a table's series
	return e.eachStep(ctx, task, nil, func(t table, i int) {
		if t.err != nil { // A failed evaluation changes no alert.
			return
		}
		if i == 0 {
			hashes = make([]uint64, len(t.series))
		}
		at, present := t.span.At(i), map[uint64]bool{}
		for _, p := range t.steps[i] {
			if varying || hashes[p.series] == 0 {
				hashes[p.series] = x.labels(promql.Sample{Metric: t.series[p.series], T: at, F: p.f, H: p.h}).Hash()
			}
			present[hashes[p.series]] = true
		}
		for _, a := range alerts {
			if hash := a.Labels.Hash(); a.ActiveAt <= at && !present[hash] && (probe == nil || !probe.excuses(ctx, a, at)) {
				l[hash] = max(l[hash], at)
			}
		}
	})
}
