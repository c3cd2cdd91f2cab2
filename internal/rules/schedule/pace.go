package schedule

import (
	"cmp"
	"math"
)

const (
	// MaxBacklog is how far back missed evaluations are made up.
	MaxBacklog = 24 * 60 * minute

	// MaxBatch is the most evaluations that one query makes up. It should return at most batchPoints values.
	MaxBatch    = 1000
	batchPoints = 200_000
	// refusedBatch evaluations cost little more than one, so an overloaded cluster gains ground with each query that it admits.
	refusedBatch = 4

	// A rule gives its backlog up once slowQueries in a row have lost ground, and it is more than slowBacklog behind.
	slowQueries = 3
	slowBacklog = minute
)

// Pace is what an owner remembers of one rule's latest attempts. The zero value is a rule that it has just taken over.
type Pace struct {
	limit int // on the next batch, after an attempt that failed; 0 is none
	slow  int // queries in a row that took longer than the time that they covered
}

// Situation is what decides a rule's next attempt.
type Situation struct {
	Grid   Grid
	Done   int64 // the rule's progress
	Inputs int64 // the latest time for which the rules that it reads are ready
	Series int   // in its last result
	Now    int64
	Uptime Uptime
}

// Next returns the times to evaluate now, and how many earlier ones are given up. The span may be empty.
func (p *Pace) Next(s Situation) (span Span, missed int) {
	until := min(s.Uptime.Horizon(s.Now), s.Inputs)
	after := max(s.Done, until-MaxBacklog)
	if p.slow >= slowQueries && until-s.Done > slowBacklog {
		after = max(after, until-s.Grid.Interval)
	}
	span = s.Grid.Span(after, until, BatchFor(s.Series, cmp.Or(p.limit, MaxBatch)))
	if span.N == 0 {
		return span, 0
	}
	return span, s.Grid.Span(s.Done, after, math.MaxInt).N
}

// BatchFor returns how many evaluations of a rule with so many series suit one query, up to limit.
func BatchFor(series, limit int) int { return min(max(batchPoints/max(series, 1), 1), limit) }

// Refused notes an attempt that must be repeated, because the cluster refused its query or its write.
func (p *Pace) Refused() {
	p.limit = refusedBatch
	p.slow = 0
}

// TimedOut notes an attempt that must be repeated, because its query took too long.
func (p *Pace) TimedOut() {
	p.limit = 1
	p.slow++
}

// Succeeded notes an attempt whose query took so many milliseconds.
func (p *Pace) Succeeded(span Span, took int64) {
	p.limit = 0
	if took > int64(span.N)*span.Step {
		p.slow++
	} else {
		p.slow = 0
	}
}
