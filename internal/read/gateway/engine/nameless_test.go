package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestASharedRoundFindsEveryMetricOfItsSummary(t *testing.T) {
	w := newWorld(t, placement.Layout{Shards: 16, Spread: 2})
	w.now.Store(noon)
	for i := range 40 {
		w.load(noon-5*minute, fmt.Sprintf(`m%d{job="j",i="%d"} 1x20`, i%8, i))
	}
	hot := w.gateway(engine.Config{HotReads: 1})
	for _, query := range []string{`count({job="j"})`, `sum({__name__=~"m1|m2|m3"})`} {
		req := lastHour(query, noon)
		hot.warm(req)
		require.Equal(t, engine.PathSummary, hot.checkAgainst(req, w.expect(req)).Trace.Path)
	}
}

// A node keeps no summary whose job and instance rule out its shards, so a shared round must not ask it.
func TestASharedRoundAsksOnlyTheShardsOfItsSummary(t *testing.T) {
	w := newWorld(t, placement.Layout{Shards: 16, Spread: 8})
	w.now.Store(noon)
	for i := range 16 {
		w.load(noon-5*minute, fmt.Sprintf(`m{job="j",instance="%d"} 1x20`, i))
	}
	hot := w.gateway(engine.Config{HotReads: 1})
	for i := range 8 {
		req := lastHour(fmt.Sprintf(`sum(m{job="j",instance="%d"})`, i), noon)
		hot.warm(req)
		reads, shards := hot.gathered("leaf_reads"), hot.gathered("shard_reads")
		require.Equal(t, engine.PathSummary, hot.checkAgainst(req, w.expect(req)).Trace.Path)
		require.Less(t, hot.gathered("shard_reads")-shards, 8*(hot.gathered("leaf_reads")-reads))
	}
}

// gathered returns one of the counters of a gateway's gatherer.
func (g *gateway) gathered(name string) (n int) {
	families, err := g.registry.Gather()
	must(g.w.tb, err)
	for _, f := range families {
		if f.GetName() == "tidemark_gather_"+name+"_total" {
			n = int(f.Metric[0].Counter.GetValue())
		}
	}
	return n
}
