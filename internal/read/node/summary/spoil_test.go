package summary

import (
	"context"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/node/serve"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// sabotage makes every evaluation of a summary panic, until it is replaced.
func (w *world) sabotage(id plan.ID) { w.state.Load().summaries[id].program = (*kernel.Program)(nil) }

func TestAPanicStopsOneSummaryForAWhile(t *testing.T) {
	for _, during := range []string{"warm-up", "upkeep", "repair", "read"} {
		t.Run(during, func(t *testing.T) {
			reg := prometheus.NewRegistry()
			w := newWorld(t, 1, Config{Registerer: reg})
			scrape := w.fleet(8, 2*hour)
			bad, good := sumOf(true, "service"), sumOf(false, "service")
			badID, goodID := w.add(bad, anHour()), w.add(good, anHour())
			w.tick(t.Context())
			if during != "warm-up" {
				w.settle()
				w.served(badID, bad, w.last(hour, step))
			}
			w.sabotage(badID)
			switch during {
			case "upkeep":
				for !w.state.Load().feeds[0].spoiled.Load() {
					w.clock.Add(5 * second)
					scrape()
					w.tick(t.Context())
				}
			case "repair":
				w.write(pod(0), w.now()-30*minute+1, 1)
				w.pass(5*second, 5*second, scrape)
			case "read":
				w.clock.Add(step)
				scrape()
				g := w.last(hour, step)
				read := w.Reader(&shardapi.Read{Leaf: bad, Grid: g, Summary: badID})
				_, err := read(t.Context(), partial.New(bad, g), w.shards[0].Shard, &shardapi.Attest{})
				require.ErrorIs(t, err, serve.ErrSummaryLost)
				require.False(t, w.read(goodID, good, g).whole(), "it shares the spoiled feed")
			}
			w.settle()
			w.served(goodID, good, w.last(hour, step))
			require.False(t, w.read(badID, bad, w.last(hour, step)).whole())
			require.Equal(t, map[plan.ID]refusal{badID: {}}, w.state.Load().refused)
			require.NoError(t, testutil.GatherAndCompare(reg, strings.NewReader(`
# HELP tidemark_panics_total Bugs that failed some work and left the process running. The log has their stacks.
# TYPE tidemark_panics_total counter
tidemark_panics_total{work="summary"} 1
`), "tidemark_panics_total"))

			w.pass(firstRetry+5*second, 5*second, scrape)
			w.served(badID, bad, w.last(hour, step))
			w.remove(badID)
			w.remove(goodID)
			w.settle()
			require.Zero(t, w.Bytes())
		})
	}
}

// ending is a context that calls a function when a read asks whether it has ended.
type ending struct {
	context.Context
	asked func()
}

func (e ending) Err() error { e.asked(); return nil }

func TestAReadBesideAPanicIsNotUsed(t *testing.T) {
	w := newWorld(t, 1, Config{})
	scrape, l := w.fleet(8, 2*hour), sumOf(true, "service")
	id := w.add(l, anHour())
	w.settle()
	w.clock.Add(step)
	scrape()
	f, g := w.state.Load().feeds[0], w.last(hour, step)
	ctx := ending{t.Context(), func() {
		require.Panics(t, func() { f.mu.Hold(func() { panic("half way") }) })
	}}
	_, err := w.Reader(&shardapi.Read{Leaf: l, Grid: g, Summary: id})(ctx, partial.New(l, g), w.shards[0].Shard, &shardapi.Attest{})
	require.ErrorIs(t, err, serve.ErrSummaryLost)
	w.pass(firstRetry+10*second, 5*second, scrape)
	w.served(id, l, w.last(hour, step))
}
