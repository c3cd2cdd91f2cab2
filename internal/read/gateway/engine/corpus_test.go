package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/corpus"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

// TestCorpusFromSummaries answers every public query from summaries, over series made to match its selectors.
func TestCorpusFromSummaries(t *testing.T) {
	const batches = 16 // The oracle looks at every series of its world, so small worlds are quicker.
	queries := corpus.Load(t)
	for batch := range batches {
		t.Run(fmt.Sprint(batch), func(t *testing.T) {
			t.Parallel()
			w, r := newWorld(t, small), rand.New(rand.NewPCG(uint64(batch), 0))
			w.now.Store(noon)
			var requests []engine.Request
			for i := batch; i < len(queries); i += batches {
				req := engine.Request{Query: queries[i].Expr, End: noon}
				if queries[i].Kind == "range" {
					req.Start, req.Step = noon-minute, 30*second
				}
				requests = append(requests, req)
				w.writeMatching(r, req.Query)
			}
			w.publish(w.nodes, func(p *plan.Plan, d *plan.Delta) {
				for _, req := range requests {
					w.summarize(req, same, p, d)
				}
			})
			checkFromSummaries(t, w.gateway(engine.Config{}), requests)
		})
	}
}

func checkFromSummaries(t *testing.T, g *gateway, requests []engine.Request) {
	withData := 0
	for _, req := range requests {
		g.awaitSummary(req)
		res := g.check(req)
		if res == nil {
			continue
		}
		if res.Trace.Path != engine.PathSummary {
			t.Errorf("%s: %+v", req.Query, res.Trace)
		}
		withData += min(len(answerOf(res.Value, nil).Matrix), 1)
	}
	t.Logf("%d of %d answers have data", withData, len(requests))
	if withData < len(requests)*3/4 {
		t.Error("that is too few")
	}
}

func (w *world) writeMatching(r *rand.Rand, query string) {
	for _, s := range corpus.Matching(w.tb, r, query, noon-3*minute, noon) {
		if w.data[s.Metric.String()] == nil {
			w.write(s.Metric, s.Floats...)
		}
	}
}
