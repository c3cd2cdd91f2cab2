package pattern_test

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/suite"
)

func outlineOf(expr string) *pattern.Outline {
	return pattern.OutlineOf(labels.MustNewMatcher(labels.MatchRegexp, "pod", expr))
}

func TestAnOutlineHasThePrefixesOfAnExpression(t *testing.T) {
	for expr, want := range map[string][]string{
		`web-.*`:                   {"web-"},
		`^(web|api)-[^-]+-.*`:      {"api-", "web-"},
		`a1-[^-]+|a2-[^-]+|a2-x.*`: {"a1-", "a2-"},
		`(a1|a2)-.*`:               {"a1-", "a2-"},
		`ab?c.*`:                   {"a"},
		`.*web.*`:                  nil,
		`web.*|`:                   nil,
		`(?i)web.*`:                nil,
	} {
		require.Equal(t, want, outlineOf(expr).Prefixes, expr)
	}
	all := outlineOf("(" + variable(`10\.0\.%d:9100`, 10_000) + ")")
	require.True(t, all.Listed)
	require.Len(t, all.Values, 10_000)
	require.Contains(t, all.Values, "10.0.7919:9100")
}

func TestAnOutlineMatchesWhatItsMatcherDoes(t *testing.T) {
	rng := suite.Rand(t)
	draw := func(parts []string, most int) string {
		var text strings.Builder
		for range rng.IntN(most + 1) {
			text.WriteString(parts[rng.IntN(len(parts))])
		}
		return text.String()
	}
	parts := []string{"a", "b", "ab", "é", "|", "|", "(", ")", "(a|b)", "(a|)", "[ab]", "[^a]", ".*", ".+", "?", "*", "{2}", `\.`, "^", "$", "(?i)", "\uFFFD"}
	for range 20_000 {
		m, err := labels.NewMatcher(labels.MatchType(rng.IntN(4)), "pod", draw(parts, 7))
		if err != nil {
			continue
		}
		for range 20 {
			value := draw([]string{"a", "a", "b", "b", "A", "é", ".", "\n", "\xff"}, 4)
			if pattern.OutlineOf(m).Matches(m, value) != m.Matches(value) {
				t.Fatalf("%v on %q", m, value)
			}
		}
	}
}
