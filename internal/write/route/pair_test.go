package route_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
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
	bubble.Test(t, func(t *testing.T) {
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

// values returns those of each series of m, or with batch.EveryReplica of each stream.
func (c *oneShard) values(ms ...*labels.Matcher) map[string][]float64 {
	found, err := c.Select(nil, append(ms, labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")), math.MinInt64, math.MaxInt64)
	require.NoError(c.t, err)
	all := map[string][]float64{}
	for _, s := range found {
		var got store.Samples
		require.NoError(c.t, c.Load(s, math.MinInt64, math.MaxInt64, &got))
		if len(got.V) > 0 {
			all[c.Labels(s).String()] = got.V
		}
	}
	return all
}

func TestTheReplicaLabelNamesAStreamUnlessItIsKept(t *testing.T) {
	withShard(t, func(t *testing.T, c *oneShard) {
		for range 8 {
			require.Equal(t, route.Written{Floats: 1}, c.send(route.Origin{}, "a", time.Now(), 0))
			time.Sleep(7 * time.Second)
			require.Equal(t, route.Written{Floats: 1}, c.send(route.Origin{}, "b", time.Now(), 1))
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
		require.Equal(t, map[string][]float64{
			`{__name__="m", __replica__="k8s-0/main/a"}`: {0, 0, 0},
			`{__name__="m", __replica__="k8s-0/main/b"}`: {1, 1, 1},
			`{__name__="m", __replica__="k8s-1/main/a"}`: {2, 2, 2},
		}, c.values(batch.EveryReplica()))
	})
}

func TestNoBacklogWaitsForAnother(t *testing.T) {
	withShard(t, func(t *testing.T, c *oneShard) {
		start := time.Now().Add(-time.Hour)
		for _, replica := range []int{1, 0} {
			for n := range 30 {
				began := time.Now()
				c.send(route.Origin{Pair: "p", Replica: fmt.Sprint(replica)}, "", start.Add(time.Duration(15*n+replica)*time.Second), float64(replica))
				require.Less(t, time.Since(began), 250*time.Millisecond, "on the fake clock, only the pacing of rounds takes time")
			}
			require.Equal(t, slices.Repeat([]float64{float64(replica)}, 30), c.values()[`{__name__="m"}`])
		}
	})
}
