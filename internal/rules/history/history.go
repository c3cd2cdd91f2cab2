// Package history runs rules over the past. Backfill stores what recording rules would have recorded, and Backtest lists when
// alerts would have fired. Times are those of samples, in Unix milliseconds.
//
//  1. A time is evaluated only if each window that it reads is whole: within retention, and filled by the rules that it reads.
//  2. A stretch that something else has evaluated is left alone, whatever labels it gave, and also where its result was empty.
//  3. A rule sees what it would have seen live, or a recording rule in its repair. Its series end where they would have.
//  4. Each stretch that is left out, and each rejected write, is reported.
//
// Nothing is remembered between runs. The stored samples say what is left to do, so a run may be interrupted anywhere.
package history

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

const concurrentRules = 4

// Config is what runs over the past need.
type Config struct {
	Evaluator eval.Evaluator
	Writer    eval.Writer
	Floor     func(tenant string) int64 // the oldest time that a tenant can read
	Now       func() time.Time
	Contain   func(func()) error // returns a panic as an error
	Memory    int64              // the gateway's
	// StreamLabel is the label by which Writer takes a series for a replica's.
	StreamLabel string
	// NewRepairs, if set, takes all groups of a tenant.
	NewRepairs func([]*ruleset.Group) Repairs
}

// Past runs a gateway's backfills and backtests.
type Past struct {
	Config
	turns  *semaphore.Weighted // one for each batch in memory
	listed atomic.Int64        // the bytes of the firings that running backtests hold
}

// New returns a Past.
func New(cfg Config) *Past { return &Past{Config: cfg, turns: semaphore.NewWeighted(concurrentRules)} }

// Run says how one rule's evaluations went.
type Run struct {
	Group       string    `json:"group"`
	Rule        string    `json:"rule"`
	Evaluations int       `json:"evaluations"`
	Failed      int       `json:"failed"`
	Error       string    `json:"error,omitempty"` // the first
	LeftOut     []Stretch `json:"left_out,omitempty"`
}

func runOf(r *ruleset.Rule) Run { return Run{Group: r.Group.Key.Name, Rule: r.Name} }

func (r *Run) fail(err error) {
	if err != nil && r.Error == "" {
		r.Error = err.Error()
	}
}

func (r *Run) count(span schedule.Span, tally eval.Tally) {
	r.Evaluations += span.N
	r.Failed += tally.Failed
	r.fail(tally.FirstErr)
}

// each begins work for the numbers below n in order, some at a time, and stops at the first error.
func (p *Past) each(ctx context.Context, n int, work func(ctx context.Context, i int) error) error {
	running, ctx := errgroup.WithContext(ctx)
	running.SetLimit(concurrentRules)
	for i := range n {
		running.Go(func() (err error) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			panicked := p.Contain(func() { err = work(ctx, i) })
			return cmp.Or(panicked, err)
		})
	}
	return running.Wait()
}

// gridOf returns the times of a group's samples.
func gridOf(g *ruleset.Group) schedule.Grid {
	return schedule.Grid{Interval: g.Grid.Interval, Phase: g.Grid.Phase - g.Offset}
}

// taskOf returns the task whose samples have the times of a span.
func taskOf(rule *ruleset.Rule, span schedule.Span) eval.Task {
	span.First += rule.Group.Offset
	return eval.Task{Rule: rule, Span: span}
}
