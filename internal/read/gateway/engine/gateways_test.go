package engine_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/sched"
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

func TestATextThatComesSeldomKeepsItsStandingWithoutItsSplit(t *testing.T) {
	w, _ := hotWorld(t)
	var backlog [sched.Queries]atomic.Bool
	e := pressed(w, &backlog)
	ask := func(query string) {
		_, err := e.Query(t.Context(), lastHour(query, noon))
		require.NoError(t, err)
	}
	ask(`min(g)`)
	one := e.SplitBytes()
	w.now.Add(10 * second)
	ask(`min(g)`)

	w.now.Add(2 * minute)
	ask(`sum(g)`)
	require.Equal(t, one, e.SplitBytes(), "only the newer split is kept")

	backlog[sched.Fresh].Store(true)
	untilRefused(t, e, false)
	ask(`min(g)`)
}
