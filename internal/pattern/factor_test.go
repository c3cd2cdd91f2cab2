package pattern

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

func TestAFactoredExpressionMatchesTheSame(t *testing.T) {
	require.Equal(t, `(?:a-|b\.c-)[^-]+|(?:a)b?`, factor(`(a-[^-]+|ab?|b\.c-[^-]+)`))
	rng := suite.Rand(t)
	draw := func(parts []string, most int) string {
		var text strings.Builder
		for range rng.IntN(most + 1) {
			text.WriteString(parts[rng.IntN(len(parts))])
		}
		return text.String()
	}
	parts := []string{"a", "b", "é", "|", "|a", "|b", "(", ")", "(?:", "[", "]", "[^a]", "[|]", "[:alpha:]", ".", "?", "*", "{2}", "{", `\`, `\|`, `\Q`, "^", "$", "(?i)"}
	for range 30_000 {
		expr := draw(parts, 9)
		_, err := regexp.Compile(expr)
		_, factoredErr := regexp.Compile(factor(expr))
		require.Equal(t, err == nil, factoredErr == nil, "%s became %s", expr, factor(expr))
		want, err := regexp.Compile("^(?:" + expr + ")$")
		if err != nil || factoredErr != nil {
			continue
		}
		got := regexp.MustCompile("^(?:" + factor(expr) + ")$")
		for range 10 {
			value := draw([]string{"a", "a", "b", "b", "A", "é", "|", "]", "{"}, 3)
			if want.MatchString(value) != got.MatchString(value) {
				t.Fatalf("%s became %s, which differs on %q", expr, factor(expr), value)
			}
		}
	}
}
