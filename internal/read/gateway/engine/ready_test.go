package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestProbesOfALargeFleetShareAnAnswer(t *testing.T) {
	w := newWorld(t, placement.Layout{Shards: 4, Spread: 2})
	g := w.gateway(engine.Config{})
	asks := func() bool {
		before := g.gathered("leaf_reads")
		require.NoError(t, g.Ready(t.Context()))
		return g.gathered("leaf_reads") > before
	}
	require.True(t, asks())
	require.True(t, asks(), "a small cluster is asked each time")

	for i := range 100 {
		w.addMember(cluster.ID(fmt.Sprint(i)), cluster.Member{Role: cluster.Gateway})
	}
	g = w.gateway(engine.Config{})
	require.True(t, asks())
	w.now.Add(4 * second)
	require.False(t, asks())
	w.now.Add(second)
	require.True(t, asks())
	next := *w.Map()
	next.Version++
	w.grown.Store(&next)
	require.True(t, asks(), "the map has changed")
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
