package summary

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeALittleOverItsLimitWaitsForThePlanner(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true, "pod")
	w.fleet(20, hour)
	id := w.add(l, anHour())
	w.settle()
	w.cfg.Budget = w.Bytes() * 8 / 7
	w.tick(t.Context())
	require.True(t, w.overBudget())
	require.Empty(t, w.evictions)

	w.fitted -= plannerPatience + 1
	w.tick(t.Context())
	require.True(t, w.evictions[id].out)
	require.Zero(t, w.Bytes())
}
