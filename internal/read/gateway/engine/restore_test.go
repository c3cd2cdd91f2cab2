package engine_test

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
)

// restoredNodes takes a gateway's calls to the nodes of one world, and then to those of another.
type restoredNodes struct {
	before  *world
	after   atomic.Pointer[world]
	started time.Time // of the nodes of after
	// slow holds each read until the new nodes have run for longer than the age that it states.
	slow bool
}

func (n *restoredNodes) call(ctx context.Context, addr string, m rpc.Method, frame []byte) ([]byte, error) {
	after := n.after.Load()
	if after == nil {
		return n.before.Call(ctx, addr, m, frame)
	}
	var req shardapi.Request
	if n.slow && m == shardapi.ReadMethod && req.Decode(frame) == nil {
		time.Sleep(time.Until(n.started.Add(req.Reads[0].Age)))
	}
	for id, member := range n.before.m.Members {
		if member.Address == addr {
			return after.Call(ctx, after.m.Members[id].Address, m, frame)
		}
	}
	return nil, fmt.Errorf("no node is at %s", addr)
}

// After data folders are put back, the logs come to the same positions again with other entries.
func TestACachedResultDoesNotOutliveTheFoldersThatItCameFrom(t *testing.T) {
	for name, c := range map[string]struct{ slow, patched, shared bool }{
		"a read that arrives at once":     {},
		"a read that is long on its way":  {slow: true},
		"a patch that is long on its way": {slow: true, patched: true},
		"a round that is long on its way": {slow: true, shared: true},
	} {
		t.Run(name, func(t *testing.T) {
			req := lastHour(`sum(g)`, noon)
			history := func(line string, started time.Time) *world {
				w := newWorldSince(t, small, started)
				w.now.Store(noon)
				w.load(noon-60*minute, line)
				if c.shared {
					w.gateway(engine.Config{}).warm(req)
				}
				return w
			}
			nodes := &restoredNodes{before: history(`g 1x240`, anHourAgo()), slow: c.slow}
			cfg := engine.Config{HotReads: math.MaxInt, Pool: callFunc(nodes.call)}
			if c.shared {
				cfg.HotReads = 1
			}
			g := nodes.before.gateway(cfg)
			if c.patched {
				g.PatchAll()
			}
			for range 3 {
				g.check(req)
			}
			require.Positive(t, g.count("cache_requests", "hit"))
			require.Equal(t, c.patched, g.total("engine_patches") > 0)

			nodes.started = time.Now()
			g.w = history(`g 2x240`, nodes.started)
			nodes.after.Store(g.w)
			g.check(req)
			g.check(req)
		})
	}
}
