package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestARetiredSeriesPassesAFilterOnceTheFloorHasPassedItsFirstSample(t *testing.T) {
	for name, c := range map[string]struct{ others, stopped bool }{
		"alone": {}, "beside a live series": {others: true}, "while the node is stopped": {others: true, stopped: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, Config{})
			l := leaf.New(leaf.Leaf{Matchers: selector("m"), Series: "min_over_time(_[5m]) == 1", Reach: 5 * minute, DropName: true})
			for i, v := range []float64{0, 1, 0} {
				w.write(pod(0), epoch-40*minute+int64(i)*minute, v)
			}
			w.shards[0].RetireAll()
			if c.others {
				w.fill(pod(1), epoch-hour, func(int64) float64 { return 1 })
			}
			id := w.add(l, anHour())
			w.settle()
			w.pass(10*minute, minute, nil)
			w.served(id, l, w.last(hour, step))

			sweep := func() { w.sweep(epoch - 40*minute + 1) }
			if c.stopped {
				w.restart(sweep)
				w.settle()
			} else {
				sweep()
			}
			require.True(t, w.served(id, l, w.last(hour, step)).whole())
		})
	}
}

// The pair scrapes every hour. Until it expires, a's sample hides b's, which is far more than a window later.
func TestASummaryGainsTheStandbysSampleThatAnExpiredOneHid(t *testing.T) {
	for name, c := range map[string]struct{ retired, stopped bool }{
		"live": {}, "retired": {retired: true}, "while the node is stopped": {retired: true, stopped: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, Config{})
			l := overTime("_", lookback, leaf.Sum)
			w.shards[0].Send(storetest.Request{Samples: []storetest.Sample{
				{Labels: instance(0), Replica: "a", T: epoch - 40*minute, V: 1},
				{Labels: instance(0), Replica: "b", T: epoch - 20*minute, V: 2},
			}})
			if c.retired {
				w.shards[0].RetireAll()
			}
			w.fill(instance(1), epoch-hour, func(int64) float64 { return 1 })
			w.believe(w.shards[0].Shard)
			id := w.add(l, anHour())
			w.settle()
			w.pass(10*minute, minute, nil)
			w.served(id, l, w.last(hour, step))

			sweep := func() { w.sweep(epoch - 40*minute + 1) }
			if c.stopped {
				w.restart(sweep)
				w.settle()
			} else {
				sweep()
			}
			w.believe(w.shards[0].Shard)
			require.Len(t, w.written[instance(0).String()].Floats, 1)
			require.True(t, w.served(id, l, w.last(hour, step)).whole())
		})
	}
}
