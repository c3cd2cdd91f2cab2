package ruleset

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/pattern"
)

func TestARulesQueryParsesAgain(t *testing.T) {
	for _, expr := range []string{`hits{path="/caf\ufffd"}`, `sum by ("nan", a, "Inf") (x) * on ("without") group_left ("nan") y`} {
		g := Compile(Namespace{}, GroupSpec{Rules: []RuleSpec{{Record: "r", Expr: expr}}}, 0)
		r := g.Rules[0]
		again, err := parseExpr(r.Query)
		require.NoError(t, err, r.Query)
		written, err := parseExpr(expr)
		require.NoError(t, err)
		require.Equal(t, written.String(), again.String())
		_, err = parseExpr(NewIndex([]*Group{g}).FutureSeries([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "r")}))
		require.NoError(t, err)
	}
}

func TestNoCostlyExpressionIsCompiledToOrderRules(t *testing.T) {
	costly := "rules(?i)" + strings.Repeat("[B-\U0001e942]", 200)
	g := Compile(Namespace{}, GroupSpec{Rules: []RuleSpec{{Record: "first", Expr: "x"}, {Record: "second", Expr: "{__name__=~`" + costly + "`}"}}}, 0)
	ready := compiled(g.Rules[1].Selectors[0].Matchers...)
	require.True(t, ready[0].Matches("first"))
	require.True(t, pattern.IsCostly([]*labels.Matcher{pattern.Defer(labels.MatchRegexp, "", costly)}))
}
