package engine_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/sched"
)

// floodedCore returns a core with hours of fresh work, until relieve is called.
func floodedCore(t *testing.T) (_ *sched.Cores, relieve func()) {
	const jobs = 20_000 // One turn for each takes longer than a query may wait.
	core := sched.New(1)
	ctx, cancel := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	t.Cleanup(flood.Wait)
	for range jobs {
		flood.Go(func() {
			worker := core.Begin(sched.Fresh)
			defer worker.End()
			worker.Expect(time.Second)
			_ = worker.Wait(ctx)
			<-ctx.Done()
		})
	}
	require.Eventually(t, func() bool { return core.PressureOf(sched.Fresh).Stretch == jobs }, time.Minute, time.Millisecond)
	return core, func() {
		cancel()
		flood.Wait()
	}
}

func TestRequestsThatAreRefusedUnparsedCountAsMisses(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-60*minute, `g 1+1x240`)
	core, relieve := floodedCore(t)
	g, calm := w.gateway(engine.Config{Cores: core}), w.gateway(engine.Config{})
	ask := func(query string, end int64) error {
		panel := lastHour(query, end)
		panel.Streamed = true // as a client's is
		_, err := g.Query(t.Context(), panel)
		return err
	}
	misses := func(query string) int {
		f, err := calm.Footprint(t.Context(), lastHour(query, noon))
		require.NoError(t, err)
		return g.demand.Misses(f.Shapes[0].Leaf)
	}
	const refusal = "this gateway is overloaded"
	for i := range int64(3) {
		require.ErrorContains(t, ask(`max(g)`, noon+i*second), refusal)
		require.ErrorContains(t, ask(`min(g)`, noon+i), refusal)
	}
	require.Equal(t, 3, misses(`max(g)`))
	require.Zero(t, misses(`min(g)`), "times that slide by milliseconds are no repeats")

	for range 10 {
		require.ErrorContains(t, ask(`max(g)`, noon), refusal)
	}
	require.Equal(t, 13, misses(`max(g)`))

	require.ErrorContains(t, ask(`sum(g)`, noon), refusal)
	relieve()
	require.NoError(t, ask(`sum(g)`, noon))
	require.Equal(t, 2, misses(`sum(g)`))
}

func TestKnownUnparsedRefusalsOnSeveralGatewaysDoNotAddUp(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-60*minute, `g 1+1x240`)
	panel := lastHour(`max(g)`, noon)
	panel.Streamed = true
	f, err := w.gateway(engine.Config{}).Footprint(t.Context(), panel)
	require.NoError(t, err)
	core, _ := floodedCore(t)
	misses := 0
	for range 3 {
		g := w.gateway(engine.Config{Cores: core})
		_, err := g.Query(t.Context(), panel)
		require.ErrorContains(t, err, "this gateway is overloaded")
		misses += g.demand.Misses(f.Shapes[0].Leaf)
	}
	var broken error
	if misses < 3 {
		broken = fmt.Errorf("%d of 3 requests have counted as misses", misses)
	}
	knownbug.Open(t, "saturated-gateway", broken)
}
