package engine_test

import (
	"fmt"
	"math/rand/v2"
	"regexp/syntax"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/corpus"
	"harborline.example/tidemark/internal/read/engine"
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
	if t.Logf("%d of %d answers have data", withData, len(requests)); withData < len(requests)*3/4 {
		t.Error("that is too few")
	}
}

// writeMatching writes a series, or a histogram's buckets, for each selector of a query.
func (w *world) writeMatching(r *rand.Rand, query string) {
	expr, err := parser.NewParser(parser.Options{}).ParseExpr(query)
	must(w.tb, err)
	for _, ms := range parser.ExtractSelectors(expr) {
		b := labels.NewBuilder(labels.EmptyLabels())
		for _, m := range ms {
			if !m.Matches(b.Get(m.Name)) {
				b.Set(m.Name, witness(w.tb, m))
			}
		}
		bounds := []string{b.Get("le")}
		if strings.HasSuffix(b.Get("__name__"), "_bucket") && bounds[0] == "" {
			bounds = []string{"0.5", "2", "+Inf"}
		}
		for i, le := range bounds {
			ls := b.Set("le", le).Labels()
			var points []promql.FPoint
			for t, v := noon-3*minute, 0.0; t <= noon && w.data[ls.String()] == nil; t += 15 * second {
				v += float64(2*i+1) + r.Float64()
				points = append(points, promql.FPoint{T: t, F: v})
			}
			w.write(ls, points...)
		}
	}
}

// witness returns a value for a matcher that rejects the empty one.
func witness(tb testing.TB, m *labels.Matcher) string {
	switch m.Type {
	case labels.MatchEqual:
		return m.Value
	case labels.MatchRegexp:
		re, err := syntax.Parse(m.Value, syntax.Perl)
		must(tb, err)
		return example(re.Simplify())
	}
	return "other"
}

func example(re *syntax.Regexp) (text string) {
	switch re.Op {
	case syntax.OpLiteral:
		return string(re.Rune)
	case syntax.OpCharClass:
		return string(re.Rune[0])
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return "0"
	case syntax.OpCapture, syntax.OpPlus, syntax.OpAlternate:
		return example(re.Sub[0])
	case syntax.OpConcat:
		for _, sub := range re.Sub {
			text += example(sub)
		}
	}
	return text
}
