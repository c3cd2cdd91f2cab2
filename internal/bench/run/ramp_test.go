package run

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/benchtest"
)

func TestARampTriesOtherRatesAndChecksTheirAnswers(t *testing.T) {
	t.Parallel()
	cfg := small(benchtest.Start(t, benchtest.Options{}))
	cfg.PerMinute, cfg.Ramp = 800, Ramp{Steps: 2, Timed: 2 * time.Second}
	r, err := Run(t.Context(), cfg)
	require.NoError(t, err)
	require.NoError(t, r.Verdict(), r.Check.Mismatches)
	require.Len(t, r.Ramp, 3)
	for i := 1; i < 3; i++ {
		require.Equal(t, r.Ramp[:i].Next(), r.Ramp[i].PerMinute)
		require.Positive(t, r.Ramp[i].Waits.Count)
	}
}
