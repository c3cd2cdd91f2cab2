package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/run"
	"harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/suite"
)

func TestASmallEstateGetsRightAnswers(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2})
	r, err := run.Run(t.Context(), run.Config{
		Workload: run.Estate, World: world.Config{Seed: suite.Seed(t), Scale: 0.0003}, Rollout: true,
		Target:    client.Config{QueryURLs: []string{c.URL, "http://" + c.Gateways[1].HTTP}},
		PerMinute: 6000, History: 10 * time.Minute, Duration: 8 * time.Second, Checks: 200,
	})
	require.NoError(t, err)
	require.NoError(t, r.Verdict(), r.Check.Mismatches)
	require.Empty(t, r.Errors)
	require.Greater(t, len(r.Check.Forms), 30)
	require.Positive(t, r.Check.Edge)
	require.Positive(t, r.Writes.Timed)
}
