// Package eval evaluates one rule at consecutive times of its group. It turns queries' results into samples and alerts, and
// leaves storing them to the caller. Live evaluation, making up for a failure, backfill and backtest all use it.
//
// Several times cost one range query, whose steps equal the instant queries that Prometheus would have run.
package eval

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/drop"
)

// Query is one PromQL query. Times are Unix milliseconds.
type Query struct {
	Group            ruleset.Key // that asks
	Text             string
	Start, End, Step int64 // Step 0 asks for an instant, at End.
	// Live says that it is a rule's regular evaluation of the present. No other query should earn a summary.
	Live bool
	// Background says that no alert waits for it, as in a backfill.
	Background bool
	// EveryReplica asks for the samples of each replica of a pair, as dedup=false does.
	EveryReplica bool
	// Visible, if set, gives what the query sees of each series. It may move a sample back by Reach milliseconds.
	Visible interface {
		Of(promql.Series) promql.Series
		Reach() int64
	}
}

// Evaluator is what evaluations have in common.
type Evaluator struct {
	// Query returns a read-only result.
	Query          func(context.Context, Query) (parser.Value, error)
	ExternalLabels map[string]string
	ExternalURL    *url.URL
	// MaxResultBytes, if set, is the most memory that the series of one evaluation of a recording rule may take.
	MaxResultBytes int64
	// Drops, if set, returns a tenant's drop rules, or nil. Rules wait for no series that those match.
	Drops func(tenant.ID) *drop.Rules
	// WallClock, if set, lets a rule that is on time do without its ruleset.View.
	WallClock func() time.Time
}

// Task asks for some evaluations of a rule.
type Task struct {
	Rule *ruleset.Rule
	Span schedule.Span
	Live bool // as in Query. Each time then takes a query of its own, which a summary may answer.
	// Lingering is that of the last Alerted, for an alerting rule.
	Lingering []labels.Labels
	// Reserve, if set, is asked for the memory of each new alert. Those that it refuses are left out.
	Reserve func(bytes int64) bool
	// MaxSamples, if set, ends the task early, after the time at which its output reaches that size.
	MaxSamples int
	// Afford, if set, is asked for the memory of a recording rule's series before they are made. Its errors must be Transient.
	Afford func(bytes int64) error

	admit func(results []labels.Labels) error // if set, may fail a query after it has run
}

// Tally counts the outcomes of a task's evaluations.
type Tally struct {
	Steps    int   // evaluations, which MaxSamples can make fewer than the task has
	Series   int   // the most that one query returned
	Failed   int   // evaluations that would fail again, such as for a many-to-many match
	FirstErr error // of the first of those
	LastErr  error // of the task's last evaluation
}

func (t *Tally) note(err error) {
	t.Steps++
	t.LastErr = err
	if err == nil {
		return
	}
	if t.Failed == 0 {
		t.FirstErr = err
	}
	t.Failed++
}

// Transient reports whether the same query or write may succeed later.
func Transient(err error) bool {
	_, cancelled := errors.AsType[promql.ErrQueryCanceled](err)
	return fault.KindOf(err) == fault.KindRefused || TimedOut(err) || cancelled || errors.Is(err, context.Canceled)
}

// ErrorText is bounded, since an error can quote any labels and is saved with every evaluation.
func ErrorText(err error) string {
	if err == nil {
		return ""
	}
	return strings.ToValidUTF8(fmt.Sprintf("%.2000s", err), "")
}

// TimedOut reports whether a query took too long.
func TimedOut(err error) bool {
	_, timedOut := errors.AsType[promql.ErrQueryTimeout](err)
	return timedOut || errors.Is(err, context.DeadlineExceeded)
}

// table is the result of one query, by step.
type table struct {
	span   schedule.Span
	series []labels.Labels
	steps  [][]point
	err    error // If set, the span has one time.
}

type point struct {
	series int
	f      float64
	h      *histogram.FloatHistogram
}

func (p point) validate() error {
	if p.h == nil {
		return nil
	}
	return p.h.Validate()
}

// errEnough ends a task that has reached its MaxSamples.
var errEnough = errors.New("the output is large enough")

// eachStep passes each time of a task to visit, as a step of a table, until out is full. out may be nil.
func (e *Evaluator) eachStep(ctx context.Context, task Task, out *appender, visit func(t table, step int)) error {
	err := e.eachTable(ctx, task, func(t table) error {
		for i := range t.steps {
			visit(t, i)
			if task.MaxSamples > 0 && out != nil && out.samples >= task.MaxSamples {
				return errEnough
			}
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// eachTable runs a task's query, and returns only Transient errors. If the query fails otherwise, the span is halved until the
// times that fail stand alone. So one bad step does not take its neighbours with it.
func (e *Evaluator) eachTable(ctx context.Context, task Task, visit func(table) error) error {
	if task.isOneQuery() {
		value, err := e.queryAsLive(ctx, task)
		t := task.tableOf(value, err)
		if err == nil && task.admit != nil {
			if err = task.admit(t.series); err != nil {
				t = task.tableOf(nil, err)
			}
		}
		if Transient(err) || errors.Is(err, errEnough) {
			return err
		}
		if err == nil || task.Span.N == 1 {
			return visit(t)
		}
	}
	early, late := task, task
	early.Span, late.Span = task.Span.Halves()
	if err := e.eachTable(ctx, early, visit); err != nil {
		return err
	}
	return e.eachTable(ctx, late, visit)
}

func (t Task) isOneQuery() bool {
	return t.Span.N == 1 || (t.Rule.Stepwise && !t.Live && !t.Rule.HasViewIn(t.Span))
}

func (t Task) query() Query {
	g := t.Rule.Group
	q := Instant(g, t.Rule.Query, t.Span.First-g.Offset)
	if t.Span.N > 1 {
		q.End = t.Span.Last() - g.Offset
		q.Step = t.Span.Step
	} else {
		q.Live = t.Live
	}
	return q
}

// Instant returns an instant query on behalf of a group.
func Instant(g *ruleset.Group, text string, at int64) Query {
	return Query{Group: g.Key, Text: text, Start: at, End: at}
}

func (t Task) tableOf(value parser.Value, err error) table {
	out := table{span: t.Span, steps: make([][]point, t.Span.N), err: err}
	if err != nil {
		return out
	}
	add := func(at int64, p point) {
		step := (at + t.Rule.Group.Offset - t.Span.First) / t.Span.Step
		out.steps[step] = append(out.steps[step], p)
	}
	if matrix, ok := value.(promql.Matrix); ok && t.Span.N > 1 {
		for i, s := range matrix {
			out.series = append(out.series, s.Metric)
			for _, p := range s.Floats {
				add(p.T, point{series: i, f: p.F})
			}
			for _, p := range s.Histograms {
				add(p.T, point{series: i, h: p.H})
			}
		}
		return out
	}
	vector, err := vectorOf(value)
	out.err = err
	out.series = slices.Grow(out.series, len(vector))
	for i, s := range vector {
		out.series = append(out.series, s.Metric)
		out.steps[0] = append(out.steps[0], point{i, s.F, s.H})
	}
	return out
}

// Vector runs an instant query.
func (e *Evaluator) Vector(ctx context.Context, q Query) (promql.Vector, error) {
	value, err := e.Query(ctx, q)
	if err != nil {
		return nil, err
	}
	return vectorOf(value)
}

func vectorOf(value parser.Value) (promql.Vector, error) {
	switch v := value.(type) {
	case promql.Vector:
		return v, nil
	case promql.Scalar:
		return promql.Vector{{T: v.T, F: v.V}}, nil
	}
	return nil, fmt.Errorf("rule result is a %s, and not a vector or scalar", value.Type())
}
