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

// The world's clock stands still, so nothing leaves the cache for its age.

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

func TestKnownAQueryThatIsRefusedUnparsedCountsAsNoMiss(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-60*minute, `g 1+1x240`)
	core, relieve := floodedCore(t)
	g := w.gateway(engine.Config{Cores: core})
	panel := lastHour(`max(g)`, noon)
	panel.Streamed = true // as a client's is
	const refusals = 5
	for range refusals {
		_, err := g.Query(t.Context(), panel)
		require.ErrorContains(t, err, "this gateway is overloaded")
	}
	relieve()
	_, err := g.Query(t.Context(), panel)
	require.NoError(t, err)

	f, err := g.Footprint(t.Context(), panel)
	require.NoError(t, err)
	misses := g.demand.Misses(f.Shapes[0].Leaf)
	require.Positive(t, misses, "the answered query counts")
	var broken error
	if misses <= refusals {
		broken = fmt.Errorf("%d of %d requests have counted as misses", misses, refusals+1)
	}
	knownbug.Open(t, "saturated-gateway", broken)
}
