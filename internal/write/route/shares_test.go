package route_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// oneCore is three nodes that take frames one at a time, even those that nobody waits for any more.
type oneCore struct {
	*routetest.Cluster
	perByte time.Duration

	mu   sync.Mutex
	free time.Time
}

func (c *oneCore) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	req = slices.Clone(req)
	c.mu.Lock()
	defer c.mu.Unlock()
	wait := max(time.Until(c.free), 0) + time.Duration(len(req))*c.perByte
	c.free = time.Now().Add(wait)
	time.AfterFunc(wait, func() { c.Cluster.Start(addr, m, req, offered, done) })
	return func() {}
}

func onOneCore(t *testing.T, perByte time.Duration, test func(*testing.T, *route.Writer)) {
	synctest.Test(t, func(t *testing.T) {
		c := &oneCore{Cluster: routetest.New(3), perByte: perByte}
		w := route.New(route.Config{Source: c, Pool: c, Tenants: tenant.Of, Memory: 256 << 20})
		defer time.Sleep(time.Hour)
		defer w.Close()
		test(t, w)
	})
}

func writeAs(w *route.Writer, owner tenant.Scope, series ids) error {
	req, err := w.Begin(tenant.With(context.Background(), owner), 400*int64(len(series)))
	if err != nil {
		return err
	}
	return fill(w, req, time.Now().UnixMilli(), series)
}

func TestOneTenantsBacklogOfWritesHoldsUpNoOther(t *testing.T) {
	onOneCore(t, time.Microsecond, func(t *testing.T, w *route.Writer) {
		series := span(0, 2000)
		send := func(owner tenant.Scope) func() { return func() { assert.NoError(t, writeAs(w, owner, series)) } }
		send("noisy")()
		send("quiet")()
		time.Sleep(time.Second)
		alone := took(send("quiet"))
		var flood sync.WaitGroup
		for range 200 {
			flood.Go(send("noisy"))
		}
		synctest.Wait()
		require.Less(t, took(send("quiet")), 20*alone) // on the simulated clock
		require.Less(t, took(flood.Wait), 300*alone, "the nodes are kept busy")
	})
}

func TestOnlyATenantWithARivalAndABacklogIsRefused(t *testing.T) {
	for _, hasRival := range []bool{false, true} {
		onOneCore(t, 0, func(t *testing.T, w *route.Writer) {
			if hasRival {
				require.NoError(t, writeAs(w, "quiet", ids{1}))
			}
			ctx, cancel := context.WithCancel(tenant.With(t.Context(), ""))
			var flood sync.WaitGroup
			for range 3000 {
				flood.Go(func() {
					if req, err := w.Begin(ctx, 1<<20); err == nil {
						<-ctx.Done()
						req.Release()
					}
				})
			}
			synctest.Wait()
			require.Equal(t, hasRival, fault.KindOf(w.CheckShare("")) == fault.KindRefused)
			require.NoError(t, w.CheckShare("quiet"))
			cancel()
			flood.Wait()
			require.NoError(t, w.CheckShare(""))
		})
	}
}

func TestNodesWasteNoWorkOnNewSeriesThatComeTooFast(t *testing.T) {
	onOneCore(t, time.Microsecond, func(t *testing.T, w *route.Writer) {
		const each = 10_000
		cost := took(func() { require.NoError(t, writeAs(w, "", span(0, each))) })
		var all sync.WaitGroup
		var stored, refused atomic.Int64
		for i := range int(20 * time.Second / cost) {
			all.Go(func() {
				if err := writeAs(w, "", span((i+1)*each, each)); err == nil {
					stored.Add(1)
				} else if assert.Regexp(t, "new series are coming faster|too many writes", err.Error(), "it was never sent") {
					refused.Add(1)
				}
			})
		}
		all.Wait()
		require.GreaterOrEqual(t, stored.Load(), int64(7*time.Second/cost), "most of the 10 s that they may wait")
		require.Positive(t, refused.Load())
	})
}
