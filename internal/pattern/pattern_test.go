package pattern_test

import (
	"fmt"
	"regexp/syntax"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/pattern"
)

func variable(format string, n int) string {
	values := make([]string, n)
	for i := range values {
		values[i] = fmt.Sprintf(format, i*7919)
	}
	return strings.Join(values, "|")
}

func TestStepsAreNotFarBelowThoseCompiled(t *testing.T) {
	for _, expr := range []string{
		`(?:a.....){1000}`, `([a-z]*x?){1000}[0-9]+`, `((ab|c){2,30}d){0,30}`, `(a{10,}|b+){50}`, "(" + variable(`host\.%d`, 500) + ")-.*",
	} {
		re, err := syntax.Parse(expr, syntax.Perl)
		require.NoError(t, err)
		program, err := syntax.Compile(re.Simplify())
		require.NoError(t, err)
		require.InEpsilon(t, len(program.Inst), pattern.Of(expr).Steps, 0.5, expr)
	}
}

func TestWhatPeopleWriteIsNeitherSlowNorTooLarge(t *testing.T) {
	for _, expr := range []string{
		variable("pod-%d", 15_000), "(" + variable(`10\.0\.%d:9100`, 12_000) + ")", "(" + variable("api-%d", 5000) + ")-[a-z0-9]{8,10}-[a-z0-9]{5}",
		`5..`, `.*(error|fatal).*`, `[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`, `[\pL\pN]{1,63}`,
	} {
		require.NoError(t, new(pattern.Tally).Add(expr), expr[:min(len(expr), 40)])
		require.False(t, pattern.Of(expr).Slow(), expr[:min(len(expr), 40)])
	}
	for _, expr := range []string{`([a-z]*x?){1000}[0-9]+`, `(a|aa){900}`, strings.Repeat(".*a", 200)} {
		require.True(t, pattern.Of(expr).Slow(), expr)
	}
}

func TestClassesThatAreSlowToCompileAreLimited(t *testing.T) {
	for _, class := range []string{`\pL`, `(?i:[B-𞥂])`, `(?i)[ -\x{1e942}]`} {
		require.NoError(t, new(pattern.Tally).Add(strings.Repeat(class, 100)), class)
		require.Error(t, new(pattern.Tally).Add(strings.Repeat(class, 1000)), class)
	}
	require.Error(t, new(pattern.Tally).Add("(?i)"+strings.Repeat("[B-߿]", 100_000)))
}

func TestHundredsOfDifferentChoicesWithWideClassesAreAnswered(t *testing.T) {
	for _, format := range []string{"svc%d-[^-]+-[^-]+", "[^-]+-svc%d-[^-]+", `(?i)Svc%d-\S+-\W?[[:^upper:]]`} {
		ms, err := new(pattern.Tally).ParseSelector(parser.NewParser(parser.Options{}), "{pod=~`"+variable(format, 900)+"`}")
		require.NoError(t, err, format)
		require.NoError(t, pattern.Compile(ms...))
		require.True(t, ms[0].Matches("svc7919-a-7") || ms[0].Matches("a-svc7919-b"), format)
		require.False(t, ms[0].Matches("svc7918-a-7") || ms[0].Matches("a-svc7918-b"), format)
	}
}
