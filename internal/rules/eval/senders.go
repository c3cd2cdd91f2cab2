package eval

import (
	"context"
	"fmt"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// alertsWait is how long into an outage an alerting rule waits, in milliseconds. Then one such as `absent(up)` may fire.
	alertsWait = 5 * 60_000
	// lookback is how long Prometheus takes a series without samples for live.
	lookback = 5 * 60_000
)

// CheckSenders returns a Transient error if a task would run ahead of the samples that an outage is holding up. That is so
// if most series of one of its selectors have had no sample in the later half of the outage. Other rules go on.
//
// For example, one dead shard makes a Prometheus retry the same request until the shard is back. `rate(requests[1m])` on the
// other shards is then empty, and recording that would leave a gap for good.
func (e *Evaluator) CheckSenders(ctx context.Context, task Task, index ruleset.Index, uptime schedule.Uptime, now int64) error {
	g := task.Rule.Group
	if !uptime.Down(now) || task.Span.Last()-g.Offset <= uptime.LastBeat {
		return nil
	}
	if task.Rule.Alerting && now-uptime.LastBeat > alertsWait {
		return nil
	}
	outage, _ := uptime.Shadow(now, now)
	present := now - g.Offset
	recent := min((present-uptime.LastBeat+1)/2, lookback)
	for _, s := range index.Unrecorded(task.Rule) {
		text := fmt.Sprintf("count(%[1]s offset %[2]dms) > 2 * (count(last_over_time(%[1]s[%[3]dms])) or vector(0))", s, present-outage.Start, recent)
		silent, err := e.Vector(ctx, Instant(g, text, present))
		if Transient(err) {
			return err
		}
		if len(silent) > 0 {
			return fault.Refused("waiting for the samples of %.200s, since some shard takes no writes", s)
		}
	}
	return nil
}
