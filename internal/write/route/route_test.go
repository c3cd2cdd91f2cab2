package route_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// ids is a body whose series are m{i="..."}.
type ids []int

func lset(id int) labels.Labels { return labels.FromStrings("__name__", "m", "i", fmt.Sprint(id)) }

func (b ids) Labels(dst []labels.Label, token uint32) ([]labels.Label, error) {
	lset(b[token]).Range(func(l labels.Label) { dst = append(dst, l) })
	return dst, nil
}

func (ids) Metadata(uint32) (batch.Metadata, error) { return batch.Metadata{}, errors.ErrUnsupported }

func span(from, n int) (list ids) {
	for i := range n {
		list = append(list, from+i)
	}
	return list
}

// write gives each series its id as its value.
func write(w *route.Writer, t int64, series ids) error {
	req, err := w.Begin(context.Background(), 1000)
	if err != nil {
		return err
	}
	return fill(w, req, t, series)
}

func fill(w *route.Writer, req *route.Request, t int64, series ids) error {
	defer req.Release()
	req.Keyer() // If the cluster has keys, the series' labels give them.
	for i, id := range series {
		req.Series(w.Hasher().Sum(fmt.Append(nil, id)), uint32(i))
		req.Float(t, float64(id))
	}
	if err := req.Resolve(series); err != nil {
		return err
	}
	written, err := req.Commit()
	if err == nil && written.Floats != len(series) {
		return fmt.Errorf("%d of %d samples written", written.Floats, len(series))
	}
	return err
}

func requireStored(t *testing.T, got map[routetest.Sample]string, at int64, series ids) {
	for _, id := range series {
		require.Equal(t, routetest.Value(float64(id)), got[routetest.Sample{Series: lset(id).String(), T: at}], "series %d at %d", id, at)
	}
}

// onBothPaths gives f a cluster whose gateways remember series, as for OTLP, and one whose primaries resolve keys.
func onBothPaths(t *testing.T, f func(*testing.T, *routetest.Cluster)) {
	t.Run("table", func(t *testing.T) { bubble.Test(t, func(t *testing.T) { f(t, routetest.New(3)) }) })
	t.Run("keys", func(t *testing.T) { bubble.Test(t, func(t *testing.T) { f(t, routetest.New(3).UseKeys()) }) })
}

// simulate runs f on both paths and a simulated clock, on which durations are exact.
func simulate(t *testing.T, f func(*testing.T, *routetest.Cluster, *route.Writer)) {
	onBothPaths(t, func(t *testing.T, c *routetest.Cluster) {
		t.Cleanup(c.Wait) // after the writer has closed: the clock stops at the end, so a call that still sleeps would never wake
		f(t, c, c.Writer(t, route.Config{}))
	})
}

// simulateTable is simulate for a test that counts on the first frame of a new series having its labels.
func simulateTable(t *testing.T, f func(*testing.T, *routetest.Cluster, *route.Writer)) {
	bubble.Test(t, func(t *testing.T) {
		c := routetest.New(3)
		t.Cleanup(c.Wait)
		f(t, c, c.Writer(t, route.Config{}))
	})
}

func took(f func()) time.Duration {
	start := time.Now()
	f()
	return time.Since(start)
}

func pause(node string) func(context.Context, string) error {
	return func(ctx context.Context, to string) error {
		if to == node {
			<-ctx.Done()
		}
		return ctx.Err()
	}
}

func latency(context.Context, string) error {
	time.Sleep(5 * time.Millisecond)
	return nil
}

func TestLabelsTravelOnlyWhenTheShardOrTheGatewayHasForgotten(t *testing.T) {
	simulateTable(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		series := span(0, 500)
		for at, step := range []struct {
			before  func()
			defines int
		}{
			{func() {}, 500},
			{func() {}, 500},
			{c.Retire, 1000},
			{func() { time.Sleep(9 * time.Minute) }, 1000},
			{func() { time.Sleep(16 * time.Minute) }, 1500},
		} {
			step.before()
			require.NoError(t, write(w, int64(at), series))
			requireStored(t, c.Samples(), int64(at), series)
			require.Equal(t, step.defines, c.Counts().Defines, "step %d", at)
		}
	})
}

func TestFrameOnPausedPrimaryIsResentWhenTheMapChanges(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.Before = pause("n1")
		time.AfterFunc(2345*time.Millisecond, func() { c.FailOver("n1", "n2") })
		require.Equal(t, 2345*time.Millisecond, took(func() { require.NoError(t, write(w, 1, span(0, 100))) }))
		requireStored(t, c.Samples(), 1, span(0, 100))
	})
}

func TestDeadShardRefusesOnlyItsOwnRequests(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.Before = pause("n1")
		var wg sync.WaitGroup
		for id := range 40 {
			wg.Go(func() {
				var err error
				wait := took(func() { err = write(w, 1, ids{id}) })
				if m := c.Map(); m.Shards[m.ShardOf(lset(id))].View.Primary != "n1" {
					assert.NoError(t, err)
					assert.Less(t, wait, time.Second)
					return
				}
				assert.Equal(t, fault.KindRefused, fault.KindOf(err))
				assert.ErrorContains(t, err, "n1, has not answered")
				assert.InDelta(t, 15, wait.Seconds(), 0.2)
			})
		}
		wg.Wait()
	})
}

func TestRejectsReachTheirRequestAfterOthersGaveUp(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		series := span(0, 50)
		require.NoError(t, write(w, 0, series))
		c.Retire()
		c.Before = pause("n1")
		time.AfterFunc(16*time.Second, func() { c.FailOver("n1", "n2") })
		tired, err := w.Begin(t.Context(), 1)
		require.NoError(t, err)

		// The first write leaves alone, and the next two share a round.
		time.Sleep(10 * time.Second)
		var wg sync.WaitGroup
		wg.Go(func() { assert.NoError(t, write(w, 1, series)) })
		synctest.Wait()
		wg.Go(func() { assert.Equal(t, fault.KindRefused, fault.KindOf(fill(w, tired, 2, series))) })
		synctest.Wait()
		require.NoError(t, write(w, 3, series))
		requireStored(t, c.Samples(), 3, series)
		wg.Wait()
	})
}

func TestSeriesLimitSparesOtherSendersKnownSeries(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.Before = latency
		require.NoError(t, write(w, 1, span(0, 100)))
		synctest.Wait() // for the second of its news frames, which reads RefuseNew
		c.RefuseNew = true
		var wg sync.WaitGroup
		for at := range int64(10) {
			wg.Go(func() { assert.ErrorContains(t, write(w, at, span(1000, 100)), "limit of 1000 series") })
			wg.Go(func() { assert.NoError(t, write(w, at, span(0, 100))) })
		}
		wg.Wait()
		require.Len(t, c.Samples(), 1000)
		err := write(w, time.Now().UnixMilli(), span(50, 100))
		require.Equal(t, fault.KindInvalid, fault.KindOf(err))
		require.ErrorContains(t, err, "samples rejected: 50;")
		require.Len(t, c.Samples(), 1050, "the noisy sender's known series are stored too")
		c.RefuseNew = false
		require.NoError(t, write(w, 11, span(1000, 100)))
	})
}

func TestSteadyArrivalsLeaveAtTheInstantsOfAShortTickByTheNodesClock(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		const ahead = time.Hour + 7*time.Millisecond
		c.Ahead = map[string]time.Duration{"n0": ahead, "n1": ahead, "n2": ahead}
		var counting atomic.Bool
		c.Before = func(ctx context.Context, node string) error {
			if counting.Load() {
				assert.Zero(t, time.Duration(time.Now().Add(ahead).UnixNano()+500)%cluster.ShortTick/time.Millisecond)
			}
			return latency(ctx, node)
		}
		rng := rand.New(rand.NewPCG(1, 1))
		var wg sync.WaitGroup
		arrive := func(d time.Duration) {
			for start := time.Now(); time.Since(start) < d; time.Sleep(time.Duration(rng.ExpFloat64() * 2.5e6)) {
				wg.Go(func() {
					assert.LessOrEqual(t, took(func() { assert.NoError(t, write(w, 1, span(0, 10))) }), cluster.ShortTick+5*time.Millisecond)
				})
			}
		}
		require.NoError(t, write(w, 1, span(0, 10)))
		arrive(5 * time.Second)
		counting.Store(true)
		before := c.Counts().Frames
		arrive(5 * time.Second)
		rounds := float64(c.Counts().Frames-before) / 2 / 5 // The metric is on two nodes.
		require.InDelta(t, float64(time.Second/cluster.ShortTick), rounds, 1, "rounds a second, at 400 requests a second")
		wg.Wait()
	})
}

// Three members' large frames hold 98,000 samples of one series, and a tick here has about 102,000.
func TestAFullTickOfSteadyArrivalsIsStillOneRound(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.Discard = true
		c.Before = latency
		arrive := func(d time.Duration, samples int) {
			steadily(d, func(int64) {
				req, err := w.Begin(t.Context(), 1000)
				require.NoError(t, err)
				defer req.Release()
				req.Series(w.Hasher().Sum(nil), 0)
				for at := range int64(samples) {
					req.Float(at, 1)
				}
				assert.NoError(t, req.Resolve(ids{0}))
				_, err = req.Commit()
				assert.NoError(t, err)
			})
		}
		arrive(3*time.Second, 1)
		before := c.Counts().Frames
		arrive(20*cluster.ShortTick, 17_000)
		require.InDelta(t, 20, c.Counts().Frames-before, 1)
	})
}

func TestSlowNodesGetFewerRoundsUntilTheyRecover(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		var commit atomic.Int64
		c.Before = func(context.Context, string) error {
			time.Sleep(time.Duration(commit.Load()))
			return nil
		}
		require.NoError(t, write(w, 1, span(0, 10)))
		roundsASecond := func(takes time.Duration) int {
			commit.Store(int64(takes))
			send := func(int64) { assert.NoError(t, write(w, 1, span(0, 10))) }
			steadily(3*time.Second, send)
			before := c.Counts().Frames
			steadily(5*time.Second, send)
			return (c.Counts().Frames - before) / 2 / 5 // The metric is on two nodes.
		}
		require.LessOrEqual(t, roundsASecond(400*time.Millisecond), 9)
		require.GreaterOrEqual(t, roundsASecond(5*time.Millisecond), 30)
	})
}

func TestSendersThatWaitForEachReplyAreNotHeldBack(t *testing.T) {
	for _, connections := range []int{1, 4, 50} {
		simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
			c.Before = latency
			var wg sync.WaitGroup
			for range connections {
				wg.Go(func() {
					for at := range int64(100) {
						assert.NoError(t, write(w, at, span(0, 3)))
					}
				})
			}
			each := took(wg.Wait) / 100
			t.Logf("%d connections: %v a request", connections, each)
			require.Less(t, each, 7*time.Millisecond)
		})
	}
}

func TestMemoryPushesBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := routetest.New(3).Writer(t, route.Config{Memory: 10_000})
		hog, err := w.Begin(t.Context(), 1<<30)
		require.NoError(t, err)
		require.Equal(t, fault.KindRefused, fault.KindOf(write(w, 1, ids{1})))
		time.AfterFunc(time.Second, hog.Release)
		require.NoError(t, write(w, 1, span(0, 1000)), "a request larger than the budget passes alone")
	})
}

func TestCloseRefusesWaitingWrites(t *testing.T) {
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		c.Before = pause("n0")
		time.AfterFunc(time.Second, func() { _ = w.Close() })
		require.ErrorContains(t, write(w, 1, span(0, 100)), "shutting down")
		require.ErrorContains(t, write(w, 1, span(0, 100)), "shutting down")
	})
}

func TestEveryAcknowledgedSampleIsStoredThroughFaults(t *testing.T) {
	seed := suite.Seed(t)
	simulate(t, func(t *testing.T, c *routetest.Cluster, w *route.Writer) {
		var draws atomic.Uint64
		draw := func(n int) int { return rand.New(rand.NewPCG(seed, draws.Add(1))).IntN(n) }
		node := func() cluster.ID { return cluster.ID(fmt.Sprint("n", draw(3))) }
		c.Before = func(context.Context, string) error {
			time.Sleep(time.Duration(draw(300)) * time.Millisecond)
			switch draw(30) {
			case 0:
				c.Retire()
			case 1:
				c.FailOver(node(), node())
			case 2, 3, 4:
				return errors.New("connection lost")
			}
			return nil
		}
		var wg sync.WaitGroup
		for sender := range 20 {
			wg.Go(func() {
				for at := range int64(40) {
					series := span(sender*10+draw(20), 30)
					for err := write(w, at, series); err != nil; err = write(w, at, series) {
						if !assert.Equal(t, fault.KindRefused, fault.KindOf(err), err) {
							return
						}
					}
					if at%8 == 0 {
						requireStored(t, c.Samples(), at, series)
					}
				}
			})
		}
		wg.Wait()
	})
}
