package assign_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
)

func TestASenderThatAlwaysLagsHoldsTheClockBackByOnlyThatMuch(t *testing.T) {
	const downtime, lag = 24 * time.Hour, 3 * time.Hour
	var keeper assign.Timekeeper
	m := &cluster.Map{}
	m.Clock = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	now := m.Clock + downtime.Milliseconds()
	for range 2 * downtime / time.Minute {
		now += time.Minute.Milliseconds()
		keeper.MoveFloor(m, assign.Readings{Machines: []int64{now, now}, All: true, Elapsed: time.Minute, SendersLag: lag}, 15*downtime)
	}
	require.Equal(t, now-lag.Milliseconds(), m.Clock)
}
