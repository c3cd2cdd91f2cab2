package eval

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// Backlog is what one rule remembers of its senders after an outage. The zero value knows nothing.
type Backlog struct {
	counted  sampleCount
	late     schedule.Outage // after which some series were still silent
	recentAt int64           // when those first had recent samples again, or 0
}

func (b *Backlog) noteSilence(after schedule.Outage) {
	b.late = after
	b.recentAt = 0
}

// isClosing reports whether late senders, whose samples have become recent, may still lack the present. As with the outage,
// they get twice the stretch that they may lack.
func (b *Backlog) isClosing(p senderProbe) bool {
	if b.late != p.outage || (b.counted.outage == p.outage && b.counted.stopped) {
		return false
	}
	b.recentAt = cmp.Or(b.recentAt, p.Now)
	return slices.ContainsFunc(p.selectors, func(s ruleset.Selector) bool { return p.Now < b.recentAt+2*recentFor(s, p.outage, p.present) })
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
