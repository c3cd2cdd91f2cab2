// Package check decides whether a recorded answer is one that the samples written at the time allow.
//
// A sample acknowledged before the query was sent must count, one in flight may, and one not yet sent cannot. So a step
// has exactly one right answer unless an in-flight sample of a selected source is at or before it. Every such settled
// step can be compared, up to and including the live edge. The caller makes the rest settled too, for some queries, by
// holding back their sources (feed.Hold).
//
// Queries must not use the @ modifier or a negative offset, and may have ties only in an outermost topk or bottomk.
package check

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/oracle"
	"harborline.example/tidemark/internal/bench/world"
)

// Record is a query, its answer, and the state of the writes around it.
type Record struct {
	Query  client.Query
	Answer client.Answer
	// Acked was taken before the query was sent, and Sent after its answer was read.
	Acked, Sent feed.Marks
	Answered    time.Time
}

// Ask sends a query and records all that a later Check needs.
func Ask(ctx context.Context, c *client.Client, f *feed.Feed, q client.Query) (Record, error) {
	acked := f.Acked()
	answer, err := c.Query(ctx, q, true)
	return Record{Query: q, Answer: answer, Acked: acked, Sent: f.Sent(), Answered: time.Now()}, err
}

// Verdict is the outcome of one check.
type Verdict struct {
	// Steps and Points were compared. Unsettled steps could not be, because of samples in flight.
	Steps, Points, Unsettled int
	// Edge is set if a compared step lies within one scrape interval of the newest acknowledged sample, or after it.
	Edge bool
	// TooLarge is set if nothing was compared, because the engine would need gigabytes or minutes for a single step.
	TooLarge bool
	// Mismatch describes the first difference. It is empty if the answer is right.
	Mismatch string
}

// Checker checks answers about one world, or one estate if that is set. It is safe for concurrent use.
type Checker struct {
	World  *world.World
	Estate *estate.Estate
	// Origin is the time of the oldest sample in the store.
	Origin int64
	Past   world.Past
	// Retention, if set, is the store's. Steps that read older samples are not compared.
	Retention time.Duration
}

// sampleBudget is the number of input samples above which an answer is compared on two stretches of its steps: the
// newest, and one that varies from query to query.
const sampleBudget = 10_000_000

// Check compares a record with Prometheus' engine. An error means that it could not tell.
func (c Checker) Check(ctx context.Context, r Record) (Verdict, error) {
	expr, err := oracle.Parse(r.Query.Expr)
	if err != nil {
		return Verdict{}, err
	}
	got, err := decode(r.Answer.Body)
	if err != nil {
		return Verdict{Mismatch: err.Error()}, nil
	}
	all := gridOf(r.Query)
	for t := range got {
		if t < all.start || t > all.end() || (t-all.start)%all.step != 0 {
			return Verdict{Mismatch: fmt.Sprintf("a point at %d, which is not a step", t)}, nil
		}
	}
	in := c.inputs(expr, r)
	if in.tooLarge {
		return Verdict{TooLarge: true}, nil
	}
	settled := all
	if in.inFlight <= all.end() {
		settled.steps = int(max(0, in.inFlight-all.start+all.step-1) / all.step)
	}
	v := Verdict{Unsettled: all.steps - settled.steps}
	if c.Retention > 0 {
		settled = settled.from(r.Answered.Add(-c.Retention).UnixMilli() + reach(expr))
	}
	v.Edge = settled.steps > 0 && in.series > 0 && settled.end() >= in.newest-in.interval
	for _, g := range c.affordable(settled, in, len(r.Answer.Body)) {
		points, mismatch, err := compare(ctx, in.data, expr, g, got, r.Answer.ErrorBound)
		if err != nil {
			return v, err
		}
		v.Steps = v.Steps + g.steps
		v.Points = v.Points + points
		v.Mismatch = mismatch
		if mismatch != "" {
			break
		}
	}
	return v, nil
}

// reach returns how far before a step an expression can read, in milliseconds.
func reach(expr parser.Expr) int64 {
	oldest, _ := promql.FindMinMaxTime(&parser.EvalStmt{Expr: expr, Start: time.UnixMilli(0), End: time.UnixMilli(0), LookbackDelta: 5 * time.Minute})
	return -oldest
}

// inputs describes the series that a query selects.
type inputs struct {
	// data has their acknowledged samples, about one in each interval.
	data     storage.Queryable
	interval int64
	series   int
	tooLarge bool
	// newest is the latest mark of acknowledgement among them, and inFlight the oldest sample in flight.
	newest, inFlight int64
}

func (c Checker) inputs(expr parser.Expr, r Record) inputs {
	if c.Estate != nil {
		return c.estateInputs(expr, r)
	}
	in := inputs{
		data:     oracle.Data{World: c.World, Origin: c.Origin, Past: c.Past, Until: r.Acked.Of, Shift: r.Acked.ShiftOf},
		interval: world.Interval, inFlight: math.MaxInt64,
	}
	for _, m := range c.matches(expr, r.Query.End) {
		source := m.Run.Source
		acked := r.Acked.Of(source)
		in.series += len(m.Templates)
		in.newest = max(in.newest, acked)
		if next := source.Time(source.After(acked)); next <= r.Sent.Of(source) {
			in.inFlight = min(in.inFlight, next-r.Sent.Lead)
		}
	}
	return in
}

// What the engine is given at most for one step of an estate's query.
const (
	maxSeries  = 1_200_000
	maxSamples = 200_000_000
)

func (c Checker) estateInputs(expr parser.Expr, r Record) inputs {
	in := inputs{data: oracle.EstateData{Estate: c.Estate, Origin: c.Origin, Until: r.Acked.OfQueue}, interval: 30_000, inFlight: math.MaxInt64}
	window := reach(expr)
	var samples int64
	for _, matchers := range parser.ExtractSelectors(expr) {
		for s := range c.Estate.Select(matchers, c.Origin, gridOf(r.Query).start-window, r.Query.End) {
			in.series++
			samples += min(s.To-s.From, 1+window/in.interval)
			if in.series > maxSeries || samples > maxSamples {
				return inputs{tooLarge: true}
			}
			acked := r.Acked.OfQueue(s.Queue)
			in.newest = max(in.newest, acked)
			if next := max(s.From, s.ReadyAfter(acked)); next < min(s.To, s.ReadyAfter(r.Sent.OfQueue(s.Queue))) {
				in.inFlight = min(in.inFlight, s.Time(next))
			}
		}
	}
	return in
}

func (c Checker) matches(expr parser.Expr, end int64) []world.Match {
	var all []world.Match
	for _, matchers := range parser.ExtractSelectors(expr) {
		all = append(all, c.World.Select(matchers, c.Origin, end)...)
	}
	return all
}

// Sources returns the world's sources whose samples can change the answer to q.
func (c Checker) Sources(q client.Query) ([]*world.Source, error) {
	expr, err := oracle.Parse(q.Expr)
	if err != nil {
		return nil, err
	}
	var sources []*world.Source
	for _, m := range c.matches(expr, q.End) {
		sources = append(sources, m.Run.Source)
	}
	return slices.Compact(sources), nil
}

// grid is a run of evaluation times.
type grid struct {
	start, step int64
	steps       int
}

func gridOf(q client.Query) grid {
	if q.Step == 0 {
		return grid{q.End, 1, 1}
	}
	return grid{q.Start, q.Step, int((q.End-q.Start)/q.Step) + 1}
}

func (g grid) at(i int) int64 { return g.start + int64(i)*g.step }
func (g grid) end() int64     { return g.at(g.steps - 1) }

// from returns the steps at or after t.
func (g grid) from(t int64) grid {
	before := min(g.steps, int(max(0, t-g.start+g.step-1)/g.step))
	return grid{g.at(before), g.step, g.steps - before}
}

// affordable returns the stretches of g to compare. The older one is placed by salt.
func (c Checker) affordable(g grid, in inputs, salt int) []grid {
	if g.steps == 0 {
		return nil
	}
	empty := int(max(0, c.Origin-g.start) / g.step) // steps before the origin cost nothing
	length := max(2, sampleBudget/2/max(1, in.series*int(1+g.step/in.interval)))
	choices := g.steps - empty - 2*length
	if choices <= 0 {
		return []grid{g}
	}
	return []grid{{g.at(g.steps - length), g.step, length}, {g.at(empty + salt%choices), g.step, length}}
}
