package engine_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

// Prometheus' engine would make room for every one of them in each one's group, which is 640 MB.
const rankedPods, rankedBytes = 4000, 200 << 20

// manyPods has a group for each pod, and half of the pods in one rack.
func manyPods(t *testing.T) *gateway {
	w := newWorld(t, small)
	w.now.Store(noon)
	for i := range rankedPods {
		rack := fmt.Sprint(i * (i % 2))
		w.write(labels.FromStrings("__name__", "g", "pod", fmt.Sprint(i), "rack", rack), promql.FPoint{T: noon - minute, F: float64(1 + i*7919%rankedPods)})
	}
	return w.gateway(engine.Config{})
}

// allocatedBy returns the bytes that counting some series takes, and requires their number.
func allocatedBy(t *testing.T, g *gateway, series string) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	res, err := g.Query(t.Context(), engine.Request{Query: "count(" + series + ")", End: noon})
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.EqualValues(t, rankedPods, res.Value.(promql.Vector)[0].F)
	return after.TotalAlloc - before.TotalAlloc
}

func TestALargeKTakesNoRoomInSmallGroups(t *testing.T) {
	g := manyPods(t)
	for _, ranked := range []string{`topk by (pod) (100000, g)`, `bottomk without (rack) (10000, g / g)`, `topk by (rack) (1e9, g)`} {
		require.Less(t, allocatedBy(t, g, ranked), uint64(rankedBytes), ranked)
	}
	for _, query := range []string{`topk by (rack) (200, g * g)`, `bottomk by (rack) (129.5, g * g)`, `topk by (rack) (1e19, g * g)`, `topk by (rack) (9223372036854774784, g * g)`} {
		g.check(engine.Request{Query: query, End: noon})
		g.check(engine.Request{Query: query, Start: noon - 2*minute, End: noon, Step: minute})
	}
}

func TestALargeKThatIsComputedTakesNoRoomInSmallGroups(t *testing.T) {
	g := manyPods(t)
	for _, ranked := range []string{
		`topk by (pod) (scalar(count(g)), g)`,
		`bottomk without (pod) (time(), g)`,
		`last_over_time(topk by (rack) (time(), g)[1m:1m])`,
	} {
		require.Less(t, allocatedBy(t, g, ranked), uint64(rankedBytes), ranked)
	}
}

func TestAComputedKRanksAsInPrometheus(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for _, series := range []string{
		`g{rack="a",pod="0"} 1+3x20`, `g{rack="a",pod="1"} 50.5-2x20`, `g{rack="a",pod="2"} NaN NaN 7.1x8 stale`, `g{rack="a",pod="3"} -Inf Inf 20.2x18`,
		`g{rack="b",pod="4"} {{count:1 sum:1}}x9 3x9`, `g{rack="b",pod="5"} 4x20`, `g{rack="c",pod="6"} NaN`,
	} {
		w.load(noon-5*minute, series)
	}
	g := w.gateway(engine.Config{})
	for _, k := range []string{
		`time() / 15 % 5 - 0.5`, `scalar(count(g))`, `scalar(count(g)) - 4`, `scalar(none)`, `-time() * 1e10`, `time() * 1e10`, `2 - time() % 30 * 1e19`,
	} {
		for _, form := range []string{`topk by (rack) (%s, g)`, `bottomk without (pod) (%s, g)`, `sum(topk by (rack) (%s, g @ end()))`} {
			query := fmt.Sprintf(form, k)
			g.check(engine.Request{Query: query, Start: noon - 5*minute, End: noon, Step: 15 * second})

			instant := engine.Request{Query: query, End: noon - 5*minute}
			if got := g.check(instant); got != nil {
				require.Equal(t, w.expect(instant).Value.String(), got.Value.String(), "the order of %s", query)
			}
		}
	}
}
