package engine_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

// The first change makes a leaf with the new value, and the second a leaf of samples. Neither has to miss three times.
func TestANewValueOfARepeatedParameterEarnsItsSummaryAtOnce(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-6*minute, `m 1+1x24`)
	w.load(noon-6*minute, `q 0.5x20 0.6 0.7x2`)
	g := w.gateway(engine.Config{})
	for i, changed := range []bool{false, false, true, true, false} {
		g.check(engine.Request{Query: `quantile_over_time(scalar(q), m[1m])`, End: noon + int64(i-5)*15*second})
		require.Equal(t, changed, slices.ContainsFunc(g.demand.Digest().Needs, func(n *demand.Need) bool { return n.Proven }), "request %d", i)
	}
}
