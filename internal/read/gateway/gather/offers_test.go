package gather_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

// offering is a fleet whose nodes offer their replies one after another.
type offering struct {
	*fleet
	sizes          []int // in the order of the calls
	calls, fetched atomic.Int32
}

func (o *offering) Start(addr string, m rpc.Method, frame []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	n := int(o.calls.Add(1))
	timer := time.AfterFunc(time.Duration(n)*time.Millisecond, func() {
		offered(rpc.Offer{Size: o.sizes[n-1], Fetch: func(sched.Rank) {
			o.fetched.Add(1)
			o.fleet.Start(addr, m, frame, nil, done)
		}})
	})
	return func() { timer.Stop() }
}

func TestRepliesThatCannotFitAreNeverFetched(t *testing.T) {
	const mb, capacity = 1 << 20, 100 << 20
	for name, c := range map[string]struct {
		sizes []int
		fits  bool
	}{
		"small":               {[]int{mb, mb, mb}, true},
		"only the first huge": {[]int{90 * mb, mb, mb}, true},
		"too large together":  {[]int{40 * mb, 40 * mb, 40 * mb}, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, f *fleet) {
				pool, charged, g := &offering{fleet: f, sizes: c.sizes}, 0, leaf.Instant(1000)
				q := gather.Query{Reads: []gather.Read{{Leaf: sumOf("a"), Grid: g, Cover: g}}, Capacity: capacity, Charge: func(bytes int) error {
					charged += bytes
					if charged > capacity {
						return fault.Limit("too large")
					}
					return nil
				}}
				answers, _, err := gather.New(gather.Config{Source: f, Pool: pool}).Leaves(t.Context(), f.Map(), f.p, q)
				require.Less(t, charged, mb, "a reservation was kept")
				require.GreaterOrEqual(t, charged, 0)
				if c.fits {
					require.NoError(t, err)
					require.EqualValues(t, whole, answers[0].Result.Matrix[0].Floats[0].F)
				} else {
					require.Equal(t, fault.KindLimit, fault.KindOf(err))
					require.Zero(t, pool.fetched.Load())
				}
			})
		})
	}
}

// fullLink is a fleet whose replies are offered at once, and take 20 s to arrive.
type fullLink struct {
	*fleet
	calls atomic.Int32
}

func (l *fullLink) Start(addr string, m rpc.Method, frame []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	arrive := func() { l.fleet.Start(addr, m, frame, nil, done) }
	l.calls.Add(1)
	offered(rpc.Offer{Size: 1 << 20, Fetch: func(sched.Rank) { time.AfterFunc(20*time.Second, arrive) }})
	return func() {}
}

func TestAReplyThatWaitsForTheLinkIsNotAskedForAgain(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		pool := &fullLink{fleet: f}
		f.Gatherer = gather.New(gather.Config{Source: f, Pool: pool})
		o := f.mustRead(t, "a")
		require.NotNil(t, o.answers[0].Summary, "its summary was given up")
		require.Equal(t, 20*time.Second, o.took.Round(time.Second))
		require.LessOrEqual(t, pool.calls.Load(), int32(3))
		require.Zero(t, f.LinkDelay(sched.Established, 1<<30))
	})
}

func TestListsAndSamplesThatCannotFitAreNeverFetched(t *testing.T) {
	const capacity = 100 << 20
	for name, read := range map[string]func(*gather.Gatherer, []cluster.ShardID, func(int) error) error{
		"samples": func(g *gather.Gatherer, shards []cluster.ShardID, charge func(int) error) error {
			_, err := g.Samples(context.Background(), shardapi.SamplesRequest{Shards: shards}, charge)
			return err
		},
		"look-up": func(g *gather.Gatherer, shards []cluster.ShardID, charge func(int) error) error {
			_, err := g.Lookup(context.Background(), shardapi.LookupRequest{Kind: shardapi.LookupSeries, Shards: shards}, charge)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, f *fleet) {
				pool, charged := &offering{fleet: f, sizes: []int{capacity * 0.6, capacity * 0.6, capacity * 0.6}}, 0 // None fits once it is decoded.
				err := read(gather.New(gather.Config{Source: f, Pool: pool}), f.Map().ShardsFor(nil), func(bytes int) error {
					charged += bytes
					if charged > capacity {
						return fault.Limit("too large")
					}
					return nil
				})
				require.Zero(t, pool.fetched.Load())
				require.Equal(t, fault.KindLimit, fault.KindOf(err), err)
				require.Zero(t, charged)
			})
		})
	}
}

// belated is a fleet whose nodes offer huge lists after they have been hedged. The hedges never end.
type belated struct {
	*fleet
	calls, fetched atomic.Int32
}

func (b *belated) Start(addr string, m rpc.Method, frame []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	if m != shardapi.LookupMethod {
		return b.fleet.Start(addr, m, frame, offered, done)
	}
	if b.calls.Add(1) > 3 {
		return func() {}
	}
	timer := time.AfterFunc(5*time.Second, func() { offered(rpc.Offer{Size: 1 << 30, Fetch: func(sched.Rank) { b.fetched.Add(1) }}) })
	return func() { timer.Stop() }
}

func TestAReplyThatHasBeenHedgedIsChargedBeforeItIsFetched(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		pool, req := &belated{fleet: f}, shardapi.LookupRequest{Kind: shardapi.LookupSeries, Shards: f.Map().ShardsFor(nil)}
		_, err := gather.New(gather.Config{Source: f, Pool: pool}).Lookup(ctx, req, func(int) error { return fault.Limit("too large") })
		require.Greater(t, pool.calls.Load(), int32(3), "none was hedged")
		require.Zero(t, pool.fetched.Load())
		require.Equal(t, fault.KindLimit, fault.KindOf(err), err)
	})
}
