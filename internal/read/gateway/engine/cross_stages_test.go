package engine_test

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/split"
)

// agreesInStages judges an answer that magnifies the last bits of a leaf, as count_values does by making a label of them.
// Three things must hold: each leaf is Prometheus' to twelve digits, Prometheus' engine makes its own answer from its
// own leaves, and it makes ours from ours. So those digits are the whole cause of the difference.
func (c *crossing) agreesInStages(req engine.Request, r reply, want *promql.Result) bool {
	g := c.gateways[r.path]
	req.Exact = g == nil
	if req.Exact {
		g = c.gateways["cached"]
	}
	return r.err == nil && want.Err == nil && slices.ContainsFunc([]split.Mode{split.Bold, split.Plain, split.Cautious}, func(mode split.Mode) bool {
		q, err := mode.Split(parser.NewParser(parser.Options{}), req.Query, split.Times{Start: req.Start, End: req.End, Step: req.Step, Lookback: req.Lookback})
		must(c.tb, err)
		ours, theirs, ok := c.leavesOfBoth(g, q, req)
		return ok && !differsInValue(&engine.Result{Value: want.Value}, nil, c.above(q, req, theirs)) &&
			!differsInValue(r.res, nil, c.above(q, req, ours)) &&
			differs(req.Query, r.res, nil, &promql.Result{Value: r.res.Value, Warnings: want.Warnings}) == nil
	})
}

// leavesOfBoth asks a gateway and Prometheus for each leaf, and reports whether they agree.
func (c *crossing) leavesOfBoth(g *gateway, q *split.Query, req engine.Request) (ours, theirs [][]storage.Series, ok bool) {
	ours, theirs = make([][]storage.Series, len(q.Parts)), make([][]storage.Series, len(q.Parts))
	for i, part := range q.Parts {
		read, use := part.Grids(leaf.Between(req.Start, req.End, req.Step))
		if read.N == 0 || part.Leaf.Op == leaf.Samples {
			continue
		}
		one := engine.Request{Query: part.Leaf.String(), Start: read.Start, End: read.End(), Step: max(read.Step, 1), Lookback: req.Lookback, Exact: req.Exact}
		got, err := g.Query(c.tb.Context(), one)
		want := c.prometheus(c.series, one)
		if err != nil || want.Err != nil || oracle.Diff(answerOf(got.Value, nil), answerOf(want.Value, nil), oracle.Tolerance{Relative: 1e-12}) != nil {
			return nil, nil, false
		}
		ours[i], theirs[i] = standIns(got.Value.(promql.Matrix), read, use), standIns(want.Value.(promql.Matrix), read, use)
	}
	return ours, theirs, true
}

// standIns moves a leaf's points to their times of use, and puts a stale marker at every other step.
func standIns(m promql.Matrix, read, use leaf.Grid) (all []storage.Series) {
	for _, s := range m {
		moved := promql.Series{Metric: s.Metric}
		for i := range read.N {
			switch t := read.At(i); {
			case len(s.Histograms) > 0 && s.Histograms[0].T == t:
				moved.Histograms, s.Histograms = append(moved.Histograms, promql.HPoint{T: use.At(i), H: s.Histograms[0].H}), s.Histograms[1:]
			case len(s.Floats) > 0 && s.Floats[0].T == t:
				moved.Floats, s.Floats = append(moved.Floats, promql.FPoint{T: use.At(i), F: s.Floats[0].F}), s.Floats[1:]
			default:
				moved.Floats = append(moved.Floats, promql.FPoint{T: use.At(i), F: partial.Absent()})
			}
		}
		all = append(all, promql.NewStorageSeries(moved))
	}
	return all
}

// above runs Prometheus' engine on what stands above the given leaves.
func (c *crossing) above(q *split.Query, req engine.Request, leaves [][]storage.Series) *promql.Result {
	opts := promql.NewPrometheusQueryOpts(false, time.Duration(req.Lookback)*time.Millisecond, nil)
	query, err := stock(parser.Options{}).NewInstantQuery(c.tb.Context(), oracle.Queryable(c.series), opts, "0", time.UnixMilli(req.Start))
	must(c.tb, err)
	stmt := query.Statement().(*parser.EvalStmt)
	stmt.Expr, stmt.End, stmt.Interval = q.Bind(leaves), time.UnixMilli(req.End), time.Duration(req.Step)*time.Millisecond
	return query.Exec(c.tb.Context())
}
