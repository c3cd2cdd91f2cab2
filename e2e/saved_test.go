package e2e

import (
	"os"
	"path/filepath"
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
	require.Positive(t, sumOverNodes(c, "tidemark_node_summary_restored_total"))
	require.Regexp(t, `found saved summaries.*Prometheus v\d`, c.Nodes[0].Log())

	c.Write(rig.Series(`saved{pod="late",job="j1"}`, now-2*hour, now-hour, scrape, func(i int) float64 { return float64(i) }))
	c.Check(q)
	c.Await(summary, q)
}

func sumOverNodes(c *rig.Cluster, metric string) (sum float64) {
	for _, p := range c.Nodes {
		sum += c.At(p.HTTP).Metric(metric)
	}
	return sum
}

// Every member is killed, each time with a sample in the window that the saved steps lack. Every answer on the way is checked.
func TestSummariesOutlastAKillOfEverything(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Start(t, rig.Options{Shards: 1, Spread: 1}), rig.Now(1)
	c.Write(counters("saved", 8, now-12*hour, now)...)
	c.Write(tick("saved_last", now)...)
	q := panel(`sum by (pod) (rate(saved[1m]))`, 11*hour)
	c.Pin(q)
	awaitBoth := func() {
		c.Await(summary, q)
		rig.Until(t, "both replicas serve the summary", func() bool { return c.Plan().Summaries[0].Coverage.State == "serving" })
	}
	writeLate := func(ago int64) {
		c.Write(rig.Series(`saved{pod="late",job="j1"}`, now-ago, now-ago+10*rig.Minute, scrape, func(i int) float64 { return float64(i) }))
	}
	killAll := func(change func(file []byte) []byte) {
		for _, p := range c.All() {
			p.Kill()
		}
		for _, p := range c.Nodes {
			path := filepath.Join(p.Dir, "steps")
			b, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, change(b), 0o600))
		}
		c.Restart(c.All()...)
		awaitBoth()
	}
	awaitBoth()
	rig.Until(t, "both replicas have saved it", func() bool { return sumOverNodes(c, "tidemark_node_summaries_saved") == 2 })

	var first []byte
	writeLate(3 * hour)
	killAll(func(b []byte) []byte {
		if len(b) > len(first) {
			first = b
		}
		return b
	})
	require.EqualValues(t, 2, sumOverNodes(c, "tidemark_node_summary_restored_total"))

	// The file is now from two lives ago, and on one node from the other.
	writeLate(6 * hour)
	killAll(func([]byte) []byte { return first })
	require.EqualValues(t, 2, sumOverNodes(c, "tidemark_node_summary_restored_total"))

	// The root is whole, and half of the other pages never reached the disk.
	killAll(func([]byte) []byte {
		const page = 4096
		torn := append([]byte(nil), first...)
		for at := page; at+page <= len(torn); at += 2 * page {
			clear(torn[at : at+page])
		}
		return torn
	})
	require.Zero(t, sumOverNodes(c, "tidemark_node_summary_restored_total"))
}
