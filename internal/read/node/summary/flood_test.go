package summary

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

// Reads and heartbeats hand out news, and only upkeep takes it in for summaries that nobody reads. In a flood that falls behind.
func TestNewsThatWaitsForUpkeepIsSharedAndCounted(t *testing.T) {
	const series, summaries, rounds = 100, 40, 20
	w := newWorld(t, 1, Config{})
	w.fleet(series, 10*minute)
	var ids []plan.ID
	for i := range int64(summaries) {
		ids = append(ids, w.add(sumOf(true), plan.Window{Step: step + i*second, Span: 5 * minute}))
	}
	w.settle()
	before := w.Bytes()
	for late := range int64(rounds) {
		for i := range series {
			w.write(pod(i), w.now()-minute-late-1, 1)
		}
		w.parts()
	}
	distinct := map[*news]bool{}
	for _, p := range w.parts() {
		for _, n := range p.inbox {
			distinct[n] = true
		}
	}
	require.Len(t, distinct, series*rounds)
	require.GreaterOrEqual(t, w.Bytes()-before, int64(8*series*rounds*summaries))

	w.served(ids[0], sumOf(true), w.last(5*minute, step))
	for _, id := range ids {
		w.remove(id)
	}
	w.settle()
	require.Zero(t, w.Bytes())
}

// overtaking has a further plan version each time that it is asked.
type overtaking struct{ *world }

func (o overtaking) Plan() *plan.Plan {
	o.change(func(*plan.Plan, *plan.Delta) {})
	return o.world.Plan()
}

func TestUpkeepGivesWayToEachVersionAndStillReachesEveryFeed(t *testing.T) {
	const shards = 4
	w := newWorld(t, shards, Config{})
	w.fleet(60, 10*minute)
	w.add(sumOf(true), plan.Window{Step: step, Span: 5 * minute})
	w.settle()
	w.cfg.Control = overtaking{w}
	visited := map[*feed]bool{}
	for ticks := 1; ticks <= shards; ticks++ {
		feeds := w.state.Load().feeds
		require.Len(t, feeds, shards)
		for _, f := range feeds {
			f.due.Store(0)
		}
		w.tick(t.Context())
		for _, f := range feeds {
			if f.due.Load() != 0 {
				visited[f] = true
			}
		}
		require.Len(t, visited, ticks)
	}
}

// The quiet metric has kept up with the plan, so its feed is further ahead than the flooded one.
func TestAFloodOnOneMetricHoldsUpAnothersStartForOneTurn(t *testing.T) {
	w := newWorld(t, 1, Config{})
	quiet := *sumOf(false)
	quiet.Matchers = selector("quiet")
	w.add(sumOf(false), anHour())
	w.add(leaf.New(quiet), anHour())
	w.settle()
	w.add(sumOf(true), anHour())
	w.nextTick()
	w.add(filtered(&quiet, []string{"pod"}), anHour())
	w.nextTick()

	var turns []string
	for range 4 {
		j, ok := w.warmer.pop()
		require.True(t, ok)
		turns = append(turns, j.feed.metric)
		j.feed.queued.Store(false) // Its slice ends with summaries left to start.
		w.queueFeed(j.feed)
	}
	require.Equal(t, []string{"m", "quiet", "m", "quiet"}, turns)
}

func TestKnownASummaryInUseStartsAfterItsMetricsEarlierOnes(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.add(sumOf(false), anHour())
	inUse := w.add(sumOf(true), anHour())
	w.nextTick()
	require.False(t, w.read(inUse, sumOf(true), w.last(hour, step)).whole())
	w.nextTick()
	var broken error
	if w.state.Load().feeds[0].beginNext().summary.id != inUse {
		broken = errors.New("a summary that nobody reads starts first")
	}
	knownbug.Open(t, "starts-in-plan-order", broken)
}
