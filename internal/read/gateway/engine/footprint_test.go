package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

// Each series has one sample, and the engine makes room for every step of it: 27 MiB for one vector.
func TestTheRoomThatTheEngineMakesForBriefSeriesIsCharged(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for i := range 500 {
		w.load(noon-int64(i)*7*second, fmt.Sprintf(`brief{pod="%d"} 2`, i))
	}
	g := w.gateway(engine.Config{Memory: 32 << 20})
	g.check(engine.Request{Query: `count(ln(brief + on (pod) brief))`, Start: noon - 60*minute, End: noon, Step: second, Lookback: second})
	require.Greater(t, g.total("engine_slices"), 4)
	_, err := g.Query(t.Context(), engine.Request{Query: `count(max_over_time((brief + on (pod) brief)[1h:1s]))`, End: noon, Lookback: second})
	require.Equal(t, fault.KindLimit, fault.KindOf(err))
}

func TestHistogramsThatAJoinMultipliesAreCharged(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-5*minute, `h {{count:4 sum:1 buckets:[1 1 1 1]}}x20`)
	for i := range 500 {
		w.load(noon-5*minute, fmt.Sprintf(`g{pod="%d"} 2x20`, i))
	}
	g := w.gateway(engine.Config{Memory: 32 << 20})
	g.Occupy(15 << 20)
	g.check(engine.Request{Query: `count(g * on () group_left () h)`, Start: noon - 5*minute, End: noon, Step: 15 * second})
	require.Equal(t, 1, g.total("engine_queued_queries"))
}
