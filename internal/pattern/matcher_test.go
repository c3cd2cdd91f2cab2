package pattern

import (
	"fmt"
	"math/rand/v2"
	"regexp/syntax"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
)

func TestRegularExpressionsAreSharedWhileInUse(t *testing.T) {
	get := func(kind labels.MatchType, name string) *labels.Matcher {
		m, err := NewMatcher(kind, name, "shared.*")
		require.NoError(t, err)
		return m
	}
	first := get(labels.MatchRegexp, "a")
	require.Same(t, first, get(labels.MatchRegexp, "a"))
	require.Equal(t, `a!~"shared.*"`, get(labels.MatchNotRegexp, "a").String())
	require.Equal(t, `b=~"shared.*"`, get(labels.MatchRegexp, "b").String())
	require.Eventually(t, func() bool {
		runtime.GC()
		_, held := compiled.Load(matcherText{labels.MatchRegexp, "b", "shared.*"})
		return !held
	}, time.Minute, time.Millisecond)
	runtime.KeepAlive(first)
}

func TestAMatcherWithWideClassesMatchesAsPrometheusDoes(t *testing.T) {
	parts := []string{"a", "A", "-", "k", ".", ".*", "[^-]", "[^-]+", "[^/a]*", `\S`, `\W`, `\D?`, "[^A]", "(?i)", "(?i:[^k])", "|", "([^-]|b)", "[^-]{2}", `\pL`, "µ"}
	letters := []string{"a", "A", "B", "-", "/", "k", "K", "\u212a", "µ", "Μ", "\n", "7", "\xff"}
	rng := rand.New(rand.NewPCG(1, 2))
	draw := func(from []string, most int) string {
		var text strings.Builder
		for range rng.IntN(most + 1) {
			text.WriteString(from[rng.IntN(len(from))])
		}
		return text.String()
	}
	matched := 0
	for range 300 {
		expr := draw([]string{"a", "a", "(a|-k)"}, 1) + draw(parts, 4)
		want := labels.MustNewMatcher(labels.MatchRegexp, "a", expr)
		got, err := NewMatcher(labels.MatchRegexp, "a", expr)
		require.NoError(t, err)
		require.Equal(t, want.String(), got.String())
		for range 300 {
			value := draw([]string{"a", "-k"}, 1) + draw(letters, 3)
			require.Equal(t, want.Matches(value), got.Matches(value), "%q on %q", expr, value)
			if got.Matches(value) {
				matched++
				require.True(t, len(got.SetMatches()) == 0 || slices.Contains(got.SetMatches(), value))
				require.Equal(t, want.Prefix(), got.Prefix(), expr)
			}
		}
	}
	require.Greater(t, matched, 3000)
}

// runesSought counts the runes that Go looks at to print an expression: in each class, up to a letter that lacks another case.
func runesSought(re *syntax.Regexp) (n int) {
	for _, sub := range re.Sub {
		n += runesSought(sub)
	}
	has := func(r rune) bool {
		at, found := slices.BinarySearch(re.Rune, r)
		return found || at%2 == 1
	}
	for i := 0; re.Op == syntax.OpCharClass && i < len(re.Rune); i += 2 {
		for r := re.Rune[i]; r <= re.Rune[i+1]; r++ {
			n++
			if !has(unicode.SimpleFold(r)) {
				return n
			}
		}
	}
	return n
}

func TestAWideClassIsNotSearchedToItsEnd(t *testing.T) {
	for _, expr := range []string{"web-[^-]+-[^-]+", `a(.*)-\S+`, `a\W`, "a(?i)b[^/]*", "a[^a-z]|b[^-]x", "(?:a-|bc-)[^-]+"} {
		quick, ok := withQuickClasses(expr)
		require.True(t, ok, expr)
		re, err := syntax.Parse(quick, syntax.Perl|syntax.DotNL)
		require.NoError(t, err)
		require.Less(t, runesSought(re), 1000, "%s became %s", expr, quick)
	}
}

func TestAQueryParsesAsPrometheusParsesIt(t *testing.T) {
	p := parser.NewParser(parser.Options{EnableExperimentalFunctions: true})
	for _, text := range []string{
		`sum(a{b=~"x-[^-]+",c!~'y.*'}) / on (b) d{b=~"x-[^-]+"}`,
		"topk(scalar(a{b=~`1\n.`}), rate(a{b=~\"2.\"}[1m])) # c=~\"3.\"",
		`{a=~".*"}`, `{a=~"x.*|"}`, `{a!~"x.*"}`, `{a!~"x.*|"}`, `{a=~".+"}`, `a{b=~"."}`,
		`a{b=~"x.*",c=~"(("}`, `a{b=~"x.*"} + `, `a{b=~"x.*",c=~"\x010_"}`, `a{b=~"x.*",c="\x010_"}`,
		`a{__name__=~"x.*"}`, `{__name__=~"x.*"}[5m] offset 1m`, `info(a{b=~"x.*"}, {c=~"y*.*"})`, `{"a.b"=~"x.*"}`,
		`label_replace(a{b=~"x.*"}, "c", "$1", "b", "(x.*)")`,
	} {
		describe := func(expr parser.Expr, err error) string {
			if err != nil {
				return err.Error()
			}
			out := expr.String()
			parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
				if node != nil {
					out += fmt.Sprint(node.PositionRange())
				}
				return nil
			})
			return out
		}
		require.Equal(t, describe(p.ParseExpr(text)), describe(ParseExpr(p, text)))
	}
}

func TestQueriesShareTheirRegularExpressions(t *testing.T) {
	matcherOf := func(text string) *labels.Matcher {
		expr, err := ParseExpr(parser.NewParser(parser.Options{}), text)
		require.NoError(t, err)
		return parser.ExtractSelectors(expr)[0][0]
	}
	first := matcherOf(`a{pod=~"web-[^-]+"}`)
	require.Same(t, first, matcherOf(`sum(b{pod=~'web-[^-]+'})`))
	require.True(t, first.Matches("web-A1"))
}

func BenchmarkWideClass(b *testing.B) {
	compilers := map[string]func(matcherText) (*labels.Matcher, error){
		"ours":       compile,
		"prometheus": func(t matcherText) (*labels.Matcher, error) { return labels.NewMatcher(t.kind, t.name, t.value) },
	}
	for name, compile := range compilers {
		for _, expr := range []string{"checkout-[^-]+-[^-]+", "checkout-.*"} {
			text := matcherText{labels.MatchRegexp, "pod", expr}
			m, _ := compile(text)
			b.Run(name+"/compile/"+expr, func(b *testing.B) {
				for b.Loop() {
					_, _ = compile(text)
				}
			})
			b.Run(name+"/match/"+expr, func(b *testing.B) {
				for b.Loop() {
					m.Matches("checkout-5d9c7b8f64-x7k2p")
				}
			})
		}
	}
}
