package e2e

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// Every node stops, so the answer can only come from a restarted one. A sample arrives in the middle of the window afterwards.
func TestSummariesOutlastACleanStop(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Start(t, rig.Options{Shards: 1, Spread: 1}), rig.Now(1)
	c.Write(counters("saved", 8, now-4*hour, now)...)
	c.Write(tick("saved_last", now)...)
	q := panel(`sum by (job) (rate(saved[1m]))`, 3*hour)
	c.Pin(q)
	rig.Until(t, "both replicas serve the summary", func() bool { return c.Plan().Summaries[0].Coverage.State == "serving" })
	for _, p := range c.Nodes {
		p.Signal(syscall.SIGTERM)
	}
	for _, p := range c.Nodes {
		require.Zero(t, p.ExitCode())
	}
	for _, p := range c.Nodes {
		require.NoError(t, p.Start())
	}
	c.AwaitWhole()
	c.Await(summary, q)
	restored := 0.0
	for _, p := range c.Nodes {
		restored += c.At(p.HTTP).Metric("tidemark_node_summary_restored_total")
	}
	require.Positive(t, restored)

	c.Write(rig.Series(`saved{pod="late",job="j1"}`, now-2*hour, now-hour, scrape, func(i int) float64 { return float64(i) }))
	c.Check(q)
	c.Await(summary, q)
}
