package limit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

// withLateSeries has six series on time under a quota of ten, and then eight that began before those.
func withLateSeries(t *testing.T) (c *shards, late []Key) {
	c = newShards()
	require.Zero(t, c.write(t, 10, 0, 6))
	c.ended = 6
	require.Equal(t, Verdict{Watched: keysFrom(6, 8)}, c.try(t, 10, 6, 8, 1))
	c.ended = 0
	return c, keysFrom(6, 8)
}

// goOn writes live series every 15 s, and returns the last verdict.
func (c *shards) goOn(t *testing.T, keys []Key, lag, lasting time.Duration) (verdict Verdict) {
	for began := time.Now(); time.Since(began) < lasting; time.Sleep(15 * time.Second) {
		verdict = c.home.Refuse(t.Context(), Claim{Quota: 10, Age: lag, Newest: time.Now().Add(-lag).UnixMilli(), Keys: keys}, nil)
	}
	return verdict
}

func (c *shards) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func TestOnlyTheExcessOfLateSeriesLosesItsPlace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, late := withLateSeries(t)
		verdict := c.goOn(t, late, 0, time.Minute)
		require.Len(t, verdict.Refused, 4)
		require.False(t, verdict.ForNow)
		require.Equal(t, verdict.Refused, c.goOn(t, late, 0, onProbationFor).Refused)
		c.change(func() { c.ended = 8 })
		require.Empty(t, c.goOn(t, late, 0, time.Minute).Refused, "they get in again when there is room")
	})
}

func TestAProbationEndsIfNoExcessIsProved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, late := withLateSeries(t)
		c.overdue = 4
		require.Equal(t, Verdict{Watched: late}, c.goOn(t, late, time.Hour, 2*onProbationFor), "not while they are far behind")
		require.Zero(t, c.goOn(t, late, 0, onProbationFor+time.Minute))
	})
}

func TestABacklogThatHadAmpleRoomIsJudgedWhenItCatchesUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, late := newShards(), keysFrom(0, 1)
		require.Empty(t, c.home.Refuse(t.Context(), Claim{Quota: 10, Age: time.Hour, Keys: late}, map[Key]int64{late[0]: 1}).Refused)
		c.live[late[0]] = true
		c.ended = 1
		require.Zero(t, c.write(t, 10, 1, 10))
		c.ended = 0
		require.Equal(t, late, c.goOn(t, late, 0, time.Minute).Refused)
	})
}

func TestSuccessorsGetInBeforeTheMarkersOfSeriesThatAreDue(t *testing.T) {
	for _, theyGoOn := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			c, successors := newShards(), keysFrom(7, 7)
			require.Zero(t, c.write(t, 10, 0, 7))
			c.overdue = 7
			require.True(t, c.AskHome(t.Context(), Claim{Quota: 10, New: true, Early: true, Keys: successors}).ForNow)
			require.Zero(t, c.write(t, 10, 7, 7))
			c.overdue = 0
			if theyGoOn {
				require.Len(t, c.goOn(t, successors, 0, time.Minute).Refused, 4)
				return
			}
			c.ended = 7
			require.Empty(t, c.goOn(t, successors, 0, time.Minute).Refused)
		})
	}
}

func TestOnlyAnExcessThatLastsEndsTheBenefitOfDoubt(t *testing.T) {
	for lasts, refused := range map[time.Duration]int{time.Minute: 0, 2 * overlapsFor: 4} {
		bubble.Test(t, func(t *testing.T) {
			c := newShards()
			require.Zero(t, c.write(t, 10, 0, 7))
			for began := time.Now(); time.Since(began) < lasts; time.Sleep(time.Minute) {
				require.Equal(t, 4, c.write(t, 10, 7, 7))
			}
			c.overdue = 7
			require.Equal(t, refused, c.write(t, 10, 7, 7))
		})
	}
}
