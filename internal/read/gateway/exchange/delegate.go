package exchange

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

var answerMethod = rpc.Method{Name: "cache.answer", Lane: rpc.Read}

// Delegate has key's home pass a request to its Config.Answer, and returns the reply. It returns nil if this gateway is the home, or
// after any trouble, or once the home has fallen silent or mayWait says no. The caller then does the work itself.
func (x *Exchange) Delegate(ctx context.Context, m *cluster.Map, key cache.Key, req []byte, mayWait func(waited time.Duration) bool) []byte {
	home := x.homeOf(m, key)
	if home == nil {
		return nil
	}
	reply, why := x.ask(ctx, home, answerMethod, wire.AppendBytes(x.header(), req), mayWait)
	if len(reply) > 0 {
		why = "answered"
	}
	x.delegations.WithLabelValues(why).Inc()
	x.bytes.Add(float64(len(reply)))
	return reply
}

func (x *Exchange) serveAnswer(ctx context.Context, req []byte) ([]byte, error) {
	r, err := x.open(req)
	if err != nil {
		return nil, err
	}
	req = r.Bytes()
	if r.Done() != nil {
		return nil, r.Done()
	}
	rpc.Busy()
	return x.cfg.Answer(ctx, req), nil
}
