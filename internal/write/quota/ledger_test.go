package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
)

func TestWhatGrowsIsHeldBackAndTheRestGetsIn(t *testing.T) {
	for name, noisy := range map[string]source{
		"a label":     of("noisy", "x"),
		"metric name": func(i int) labels.Labels { return of("noisy", fmt.Sprint("x", i))(0) },
		"job":         func(i int) labels.Labels { return of(fmt.Sprint("noisy", i), "x")(0) },
	} {
		withNode(t, func(t *testing.T, n *node) {
			n.scrape(of("quiet", "up"), 0, 400)
			refused := 0
			for size := 50; size <= 5000; size += 50 {
				n.scrape(of("quiet", "up"), 0, 400)
				refused = n.scrape(noisy, 0, size)
			}
			require.InDelta(t, limit, n.live(), limit/16, name)
			require.Equal(t, refused, n.scrape(noisy, 0, 5000), "%s: being held back does not make it steady", name)
			require.Zero(t, n.scrape(of("quiet", "up"), 0, 800), name)
			require.Zero(t, n.scrape(of("newcomer", "y"), 0, 100), name)
		})
	}
}

func TestManyThatGrowLeaveRoomForOneThatDoesNot(t *testing.T) {
	for _, ends := range []bool{false, true} {
		withNode(t, func(t *testing.T, n *node) {
			for size := 0; size < 1000; size += 20 {
				for i := range 8 {
					noisy := of(fmt.Sprint("noisy", i), fmt.Sprint("x", i))
					n.scrape(noisy, size, size+20)
					if ends {
						n.end(noisy, size, size+20)
					}
				}
			}
			require.Less(t, n.live(), 3*limit)
			require.Zero(t, n.scrape(of("newcomer", "y"), 0, 10))
		})
	}
}

func TestANoisyJobsOtherMetricsGetIn(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		require.Equal(t, 5000-limit, n.scrape(of("noisy", "x"), 0, 5000))
		require.Zero(t, n.scrape(of("noisy", "up"), 0, 50))
	})
}

func TestARolloutThatFitsLosesNothing(t *testing.T) {
	const size = limit * 9 / 10
	job := of("api", "x")
	t.Run("new series first", func(t *testing.T) {
		withNode(t, func(t *testing.T, n *node) {
			n.scrape(job, 0, size)
			n.scrape(job, 0, size)
			for upTo := size; upTo <= 2*size; upTo += size / 10 {
				require.Zero(t, n.scrape(job, 0, upTo))
			}
			require.Positive(t, n.scrape(job, 0, 3*size), "no rollout needs more than twice the series")
		})
	})
	t.Run("stale markers first", func(t *testing.T) {
		withNode(t, func(t *testing.T, n *node) {
			n.scrape(job, 0, size)
			n.end(job, 0, size)
			require.Zero(t, n.scrape(of("api", "renamed"), 0, size))
		})
	})
	t.Run("old series fall silent", func(t *testing.T) {
		withNode(t, func(t *testing.T, n *node) {
			n.scrape(job, 0, size)
			n.scrape(job, 0, size)
			n.pass(5 * time.Minute)
			require.Zero(t, n.scrape(of("api", "renamed"), 0, size))
		})
	})
}

func TestSeriesThatHaveEndedCannotFillTheMemory(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		noisy := of("noisy", "x")
		for i := 0; i < 20*limit; i += 100 {
			n.scrape(noisy, i, i+100)
			n.end(noisy, i, i+100)
		}
		require.Equal(t, 2*limit, n.live())
		require.Zero(t, n.scrape(of("quiet", "up"), 0, 100))
	})
}

// A job that passed for steady would give back what it had taken of the reserve, and the next job would take that.
func TestShortJobsThatHoldStillCannotFillTheMemory(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		for run := range 4 * limit / 40 {
			job := of(fmt.Sprint("ci", run), "work")
			for range 3 {
				n.scrape(job, 0, 40)
			}
			n.end(job, 0, 40)
		}
		require.LessOrEqual(t, n.live(), 2*limit+limit/4)
	})
}

func TestTheReserveIsBounded(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		n.scrape(func(i int) labels.Labels { return of(fmt.Sprint(i), fmt.Sprint("x", i))(0) }, 0, 5000)
		require.Equal(t, limit+limit/4, n.live())
	})
}

func TestALoadOfHistoryLeavesRoomForLiveSeries(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		n.scrape(of("api", "x"), 0, limit/2)
		require.Equal(t, limit, n.load(of("old", "x"), 0))
		require.Zero(t, n.scrape(of("api", "x"), 0, limit))
	})
}

func TestSeriesThatComeBackBeyondTheLimitLeaveRoomForOthers(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		noisy := of("noisy", "x")
		n.scrape(noisy, 0, limit)
		n.end(noisy, 0, limit)
		n.scrape(noisy, limit, limit+limit*3/4)
		require.Zero(t, n.scrape(noisy, 0, limit), "they are known")
		require.Equal(t, 10, n.scrape(noisy, 5*limit, 5*limit+10))
		require.Zero(t, n.scrape(of("newcomer", "y"), 0, 50))
	})
}

func TestJobsThatComeBackBeyondTheLimitLeaveRoomForOthers(t *testing.T) {
	for _, jobs := range []int{1, 2, 3} {
		withNode(t, func(t *testing.T, n *node) {
			noisy := func(i int) labels.Labels { return of(fmt.Sprint("noisy", i%jobs), fmt.Sprint("x", i%7))(i) }
			n.scrape(noisy, 0, limit)
			n.end(noisy, 0, limit)
			n.scrape(noisy, limit, limit+limit*3/4)
			require.Zero(t, n.scrape(noisy, 0, limit), "they are known")
			require.Zero(t, n.scrape(of("newcomer", "y"), 0, 10), "%d jobs", jobs)
		})
	}
}

func TestATenantThatGrowsInManyJobsLeavesRoomForOthers(t *testing.T) {
	for _, prefixes := range [][2]string{{"__tenant__/a/", "__tenant__/b/"}, {"", "__tenant__/b/"}, {"__tenant__/a/", ""}} {
		withNode(t, func(t *testing.T, n *node) {
			quiet := of("j0", prefixes[1]+"x0")
			n.scrape(quiet, 0, 1)
			for size := 10; size <= 300; size += 10 {
				for i := range 20 {
					n.scrape(of(fmt.Sprint("j", i), fmt.Sprint(prefixes[0], "x", i)), 0, size)
				}
			}
			require.LessOrEqual(t, n.live(), limit+limit/8+1)
			require.Zero(t, n.scrape(quiet, 0, limit/16), prefixes)
		})
	}
}

// Series once stopped counting after three intervals. So a stall made room for as many again, and then all came back.
func TestAStallMakesNoRoom(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		fleet := func(i int) labels.Labels { return of("fleet", fmt.Sprint("m", i/100))(i) }
		for range 3 {
			n.scrape(fleet, 0, 3*limit)
		}
		before := n.live()
		n.pass(4 * time.Minute)
		require.Equal(t, limit, n.scrape(fleet, 2*limit, 3*limit))
		require.Equal(t, before, n.live())
		require.Equal(t, before, n.counted())
	})
}

func TestARunawayThatFillsTheMemoryWithEndedSeriesStopsNoRollout(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		web, noisy := of("web", "x"), of("noisy", "y")
		for range 3 {
			n.scrape(web, 0, limit/2)
		}
		for i := 0; i < 3*limit; i += 100 {
			n.scrape(noisy, i, i+100)
			n.end(noisy, i, i+100)
		}
		require.Equal(t, 2*limit, n.live())
		require.Zero(t, n.scrape(web, 0, limit))
	})
}

func TestSeriesThatAreAdmittedCountUntilTheyAreAppliedOrDropped(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		flood := request{src: of("noisy", "x"), to: limit, times: ago(0)}
		_, refused, reserved := n.vet(flood)
		require.Empty(t, refused)
		_, refused, _ = n.vet(request{src: flood.src, from: limit, to: limit + 10, times: ago(0)})
		require.Equal(t, 10, refused[batch.SeriesLimit])
		n.ledger.Release(reserved, time.Now())
		require.Zero(t, n.ledger.Total())
		require.Empty(t, n.ledger.groups)
		require.Empty(t, n.write(flood))
		require.Equal(t, limit, n.counted())
	})
}

func TestJobsThatOtherPrimariesAdmitUseUpTheReserve(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		n.scrape(of("base", "x"), 0, limit*85/100)
		for job := range 3 {
			n.scrape(of("base", "x"), 0, limit*85/100)
			src := func(i int) labels.Labels { return of(fmt.Sprint("r", job), fmt.Sprint("r", job, "_", i%4))(i) }
			n.force(request{src: src, to: limit * 14 / 100, times: ago(0)})
		}
		require.Greater(t, n.counted(), limit+limit/reservePart)
		require.Equal(t, 100, n.scrape(of("newcomer", "y"), 0, 100))
	})
}

func TestOneRunawayThatOtherPrimariesAdmitLeavesRoomForOthers(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		n.force(request{src: func(i int) labels.Labels { return of("noisy", fmt.Sprint("x", i%50))(i) }, to: limit * 3 / 2, times: ago(0)})
		require.Zero(t, n.scrape(of("newcomer", "y"), 0, limit/16))
	})
}

// This counts work, not time. At the limit, a count of all series once held up every write.
func TestAWriteVisitsOnlyItsOwnGroupsHoweverManyTheNodeHas(t *testing.T) {
	const asked = 100
	for _, groups := range []int{1000, 100_000} {
		l, now := New(int64(groups)), time.Now()
		ask := func(i int) Ask {
			return Ask{Group: store.GroupOf(of(fmt.Sprint(i), "x")(0)), Weight: 1, Span: batch.Span{Oldest: now.UnixMilli(), Newest: now.UnixMilli()}}
		}
		refusals := 0
		for first := 0; first < 2*groups; first += asked { // through every threshold, and beyond the limit
			var asks []Ask
			for i := range asked {
				asks = append(asks, ask(first+i))
			}
			now = now.Add(time.Second)
			before := l.visits
			causes, reserved := l.Admit(asks, now)
			l.Release(reserved, now)
			l.Count(reserved, now)
			require.LessOrEqual(t, l.visits-before, int64(3*asked))
			refusals += len(causes) - len(reserved)
		}
		require.Greater(t, refusals, groups*7/8)
		require.Len(t, l.refusals, 1, "only the metric is noted, and none of its jobs")
	}
}

func BenchmarkAdmitAtTheLimit(b *testing.B) {
	const groups, size = 500_000, 100
	l, now := New(groups*size), time.Now()
	idOf := func(i uint64) store.Group { return store.Group{Job: 2*(i%1000) + 1, Metric: 2*(i/5) + 1} }
	for i := range uint64(groups) {
		l.Inherit([]store.Change{{Group: idOf(i), Count: store.Count{Resident: size, Counted: size}}}, now)
	}
	asks, next := make([]Ask, 2000), uint64(0)
	for b.Loop() {
		for i := range asks {
			next += 7919
			asks[i] = Ask{Group: idOf(next % groups), Weight: 1, Span: batch.Span{Oldest: now.UnixMilli(), Newest: now.UnixMilli()}}
		}
		_, reserved := l.Admit(asks, now)
		l.Release(reserved, now)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(asks)), "ns/series")
}
