package check

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"harborline.example/tidemark/internal/bench/oracle"
)

// What the order of float summation may change.
const (
	relativeSlack = 1e-9
	absoluteSlack = 1e-12
)

// comparison holds the right answers to one query on one grid.
type comparison struct {
	tolerance float64
	// want[0] is the engine's answer. The others, if any, are its answers with the query's thresholds nudged.
	want []result
	// ranking is the outermost topk or bottomk, if any, and candidates the points that it chooses from.
	ranking    *parser.AggregateExpr
	candidates result
}

// compare returns how many points the right answer has on g, and the first difference from it.
func compare(ctx context.Context, data storage.Queryable, expr parser.Expr, g grid, got result, bound float64) (points int, mismatch string, err error) {
	eval := func(query string) result {
		r := result{}
		if err == nil {
			err = oracle.Eval(ctx, data, query, g.start, g.end(), g.step, r.addSample)
		}
		return r
	}
	c := comparison{tolerance: relativeSlack + allowance(expr, bound), want: []result{eval(expr.String())}}
	for _, step := range c.want[0] {
		points += len(step)
	}
	if c.difference(g, got) == "" {
		return points, "", err
	}
	// Only an answer that differs pays for finding the other right ones.
	c.ranking = outermostRanking(expr)
	if c.ranking != nil {
		c.candidates = eval(c.ranking.Expr.String())
	}
	for _, query := range nudged(expr) {
		c.want = append(c.want, eval(query))
	}
	return points, c.difference(g, got), err
}

func (c *comparison) difference(g grid, got result) string {
	for i := range g.steps {
		t := g.at(i)
		differs := c.stepDifference
		if c.ranking != nil {
			differs = c.rankingDifference
		}
		if d := differs(t, got[t]); d != "" {
			return fmt.Sprintf("at %d (%d steps before the last compared): %s", t, g.steps-1-i, d)
		}
	}
	return ""
}

func (c *comparison) stepDifference(t int64, got map[string]point) string {
	for _, step := range []map[string]point{c.want[0][t], got} {
		for key, p := range step {
			if !slices.ContainsFunc(c.want, func(want result) bool { return c.equal(got[key].values, want[t][key].values) }) {
				return fmt.Sprintf("%v is %v, want %v", p.labels, got[key].values, c.want[0][t][key].values)
			}
		}
	}
	return ""
}

// rankingDifference accepts any choice among tied series: each must have its own value, and each group the right values.
func (c *comparison) rankingDifference(t int64, got map[string]point) string {
	for key, p := range got {
		if want := c.candidates[t][key].values; !c.equal(p.values, want) {
			return fmt.Sprintf("%v is %v, want %v", p.labels, p.values, want)
		}
	}
	gotGroups := c.rankedValues(got)
	wantGroups := c.rankedValues(c.want[0][t])
	if !maps.EqualFunc(gotGroups, wantGroups, c.equal) {
		return fmt.Sprintf("the chosen values are %v, want %v", gotGroups, wantGroups)
	}
	return ""
}

func (c *comparison) rankedValues(step map[string]point) map[string][]float64 {
	groups := map[string][]float64{}
	for _, p := range step {
		group := p.labels.MatchLabels(!c.ranking.Without, c.ranking.Grouping...).String()
		groups[group] = append(groups[group], p.values...)
	}
	for _, values := range groups {
		slices.Sort(values)
	}
	return groups
}

func (c *comparison) equal(got, want []float64) bool {
	return slices.EqualFunc(got, want, func(g, w float64) bool {
		if g == w || (math.IsNaN(g) && math.IsNaN(w)) {
			return true
		}
		return !math.IsInf(w, 0) && math.Abs(g-w) <= c.tolerance*math.Abs(w)+absoluteSlack
	})
}
