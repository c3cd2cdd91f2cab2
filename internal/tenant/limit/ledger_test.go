package limit

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func claimOf(quota int64, series uint64) Claim {
	return Claim{Quota: quota, New: true, Keys: []Key{{Lo: series}}}
}

func TestAnEndMakesRoomAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 1000, 0, 1000))
		require.Equal(t, Verdict{Refused: []Key{{Lo: 1000}}}, c.AskHome(t.Context(), claimOf(1000, 1000)))
		c.ended = 1000
		require.Zero(t, c.AskHome(t.Context(), claimOf(1000, 1000)))
		require.Zero(t, c.try(t, 1000, 1000, 1000, 0))
	})
}

func TestAnOldCountAdmitsWhatFitsAndMakesTheRestWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 10, 0, 9))
		c.down = true
		require.Zero(t, c.AskHome(t.Context(), claimOf(10, 9)))
		require.True(t, c.AskHome(t.Context(), claimOf(10, 10)).ForNow)
	})
}

func TestAFailedWriteCostsNoOtherSeriesItsPlace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.AskHome(t.Context(), claimOf(1, 7)))
		require.True(t, c.try(t, 1, 0, 1, 0).ForNow)
		require.Zero(t, c.write(t, 1, 0, 1))
	})
}

func TestABacklogWaitsOnlyIfItFittedInItsOwnTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		for generation := range 3 {
			require.Equal(t, Verdict{Watched: keysFrom(10*generation, 10)}, c.try(t, 10, 10*generation, 10, 1))
			require.Equal(t, Verdict{Refused: []Key{{Lo: 99}}, ForNow: generation == 0}, c.try(t, 10, 99, 1, 1))
			time.Sleep(overtakenFor)
			require.Equal(t, Verdict{Refused: []Key{{Lo: 99}}}, c.try(t, 10, 99, 1, 1))
			c.ended += 10
		}
		time.Sleep(time.Minute)
		require.True(t, c.try(t, 10, 30, 10, 1).ForNow)
		// It does not wait behind a sender that is on time, and churns past the quota.
		require.Equal(t, 1, c.write(t, 10, 50, 1))
		require.Equal(t, Verdict{Refused: []Key{{Lo: 30}}}, c.try(t, 10, 30, 1, 1))
	})
}

func TestAnOldCountLeavesRoomForSeriesThatMayHaveResumed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 100, 0, 100))
		c.ended = 100
		require.Zero(t, c.write(t, 100, 100, 1))
		c.ended = 0
		time.Sleep(minCountAge)
		require.Equal(t, 50, c.write(t, 100, 101, 50))
	})
}

func TestAHomeThatCouldNeverCountAdmitsUpToTheQuota(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		c.down = true
		require.Zero(t, c.AskHome(t.Context(), claimOf(1, 0)))
		require.True(t, c.AskHome(t.Context(), claimOf(1, 1)).ForNow)
	})
}

func TestARequestOfManyTimesOverTheQuotaIsJudgedInFewCounts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 10, 0, 10))
		claim, lateAt := Claim{Quota: 10, Computed: true}, map[Key]int64{}
		for i := range 2000 {
			claim.Keys = append(claim.Keys, Key{Lo: uint64(100 + i)})
			lateAt[claim.Keys[i]] = int64(1+i) * time.Minute.Milliseconds()
		}
		before := c.counts
		require.Equal(t, Verdict{Refused: claim.Keys}, c.home.Refuse(t.Context(), claim, lateAt))
		require.Less(t, c.counts-before, 25)
	})
}

func TestRecentSeriesWaitForTheEndsInABacklogToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 10, 0, 10))
		c.behind = 1
		require.True(t, c.try(t, 10, 10, 1, 0).ForNow)
		require.Equal(t, 1, c.write(t, 10, 10, 1))
	})
}

func TestABacklogThatIsOverTheQuotaSharesItsCounts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 10, 0, 10))
		for c.try(t, 10, 10, 1, 1).ForNow {
			time.Sleep(time.Second)
		}
		before := c.counts
		var requests sync.WaitGroup
		for at := range int64(100) {
			requests.Go(func() { c.home.Judge(t.Context(), Claim{Quota: 10, New: true, At: 2 + at, Keys: []Key{{Lo: 10}}}, 1) })
		}
		requests.Wait()
		require.LessOrEqual(t, c.counts-before, 2)
	})
}

func TestEachRolloutOfABacklogHasItsOwnWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 10, 0, 10))
		for i := range 5 {
			require.True(t, c.try(t, 10, 10+i, 1, 1).ForNow)
			time.Sleep(overtakenFor / 2)
			c.ended++
			require.Equal(t, Verdict{Watched: keysFrom(10+i, 1)}, c.try(t, 10, 10+i, 1, 1))
		}
	})
}

func TestARequestOfManyTimesThatFitsIsJudgedInFewCounts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 1000, 0, 1000))
		c.ended = 1000
		claim, lateAt := Claim{Quota: 1000}, map[Key]int64{}
		for i := range 500 {
			claim.Keys = append(claim.Keys, Key{Lo: uint64(1000 + i)})
			lateAt[claim.Keys[i]] = int64(1 + i)
		}
		before := c.counts
		require.Equal(t, Verdict{Watched: claim.Keys}, c.home.Refuse(t.Context(), claim, lateAt))
		require.Less(t, c.counts-before, 5)
	})
}

func TestOneLateSeriesHoldsUpNoLargerExcess(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 10, 0, 10))
		c.behind = 1
		verdict := c.try(t, 10, 10, 8, 0)
		require.Len(t, verdict.Refused, 8)
		require.False(t, verdict.ForNow)
		time.Sleep(staysOver)
		c.AskHome(t.Context(), Claim{Quota: 10, Age: time.Minute, Keys: []Key{{}}})
		require.True(t, c.try(t, 10, 10, 8, 0).ForNow, "beside requests that were held up, it does")
	})
}

// heldFor repeats a claim for eight series beside one that has just begun late, and returns how long it waits for its refusal.
func heldFor(t *testing.T, age time.Duration) (held time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 10, 0, 10))
		c.behind, c.overdue = 1, 1
		c.AskHome(t.Context(), Claim{Quota: 10, Age: time.Minute, Keys: []Key{{}}})
		began := time.Now()
		for c.AskHome(t.Context(), Claim{Quota: 10, New: true, Age: age + time.Since(began), Keys: keysFrom(10, 8)}).ForNow {
			time.Sleep(100 * time.Millisecond)
		}
		held = time.Since(began).Truncate(time.Second)
	})
	return held
}

func keysFrom(first, n int) (keys []Key) {
	for i := range n {
		keys = append(keys, Key{Lo: uint64(first + i)})
	}
	return keys
}

func TestOneNewLateSeriesHoldsUpNoLargerExcess(t *testing.T) {
	require.Equal(t, crossedFor, heldFor(t, 9*time.Second))
	require.Equal(t, overtakenFor, heldFor(t, 11*time.Second), "the sender itself was held up")
}

func TestABackfillHoldsUpNoBacklog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		for generation := range 5 {
			keys := keysFrom(10*generation, 10)
			require.Zero(t, c.AskHome(t.Context(), Claim{Quota: 10, New: true, Computed: true, At: int64(1 + generation), Age: time.Hour, Keys: keys}))
			for _, k := range keys {
				c.live[k] = true
			}
			c.ended += 10
		}
		require.Empty(t, c.try(t, 10, 50, 10, 9).Refused)
	})
}

func TestAClaimDoesNotWaitForACountPastItsDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		c.slow = countTimeout
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		require.True(t, c.home.Judge(ctx, claimOf(10, 0), 1).ForNow)
		require.Equal(t, time.Second, time.Since(began))
		time.Sleep(countTimeout)
	})
}

func TestAnExcessOfThePresentCostsABacklogNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Zero(t, c.write(t, 10, 0, 10))
		c.younger = 10
		c.slow = time.Second
		var claims sync.WaitGroup
		for range 2 { // The count for the second begins after the backlog's claim has arrived.
			claims.Go(func() { c.home.Judge(t.Context(), claimOf(10, 98), 1) })
			time.Sleep(time.Millisecond)
		}
		require.Empty(t, c.home.Judge(t.Context(), Claim{Quota: 10, New: true, At: 1, Keys: keysFrom(99, 1)}, 1).Refused)
		claims.Wait()
	})
}
