package exchange

import (
	"context"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/cache"
	"harborline.example/tidemark/internal/rpc"
)

// Forward calls the home of a text. It returns nil if that is this gateway, or after any trouble.
func (x *Exchange) Forward(ctx context.Context, m *cluster.Map, text string, method rpc.Method, req []byte) []byte {
	home := x.homeOf(m, cache.Key{Query: text})
	if home == nil {
		return nil
	}
	reply, _ := x.cfg.Pool.Call(ctx, home.addr, method, req)
	x.bytes.Add(float64(len(reply)))
	return reply
}
