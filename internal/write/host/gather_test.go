package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/replica"
)

// gatherFor offers a frame every 25 ms for three seconds, and returns the sizes of the last second's batches.
func gatherFor(t *testing.T, gateways, frameBytes int) (batches []int) {
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{"gone": {Role: cluster.Gateway, State: cluster.Down}}}
	for i := range gateways {
		m.Members[cluster.ID(fmt.Sprint(i))] = cluster.Member{Role: cluster.Gateway, State: cluster.Up}
	}
	var (
		g         gatherer
		releaseAt time.Time
		submitted int
	)
	run := func(due []func(*replica.Node)) {
		for _, submit := range due {
			submit(nil)
		}
		if len(due) > 0 {
			batches = append(batches, len(due))
		}
	}
	for i := range 120 {
		now := time.Unix(1000, 0).Add(time.Duration(i) * 25 * time.Millisecond)
		if i == 80 {
			batches = nil
		}
		if !releaseAt.IsZero() && !now.Before(releaseAt) {
			releaseAt = time.Time{}
			run(g.release())
		}
		due, wait := g.offer(func(*replica.Node) { require.Equal(t, i, submitted, "in order, and once"); submitted++ }, frameBytes, m, now)
		if run(due); wait > 0 {
			require.LessOrEqual(t, wait, gatherEvery)
			releaseAt = now.Add(wait)
		}
	}
	require.Equal(t, 120, submitted+len(g.held))
	require.True(t, len(g.held) == 0 || !releaseAt.IsZero(), "frames are held that no one will release")
	return batches
}

func TestFramesOfManyGatewaysShareBatches(t *testing.T) {
	require.Equal(t, []int{4, 4, 4, 4, 4, 4, 4, 4, 4, 4}, gatherFor(t, 8, 1000))
	require.Len(t, gatherFor(t, 2, 1000), 40, "few gateways")
	require.Len(t, gatherFor(t, 8, gatherBytes), 40, "large frames")
}
