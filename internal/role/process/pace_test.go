package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoomFollowsTheRateOfAllocation(t *testing.T) {
	const mib = 1 << 20
	var p pacer
	var allocated uint64
	for _, c := range []struct {
		name            string
		live, perSecond uint64
		percent         int
	}{
		{"just started", 0, 0, 100},
		{"large and steady", 2000 * mib, 40 * mib, 31},
		{"large and busy", 1000 * mib, 2000 * mib, 90},
		{"large and quiet again", 1000 * mib, mib, 10},
		{"medium and steady", 200 * mib, 4 * mib, 31},
		{"medium and busy", 256 * mib, 2000 * mib, 62},
		{"small and busy", 10 * mib, 2000 * mib, 400},
		{"small and idle", 10 * mib, mib / 10, 100},
		{"small and in use", 40 * mib, mib, 50},
	} {
		var percent int
		for range 10 * riseSpan / paceEvery {
			allocated += uint64(float64(c.perSecond) * paceEvery.Seconds())
			percent = p.tick(allocated, c.live)
		}
		require.InDelta(t, c.percent, percent, 1, c.name)
	}
}

func TestOneBurstWinsLittleRoom(t *testing.T) {
	const gib = 1 << 30
	var p pacer
	require.InDelta(t, 29, p.tick(gib, gib), 1)
}
