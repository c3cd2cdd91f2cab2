package e2e

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/suite"
)

// One shard has all the reads, so it must outgrow its three replicas. Each series counts once throughout, also when its holders die.
// No node is hot below a tenth of a core, so three of them need about a core together with the gateway and the checks.
func TestAHotShardGainsReaders(t *testing.T) {
	suite.Large(t)
	rig.WithACore(t)
	gainReaders(t, rig.Start(t, rig.Options{Nodes: 9, Shards: 1, Spread: 1}), func(c *rig.Cluster, reader string) {
		c.Restart(c.Member(reader))
		c.Restart(c.Member(string(c.Status().Shards[0].Primary)))
	})
}

func TestAHotShardGainsReadersInThreeZonesAndOutlivesOne(t *testing.T) {
	suite.Large(t)
	rig.WithACore(t)
	zones, flags := map[string]int{}, map[string][]string{}
	for i := range 9 {
		id := fmt.Sprint("node-", i+1)
		zones[id], flags[id] = i%3, []string{"--zone", fmt.Sprint(i % 3)}
	}
	gainReaders(t, rig.Start(t, rig.Options{Nodes: 9, Shards: 1, Spread: 1, Flags: flags}), func(c *rig.Cluster, reader string) {
		rig.Until(t, "every reader is in sync", func() bool {
			s := c.Status().Shards[0]
			return len(s.InSync) >= 5 && !slices.ContainsFunc(s.Readers, func(id cluster.ID) bool { return !s.Has(id) })
		})
		c.Write(tick("before", rig.Now(1))...)
		for id, zone := range zones {
			if zone == zones[reader] {
				c.Member(id).Kill()
			}
		}
		c.Write(tick("after", rig.Now(1))...)
		c.Check(rig.Query{Expr: `sum(count_over_time(before[1h])) + sum(count_over_time(after[1h]))`})
	})
}

// gainReaders loads the one shard until a further node answers for it, and then checks answers through a fault.
func gainReaders(t *testing.T, c *rig.Cluster, fault func(c *rig.Cluster, reader string)) {
	end := rig.Now(scrape)
	c.Write(counters("hot", 400, end-3_600_000, end)...)
	summarized := rig.Query{Expr: `sum by (job) (rate(hot[5m]))`, Start: end - 1_800_000, End: end, Step: scrape}
	c.Pin(summarized)

	var asked atomic.Int64
	heavy := func() {
		q := summarized.Exactly()
		q.Expr = fmt.Sprintf(`sum(quantile_over_time(0.5, hot[%ds]))`, 1200+asked.Add(1))
		c.Ask(q)
	}
	stopLoad := meanwhile(t, 0, heavy, heavy, heavy)
	stopChecks := meanwhile(t, 50*time.Millisecond, func() {
		c.Write(tick("kept", rig.Now(1))...)
		c.Check(rig.Query{Expr: `sum(count_over_time(kept[1h]))`})
		c.Check(summarized)
	})
	var reader string
	rig.Until(t, "a fourth node holds the shard and its summaries", func() bool {
		s := c.Status().Shards[0]
		for _, id := range s.Readers {
			if !slices.Contains(s.Replicas, id) && s.Has(id) && !slices.Contains(s.Warming, id) {
				reader = string(id)
			}
		}
		return reader != ""
	})
	rig.Until(t, "it answers reads", func() bool {
		return c.At(c.Member(reader).HTTP).Metric("tidemark_node_read_samples_total") > 0
	})
	stopLoad()
	fault(c, reader)
	stopChecks()
	require.Len(t, c.Await("summary", summarized).Matrix, 4)
}
