package ruler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

// The one live sender lacks no sample, and the other series have no backlog that could begin to come.
// The manual gives such series up 70 s after an outage of 2 minutes, and 20 s after one of 10 s.
func TestKnownSeriesThatEndedWithNoMarkerHoldUpARecordingRule(t *testing.T) {
	for name, c := range map[string]struct {
		outages      int
		length, calm time.Duration
	}{
		"after one outage":       {1, 2 * time.Minute, 0},
		"after a run of outages": {8, 10 * time.Second, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, `{record: n, expr: "sum(count_over_time(load[20s]))"}`, func(t *testing.T, g *gateway) {
				g.sendLoad("live", 1, -time.Minute, time.Hour)
				for _, pod := range []string{"ended-1", "ended-2"} {
					g.sendLoad(pod, 1, -time.Minute, 0)
				}
				time.Sleep(time.Minute)
				for range c.outages {
					g.heal(c.calm)
					g.inflict(faults{nodesDown: true}, c.length)
				}
				g.heal(3 * time.Minute)
				var held error
				if state := g.state("n"); state.Held {
					held = fmt.Errorf("the rule is %v behind: %s", time.Since(time.UnixMilli(state.Done)), state.Error)
				}

				time.Sleep(5 * time.Minute)
				rule, state := g.rule("n")
				require.WithinDuration(t, time.Now(), time.UnixMilli(state.Done), 11*time.Second, "the wait ends")
				require.Len(t, g.samples("n{}"), rule.Group.Grid.Span(rule.Group.Since, state.Done, 1e6).N, "no evaluation is lost")
				knownbug.Open(t, "ended-series-hold-up-recording", held)
			})
		})
	}
}
