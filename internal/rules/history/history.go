// Package history runs rules over the past, by range queries on the times of their live evaluations. Backfill stores what
// recording rules would have recorded, and Backtest lists when alerts would have fired.
package history

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	concurrentRules = 4
	// A rule's first query has firstBatch steps, to learn how many series it has. No later one has more than maxBatch.
	firstBatch, maxBatch = 60, 10_000
	// A refused query or write is tried again after each retryPause, for retryFor. That outlasts a failover.
	retryPause, retryFor = 500 * time.Millisecond, time.Minute
)

// Past is what a run over the past needs.
type Past struct {
	Evaluator eval.Evaluator
	Writer    eval.Writer
	Floor     func() int64       // the oldest time that is kept, in Unix milliseconds
	Contain   func(func()) error // returns a panic as an error
}

// Run says how one rule's evaluations went.
type Run struct {
	Group       string `json:"group"`
	Rule        string `json:"rule"`
	Evaluations int    `json:"evaluations"`
	Failed      int    `json:"failed"`
	Error       string `json:"error,omitempty"` // the first
}

func runOf(r *ruleset.Rule) Run { return Run{Group: r.Group.Key.Name, Rule: r.Name} }

func (r *Run) fail(err error) {
	if err != nil && r.Error == "" {
		r.Error = err.Error()
	}
}

// background returns an Evaluator whose queries give way to live rules and dashboards.
func (p Past) background() *eval.Evaluator {
	e := p.Evaluator
	e.Query = func(ctx context.Context, q eval.Query) (parser.Value, error) {
		q.Background = true
		return p.Evaluator.Query(ctx, q)
	}
	return &e
}

// eachRule calls work for some rules at a time, and stops at the first error.
func (p Past) eachRule(ctx context.Context, rules []*ruleset.Rule, work func(ctx context.Context, i int) error) error {
	running, ctx := errgroup.WithContext(ctx)
	running.SetLimit(concurrentRules)
	for i := range rules {
		running.Go(func() (err error) {
			panicked := p.Contain(func() { err = work(ctx, i) })
			return cmp.Or(panicked, err)
		})
	}
	return running.Wait()
}

// sweep passes a rule's times in (after, until] to evaluate, in order and in batches.
func (r *Run) sweep(ctx context.Context, rule *ruleset.Rule, after, until int64, evaluate func(eval.Task) (eval.Tally, error)) error {
	batch := firstBatch
	for progressed := time.Now(); ; {
		span := rule.Group.Grid.Span(after, until, batch)
		if span.N == 0 {
			return nil
		}
		tally, err := evaluate(eval.Task{Rule: rule, Span: span})
		if err != nil {
			if !eval.Transient(err) || time.Since(progressed) > retryFor || !pulse.Sleep(ctx, retryPause) {
				return err
			}
			batch = max(span.N/2, 1)
			continue
		}
		r.Evaluations += span.N
		r.Failed += tally.Failed
		r.fail(tally.FirstErr)
		after = span.Last()
		batch = schedule.BatchFor(tally.Series, nextLimit(span.N, time.Since(progressed)))
		progressed = time.Now()
	}
}

// nextLimit lets batches grow for as long as they are quick. A sum over a million series has one series, too.
func nextLimit(steps int, took time.Duration) int {
	const quick = 2 * time.Second
	if took > quick {
		return steps
	}
	return min(8*steps, maxBatch)
}
