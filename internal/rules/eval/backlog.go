package eval

import (
	"context"
	"fmt"
	"math"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// After an outage, a rule waits while some of its series are silent (senders.go). This file handles the two ways in which that
// wait ends. If every series has recent samples again, a sender may still be some seconds behind, so for a while the rule goes
// only as far as the slowest series: the closing. If some series stay silent, sampleCount finds out whether late samples are
// still coming.

// Backlog is what one rule remembers of its senders after an outage. The zero value knows nothing.
type Backlog struct {
	counted sampleCount
	closing closing
}

// closing is the time after all series have had recent samples again. A sender may then still lack the present.
type closing struct {
	outage schedule.Outage
	lag    int64 // the most that a sender may lack
	until  int64 // As with the outage, senders get twice the stretch that they may lack.
}

// noteRecent begins the closing, unless late samples have already stopped coming.
func (b *Backlog) noteRecent(p senderProbe) {
	hasStopped := b.counted.outage == p.outage && b.counted.stopped
	if p.outage.End == 0 || hasStopped || b.closing.outage == p.outage {
		return
	}
	var lag int64
	for _, s := range p.selectors {
		lag = max(lag, recentFor(s, p.outage, p.present))
	}
	b.closing = closing{outage: p.outage, lag: lag, until: p.Now + 2*lag}
}

// trim returns the first times of a task that every series has reached, while the closing lasts.
func (c closing) trim(ctx context.Context, e *Evaluator, task Task, s Senders) (schedule.Span, error) {
	g := task.Rule.Group
	if s.Now >= c.until || task.Span.Last() <= s.Now-c.lag {
		return task.Span, nil
	}
	reached := s.Now - g.Offset
	for _, selector := range s.Index.Unrecorded(task.Rule) {
		at, err := c.reached(ctx, e, g, selector, s.Now-g.Offset)
		if err != nil {
			return schedule.Span{}, err
		}
		reached = min(reached, at)
	}
	span := g.Grid.Span(task.Span.At(-1), reached+g.Offset, task.Span.N)
	if span.N == 0 {
		return span, fault.Refused("waiting for the last samples that %w", ErrHeld)
	}
	return span, nil
}

// reached returns the oldest of the latest samples of a selector's series. It passes over those that lack more than the lag.
func (c closing) reached(ctx context.Context, e *Evaluator, g *ruleset.Group, s ruleset.Selector, present int64) (int64, error) {
	earliest := present - c.lag
	oldest, err := e.Vector(ctx, Instant(g, fmt.Sprintf("min(timestamp(%s) > %.3f)", s, float64(earliest)/1000), present))
	switch {
	case Transient(err):
		return 0, probeError(err)
	case err != nil: // as when series differ only in the metric's name
		return earliest, nil
	case len(oldest) == 0:
		return present, nil
	}
	return int64(math.Round(oldest[0].F * 1000)), nil
}

// sampleCount tells a slow sender from series that have ended. Both are silent, but only the slow sender keeps adding
// samples to the past.
type sampleCount struct {
	outage    schedule.Outage
	countedAt int64
	until     int64 // the end of the stretch that was counted, which begins with the outage
	count     float64
	stopped   bool // a second count of that stretch found nothing new
}

// hasStopped reports whether no late sample has come for a whole schedule.Outage.Grace. The outage must be over.
func (b *sampleCount) hasStopped(ctx context.Context, p senderProbe) (bool, error) {
	counted := b.outage == p.outage
	if counted && (b.stopped || p.Now < b.countedAt+p.outage.Grace()) {
		return b.stopped, nil
	}
	step := p.outage.Grace() / 2
	next := sampleCount{outage: p.outage, countedAt: p.Now, until: p.present - step}
	start := max(p.outage.Start, p.outage.End-schedule.MaxBacklog)
	var recount float64
	for _, selector := range p.selectors {
		text := fmt.Sprintf("count(last_over_time(%s[%dms]))", selector, step)
		value, err := p.Query(ctx, Query{Group: p.group.Key, Text: text, Start: start, End: max(start, next.until), Step: step})
		if err != nil {
			return false, probeError(err)
		}
		matrix, _ := value.(promql.Matrix)
		for _, series := range matrix {
			for _, point := range series.Floats {
				next.count += point.F
				if point.T <= b.until {
					recount += point.F
				}
			}
		}
	}
	next.stopped = counted && recount == b.count
	*b = next
	return b.stopped, nil
}
