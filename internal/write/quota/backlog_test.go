package quota

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
)

func TestSeriesOfASenderThatIsBehindCountUntilTheyStopComing(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		write := func(metric string, series int, behind time.Duration) {
			n.write(request{src: of("app", metric), to: series, times: ago(behind+time.Minute, behind)})
		}
		write("timely", 1, 0)
		write("behind", 10, 20*time.Minute)
		write("history", 1000, 4*time.Hour)
		require.Equal(t, 11, n.counted())
		n.pass(4 * time.Minute)
		write("behind", 10, 20*time.Minute)
		n.pass(4 * time.Minute)
		require.Equal(t, 10, n.counted())
		n.pass(2 * time.Minute)
		require.Zero(t, n.counted())

		write("timely", 1, 0)
		write("behind", 10, 20*time.Minute)
		n.sh.ForgetArrivals()
		require.Equal(t, 1, n.counted(), "a log that is read again brings no news")
	})
}

func TestARunawayDoesNotHideBehindASenderThatIsLessLate(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		series := of("app", "m")
		n.culls = true
		for size := 100; size <= 3*limit; size += 100 {
			n.pass(10 * time.Second)
			onTime := n.write(request{src: series, from: -size, to: 1 - size, times: ago(0)})
			require.Zero(t, onTime[batch.Crowded], "a sender that is on time never waits for it")
			n.write(request{src: series, to: 1, times: ago(time.Hour)})
			require.Zero(t, n.write(request{src: series, from: 1, to: size + 1, times: ago(70 * time.Minute)})[batch.Crowded])
		}
		n.pass(time.Second)
		require.Less(t, n.live(), limit+limit/8)
		require.Greater(t, n.counted(), limit-limit/8)
	})
}

// replay sends an hour's backlog of runs, and goes on until it is on time. Each has some series, with samples 10 s apart. It
// sends again what gets Crowded, and returns how many series were refused, and how far it fell behind.
func (n *node) replay(t *testing.T, perRun int, jobOf func(run int) string, marked bool) (refused int, furthest time.Duration) {
	n.culls = true
	reviewedAt := time.Now()
	for run, at := 0, time.Now().Add(-time.Hour); at.Before(time.Now()); run, at = run+1, at.Add(10*time.Second) {
		require.Less(t, run, 3000, "the sender never catches up")
		r := request{src: of(jobOf(run), "work"), from: run * perRun, to: (run + 1) * perRun, times: []time.Time{at.Add(-10 * time.Second), at}, marked: marked}
		causes := n.write(r)
		for ; causes[batch.Crowded] > 0; causes = n.write(r) {
			n.pass(store.PackedEvery)
		}
		refused += causes[batch.SeriesLimit]
		time.Sleep(100 * time.Millisecond)
		if time.Since(reviewedAt) >= store.PackedEvery {
			reviewedAt = time.Now()
			n.pass(0)
		}
		furthest = max(furthest, time.Since(at))
		require.LessOrEqual(t, n.live(), 2*limit+limit/4)
	}
	return refused, furthest
}

func TestABacklogOfShortLivedSeriesWaitsForRoom(t *testing.T) {
	oneJob, ownJobs := func(int) string { return "ci" }, func(run int) string { return fmt.Sprint("ci", run) }
	for name, c := range map[string]struct {
		perRun       int
		jobOf        func(int) string
		marked, fits bool
	}{
		"with stale markers":              {100, oneJob, true, true},
		"that fall silent":                {20, oneJob, false, true},
		"each of a job of its own":        {20, ownJobs, false, true},
		"too many, had they been on time": {500, oneJob, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withNode(t, func(t *testing.T, n *node) {
				refused, furthest := n.replay(t, c.perRun, c.jobOf, c.marked)
				require.Equal(t, c.fits, refused == 0, "%d series were refused", refused)
				require.Less(t, furthest, time.Hour+time.Minute)
			})
		})
	}
}

// The backlog has no stale markers, so its series count for five minutes after they have come. On time, all would have fitted.
func TestABacklogThatHasJustFilledTheNodeCostsThePresentNothing(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		const perRun = 20
		work, next := of("ci", "work"), 0
		run := func(age time.Duration) map[batch.Cause]int {
			next += perRun
			return n.write(request{src: work, from: next - perRun, to: next, times: ago(age+10*time.Second, age)})
		}
		for age := limit / perRun * 10 * time.Second; age > 0; age -= 10 * time.Second {
			require.Empty(t, run(age))
		}
		require.Equal(t, limit, n.counted())
		require.Zero(t, n.scrape(of("service", "x"), 0, limit/4), "another job")
		for range 36 {
			n.pass(10 * time.Second)
			require.Empty(t, run(0))
		}
	})
}

func TestASenderThatStaysBehindGivesARunawayNoMoreThanItsOwnSize(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		for range 10 {
			n.pass(10 * time.Second)
			n.write(request{src: of("app", "slow"), to: limit / 4, times: ago(10 * time.Minute)})
			n.scrape(of("app", "runaway"), 0, 3*limit)
		}
		require.Equal(t, limit+limit/4, n.live())
	})
}

func TestABacklogStillWaitsAfterARestart(t *testing.T) {
	const series = 2*limit + limit/4
	withNode(t, func(t *testing.T, n *node) {
		work, began := of("ci", "work"), time.Now().Add(-time.Hour)
		n.sh.Write(func(b *batch.Builder) {
			for i := range int64(series) {
				ref := b.Define(work(int(i)))
				b.Float(ref, began.UnixMilli()+100*i, 1)
				b.Float(ref, began.UnixMilli()+100*i+2000, math.Float64frombits(value.StaleNaN))
			}
		})
		n.sh.ForgetArrivals()
		n.start(New(limit))
		next := request{src: work, from: series, to: series + limit/4, times: []time.Time{began.Add(series * 100 * time.Millisecond)}}
		causes := n.write(next)
		require.Positive(t, causes[batch.Crowded])
		require.Zero(t, causes[batch.SeriesLimit])
		n.pass(time.Hour)
		n.pass(time.Second)
		next.from += limit
		next.to += limit
		causes = n.write(next)
		require.Zero(t, causes[batch.Crowded], "waiting has not helped")
		require.Positive(t, causes[batch.SeriesLimit])
	})
}

// Several primaries let history in at once, so a node can have more than each allows.
func TestASenderWaitsForALoadThatHasOvershot(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		api := of("api", "x")
		n.force(request{src: api, to: 3 * limit, times: ago(time.Hour), loaded: true})
		require.Equal(t, map[batch.Cause]int{batch.Crowded: 1}, n.write(request{src: api, from: -1, times: ago(0)}))
		require.Zero(t, n.scrape(of("other", "y"), 0, 10))
	})
}

func TestARunawayWaitsForNoOtherJobThatStaysBehind(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		slow, runaway := of("cloud", "a"), of("bad", "b")
		for range 10 {
			n.pass(10 * time.Second)
			n.write(request{src: slow, to: limit / 4, times: ago(10 * time.Minute)})
			causes := n.write(request{src: runaway, to: 2 * limit, times: ago(3 * time.Minute)})
			require.Zero(t, causes[batch.Crowded])
			require.Positive(t, causes[batch.SeriesLimit])
		}
	})
}

// Runs of 10 s take three quarters of the limit in five minutes. An hour of them comes before the first review.
func TestABacklogThatFillsTheNodeBetweenTwoReviewsWaits(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		const perRun = limit * 3 / 4 / 30
		n.culls = true
		waits := 0
		for run, at := 0, time.Now().Add(-time.Hour); run < 200; run, at = run+1, at.Add(10*time.Second) {
			r := request{src: of("ci", "work"), from: run * perRun, to: (run + 1) * perRun, times: []time.Time{at}}
			for causes := n.write(r); len(causes) > 0; causes = n.write(r) {
				require.Zero(t, causes[batch.SeriesLimit], "run %d", run)
				waits++
				require.Less(t, waits, 1000, "the backlog never goes on")
				n.pass(store.PackedEvery)
			}
		}
		require.Positive(t, waits)
	})
}

// A backlog that has waited has held still, so it may double as a steady metric may. It then meets the ceiling far over the limit.
func TestABacklogWaitsAtTheCeiling(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		const perRun = limit / 2 / 30
		n.ledger.SetRoom(Room{Counted: limit, Resident: limit * 3 / 2, Most: limit * 3 / 2})
		work, at := of("ci", "work"), time.Now().Add(-2*time.Hour)
		run := 0
		send := func() map[batch.Cause]int {
			times := []time.Time{at.Add(time.Duration(run) * 10 * time.Second)}
			return n.write(request{src: work, from: run * perRun, to: (run + 1) * perRun, times: append(times, times[0].Add(time.Second))})
		}
		for ; (run+1)*perRun < limit*7/8; run++ {
			require.Empty(t, send())
		}
		n.pass(5 * time.Second)
		n.pass(5 * time.Second)
		causes := send()
		for ; len(causes) == 0; causes = send() {
			run++
		}
		require.Greater(t, n.counted(), limit+limit/reservePart)
		require.Zero(t, causes[batch.SeriesLimit])
		onTime := n.write(request{src: of("ci", "work"), from: -1, times: ago(0)})
		require.Zero(t, onTime[batch.SeriesLimit], "series that are behind cost the present none")
	})
}
