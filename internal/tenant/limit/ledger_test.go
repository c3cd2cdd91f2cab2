package limit

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (w *world) requireCause(want Cause, samples []sample) {
	w.t.Helper()
	refused, cause := w.send(false, samples)
	require.Len(w.t, refused, len(samples))
	require.Equal(w.t, want, cause)
}

// withRunaway leaves a tenant whose quota is 100 with 80 steady series, and 120 of a runaway.
func (w *world) withRunaway() (steady, runaway []sample) {
	steady, runaway = samplesOf("steady", 0, 80), samplesOf("runaway", 0, 500)
	require.Equal(w.t, 380, w.write(steady, runaway))
	return steady, runaway[:120]
}

// Every writer sends every series, so most requests have some that another has just stored.
func TestConcurrentWritersGetExactlyTheHeadroom(t *testing.T) {
	for run := range 50 {
		for _, offered := range []int{2000, 6000} {
			t.Run(fmt.Sprintf("run %d with %d series", run, offered), func(t *testing.T) { // The name chooses the seed.
				inWorld(t, 1000, func(w *world) {
					var lost atomic.Int64
					var writers sync.WaitGroup
					for range 8 {
						writers.Go(func() {
							for _, i := range w.rng.Perm(offered / 50) {
								lost.Add(int64(w.writeKeepingLive(samplesOf("m", 50*i, 50))))
							}
						})
					}
					writers.Wait()
					require.Equal(t, 2000, w.active())
					require.Equal(t, offered > 2000, lost.Load() > 0)
				})
			})
		}
	}
}

// writeKeepingLive is write for one request. It fails the test if a series is live and yet refused.
func (w *world) writeKeepingLive(samples []sample) (lost int) {
	refused, _ := w.send(false, samples)
	w.change(func() {
		for _, s := range refused {
			assert.Nil(w.t, w.series[s.key()], "%v is live, and was refused", s.name)
		}
	})
	return len(refused)
}

// Each of these cost samples under an exact quota. The last list of a scrape has its markers.
func TestChangesNearAQuotaLoseNothing(t *testing.T) {
	a, b, c := samplesOf("m", 0, 100), samplesOf("m", 100, 100), samplesOf("m", 200, 100)
	for change, scrapes := range map[string][][]sample{
		"a label changes at the second scrape": {a, slices.Concat(b, markers(a)), b},
		"a label changes at every scrape":      {a, slices.Concat(b, markers(a)), slices.Concat(c, markers(b)), slices.Concat(samplesOf("m", 300, 100), markers(c))},
		"a target goes and another grows":      {a, a, slices.Concat(a[:50], b[:50]), slices.Concat(a[:50], b[:50], markers(a[50:]))},
		"a target is added and another changes": {
			a[:90], slices.Concat(a[:90], b[:50]), slices.Concat(a[:40], b[:50], c[:50], markers(a[40:90])), slices.Concat(a[:40], b[:50], c[:50]),
		},
	} {
		inWorld(t, 100, func(w *world) {
			for _, scrape := range scrapes {
				require.Zero(t, w.keep(scrapeEvery, scrape), change)
			}
		})
	}
}

func TestALabelChangeJustAfterARunawayLosesNothing(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		steady, runaway := w.withRunaway()
		w.write(markers(samplesOf("runaway", 0, 500)))
		require.Len(t, w.series, len(steady)+len(runaway), "the markers of refused series are stored")
		require.Zero(t, w.write(samplesOf("steady", 80, 80), markers(steady), samplesOf("runaway", 1000, 20)))
	})
}

func TestAnEndMakesRoomAtOnce(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		_, runaway := w.withRunaway()
		require.Equal(t, 5, w.write(samplesOf("runaway", 1000, 25), markers(runaway[:20])))
	})
}

func TestTheHeadroomEndsAfter15MinutesWhateverGatewaysRestart(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		steady, grown := samplesOf("steady", 0, 90), samplesOf("grown", 0, 15)
		for range 7 {
			require.Zero(t, w.keep(2*time.Minute, steady, grown))
			w.replaceHome()
		}
		grown = samplesOf("grown", 0, 16)
		require.Zero(t, w.keep(90*time.Second, steady, grown))
		w.replaceHome()
		w.requireCause(Overdue, samplesOf("grown", 16, 1))
		require.Zero(t, w.write(samplesOf("service", 0, 20), samplesOf("steady", 90, 5)))
		time.Sleep(2 * time.Second)
		w.replaceHome()
		w.requireCause(AtCeiling, samplesOf("service", 20, 1))

		w.write(markers(samplesOf("service", 0, 20)), markers(steady[:20]))
		require.Zero(t, w.write(samplesOf("grown", 16, 100)), "a tenant that was back within its quota has its headroom again")
	})
}

func TestAHomeThatWasAwayLearnsThatItsTenantWasWithinTheQuota(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		moveHome := func(to int) {
			w.change(func() {
				w.home = to
				w.term++
			})
		}
		steady, first, second := samplesOf("steady", 0, 90), samplesOf("m", 0, 20), samplesOf("m", 20, 20)
		require.Zero(t, w.keep(12*time.Minute, steady, first))
		moveHome(1)
		w.write(markers(first))
		require.Zero(t, w.keep(30*time.Second, steady))
		require.Zero(t, w.keep(30*time.Second, steady, second))
		moveHome(0)
		require.Zero(t, w.keep(5*time.Minute, steady, second))
		require.Zero(t, w.write(samplesOf("m", 40, 50)))
	})
}

// The three releases have more than three times the quota between them.
func TestTheRollbackOfARunawayLosesNothing(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		release := func(n, requests int) []sample {
			return slices.Concat(samplesOf("steady", 1000*n, 60), samplesOf("requests", 1000*n, requests))
		}
		require.Zero(t, w.keep(time.Minute, release(0, 20)))
		w.write(markers(release(0, 20)))
		require.Positive(t, w.keep(2*time.Minute, release(1, 500)))
		w.write(markers(release(1, 500)))
		require.Zero(t, w.write(release(2, 20)))
	})
}

func TestARestartThatLosesTheStandingAddsNoRoom(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		w.withRunaway()
		for i := range 3 {
			w.write(samplesOf(fmt.Sprint("service", i), 0, 10), samplesOf("runaway", 500, 10))
			time.Sleep(2 * time.Second)
			w.change(func() { w.saved = nil })
			w.replaceHome()
		}
		require.Equal(t, 120, w.active("runaway"))
		require.Equal(t, 225, w.active())
	})
}

func TestTheLargestMetricIsNotBlamedForAnothersGrowth(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		w.keep(time.Minute, samplesOf("large", 0, 95), samplesOf("runaway", 0, 50))
		w.replaceHome()
		require.Equal(t, 95, w.write(samplesOf("runaway", 0, 200)))
		require.Zero(t, w.write(samplesOf("large", 95, 25)))
	})
}

func TestALabelThatGrowsInManyMetricsLeavesTheQuarter(t *testing.T) {
	inWorld(t, 2000, func(w *world) {
		for id := range 7 {
			var scrape []sample
			for m := range 2 * savedMetrics {
				scrape = append(scrape, samplesOf(fmt.Sprint("m", m), id, 1)...)
			}
			w.write(scrape)
		}
		require.Equal(t, 4000, w.active())
		time.Sleep(2 * time.Second)
		w.replaceHome()
		require.Equal(t, 1, w.write(samplesOf("service", 0, 501)))
	})
}

func TestARunawayTakesNoRoomFromTheSeriesBehindItInARequest(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		w.send(false, slices.Concat(samplesOf("runaway", 0, 1000), samplesOf("steady", 0, 60)))
		require.Equal(t, []int{60, 140}, []int{w.active("steady"), w.active("runaway")})
	})
}

func TestRulesShareTheQuarterUnlessTheyAreTheRunaway(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		w.write(samplesOf("steady", 0, 100))
		w.record(samplesOf("ALERTS", 0, 3))
		w.keep(HeadroomLasts+time.Minute, samplesOf("steady", 0, 100), samplesOf("ALERTS", 0, 3))
		require.Equal(t, 5, w.record(samplesOf("ALERTS", 3, 30)))
	})
	inWorld(t, 100, func(w *world) {
		require.Equal(t, 300, w.record(samplesOf("copy", 0, 500)))
		require.Zero(t, w.record(samplesOf("ALERTS", 0, 25)))
	})
}

// flap sends series in a new order each time, and their stale markers at every other scrape.
func (w *world) flap(series []sample, times int) {
	for range times {
		w.rng.Shuffle(len(series), func(i, j int) { series[i], series[j] = series[j], series[i] })
		w.keep(scrapeEvery, series)
		w.keep(scrapeEvery, markers(series))
	}
}

func TestARunawayWhoseTargetFlapsGainsOnlyOnce(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		runaway := samplesOf("runaway", 0, 2000)
		w.flap(runaway, 60)
		require.LessOrEqual(t, len(w.series), 400)
		w.write(runaway)
		require.Zero(t, w.write(samplesOf("service", 0, 25)))
	})
}

// Ten flaps of 30 s would hide both: a target that is away for longer than floodedFor, and a home that forgets the flaps.
func TestAFlappingRunawayStopsGainingWhateverItsPauseAndItsHome(t *testing.T) {
	for _, c := range []struct {
		pause    time.Duration
		newHomes bool
		most     int
	}{{0, true, 400}, {time.Minute, false, 400}, {3 * time.Minute, false, 600}, {12 * time.Minute, true, 600}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inWorld(t, 100, func(w *world) {
				runaway := samplesOf("runaway", 0, 2000)
				for range 10 {
					w.flap(runaway, 1)
					if c.newHomes {
						w.replaceHome()
					}
					time.Sleep(c.pause)
				}
				require.LessOrEqual(t, len(w.series), c.most)
			})
		})
	}
}

// This is why a flapping runaway cannot be held to less than four quotas: up to the last write, it could be a rollback.
func TestARollbackHasAllOfTheHeadroomAndPutsNoSeriesOut(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		bad, good := samplesOf("m", 1000, 500), samplesOf("m", 0, 200)
		require.Equal(t, 300, w.keep(time.Minute, bad))
		w.write(markers(bad))
		require.Zero(t, w.keep(time.Minute, good))
		require.Equal(t, 300, w.write(bad))
		require.Equal(t, 400, w.active())
	})
}

func TestTheRollbackOfATenantsMainMetricLosesNothing(t *testing.T) {
	for _, quotaComesLate := range []bool{false, true} {
		inWorld(t, 100, func(w *world) {
			good, bad := samplesOf("m", 0, 80), samplesOf("m", 1000, 500)
			require.Zero(t, w.keep(time.Minute, good))
			w.write(markers(good))
			if quotaComesLate {
				w.change(func() { w.quota.Series = 1000 })
				require.Zero(t, w.keep(time.Minute, bad[:400]))
				w.change(func() { w.quota.Series = 100 })
			}
			require.Positive(t, w.keep(time.Minute, bad))
			w.write(markers(bad))
			require.Zero(t, w.active())
			require.Zero(t, w.write(samplesOf("m", 2000, 80)))
		})
	}
}

func TestShortLivedSeriesAreFreeAgain15MinutesAfterARefusal(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		require.Equal(t, 1, w.write(samplesOf("m", 0, 21)))
		refusedAt := time.Now()
		w.write(markers(samplesOf("m", 0, 20)))
		for n := 10; time.Since(refusedAt) < 2*HeadroomLasts; n++ {
			isFree := time.Since(refusedAt) > HeadroomLasts
			lost := w.keep(scrapeEvery, samplesOf("m", 10*n, 10))
			require.False(t, isFree && lost > 0, "after %v", time.Since(refusedAt))
			w.write(markers(samplesOf("m", 10*n, 10)))
		}
	})
}

func TestARunawayGainsNothingByMakingItsSenderLag(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		steady, runaway := w.withRunaway()
		then := time.Now()
		w.keep(time.Minute, steady, runaway)
		w.requireCause(AtTwice, dated(then, samplesOf("runaway", 1000, 50)))
		require.Zero(t, w.write(dated(then, samplesOf("service", 0, 25))))
	})
}

func TestALateRunawayLeavesThePresentItsQuarter(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		require.Equal(t, 700, w.write(dated(time.Now().Add(-time.Minute), samplesOf("runaway", 0, 1000))))
		require.Zero(t, w.record(samplesOf("ALERTS", 0, 25)))
	})
}

func TestALimitForEachMetricHasNoHeadroom(t *testing.T) {
	for _, quota := range []int64{0, 1000} {
		inWorld(t, quota, func(w *world) {
			w.setQuota(Quota{Series: quota, SeriesPerMetric: 30})
			require.Equal(t, 70, w.write(samplesOf("a", 0, 100), samplesOf("b", 0, 30)))
			w.requireCause(MetricFull, samplesOf("b", 30, 1))
			w.requireCause(MetricFull, dated(time.Now().Add(-time.Minute), samplesOf("b", 30, 1)))
			require.Zero(t, w.write(samplesOf("b", 30, 10), markers(samplesOf("b", 0, 10))))
		})
	}
}

func TestNoKnownSeriesWaitsForACount(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		steady, runaway := w.withRunaway()
		w.change(func() { w.slow = time.Hour })
		for i := range w.gateways {
			w.restart(i)
		}
		began := time.Now()
		require.Zero(t, w.write(steady, runaway))
		require.Less(t, time.Since(began), time.Second)

		// Nor does one that shares its request with a new series.
		began = time.Now()
		var request sync.WaitGroup
		request.Go(func() { w.try(false, slices.Concat(samplesOf("runaway", 1000, 1), steady[:1])) })
		time.Sleep(time.Second)
		w.change(func() { require.False(t, w.series[steady[0].key()].writtenAt.Before(began)) })
		request.Wait()
	})
}

func TestAnOutageRefusesNothingForGood(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		require.Zero(t, w.write(samplesOf("m", 0, 19)))
		w.change(func() { w.down = true })
		time.Sleep(inFlight)
		refused, verdict := w.try(false, samplesOf("m", 19, 2))
		require.Len(t, refused, 1, "the last count admits what fits")
		require.True(t, verdict.ForNow)
	})
}

func TestAHomeThatCouldNeverCountAdmitsUpToTheBound(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.change(func() { w.down = true })
		refused, verdict := w.try(false, samplesOf("m", 0, 3))
		require.Len(t, refused, 1)
		require.True(t, verdict.ForNow)
	})
}

// The same happens to a series that has moved to another shard before it was counted.
func TestAFailedWriteCostsNoOtherSeriesItsPlace(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		failed := Claim{Quota: 1, New: true, Keys: []Key{{Lo: 7}, {Lo: 8}}, Metrics: []Metric{MetricOf("m"), MetricOf("m")}}
		require.Zero(t, w.AskHome(w.t.Context(), failed))
		require.Zero(t, w.write(samplesOf("m", 0, 2)))
	})
}

func TestSeriesThatComeBackCount(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		old := samplesOf("m", 0, 200)
		w.keep(scrapeEvery, old)
		w.keep(scrapeEvery, markers(old))
		w.keep(scrapeEvery, old)
		require.Equal(t, 50, w.write(samplesOf("m", 200, 50)))
	})
}

func TestWhatCameWhileAQuotaWasHigherCounts(t *testing.T) {
	inWorld(t, 1000, func(w *world) {
		require.Zero(t, w.write(samplesOf("m", 0, 500)))
		w.setQuota(Quota{Series: 100})
		w.requireCause(AtTwice, samplesOf("m", 500, 1))
		w.requireCause(AtCeiling, samplesOf("other", 0, 1))
		require.Zero(t, w.write(samplesOf("m", 0, 500)))
	})
}

func TestAClaimDoesNotWaitForACountPastItsDeadline(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		w.change(func() { w.slow = time.Hour })
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		require.True(t, w.gateways[0].limits.Judge(ctx, Claim{Quota: 10, New: true, Keys: []Key{{}}}, w.term).ForNow)
		require.Equal(t, time.Second, time.Since(began))
	})
}

// Each count asks every shard. A thousand such tenants, counted every 5 s, once took four cores.
func TestATenantThatIsBackWithinItsQuotaIsCountedOnceAMinute(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		old, next := samplesOf("m", 0, 100), samplesOf("m", 100, 100)
		w.keep(scrapeEvery, old)
		w.keep(scrapeEvery, next, markers(old))
		w.keep(time.Minute, next)
		w.change(func() { w.counts = 0 })
		w.keep(5*time.Minute, next)
		w.change(func() { require.LessOrEqual(t, w.counts, 5) })
	})
}

func TestARunawaysRequestsShareTheirCounts(t *testing.T) {
	for _, age := range []time.Duration{0, time.Hour} {
		inWorld(t, 10, func(w *world) {
			then := time.Now().Add(-age)
			w.write(dated(then, samplesOf("m", 0, 50)))
			w.change(func() { w.counts = 0 })
			var requests sync.WaitGroup
			for i := range 100 {
				requests.Go(func() { w.requireRefused(dated(then, samplesOf("m", 100+i, 1))) })
			}
			requests.Wait()
			w.change(func() { require.Less(t, w.counts, 15, age) })
		})
	}
}

func (w *world) requireRefused(samples []sample) {
	if lost := w.write(samples); lost != len(samples) {
		w.t.Errorf("%d of %d series got in", len(samples)-lost, len(samples))
	}
}
