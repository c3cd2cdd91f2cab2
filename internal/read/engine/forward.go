package engine

import (
	"context"
	"encoding/json"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/read/cache"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

var forwardMethod = rpc.Method{Name: "cache.forward", Lane: rpc.Read}

// Forwarder is a prototype, for measuring: it hands each cacheable query to the home of its text. It waits for a paused
// home for ever, and passes on the home's plan version.
type Forwarder struct{ *Engine }

// Register makes this gateway a home.
func (f Forwarder) Register(s *rpc.Server) {
	s.Handle(forwardMethod, func(ctx context.Context, raw []byte) ([]byte, error) {
		var req Request
		if err := json.Unmarshal(raw, &req); err != nil {
			return nil, err
		}
		res, err := f.Engine.Query(ctx, req)
		if err != nil {
			return nil, err
		}
		m, _ := res.Value.(promql.Matrix)
		rest, err := json.Marshal(Result{Warnings: res.Warnings, Infos: res.Infos, Trace: res.Trace})
		return cache.New(&cache.Tail{Grid: gridOf(req), Matrix: m}).Append(wire.AppendBytes(nil, rest)), err
	})
}

// Query asks the home, and answers by itself if that fails.
func (f Forwarder) Query(ctx context.Context, req Request) (*Result, error) {
	m, g := f.cfg.Source.Map(), gridOf(req)
	if m != nil && !req.Exact && g.N >= cache.MinSteps {
		raw, _ := json.Marshal(req) // Strings and numbers always encode.
		r, res := wire.NewReader(f.exchange.Forward(ctx, m, req.Query, forwardMethod, raw)), new(Result)
		if json.Unmarshal(r.Bytes(), res) == nil {
			if e := cache.ReadEntry(r, cache.KeyOf("", "", g, 0)); r.Done() == nil {
				res.Value = e.Matrix(g)
				return res, nil
			}
		}
	}
	return f.Engine.Query(ctx, req)
}
