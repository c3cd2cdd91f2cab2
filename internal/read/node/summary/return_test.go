package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

// A series that was taken to have ended comes back with its newest sample first and its backlog second. The background
// repairs the backlog's steps before upkeep has seen that the series is back.
func TestABacklogThatIsRepairedBeforeItsSeriesIsSeenAgain(t *testing.T) {
	w, l, series := newWorld(t, 1, Config{}), sumOf(true), named("m")
	w.fill(series, w.now()-5*minute, func(i int64) float64 { return float64(i) })
	w.write(series, w.now()+second, stale())
	id := w.add(l, plan.Window{Step: 15 * second, Span: hour})
	w.pass(10*minute, 5*second, nil)

	w.write(series, w.now()+second, 90)
	w.write(series, w.now()-5*minute, 50)
	w.write(series, w.now()-5*minute+10*second, 60)
	for _, p := range w.parts() {
		p.absorb(newScratch(p.feed))
		require.NoError(t, p.repair(newScratch(p.feed)))
	}
	w.served(id, l, w.last(20*minute, 15*second))
	w.pass(5*minute, 5*second, nil)
	w.served(id, l, w.last(20*minute, 15*second))
}

// Its only sample is below the floor, so the store takes its second life for its first.
func TestASeriesThatRetiredWithoutSamplesIsCountedOnce(t *testing.T) {
	w, l, series := newWorld(t, 1, Config{}), sumOf(false), named("m")
	id := w.add(l, anHour())
	w.sweep(w.now() - hour)
	w.write(series, w.now()-2*hour, 1)
	w.settle()
	w.shards[0].RetireAll()
	w.write(series, w.now()-minute, 1)
	w.served(id, l, w.last(5*minute, step))
}

func TestAFloorThatPassesARunOfBackfillClearsItsDeadGroups(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(false, "pod")
	w.write(pod(0), epoch-40*minute, 1)
	w.shards[0].RetireAll()
	w.write(pod(1), epoch, 1)
	id := w.add(l, anHour())
	w.tick(t.Context())
	w.warmOnce(t.Context())
	p := w.parts()[0]
	sc := newScratch(p.feed)
	r := p.beginRun(never, sc)
	compute([]*run{r}, l.Matchers, sc, func() bool { return true })

	w.sweep(epoch - 20*minute)
	p.feed.follow()
	p.absorb(newScratch(p.feed))
	r.install(r.slabs(nil, sc.pause), sc)
	w.served(id, l, w.last(hour, step))
}

// The series was a member of a summary that is gone, and no part is there to hear of its second life.
func TestALifeThatNoSummaryWantedReachesTheNext(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(false)
	w.write(pod(0), epoch, 1)
	w.add(filtered(l, nil, equal("pod", "1")), anHour())
	first := w.add(l, anHour())
	w.settle()
	w.shards[0].RetireAll()
	w.pass(minute, minute, nil)
	w.remove(first)
	w.tick(t.Context())

	w.write(pod(0), w.now()+10*minute, 2)
	w.shards[0].RetireAll()
	id := w.add(l, anHour())
	w.settle()
	require.Equal(t, 1, w.served(id, l, leaf.Instant(w.now()+10*minute)).table.Len())
}
