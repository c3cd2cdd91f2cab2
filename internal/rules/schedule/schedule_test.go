package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// ownersAmong returns the owner of each of 3,000 groups, when some gateways all hear each other.
func ownersAmong(t *testing.T, ids ...string) map[uint64]string {
	owners := map[uint64]string{}
	for _, id := range ids {
		f := NewFleet(id)
		f.Read(0)
		for _, other := range ids {
			if other != id {
				f.Heard(0, other, Synced, Reach{})
			}
		}
		for group := range uint64(3000) {
			if f.Owns(0, group, minute) {
				require.Empty(t, owners[group])
				owners[group] = id
			}
		}
	}
	require.Len(t, owners, 3000)
	return owners
}

func TestOnlyTheGroupsOfAFailedGatewayMove(t *testing.T) {
	after, moved := ownersAmong(t, "a", "b"), 0
	for group, owner := range ownersAmong(t, "a", "b", "c") {
		if owner == "c" {
			moved++
		} else {
			require.Equal(t, owner, after[group])
		}
	}
	require.InDelta(t, 1000, moved, 100)
}

func TestAGatewayOwnsNothingAfterAPauseUntilItHasReadAgain(t *testing.T) {
	const later = time.Minute
	f := NewFleet("a")
	f.Read(0)
	require.False(t, f.Owns(later, 1, minute))
	f.Tick(later, 1, true)
	f.Read(0) // a reply that waited through the pause
	require.False(t, f.Owns(later, 1, minute))
	f.Read(later)
	require.True(t, f.Owns(later, 1, minute))
}

func TestOnlyADayIsMadeUp(t *testing.T) {
	const now = MaxBacklog + 60*minute
	span, missed := new(Pace).Next(Situation{Grid: Grid{Interval: minute}, Inputs: now, Now: now})
	require.Equal(t, 60, missed)
	require.Equal(t, Span{First: 61 * minute, Step: minute, N: MaxBatch}, span)
}

func TestSlowWritesDoNotHoldRulesBackForEver(t *testing.T) {
	var u Uptime
	for now := int64(0); now < 60*minute; now += 6 * second {
		u = u.Beat(now)
		require.LessOrEqual(t, now-u.Horizon(now), 20*second)
	}
	require.Len(t, u.Outages, maxOutages)
}
