package e2e

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/epochs"
)

type writerFunc func([]byte)

func (f writerFunc) Write(b []byte) (int, error) { f(b); return len(b), nil }

func TestEpochsTimesVersionsAndAFailover(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Controllers: 3})
	rig.Until(t, "all controllers are listed", func() bool {
		return bytes.Count([]byte(c.Get("/api/v1/cluster").Body), []byte(`"role":"controller"`)) == 3
	})
	var killed string
	began := time.Now()
	res, err := epochs.Run(t.Context(), epochs.Config{
		URL: c.URL, Fill: 500, Idle: time.Second, Versions: 1, Summaries: 3, Failover: rig.Timeout,
		Progress: writerFunc(func(line []byte) {
			for _, p := range c.Controllers {
				if bytes.Contains(line, []byte(p.ID+", to be stopped")) {
					killed = p.ID
					p.Kill()
				}
			}
		}),
	})
	require.NoError(t, err)
	require.Equal(t, []int{3, 500}, []int{res.Nodes, res.Summaries})
	require.Positive(t, res.Window.Nodes.ResidentMB.Median)
	require.Positive(t, res.Window.Leader.Accepted.Max)
	require.GreaterOrEqual(t, res.Window.Elections, 1.0)
	for _, push := range append(res.Pushes, res.Failover.Push) {
		require.True(t, 0 < push.Seconds.Median && push.AtLeast <= push.Seconds.Max && push.Seconds.Max < time.Since(began).Seconds(), "%+v", push)
	}
	require.Equal(t, killed, res.Failover.From)
	require.NotEqual(t, killed, res.Failover.To)
	require.GreaterOrEqual(t, res.Failover.Elections, 1.0)
	require.Less(t, res.Failover.Elected, res.Failover.Published)
}
