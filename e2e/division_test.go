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

func TestNoPanelLeavesItsSummaryWhileAHotShardsKeepersChange(t *testing.T) {
	suite.Large(t)
	rig.WithACore(t)
	c := rig.Start(t, rig.Options{Nodes: 9, Shards: 1, Spread: 1})
	end := rig.Now(scrape)
	c.Write(counters("hot", 400, end-3_600_000, end)...)
	var panels []rig.Query
	for i := range 24 {
		q := rig.Query{Expr: fmt.Sprintf(`sum by (zone) (rate(hot{job="j1"}[%ds]))`, 60+i), Start: end - 600_000, End: end, Step: scrape}
		c.Steer("pin", q)
		panels = append(panels, q)
	}
	for _, q := range panels {
		c.Await("summary", q)
	}

	var asked, refreshed atomic.Int64
	heavy := func() {
		q := rig.Query{Expr: fmt.Sprintf(`sum(quantile_over_time(0.5, hot[%ds]))`, 1200+asked.Add(1)), Start: end - 1_800_000, End: end, Step: scrape}
		c.Ask(q.Exactly())
	}
	stopLoad := meanwhile(t, 0, heavy, heavy, heavy)
	stopPanels := meanwhile(t, 10*time.Millisecond, func() { c.On("summary", panels[int(refreshed.Add(1))%len(panels)]) })
	awaitKeepers := func(what string, are func([]cluster.ID) bool) {
		rig.Until(t, what, func() bool {
			s := c.Status().Shards[0]
			return are(s.Keepers) && len(s.NextKeepers) == 0 && len(s.Warming) == 0
		})
		for _, q := range panels {
			c.On("summary", q)
		}
	}
	awaitKeepers("four nodes divide the summaries", func(ids []cluster.ID) bool { return len(ids) >= 4 })
	stopLoad()

	s := c.Status().Shards[0]
	reader := s.Keepers[slices.IndexFunc(s.Keepers, func(id cluster.ID) bool { return !slices.Contains(s.Replicas, id) })]
	c.Restart(c.Member(string(reader)))
	awaitKeepers("the reader is warm again", func(ids []cluster.ID) bool { return slices.Contains(ids, reader) })

	replica := c.Status().Shards[0].Replicas[1]
	c.Member(string(replica)).Kill()
	awaitKeepers("the others have the dead replica's part", func(ids []cluster.ID) bool { return !slices.Contains(ids, replica) })
	require.NoError(t, c.Member(string(replica)).Start())
	awaitKeepers("it has its part again", func(ids []cluster.ID) bool { return slices.Contains(ids, replica) })

	require.Zero(t, c.Run("decommission", string(replica)).Code)
	awaitKeepers("another replica has taken its place", func(ids []cluster.ID) bool { return !slices.Contains(ids, replica) })
	stopPanels()
	t.Logf("%d refreshes", refreshed.Load())
}
