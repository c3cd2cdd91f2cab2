package eval

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// Backlog is what one rule remembers of its senders after an outage. The zero value knows nothing.
type Backlog struct {
	Closing Closing               // The caller keeps it for the rule's next owner.
	counted map[int64]sampleCount // by the start of the outage
}

// Closing is the time after all series have had recent samples again. A sender may then still lack the present.
type Closing struct {
	After int64 `json:"after"` // the end of the outage
	Lag   int64 `json:"lag"`   // the most that a sender may lack
	Until int64 `json:"until"` // As with the outage, senders get twice the stretch that they may lack.
}

// noteRecent begins the closing, unless late samples have already stopped coming.
func (b *Backlog) noteRecent(p senderProbe, selectors []ruleset.Selector) {
	counted := b.counted[p.outage.Start]
	hasStopped := counted.outage == p.outage && counted.stopped
	if p.outage.End == 0 || hasStopped || b.Closing.After == p.outage.End {
		return
	}
	var lag int64
	for _, s := range selectors {
		lag = max(lag, recentFor(s, p.outage, p.present))
	}
	b.Closing = Closing{After: p.outage.End, Lag: lag, Until: p.Now + 2*lag}
}

// trim returns the first times of a task that every series has reached, while the closing lasts.
func (c Closing) trim(ctx context.Context, e *Evaluator, task Task, s Senders) (schedule.Span, error) {
	g := task.Rule.Group
	if s.Now >= c.Until || task.Span.Last() <= s.Now-c.Lag {
		return task.Span, nil
	}
	reached := s.Now - g.Offset
	unrecorded := s.Index.Unrecorded(task.Rule)
	for _, selector := range recordedSelectors(task.Rule, unrecorded) {
		sent, err := e.sentSamples(ctx, g, s.Index, selector, s.Now-g.Offset)
		if Transient(err) {
			return schedule.Span{}, probeError(err)
		}
		for _, at := range sent {
			if at > s.Now-g.Offset-c.Lag {
				reached = min(reached, at)
			}
		}
	}
	for _, selector := range unrecorded {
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
func (c Closing) reached(ctx context.Context, e *Evaluator, g *ruleset.Group, s ruleset.Selector, present int64) (int64, error) {
	earliest := present - c.Lag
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
func (b *Backlog) hasStopped(ctx context.Context, p senderProbe) (bool, error) {
	last := b.counted[p.outage.Start]
	counted := last.outage == p.outage
	if counted && (last.stopped || p.Now < last.countedAt+p.outage.Grace()) {
		return last.stopped, nil
	}
	step := p.outage.Grace() / 2
	next := sampleCount{outage: p.outage, countedAt: p.Now, until: p.present - step}
	start := max(p.outage.Start, p.outage.End-schedule.MaxBacklog)
	var recount float64
	for _, selector := range slices.Concat(p.selectors, p.recorded) {
		text := fmt.Sprintf("count(last_over_time(%s[%dms]))", selector, step)
		value, err := p.Query(ctx, Query{Group: p.group.Key, Text: text, Start: start, End: max(start, next.until), Step: step})
		if err != nil {
			return false, probeError(err)
		}
		matrix, _ := value.(promql.Matrix)
		for _, series := range matrix {
			for _, point := range series.Floats {
				next.count += point.F
				if point.T <= last.until {
					recount += point.F
				}
			}
		}
	}
	next.stopped = counted && recount == last.count
	if b.counted == nil {
		b.counted = map[int64]sampleCount{}
	}
	b.counted[p.outage.Start] = next
	return next.stopped, nil
}
