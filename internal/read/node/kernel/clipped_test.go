package kernel

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
)

// A handle for one read knows the series' life as it was when it was selected. Panes outlast that read.
func TestPanesHoldHistoryThatArrivedAfterTheSelection(t *testing.T) {
	value := rand.New(rand.NewPCG(1, 1)).Float64
	ts, vs := every(2*hour, 7*hour, 4000, value)
	sh, s := oneSeries(t, ts, vs)
	l, g := longQuantile(0.5, 6, leaf.Max), leaf.Instant(7*hour-1)
	p := NewPanes(l)
	_, _, err := finish(t, l, p, sh, s, g)
	require.NoError(t, err)

	selected, err := sh.Selection(nil, 0, math.MaxInt64).ForOneRead(nil).Next(nil, 1)
	require.NoError(t, err)
	ts, vs = every(hour, 2*hour, 4000, value)
	sh.AppendAll(sh.Labels(s), ts, vs)
	_, _, err = finish(t, l, p, sh, selected[0], g)
	require.NoError(t, err)

	got, _, err := finish(t, l, p, sh, s, g)
	require.NoError(t, err)
	want, _, _ := finish(t, l, nil, sh, s, g)
	require.Equal(t, want.Matrix, got.Matrix)
}
