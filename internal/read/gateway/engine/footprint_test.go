package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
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

func TestWhatAnInstantMultipliesIsRefusedBeforeItIsMade(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon, `h {{schema:8 count:2000 sum:1 buckets:[`+strings.Repeat("1 ", 1999)+`1]}}`)
	w.load(noon, `info{a="`+strings.Repeat("a", 16_000)+`"} 1`)
	for i := range 2000 {
		w.load(noon, fmt.Sprintf(`g{pod="%d"} 2`, i))
	}
	grown := func(operand string, times int) string {
		return fmt.Sprintf(`label_replace(%s, "a", "%s", "a", "(.*)")`, operand, strings.Repeat("$1", times))
	}
	absent := `absent(none{a="` + strings.Repeat("a", 16_000) + `"})`
	g := w.gateway(engine.Config{Memory: 32 << 20})
	for _, query := range []string{
		grown(absent, 1000),
		grown(`absent_over_time(none{a="`+strings.Repeat("a", 16_000)+`"}[1m])`, 1000),
		grown(`count_values("a", h)`, 100),
		`g * on () group_left (a) ` + absent,
		`ln(g * on () group_left (a) info)`,
		`g * on () group_left () h`,
	} {
		_, err := g.Query(t.Context(), engine.Request{Query: "count(" + query + ")", End: noon})
		require.Equal(t, fault.KindLimit, fault.KindOf(err), "%.60s", query)
		require.NotErrorAs(t, err, new(promql.ErrTooManySamples), "which comes only after the step")
	}
	g.check(engine.Request{Query: `count(g * on () group_left (a) absent(none{a="b"})) + histogram_count(h * 2)`, End: noon})
}
