package exchange

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/rpc"
)

var hour = leaf.Grid{Step: 15_000, N: 241}

// slowPool answers every call with nothing, after a delay.
type slowPool struct{ delay atomic.Int64 }

func (p *slowPool) Call(ctx context.Context, _ string, _ rpc.Method, _ []byte) ([]byte, error) {
	select {
	case <-time.After(time.Duration(p.delay.Load())):
		return nil, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *slowPool) Start(_ string, _ rpc.Method, _ []byte, _ func(rpc.Offer), done func([]byte, error)) func() {
	t := time.AfterFunc(time.Duration(p.delay.Load()), func() { done(nil, nil) })
	return func() { t.Stop() }
}

func newExchange(self cluster.ID, pool Caller) *Exchange {
	return New(Config{Self: self, Pool: pool, Results: cache.NewResults(1 << 20), Now: time.Now})
}

func gateways(n int) *cluster.Map {
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{"n": {ID: "n", Role: cluster.Node, Address: "n"}}}
	for i := range n {
		id := cluster.ID(fmt.Sprint("gateway-", i))
		m.Members[id] = cluster.Member{ID: id, Role: cluster.Gateway, Address: string(id), State: cluster.Up}
	}
	return m
}

func keyOf(i int) cache.Key { return cache.KeyOf("c", fmt.Sprint("up + ", i), hour, 1) }

func TestHomesAreAgreedEvenAndStable(t *testing.T) {
	home := func(x *Exchange, m *cluster.Map, i int) string {
		if p := x.homeOf(m, keyOf(i)); p != nil {
			return p.addr
		}
		return string(x.cfg.Self)
	}
	nine, eight := gateways(9), gateways(9)
	eight.Members["gateway-4"] = cluster.Member{ID: "gateway-4", Role: cluster.Gateway, Address: "gateway-4", State: cluster.Down}
	a, b, c := newExchange("gateway-0", nil), newExchange("gateway-1", nil), newExchange("gateway-2", nil)
	keys := map[string]int{}
	for i := range 9000 {
		h := home(a, nine, i)
		require.Equal(t, h, home(b, nine, i))
		require.Equal(t, h == "gateway-4", h != home(c, eight, i), "only the keys of the gateway that is down move")
		keys[h]++
	}
	require.Len(t, keys, 9)
	for _, n := range keys {
		require.InDelta(t, 1000, n, 150)
	}
}

func TestASilentHomeIsWaitedForOnceAndUsedWhenItRecovers(t *testing.T) {
	const noticed = (silentTimeouts + 1) * DefaultTimeout
	for _, delay := range []time.Duration{2 * noticed, time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			pool, m := new(slowPool), gateways(2)
			x := newExchange("gateway-0", pool)
			// waited sends ten seconds of queries, and returns how long they took in all.
			waited := func(delay time.Duration) (sum time.Duration) {
				pool.delay.Store(int64(delay))
				for i := range 1000 {
					began := time.Now()
					require.Nil(t, x.Fetch(t.Context(), m, keyOf(i), hour, nil))
					sum += time.Since(began)
					time.Sleep(10 * time.Millisecond)
				}
				return sum
			}
			require.Equal(t, noticed, waited(delay))
			require.Greater(t, waited(time.Millisecond), 250*time.Millisecond, "about half the keys have that home again")
		})
	}
}

func TestAHomeBehindAFullNetworkStaysTheHome(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const delay = 3*DefaultTimeout + time.Millisecond
		defer time.Sleep(callTimeout)
		pool, m := new(slowPool), gateways(2)
		pool.delay.Store(int64(delay))
		x := newExchange("gateway-0", pool)
		key := keyOf(0)
		for i := 1; x.IsHome(m, key); i++ {
			key = keyOf(i)
		}
		for range 100 {
			began := time.Now()
			x.Fetch(t.Context(), m, key, hour, nil)
			require.Equal(t, delay, time.Since(began))
			require.False(t, x.IsHome(m, key))
		}
	})
}

func FuzzRequests(f *testing.F) {
	x, key := newExchange("gateway-0", nil), keyOf(0)
	x.clock.id = 1
	entry := cache.New(&cache.Tail{Grid: hour, Sources: []cache.Source{{}}})
	f.Add(entry.Append(key.Append(x.clock.appendNow(x.header())), time.Now()))
	f.Add(fetchRequest{key, hour, hour.N}.append(x.header()))
	f.Fuzz(func(t *testing.T, req []byte) {
		_, _ = x.serveLeave(t.Context(), req)
		if reply, _ := x.serveFetch(t.Context(), req); len(reply) > 0 {
			r, _ := x.open(req)
			_, err := decodeReply(reply, cache.ReadKey(r), time.Now())
			require.NoError(t, err)
		}
	})
}

// workingPool takes a while over a query, and answers probes at once until it dies.
type workingPool struct {
	takes time.Duration
	dies  time.Time
}

func (p workingPool) Call(ctx context.Context, _ string, _ rpc.Method, _ []byte) ([]byte, error) {
	if !time.Now().Before(p.dies) {
		<-ctx.Done()
	}
	return nil, ctx.Err()
}

func (p workingPool) Start(_ string, _ rpc.Method, _ []byte, _ func(rpc.Offer), done func([]byte, error)) func() {
	t := time.AfterFunc(p.takes, func() { done([]byte("answer"), nil) })
	return func() { t.Stop() }
}

func TestAHomeIsWaitedForOnlyWhileItIsAlive(t *testing.T) {
	const takes, noticed = 10 * time.Second, (silentTimeouts + 2) * DefaultTimeout
	for name, c := range map[string]struct {
		lives, mayWait, waited time.Duration
		reply                  string
		staysHome              bool
	}{
		"slow":              {lives: time.Hour, mayWait: time.Hour, waited: takes, reply: "answer", staysHome: true},
		"too slow":          {lives: time.Hour, mayWait: time.Second, waited: time.Second, staysHome: true},
		"dead":              {mayWait: time.Hour},
		"dead after a time": {lives: 3 * time.Second, mayWait: time.Hour, waited: 3 * time.Second},
	} {
		bubble.Test(t, func(t *testing.T) {
			defer time.Sleep(callTimeout)
			began, m := time.Now(), gateways(2)
			x := newExchange("gateway-0", workingPool{takes, began.Add(c.lives)})
			key := keyOf(0)
			for i := 1; x.IsHome(m, key); i++ {
				key = keyOf(i)
			}
			reply := x.Delegate(t.Context(), m, key, nil, func(waited time.Duration) bool { return waited < c.mayWait })
			require.Equal(t, c.reply, string(reply), name)
			require.GreaterOrEqual(t, time.Since(began), c.waited, name)
			require.LessOrEqual(t, time.Since(began), c.waited+noticed, name)
			require.Equal(t, c.staysHome, !x.IsHome(m, key), name)
		})
	}
}
