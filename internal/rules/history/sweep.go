package history

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// A sweep's first batch has firstBatch times, to learn how many series there are. No later one has more than maxBatch.
	firstBatch, maxBatch = 16, 512
	// A batch's queries should return batchPoints values. At twice as many it is given up for a smaller one.
	batchPoints = 50_000
	// A refused query or write is tried again after each retryPause, for retryFor. That outlasts a failover.
	retryPause, retryFor = 500 * time.Millisecond, time.Minute
)

// batch is some consecutive times of a sweep. Its queries give way to live rules and dashboards.
type batch struct {
	schedule.Span
	eval.Evaluator
	points int // that its queries have returned
}

func (p *Past) newBatch(span schedule.Span) *batch {
	b := &batch{Span: span, Evaluator: p.Evaluator}
	b.Query = func(ctx context.Context, q eval.Query) (parser.Value, error) {
		q.Background = true
		result, err := p.Evaluator.Query(ctx, q)
		b.points += pointsIn(result)
		if b.isTooLarge() {
			return nil, fault.Refused("the batch is too large")
		}
		return result, err
	}
	return b
}

func (b *batch) times() Stretch { return Stretch{From: b.First, To: b.Last()} }

func (b *batch) isTooLarge() bool { return b.N > 1 && b.points > 2*batchPoints }

// pointsIn counts a histogram as the floats that would take its memory.
func pointsIn(result parser.Value) (points int) {
	const pointBytes = 128
	switch v := result.(type) {
	case promql.Vector:
		return len(v)
	case promql.Matrix:
		for _, s := range v {
			points += len(s.Floats)
			for _, p := range s.Histograms {
				points += 1 + p.H.Size()/pointBytes
			}
		}
	}
	return points
}

// sweep passes the times of a grid within a stretch to work, in order and in batches. After an error work may get the same times again.
func (p *Past) sweep(ctx context.Context, grid schedule.Grid, s Stretch, work func(*batch) error) error {
	after, size := s.From-1, firstBatch
	var failingSince time.Time
	for {
		b := p.newBatch(grid.Span(after, s.To, size))
		if b.N == 0 {
			return nil
		}
		took, err := p.inTurn(ctx, b, work)
		fitting := max(b.N*batchPoints/max(b.points, 1), 1)
		switch {
		case err == nil:
			after = b.Last()
			size = min(fitting, nextLimit(b.N, took))
			failingSince = time.Time{}
		case b.isTooLarge(), b.N > 1 && fault.KindOf(err) == fault.KindLimit:
			size = min(fitting, b.N/2)
		default:
			failingSince = cmp.Or(failingSince, time.Now())
			if !eval.Transient(err) || time.Since(failingSince) > retryFor || !pulse.Sleep(ctx, retryPause) {
				return err
			}
			size = max(b.N/2, 1)
		}
	}
}

// once is a sweep of one time.
func (p *Past) once(ctx context.Context, at int64, work func(*batch) error) error {
	return p.sweep(ctx, schedule.Grid{Interval: 1}, Stretch{From: at, To: at}, work)
}

func (p *Past) inTurn(ctx context.Context, b *batch, work func(*batch) error) (took time.Duration, _ error) {
	if err := p.turns.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer p.turns.Release(1)
	began := time.Now()
	err := work(b)
	return time.Since(began), err
}

// nextLimit lets batches grow for as long as they are quick. A sum over a million series has one series, too.
func nextLimit(steps int, took time.Duration) int {
	const quick = 2 * time.Second
	if took > quick {
		return steps
	}
	return min(8*steps, maxBatch)
}
