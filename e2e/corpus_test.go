package e2e

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/read/corpus"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/suite"
)

// without returns the queries for which done is false, asking a few at a time.
func without(queries []rig.Query, done func(rig.Query) bool) []rig.Query {
	var asking errgroup.Group
	asking.SetLimit(4)
	rest := slices.Clone(queries)
	for i, q := range queries {
		asking.Go(func() error {
			if done(q) {
				rest[i].Expr = ""
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return slices.DeleteFunc(rest, func(q rig.Query) bool { return q.Expr == "" })
}

// writeMatching gives each selector of the queries a series from start to end.
func writeMatching(c *rig.Cluster, r *rand.Rand, start, end int64, queries ...rig.Query) {
	var series []promql.Series
	written := map[string]bool{}
	for _, q := range queries {
		for _, s := range corpus.Matching(c.T, r, q.Expr, start, end) {
			if key := s.Metric.String(); !written[key] {
				written[key], series = true, append(series, s)
			}
		}
	}
	c.Write(series...)
}

// TestCorpusIsServedFromSummaries repeats every public query until the planner has given it summaries. The answers
// of both paths must be Prometheus'.
func TestCorpusIsServedFromSummaries(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	end, r := rig.Now(scrape), rand.New(rand.NewPCG(1, 0))
	var all []rig.Query
	for _, line := range corpus.Load(t) {
		q := rig.Query{Expr: line.Expr}
		if line.Kind == "range" {
			q.Start, q.End, q.Step = end-3*minute, end, scrape
		}
		all = append(all, q)
	}
	writeMatching(c, r, end-5*minute, end+8*minute, all...)

	// The series made for one query can break another's join, in both engines. Such a query moves to a time of its own.
	broken := without(all, func(q rig.Query) bool {
		var a rig.Answer
		for a.Code = http.StatusServiceUnavailable; a.Code == http.StatusServiceUnavailable && t.Context().Err() == nil; {
			a = c.Ask(q.Exactly())
		}
		return !assert.NoError(t, c.Acked.Verify(a)) || a.Code == http.StatusOK
	})
	for i, q := range broken {
		moved := &all[slices.Index(all, q)]
		moved.End = end - int64(i+1)*20*minute
		moved.Start = moved.End - 3*minute
		writeMatching(c, r, moved.End-5*minute, moved.End, q)
	}

	var withData atomic.Int64
	waiting, rounds := all, 0
	defer func() {
		for _, q := range waiting[:min(len(waiting), 10)] {
			missing := slices.DeleteFunc(c.Explain(q).Leaves, func(l engine.LeafExplanation) bool { return l.Path == summary })
			t.Logf("no summary for %+v", missing)
		}
	}()
	rig.Until(t, "every query is served from summaries", func() bool {
		waiting = without(waiting, func(q rig.Query) bool {
			a := c.Ask(q)
			assert.NotEqual(t, http.StatusUnprocessableEntity, a.Code, "%s: %s", a.Body, q.Expr)
			if a.Path == summary && assert.NoError(t, c.Acked.Verify(a)) && len(a.Matrix) > 0 {
				withData.Add(1)
			}
			return a.Path == summary
		})
		rounds++
		if rounds >= 3 && len(waiting) > 0 {
			rig.Until(t, "the planner has caught up", func() bool { return caughtUp(c.Plan()) })
		}
		return len(waiting) == 0 || t.Failed()
	})
	plan := c.Plan()
	t.Logf("%d queries, %d at a time of their own: %d answers have data; %d rounds, %d summaries in %d versions",
		len(all), len(broken), withData.Load(), rounds, plan.Total, plan.Version)
	require.Greater(t, int(withData.Load()), len(all)*4/5)
}

// caughtUp reports whether every summary is warm, and no listed shape waits for the next version.
func caughtUp(plan planner.Report) bool {
	return !slices.ContainsFunc(plan.Misses, func(m planner.MissReport) bool { return m.Why == "it gets a summary in the next plan version" }) &&
		!slices.ContainsFunc(plan.Summaries, func(s planner.SummaryReport) bool { return s.Coverage.State != "serving" })
}
