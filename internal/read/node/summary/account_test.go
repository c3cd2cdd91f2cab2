package summary

import (
	"errors"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/node/serve"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// rollOut gives some pods a sample each, of which the oracle is not told.
func (w *world) rollOut(from, to int) {
	w.shards[0].Write(func(b *batch.Builder) {
		for i := from; i < to; i++ {
			b.Float(b.Define(named("m", "pod", strconv.Itoa(i))), w.now(), 1)
		}
	})
}

// No tick comes between the rollout and the work, as when the last tick's upkeep is still running.
func TestSummariesStopGrowingBetweenTicks(t *testing.T) {
	const budget, summaries = 512 << 10, 8
	upkeep := func(w *world) { w.visitDue(w.Context(), w.reconcile()) }
	for name, c := range map[string]struct {
		pods int
		work func(*world)
	}{
		"news":             {45_000, func(w *world) { w.parts() }},
		"groups and panes": {8_000, upkeep},
	} {
		t.Run(name, func(t *testing.T) {
			grow := func(budget int64) (*world, []plan.ID) {
				w := newWorld(t, 1, Config{Budget: budget})
				w.write(named("n"), w.now(), 1)
				var ids []plan.ID
				for i := range int64(summaries) {
					ids = append(ids, w.add(sumOf(false, "pod"), plan.Window{Step: step + i*second, Span: 5 * minute}))
				}
				w.settle()
				w.rollOut(0, c.pods)
				w.clock.Add(4 * minute)
				c.work(w)
				return w, ids
			}
			unbounded, _ := grow(0)
			require.Greater(t, unbounded.Bytes(), int64(2*(budget+leastRunBytes)))
			w, ids := grow(budget)
			require.Less(t, w.Bytes(), int64(budget+leastRunBytes+2<<20))
			last := ids[summaries-1]
			require.True(t, slices.ContainsFunc(w.parts(), (*part).failed))

			for _, id := range ids[:summaries-1] {
				w.remove(id)
			}
			w.cfg.Budget = 1 << 30
			w.pass(2*minute, minute, nil)
			require.True(t, w.read(last, sumOf(false, "pod"), w.last(minute, step+(summaries-1)*second)).whole())
			w.remove(last)
			w.settle()
			require.Zero(t, w.Bytes())
		})
	}
}

func TestASummaryDoesNotStartInAFullProcess(t *testing.T) {
	const bytes = 1 << 30
	process := memory.New(bytes)
	w := newWorld(t, 1, Config{Budget: 8 << 20, Process: process})
	w.rollOut(0, 30_000)
	narrow := w.add(sumOf(false), anHour())
	w.settle()
	process.Collected(bytes)
	wide := w.add(sumOf(false, "pod"), plan.Window{})
	w.settle()
	require.True(t, w.read(narrow, sumOf(false), w.last(minute, step)).whole())
	require.Less(t, w.Bytes(), int64(1<<20))

	process.Collected(0)
	w.pass(2*minute, minute, nil)
	require.Greater(t, w.state.Load().summaries[wide].bytes.Load(), int64(1<<20))
}

func TestAReadIsChargedWhileItsTableFills(t *testing.T) {
	const pods, limit = 20_000, 1 << 20
	errLimit := errors.New("too large")
	w, l := newWorld(t, 1, Config{}), sumOf(false, "pod")
	w.rollOut(0, pods)
	id := w.add(l, anHour())
	w.settle()
	w.helpers.each = pods
	read := func(limit int64) (bytes, most int64, _ error) {
		var charged int64
		ctx := serve.WithCharge(t.Context(), func(more int64) error {
			charged += more
			most = max(most, charged)
			if charged > limit {
				return errLimit
			}
			return nil
		})
		g := w.last(8*minute, step)
		table := partial.New(l, g)
		_, err := w.Reader(&shardapi.Read{Leaf: l, Grid: g, Cover: g, Summary: id})(ctx, table, w.shards[0].Shard, &shardapi.Attest{})
		require.Zero(t, charged)
		return int64(table.Bytes()), most, err
	}
	w.clock.Add(minute)
	for i, steps := range []string{"open", "in a pane", "packed"} {
		whole, charged, err := read(1 << 30)
		require.NoError(t, err, steps)
		require.InDelta(t, whole, charged, growthStep, steps)
		part, _, err := read(limit)
		require.ErrorIs(t, err, errLimit, steps)
		require.Less(t, part, whole*3/4, steps)

		p := w.parts()[0]
		if i == 0 {
			w.clock.Add(5 * minute)
			w.rollOut(0, pods)
			w.reconcile()
			p.mu.Hold(func() { require.NoError(t, p.newSealerLocked(newScratch(p.feed), nil, false).sealAll()) })
			p.due.Store(w.now())
			require.NotEmpty(t, p.panes)
		} else {
			p.mu.Hold(func() { require.NoError(t, p.tidyPanesLocked(true, newScratch(p.feed))) })
			require.Empty(t, p.panes)
		}
	}
}

func TestALargeBackfillWaitsForTheProcessAndLosesNothing(t *testing.T) {
	const bytes = 1 << 30
	process := memory.New(bytes)
	w, l := newWorld(t, 1, Config{Budget: 256 << 20, Process: process}), sumOf(false, "pod")
	w.rollOut(0, 20_000)
	w.clock.Add(2 * minute)
	process.Collected(bytes / 100 * 78)
	id := w.add(l, anHour())
	w.pass(minute, minute, nil)
	require.True(t, w.read(id, l, w.last(0, step)).whole())
	require.False(t, w.read(id, l, w.last(hour, step)).whole())
	require.Zero(t, w.runs.Used())

	process.Collected(0)
	w.pass(2*minute, minute, nil)
	a := w.read(id, l, w.last(hour, step))
	require.True(t, a.whole())
	require.Equal(t, 20_000, a.table.Len())
}

// A backlog's series overrun the budget just as the save takes in their news.
func TestAPartThatDropsNewsDuringItsSaveIsNotRestored(t *testing.T) {
	const pods = 300
	w, l := newWorld(t, 1, Config{}), sumOf(false, "pod")
	w.fleet(3, 4*hour)
	id := w.add(l, plan.Window{Step: step, Span: 3 * hour})
	w.settle()
	for i := range pods {
		age := int64(i/100) * 70 * minute // Only the series whose news is dropped have old samples.
		w.write(named("m", "pod", "late"+strconv.Itoa(i)), w.now()-age, 1)
	}
	for range 500 { // The shard knows only roughly which of its last entries had old samples.
		w.clock.Add(1)
		w.write(pod(0), w.now(), 1)
	}
	parts := w.parts()
	for _, p := range parts {
		require.True(t, p.feed.follow())
		p.summary.total.step = 16 * newcomerBytes
		p.summary.total.isFull = func() bool { return true }
	}
	w.restart(func() { require.True(t, slices.ContainsFunc(parts, (*part).failed)) })
	w.pass(replayWait, replayWait, nil)
	w.served(id, l, w.last(3*hour, step))
	require.Zero(t, w.restored())
}
