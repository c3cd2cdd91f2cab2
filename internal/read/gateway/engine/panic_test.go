package engine_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/rpc"
)

// panicOnce is a pool whose first call panics.
type panicOnce struct {
	*world
	done atomic.Bool
}

func (p *panicOnce) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	if !p.done.Swap(true) {
		panic("planted")
	}
	return p.world.Start(addr, m, req, offered, done)
}

func TestAPanicInASharedRoundLeavesItsQueriesToReadAlone(t *testing.T) {
	w, _ := hotWorld(t)
	g := w.gateway(engine.Config{HotReads: 1, Pool: &panicOnce{world: w}})
	for range 2 {
		require.Equal(t, engine.PathSummary, g.check(lastHour(`sum by (code) (g{pod="p.1"})`, noon)).Trace.Path)
	}
	require.Equal(t, 1, g.total("panics"))
}
