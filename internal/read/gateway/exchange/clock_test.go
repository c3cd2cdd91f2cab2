package exchange

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/rpc"
)

const transit = 10 * time.Millisecond

// distantHome passes calls to a home, with a delay each way.
type distantHome struct{ *Exchange }

func (h *distantHome) Call(ctx context.Context, _ string, m rpc.Method, req []byte) ([]byte, error) {
	time.Sleep(transit)
	defer time.Sleep(transit)
	return map[rpc.Method]rpc.Handler{leaveMethod: h.serveLeave, fetchMethod: h.serveFetch}[m](ctx, req)
}

func (h *distantHome) Start(addr string, m rpc.Method, req []byte, _ func(rpc.Offer), done func([]byte, error)) func() {
	go func() { done(h.Call(context.Background(), addr, m, req)) }()
	return func() {}
}

func TestAnEntryGetsNoYoungerOnItsWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := gateways(2)
		home := &distantHome{newExchange("gateway-1", nil)}
		x := newExchange("gateway-0", home)
		key := keyOf(0)
		for i := 1; x.IsHome(m, key); i++ {
			key = keyOf(i)
		}
		leave := func() (began time.Time, atHome *cache.Entry) {
			time.Sleep(time.Second)
			began = time.Now()
			x.send(x.ringOf(m).peers[0], key, cache.New(&cache.Tail{Read: began, Began: began, Grid: hour, Sources: []cache.Source{{}}}))
			return began, home.cfg.Results.Get(key, time.Now())
		}
		for range 2 { // The second copy goes by the first one's reading.
			began, atHome := leave()
			require.Equal(t, transit, began.Sub(atHome.Began))
			fetched := x.Fetch(t.Context(), m, key, hour, nil)
			require.Equal(t, 2*transit, began.Sub(fetched.Began))
		}

		home.Exchange = newExchange("gateway-1", nil)
		_, atHome := leave()
		require.Nil(t, atHome, "a reading from before a restart means nothing")
		began, atHome := leave()
		require.Equal(t, transit, began.Sub(atHome.Began))
	})
}
