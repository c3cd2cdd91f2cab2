package engine_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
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

func TestKnownALargeKThatIsComputedTakesRoomInEveryGroup(t *testing.T) {
	var broken error
	if bytes := allocatedBy(t, manyPods(t), `topk by (pod) (scalar(count(g)), g)`); bytes > rankedBytes {
		broken = fmt.Errorf("%d series took %d MB", rankedPods, bytes/1e6)
	}
	knownbug.Open(t, "topk-large-k-fills-gateway", broken)
}
