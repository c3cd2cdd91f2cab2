package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestWarningsThatDifferAtEachStepAreCountedAndCharged(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-60*minute, `x{pod="a"} 1+1x240`)
	g, sliced := w.gateway(engine.Config{Memory: 1 << 20}), w.gateway(engine.Config{})
	sliced.SliceAt(50)
	const twice = `histogram_quantile(time(), nope) or histogram_quantile(time() + 900, nope) or x`
	for _, g := range []*gateway{g, g, sliced, sliced} {
		res, err := g.Query(t.Context(), lastHour(twice, noon))
		require.NoError(t, err)
		require.Len(t, res.Warnings, 11)
		require.Len(t, w.expect(lastHour(twice, noon)).Warnings, 301)
		require.Equal(t, "291 more warning annotations omitted", res.Warnings[10])
	}

	long := `label_replace(label_replace(count_values("le", vector(time())), "le", "x$1", "le", "(.*)"), "__name__", "` + strings.Repeat("x", 100) + `", "", "")`
	res, err := g.Query(t.Context(), engine.Request{Query: `histogram_quantile(0.5, ` + long + `)`, Start: noon - 100*second, End: noon, Step: second})
	require.NoError(t, err)
	require.Equal(t, "91 more warning annotations omitted", res.Warnings[10])

	query := `max_over_time(histogram_quantile(time() * 1, nope)[1h:1s])`
	for _, factor := range []string{"2", "3", "4", "5", "6", "7"} {
		query += ` or max_over_time(histogram_quantile(time() * ` + factor + `, nope)[1h:1s])`
	}
	_, err = g.Query(t.Context(), engine.Request{Query: query, End: noon})
	require.Equal(t, fault.KindLimit, fault.KindOf(err), "%v", err)
}
