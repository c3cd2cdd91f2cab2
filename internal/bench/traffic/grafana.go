package traffic

import (
	"strings"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

// minInterval is the scrape interval that a Grafana data source assumes unless told otherwise.
const minInterval = 15 * time.Second

// Step returns the step that Grafana chooses for a range drawn on so many points.
func Step(span time.Duration, points int) time.Duration {
	raw := span / time.Duration(points)
	steps := []time.Duration{
		minInterval, 20 * time.Second, 30 * time.Second, time.Minute, 2 * time.Minute, 5 * time.Minute, 10 * time.Minute,
		15 * time.Minute, 20 * time.Minute, 30 * time.Minute, time.Hour, 2 * time.Hour, 3 * time.Hour, 6 * time.Hour, 12 * time.Hour,
	}
	for i, step := range steps[:len(steps)-1] {
		if raw <= (step+steps[i+1])/2 {
			return step
		}
	}
	return steps[len(steps)-1]
}

// Range returns the request of a panel that shows the span before now. Both ends are floored to the step, and $window
// becomes Grafana's $__rate_interval.
func Range(expr string, now time.Time, span, step time.Duration) client.Query {
	floor := func(t time.Time) int64 { return t.UnixMilli() / step.Milliseconds() * step.Milliseconds() }
	return client.Query{
		Expr:  withWindow(expr, max(step+minInterval, 4*minInterval)),
		Start: floor(now.Add(-span)), End: floor(now), Step: step.Milliseconds(),
	}
}

// Instant returns the request of a panel or rule that asks about now, to the millisecond.
func Instant(expr string, now time.Time, window time.Duration) client.Query {
	return client.Query{Expr: withWindow(expr, window), Start: now.UnixMilli(), End: now.UnixMilli()}
}

func withWindow(expr string, window time.Duration) string {
	return strings.ReplaceAll(expr, "$window", window.String())
}
