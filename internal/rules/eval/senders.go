package eval

import (
	"cmp"
	"context"
	"fmt"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// alertsWait is how long a new alert may be held back, in milliseconds. Then one such as `absent(up)` must fire.
	alertsWait = 5 * 60_000
	// lookback is how long Prometheus takes a series without samples for live.
	lookback = 5 * 60_000
)

// Senders is what CheckSenders needs besides the task.
type Senders struct {
	Index     ruleset.Index
	Uptime    schedule.Uptime
	Now       int64
	HasAlerts bool // the rule has pending or firing ones
}

// CheckSenders returns a Transient error if a task would run ahead of the samples that an outage has held up. That is so
// while most series of one of its selectors have no recent sample. Senders go in order, so a recent sample means that their
// backlog has come, or never will.
//
// For example, one dead shard makes a Prometheus retry the same request until the shard is back. `rate(requests[1m])` on the
// other shards is then empty, and recording that would leave a gap for good.
func (e *Evaluator) CheckSenders(ctx context.Context, task Task, s Senders) error {
	g := task.Rule.Group
	outage, ok := s.Uptime.Unsettled(task.Span.At(-1)-g.Offset, s.Now)
	if !ok || task.Span.Last()-g.Offset <= outage.Start {
		return nil
	}
	// While the outage lasts, ExcuseOutages keeps a rule's alerts. A long backlog outlasts that excuse.
	guardsAlerts := s.HasAlerts && outage.End != 0
	if task.Rule.Alerting && !guardsAlerts && s.Now-cmp.Or(outage.End, outage.Start) > alertsWait {
		return nil
	}
	joined, _ := s.Uptime.Shadow(outage.Start+1, s.Now)
	present := s.Now - g.Offset
	for _, selector := range s.Index.Unrecorded(task.Rule) {
		const mostAreSilent = "count(%[1]s offset %[2]dms) > 2 * (count(last_over_time(%[1]s[%[3]dms])) or vector(0))"
		text := fmt.Sprintf(mostAreSilent, selector, present-joined.Start, recentFor(selector, outage, present))
		if outage.Overdue(s.Now) {
			text += " and " + backlogHasBegun(selector, outage)
		}
		silent, err := e.Vector(ctx, Instant(g, text, present))
		if Transient(err) {
			return err
		}
		if len(silent) > 0 {
			return fault.Refused("waiting for the samples of %.200s, which an outage has held up", selector)
		}
	}
	return nil
}

// backlogHasBegun returns a query for samples from the outage's first minute. Series that ended with the outage have none.
func backlogHasBegun(s ruleset.Selector, outage schedule.Outage) string {
	end := outage.Start + 2*schedule.BeatEvery + maxScrapeInterval
	return fmt.Sprintf("count(last_over_time(%s[%dms] @ %.3f))", s, maxScrapeInterval, float64(end)/1000)
}

// recentFor returns how old a sample may be and still show that its sender keeps up. After the outage a sender may be
// partly through its backlog, so the sample must lie well within the selector's window.
func recentFor(s ruleset.Selector, outage schedule.Outage, present int64) int64 {
	recent := min((present-outage.Start+1)/2, lookback)
	if outage.End == 0 {
		return recent
	}
	if s.Range > 0 {
		recent = min(recent, (s.Range+1)/2)
	}
	return min(recent, maxScrapeInterval)
}
