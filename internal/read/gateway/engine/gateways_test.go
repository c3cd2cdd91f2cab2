package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestOneOfManyGatewaysKeepsItsResultsLonger(t *testing.T) {
	for gateways, hits := range map[int]int{1: 0, 8: 1} {
		w := newWorld(t, small)
		w.now.Store(noon)
		w.load(noon-60*minute, `g 0+1x240`)
		for i := range gateways {
			id := cluster.ID(fmt.Sprint("g", i))
			w.addMember(id, cluster.Member{ID: id, Role: cluster.Gateway, Address: string(id), State: cluster.Up})
		}
		g := w.gateway(engine.Config{})
		g.check(lastHour(`sum(g)`, noon))
		later := w.now.Add(10 * minute)
		g.check(lastHour(`max(g)`, later))
		g.check(lastHour(`sum(g)`, later))
		require.Equal(t, hits, g.count("cache_requests", "hit"), gateways)
	}
}
