package corpus

import (
	"math/rand/v2"
	"regexp/syntax"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
)

// Matching returns a counter, or a histogram's buckets, for each selector of a query. Two may have the same labels.
func Matching(tb testing.TB, r *rand.Rand, query string, start, end int64) (all []promql.Series) {
	expr, err := parser.NewParser(parser.Options{}).ParseExpr(query)
	require.NoError(tb, err)
	for _, ms := range parser.ExtractSelectors(expr) {
		b := labels.NewBuilder(labels.EmptyLabels())
		for _, m := range ms {
			if !m.Matches(b.Get(m.Name)) {
				b.Set(m.Name, witness(tb, m))
			}
		}
		bounds := []string{b.Get("le")}
		if strings.HasSuffix(b.Get("__name__"), "_bucket") && bounds[0] == "" {
			bounds = []string{"0.5", "2", "+Inf"}
		}
		for i, le := range bounds {
			s := promql.Series{Metric: b.Set("le", le).Labels()}
			for t, v := start, 0.0; t <= end; t += 15_000 {
				v += float64(2*i+1) + r.Float64()
				s.Floats = append(s.Floats, promql.FPoint{T: t, F: v})
			}
			all = append(all, s)
		}
	}
	return all
}

// witness returns a value for a matcher that rejects the empty one.
func witness(tb testing.TB, m *labels.Matcher) string {
	switch m.Type {
	case labels.MatchEqual:
		return m.Value
	case labels.MatchRegexp:
		re, err := syntax.Parse(m.Value, syntax.Perl)
		require.NoError(tb, err)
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
