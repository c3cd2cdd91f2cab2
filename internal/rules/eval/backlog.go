package eval

import (
	"context"
	"fmt"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/schedule"
)

// Backlog tells a slow sender from series that have ended, for one rule. Both are silent, but only the slow sender keeps adding
// samples to the past. The zero value has not counted yet.
type Backlog struct {
	outage    schedule.Outage
	countedAt int64
	until     int64 // the end of the stretch that was counted, which begins with the outage
	count     float64
	stopped   bool // a second count of that stretch found nothing new
}

// hasStopped reports whether no late sample has come for a whole schedule.Outage.Grace. The outage must be over.
func (b *Backlog) hasStopped(ctx context.Context, p senderProbe) (bool, error) {
	counted := b.outage == p.outage
	if counted && (b.stopped || p.Now < b.countedAt+p.outage.Grace()) {
		return b.stopped, nil
	}
	step := p.outage.Grace() / 2
	next := Backlog{outage: p.outage, countedAt: p.Now, until: p.present - step}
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
