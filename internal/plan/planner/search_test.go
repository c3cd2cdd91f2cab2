package planner_test

import (
	"encoding/json"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/planner"
)

func TestASearchBringsTheLeaderNoExpressionToCompile(t *testing.T) {
	byJob := func(metric string, more ...*labels.Matcher) *leaf.Leaf {
		name := labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)
		return leaf.New(leaf.Leaf{Matchers: append(more, name), Series: "_", Op: leaf.Sum, Grouping: []string{"job"}})
	}
	d := plan.Empty().Next(0)
	d.Add(plan.Empty(), byJob("other"), plan.Window{}, "")
	d.Add(plan.Empty(), byJob("m"), plan.Window{}, "")
	p, err := plan.Empty().Apply(d)
	require.NoError(t, err)

	sel := planner.Selection{Search: "a query"}
	sel.FindServing(p, []planner.Shape{{Leaf: []byte(byJob("m", labels.MustNewMatcher(labels.MatchRegexp, "job", "a.+")).Key())}})
	sent, err := json.Marshal(sel)
	require.NoError(t, err)
	require.JSONEq(t, `{"search": "a query", "serving": [2]}`, string(sent))
	found := planner.Describe(p, sel).Summaries
	require.Len(t, found, 1)
	require.EqualValues(t, 2, found[0].ID)
}
