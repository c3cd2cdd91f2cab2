package limit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// generation returns the ten series of a backlog that began so many times 20 minutes after start.
func generation(start time.Time, n int) []sample {
	return dated(start.Add(time.Duration(n)*20*time.Minute), samplesOf("m", 10*n, 10))
}

func TestABacklogWaitsForMemoryAndTakesNoRoomFromThePresent(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		start := time.Now().Add(-10 * time.Hour)
		for n := range 3 {
			require.Zero(t, w.write(generation(start, n)))
		}
		_, verdict := w.try(false, generation(start, 3))
		require.True(t, verdict.ForNow)
		require.Zero(t, w.write(samplesOf("present", 0, 20)))
		require.Zero(t, w.write(generation(start, 3)), "it gets in once the others have retired")
	})
}

func TestLateSeriesMeetThreeTimesTheQuotaOfTheirOwnTime(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		then := time.Now().Add(-time.Hour)
		require.Equal(t, 10, w.write(dated(then, samplesOf("m", 0, 40))))
		w.replaceHome()
		w.requireCause(TooManyLive, dated(then.Add(14*time.Minute), samplesOf("m", 40, 1)))
		w.requireCause(TooManyLive, dated(then.Add(-time.Second), samplesOf("m", 41, 1))) // It would wait for ever.
	})
}

func TestAnExcessOfThePresentCostsABacklogNothing(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		for n := range 5 { // Five rollouts, and then a runaway.
			w.write(samplesOf("m", 1000+10*n, 10), markers(samplesOf("m", 1000+10*n, 10)))
		}
		require.Positive(t, w.write(samplesOf("m", 2000, 100)))
		refused, _ := w.try(false, generation(time.Now().Add(-time.Hour), 0))
		require.Empty(t, refused)
	})
}

func TestABackfillWaitsForNoMemoryAndHoldsUpNoBacklog(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		start := time.Now().Add(-10 * time.Hour)
		for n := range 8 {
			refused, _ := w.try(true, generation(start, n))
			require.Empty(t, refused)
		}
		refused, _ := w.try(false, generation(start, 9))
		require.Empty(t, refused)
	})
}

func TestARequestOfManyTimesIsJudgedInFewCounts(t *testing.T) {
	for quota, wantLost := range map[int64]int{10: 2000, 1000: 0} {
		inWorld(t, quota, func(w *world) {
			then := time.Now().Add(-time.Hour)
			w.write(dated(then, samplesOf("m", 0, 30)))
			request := samplesOf("m", 100, 2000)
			for i := range request {
				request[i].at = then.Add(time.Duration(i) * 100 * time.Millisecond)
			}
			w.change(func() { w.counts = 0 })
			refused, _ := w.send(false, request)
			require.Len(t, refused, wantLost)
			w.change(func() { require.Less(t, w.counts, 25) })
		})
	}
}

func TestTheBoundOfLateSeriesCountsEarlierRollouts(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		for release := range 4 {
			require.Zero(t, w.keep(2*time.Minute, samplesOf("m", 100*release, 90)))
			w.write(markers(samplesOf("m", 100*release, 90)))
		}
		late := dated(time.Now().Add(-time.Minute), samplesOf("m", 1000, 90))
		w.requireCause(TooManyLive, late)
	})
}
