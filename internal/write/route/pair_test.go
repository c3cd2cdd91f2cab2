package route_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/batch"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// oneShard applies every entry to the same real shard.
type oneShard struct {
	*storetest.Shard
	t  *testing.T
	mu sync.Mutex
	w  *route.Writer
}

func (c *oneShard) Start(_ string, _ rpc.Method, req []byte, _ func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var frame batch.Frame
	var reply batch.Reply
	err := frame.Decode(req)
	for _, e := range frame {
		reply = append(reply, batch.Outcome{Status: batch.Committed, Result: c.Entry(e.Data)})
	}
	done(reply.Append(nil), err)
	return func() {}
}

func withShard(t *testing.T, test func(*testing.T, *oneShard)) {
	sh := storetest.New(t)
	synctest.Test(t, func(t *testing.T) {
		c := &oneShard{Shard: sh, t: t}
		c.w = route.New(route.Config{Source: routetest.New(1), Pool: c})
		defer c.w.Close()
		test(t, c)
	})
}

// labelled is a body of one series, which has __replica__ unless the text is empty.
type labelled string

func (b labelled) Labels(dst []labels.Label, _ uint32) ([]labels.Label, error) {
	return append(dst, labels.Label{Name: "__name__", Value: "m"}, labels.Label{Name: "__replica__", Value: string(b)}), nil
}

func (labelled) Metadata(uint32) (batch.Metadata, error) { return batch.Metadata{}, nil }

func (c *oneShard) send(from route.Origin, body labelled, at time.Time, v float64) route.Written {
	req, _ := c.w.Begin(context.Background(), 1000)
	defer req.Release()
	req.From(from)
	req.Series(c.w.Hasher().Sum([]byte(body)), 0)
	req.Float(at.UnixMilli(), v)
	assert.NoError(c.t, req.Resolve(body))
	written, err := req.Commit()
	assert.NoError(c.t, err)
	return written
}

func (c *oneShard) values() map[string][]float64 {
	found, err := c.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}, math.MinInt64, math.MaxInt64)
	require.NoError(c.t, err)
	all := map[string][]float64{}
	for _, s := range found {
		var got store.Samples
		require.NoError(c.t, c.Load(s, math.MinInt64, math.MaxInt64, &got))
		all[c.Labels(s).String()] = got.V
	}
	return all
}

func TestTheReplicaLabelNamesTheSenderAndIsNotStored(t *testing.T) {
	withShard(t, func(t *testing.T, c *oneShard) {
		for n := range 8 {
			tentative := 0
			if n < 5 { // until each replica has been known for a minute
				tentative = 1
			}
			require.Equal(t, route.Written{Floats: 1, Standby: tentative}, c.send(route.Origin{}, "a", time.Now(), 0), n)
			time.Sleep(7 * time.Second)
			require.Equal(t, route.Written{Floats: 1, Standby: 1}, c.send(route.Origin{}, "b", time.Now(), 1))
			require.Equal(t, route.Written{Floats: 1}, c.send(route.Origin{KeepLabel: true}, "b", time.Now(), 2))
			time.Sleep(8 * time.Second)
		}
		require.Equal(t, map[string][]float64{`{__name__="m"}`: make([]float64, 8), `{__name__="m", __replica__="b"}`: slices.Repeat([]float64{2}, 8)}, c.values())
	})
}

func TestTheLabelAndTheURLNameAReplicaTogether(t *testing.T) {
	withShard(t, func(t *testing.T, c *oneShard) {
		for range 3 {
			c.send(route.Origin{Pair: "main", Replica: "a"}, "k8s-0", time.Now(), 0)
			time.Sleep(5 * time.Second)
			c.send(route.Origin{Pair: "main", Replica: "b"}, "k8s-0", time.Now(), 1)
			c.send(route.Origin{Pair: "main", Replica: "a"}, "k8s-1", time.Now(), 2)
			time.Sleep(10 * time.Second)
		}
		require.Equal(t, map[string][]float64{`{__name__="m"}`: {0, 0, 0}}, c.values())
	})
}

// Whichever comes first and however far it is ahead, and though the other takes longer than any one wait.
func TestTheFirstToScrapeWritesASeriesThatBeginsWithBacklogs(t *testing.T) {
	for _, later := range []func(n int) int{func(n int) int { return n }, func(n int) int { return 29 - n }} {
		withShard(t, func(t *testing.T, c *oneShard) {
			start := time.Now().Add(-time.Hour)
			send := func(replica, n int) {
				c.send(route.Origin{Pair: "p", Replica: fmt.Sprint(replica)}, "", start.Add(time.Duration(15*n+replica)*time.Second), float64(replica))
			}
			var senders sync.WaitGroup
			senders.Go(func() {
				for n := range 30 {
					send(1, later(n))
				}
			})
			for n := range 30 {
				time.Sleep(3 * time.Second)
				send(0, n)
			}
			senders.Wait()
			require.Equal(t, make([]float64, 30), c.values()[`{__name__="m"}`])
		})
	}
}

func TestAStandbyWithSlowTargetsDoesNotWaitForAWriterThatHasStopped(t *testing.T) {
	withShard(t, func(t *testing.T, c *oneShard) {
		for n := range 6 {
			began := time.Now()
			if n < 3 {
				c.send(route.Origin{}, "a", began.Add(-16*time.Second), 0)
			}
			c.send(route.Origin{}, "b", began.Add(-10*time.Second), 1)
			require.Less(t, time.Since(began), time.Second, "its other series would be held up")
			time.Sleep(15 * time.Second)
			c.Entry((&batch.Upkeep{Floor: math.MinInt64, Releases: c.Overdue(15 * time.Second)}).Append(nil))
		}
		require.Equal(t, []float64{0, 0, 0, 1, 1, 1}, c.values()[`{__name__="m"}`])
	})
}

func TestTheWriterStaysWhenBothSendTheirBacklogs(t *testing.T) {
	withShard(t, func(t *testing.T, c *oneShard) {
		start := time.Now().Add(-time.Hour)
		send := func(replica, n int) {
			c.send(route.Origin{Pair: "p", Replica: fmt.Sprint(replica)}, "", start.Add(time.Duration(15*n+replica)*time.Second), float64(replica))
		}
		send(0, 0)
		var senders sync.WaitGroup
		for replica, pause := range []time.Duration{4 * time.Second, 0} { // the writer is the slower
			senders.Go(func() {
				for n := 1; n < 30; n++ {
					time.Sleep(pause)
					send(replica, n)
				}
			})
		}
		senders.Wait()
		require.Equal(t, make([]float64, 30), c.values()[`{__name__="m"}`])

		began := time.Now()
		for n := 30; n < 60; n++ {
			send(1, n)
		}
		require.Equal(t, slices.Concat(make([]float64, 30), slices.Repeat([]float64{1}, 30)), c.values()[`{__name__="m"}`])
		require.Less(t, time.Since(began), 7*time.Second, "a backlog waits once for a writer that is gone")
	})
}

// One queue of the standby is far ahead, while another keeps finding that the writer's backlog has moved.
func TestAStandbysRequestWaitsSixSecondsAtMostAndTheWriterStays(t *testing.T) {
	withShard(t, func(t *testing.T, c *oneShard) {
		start := time.Now().Add(-time.Hour)
		send := func(replica int, series labelled, n int) {
			from := route.Origin{Pair: "p", Replica: fmt.Sprint(replica), KeepLabel: true}
			c.send(from, series, start.Add(time.Duration(15*n+replica)*time.Second), float64(replica))
		}
		for n := range 2 {
			send(0, "moves", n)
			send(0, "waits", n)
		}
		var senders sync.WaitGroup
		senders.Go(func() {
			for n := 2; n < 30; n++ {
				time.Sleep(2 * time.Second)
				send(0, "moves", n)
			}
		})
		senders.Go(func() {
			for n := range 29 {
				send(1, "moves", n)
			}
		})
		time.Sleep(10 * time.Second)
		for n := 20; n < 23; n++ {
			began := time.Now()
			send(1, "waits", n)
			assert.Less(t, time.Since(began), 7*time.Second, "with its own rounds")
		}
		senders.Wait()
		for n := 2; n < 22; n++ {
			send(0, "waits", n)
		}
		require.Equal(t, make([]float64, 22), c.values()[`{__name__="m", __replica__="waits"}`])
		c.RetireAll()
		require.Equal(t, append(make([]float64, 22), 1), c.values()[`{__name__="m", __replica__="waits"}`], "what got 202 was held")
	})
}

func TestKnownAStandbyWaitsForAsLongAsTheWritersBacklogMoves(t *testing.T) {
	withShard(t, func(t *testing.T, c *oneShard) {
		start := time.Now().Add(-time.Hour)
		send := func(replica, n int) {
			c.send(route.Origin{Pair: "p", Replica: fmt.Sprint(replica)}, "", start.Add(time.Duration(15*n+replica)*time.Second), float64(replica))
		}
		send(0, 0)
		send(0, 1)
		var writer sync.WaitGroup
		writer.Go(func() {
			for n := 2; n < 30; n++ {
				time.Sleep(2 * time.Second)
				send(0, n)
			}
		})
		began := time.Now()
		for n := 20; n < 30; n++ {
			send(1, n)
		}
		var err error
		if waited := time.Since(began); waited > 7*time.Second {
			err = fmt.Errorf("the standby waited for %v", waited)
		}
		writer.Wait()
		knownbug.Open(t, "pair-differs-from-0.2.0", err)
	})
}
