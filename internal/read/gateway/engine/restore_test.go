package engine_test

import (
	"context"
	"math"
	"sync/atomic"
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/rpc"
)

// After data folders are put back, the logs come to the same positions again with other entries.
func TestACachedResultDoesNotOutliveTheFoldersThatItCameFrom(t *testing.T) {
	req := lastHour(`sum(g)`, noon)
	history := func(line string) *world {
		w := newWorld(t, small)
		w.now.Store(noon)
		w.load(noon-60*minute, line)
		return w
	}
	before := history(`g 1x240`)
	var after atomic.Pointer[world]
	g := before.gateway(engine.Config{HotReads: math.MaxInt, Pool: callFunc(func(ctx context.Context, addr string, m rpc.Method, frame []byte) ([]byte, error) {
		for _, id := range []cluster.ID{"n0", "n1", "n2"} {
			if w := after.Load(); w != nil && before.m.Members[id].Address == addr {
				return w.Call(ctx, w.m.Members[id].Address, m, frame)
			}
		}
		return before.Call(ctx, addr, m, frame)
	})})
	g.check(req)
	g.w = history(`g 2x240`)
	after.Store(g.w)
	g.check(req)
}
