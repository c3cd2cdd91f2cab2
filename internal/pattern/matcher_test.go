package pattern

import (
	"fmt"
	"math/rand/v2"
	"regexp/syntax"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

func programIn(m *labels.Matcher) *expression { return handleOf(m).held.Load() }

func TestRegularExpressionsAreSharedWhileInUse(t *testing.T) {
	get := func(kind labels.MatchType, name, expr string) *labels.Matcher {
		m, err := NewMatcher(kind, name, expr)
		require.NoError(t, err)
		return m
	}
	first := get(labels.MatchRegexp, "a", "shared.*")
	require.Same(t, programIn(first), programIn(get(labels.MatchNotRegexp, "b", "shared.*")))
	require.Equal(t, `a!~"shared.*"`, get(labels.MatchNotRegexp, "a", "shared.*").String())
	require.Equal(t, `b=~"shared.*"`, get(labels.MatchRegexp, "b", "shared.*").String())
	unused := Defer(labels.MatchRegexp, "a", "dropped.*")
	require.True(t, get(labels.MatchRegexp, "a", "dropped.*").Matches("dropped"))
	require.Eventually(t, func() bool {
		runtime.GC()
		_, held := expressions.Load(source{text: "dropped.*"})
		return !held
	}, time.Minute, time.Millisecond)
	runtime.KeepAlive(first)
	runtime.KeepAlive(unused)
}

func TestACostlyExpressionIsCompiledOnceAndOnlyWhenItIsNeeded(t *testing.T) {
	runtime.GC() // An earlier run's programs must be gone.
	p := parser.NewParser(parser.Options{})
	for _, expr := range []string{"7(?i)" + strings.Repeat("[B-\U0001e942]?", 25), "(?:7?.?.?.?.?){600}", "7|" + strings.Repeat("a.b|", 5000) + "c"} {
		parsed, err := new(Tally).ParseExpr(p, "{a=~`"+expr+"`,b=~'x.'}")
		require.NoError(t, err)
		ms := []*labels.Matcher{parser.ExtractSelectors(parsed)[0][0]}
		for range 7 {
			ms = append(ms, Defer(labels.MatchRegexp, "a", expr))
		}
		require.NoError(t, Check(ms[:1]))
		require.Positive(t, Bytes(ms)+OfMatcher(ms[1]).Steps)
		require.Equal(t, strings.HasPrefix(expr, "(?:"), ms[0].Matches(""))
		require.True(t, IsCostly(ms[:1]), "something has compiled it")

		var matching sync.WaitGroup
		for _, m := range ms {
			matching.Go(func() { m.Matches("7") })
		}
		matching.Wait()
		for _, m := range ms {
			require.Same(t, programIn(ms[0]), programIn(m))
			require.True(t, m.Matches("7"))
		}
		require.False(t, IsCostly([]*labels.Matcher{Defer(labels.MatchNotRegexp, "b", expr)}))
		runtime.KeepAlive(ms)
	}
}

func TestAListIsNeverCompiled(t *testing.T) {
	hosts := make([]string, 7000)
	for i := range hosts {
		hosts[i] = fmt.Sprintf("ip-10-%d.eu (west)\ufffd", i)
	}
	m, err := OneOf("instance", hosts)
	require.NoError(t, err)
	for expr, value := range map[string]string{
		m.Value: hosts[17], "(" + m.Value + ")": hosts[0], "^(?:" + m.Value + ")$": hosts[6999],
		`__tenant__/a\.b/(?:(` + m.Value + `))\:9100`: "__tenant__/a.b/" + hosts[5] + ":9100",
	} {
		m := Defer(labels.MatchRegexp, "instance", expr)
		require.False(t, IsCostly([]*labels.Matcher{m}))
		require.True(t, m.Matches(value))
		require.False(t, m.Matches(strings.Replace(value, ".eu", "-eu", 1)))
		require.Nil(t, programIn(m).instructions)
		require.Len(t, OutlineOf(m).Values, len(hosts))
		require.Less(t, Bytes([]*labels.Matcher{m}), 4*len(expr))
	}
}

func draw(rng *rand.Rand, from []string, most int) string {
	var text strings.Builder
	for range rng.IntN(most + 1) {
		text.WriteString(from[rng.IntN(len(from))])
	}
	return text.String()
}

// Printing a class like [^-] takes Prometheus milliseconds, so most of the wide ones here lack a case of an early letter.
var (
	wideParts = []string{"[^a]", "[^A]+", "[^k-]*", `[\x{100}-\x{2ff}]`, `\pL`, `[0-\x{200}]`}
	slowParts = []string{"[^-]", "[^-]+", `\S`, `\W?`, `[^\n]`, `[\x00-\x{10FFFF}]`, "(?i:[^k])"}
	caseParts = []string{"a", "A", "A", "[Aa]", "[Aa]", "b", "-", "|", "|", "|A", "|a", "|[Aa]", "(a|A)", ".*"}
	restParts = []string{"k", "1", "[12]", ".", ".+", ".?", "(?i)", "(?i:a)", "(?-i)", "(?s)", "(?m)", "(", "(?:", ")", ")", "?", "*", "{2}", "{0}", "^", "$", `\b`, `\.`, "µ", "\ufffd", `\x41`}
	letters   = []string{"a", "a", "A", "A", "b", "B", "-", "-", "k", "K", "\u212a", "µ", "Μ", "\n", "1", "\u2460", ".", "ĥ", "\ufffd"}
)

func drawExpression(rng *rand.Rand) string {
	parts := slices.Concat(caseParts, caseParts, wideParts)
	if rng.IntN(2) == 0 {
		parts = append(parts, restParts...)
	}
	expr := draw(rng, []string{"a", "A", "b-"}, 1) + "(" + draw(rng, parts, 7) + ")" + draw(rng, parts, 4)
	if rng.IntN(30) == 0 {
		expr += draw(rng, slowParts, 2) + draw(rng, parts, 2)
	}
	if rng.IntN(4) == 0 { // as in a variable
		end := draw(rng, caseParts[:6], 1) + wideParts[rng.IntN(3)]
		for range 9 {
			expr += "|" + draw(rng, []string{"a", "A", "A", "b"}, 2) + end
		}
	}
	return expr
}

// checkAgainstPrometheus also checks the outline, the survey, and the factored expression. It returns how many values match.
func checkAgainstPrometheus(t *testing.T, expr string, values []string) (matched int) {
	want, wantErr := labels.NewMatcher(labels.MatchRegexp, "a", expr)
	got, err := NewMatcher(labels.MatchRegexp, "a", expr)
	if wantErr != nil {
		require.EqualError(t, err, wantErr.Error(), expr)
		return 0
	}
	require.NoError(t, err, expr)
	require.NoError(t, Compile(got), expr)
	if !isList(expr) {
		require.Equal(t, want.Matches(""), source{text: expr}.examine().matchesEmpty, expr)
	}
	negated := Defer(labels.MatchNotRegexp, "a", expr)
	factored := Defer(labels.MatchRegexp, "a", FactorExpression(expr))
	earlier, suits := AsEarlier(got), SuitsEarlier([]*labels.Matcher{got})
	for _, value := range append(values, got.SetMatches()...) {
		verdict := want.Matches(value)
		for name, other := range map[string]bool{
			"matcher": got.Matches(value), "deferred": !negated.Matches(value), "factored": factored.Matches(value),
			"outline": OutlineOf(got).Matches(got, value), "negated outline": !OutlineOf(negated).Matches(negated, value),
		} {
			if other != verdict {
				t.Fatalf("%s of %q on %q: %v", name, expr, value, other)
			}
		}
		if instructions := programIn(got).instructions; instructions != nil {
			if long, _ := beginMatch(instructions(), got.Type, value).Run(func() bool { return false }); long != verdict {
				t.Fatalf("a long match of %q on %q: %v", expr, value, long)
			}
		}
		if suits && OutlineOf(earlier).Matches(earlier, value) != verdict {
			t.Fatalf("%q does not suit release 0.6.0: %q", expr, value)
		}
		if verdict {
			matched++
			require.True(t, len(got.SetMatches()) == 0 || slices.Contains(got.SetMatches(), value), expr)
			require.True(t, strings.HasPrefix(value, got.Prefix()) && strings.HasPrefix(value, OutlineOf(got).Prefix), expr)
		}
	}
	return matched
}

func drawValues(rng *rand.Rand) (values []string) {
	for range 40 {
		values = append(values, draw(rng, letters[:8], 4), draw(rng, letters[:4], 2)+draw(rng, letters, 3))
	}
	return values
}

var oddExpressions = []string{
	"a-.*|(A[Aa]|[Aa]|a).*|(AA|Api|b)-[^-]+", "([Aa]|A|A[Aa])|web[^-]+", "(A.b|[Aa]-)-.*", "(?i)[12][a-k]",
	strings.Repeat("x[^-]|", 9) + "A[^a]|a[^a]|Ab[^a]|Ak[^a]", "a(?i:b[^-]|[^\n]k)[^A]", "a\\Qb[^-]",
}

func TestAMatcherSelectsWhatPrometheusDoes(t *testing.T) {
	rng := suite.Rand(t)
	for _, expr := range oddExpressions {
		checkAgainstPrometheus(t, expr, append(drawValues(rng), "a", "aa", "api", "a-b-", "\u2460a", "ab-", "a-", "ak1"))
	}
	matched, rounds := 0, suite.Size(1200, 5000)
	for range rounds {
		matched += checkAgainstPrometheus(t, drawExpression(rng), drawValues(rng))
	}
	require.Greater(t, matched, 2*rounds)
}

func TestAListMatchesItsValues(t *testing.T) {
	rng := suite.Rand(t)
	lists := 0
	for range 5000 {
		parts := []string{"a", "A", "b", `\.`, `\-`, `\\`, `\|`, "|", "|", "µ"}
		expr := draw(rng, []string{"^", "a", "(", "(", "(?:"}, 3) + draw(rng, parts, 6) + draw(rng, []string{")", ")", ")", "b", "$", "?", "|"}, 3)
		checkAgainstPrometheus(t, expr, drawValues(rng)[:20])
		if isList(expr) {
			lists++
		}
	}
	require.Greater(t, lists, 500)
}

func TestALongMatchGoesOnWhereItWasStopped(t *testing.T) {
	m := Defer(labels.MatchNotRegexp, "a", "(?:[ab]*[ab]*){500}[cd]")
	require.Nil(t, BeginMatch(m, "abc"))
	for end, want := range map[string]bool{"c": false, "e": true} {
		long, runs := BeginMatch(m, strings.Repeat("ab", 1000)+end), 0
		for finished := false; !finished; runs++ {
			var matches bool
			matches, finished = long.Run(func() bool { return true })
			require.Equal(t, want && finished, matches)
		}
		require.Greater(t, runs, 100)
	}
}

func FuzzMatcher(f *testing.F) {
	for _, expr := range oddExpressions {
		f.Add(expr, "aa")
	}
	f.Fuzz(func(t *testing.T, expr, value string) {
		if len(expr) > 200 || new(Tally).Add(expr) != nil || expr != strings.ToValidUTF8(expr, "") {
			t.Skip()
		}
		checkAgainstPrometheus(t, expr, []string{strings.ToValidUTF8(value, ""), "a", "A", "aa", "Aa", "aA", "AA", ""})
	})
}

// withoutClassFlags takes out what means nothing once a class is parsed.
func withoutClassFlags(re *syntax.Regexp) *syntax.Regexp {
	if re.Op == syntax.OpCharClass {
		re.Flags = 0
	}
	for _, sub := range re.Sub {
		withoutClassFlags(sub)
	}
	return re
}

func TestAQuickPrintParsesAsGosOwn(t *testing.T) {
	rng := suite.Rand(t)
	for range suite.Size(400, 2000) {
		re, err := parse(drawExpression(rng))
		if err != nil {
			continue
		}
		want, err := parse(re.String())
		require.NoError(t, err)
		got, err := parse(printQuickly(re))
		require.NoError(t, err)
		require.True(t, withoutClassFlags(want).Equal(withoutClassFlags(got)), "%.200s", re)
	}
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
	for _, expr := range []string{"web-[^-]+-[^-]+", `a(.*)-\S+`, `a\W`, "a(?i)b[^/]*", "a[^a-z]|b[^-]x", "(?:a-|bc-)[^-]+", "[^-]+-web", `(?i)a[^\0-]a`} {
		re, err := parse(expr)
		require.NoError(t, err)
		require.True(t, hasWideClass(re), expr)
		require.Less(t, runesSought(classPrinter{hasFoldedLiteral(re), map[string]bool{}}.withStandIns(re)), 1000, expr)
		require.Less(t, runesFolded(t, expr), 1000, expr)
	}
}

// Release 0.6.0 gave these results, which are not Prometheus'.
func TestTheEarlierReadingStays(t *testing.T) {
	for _, c := range []struct {
		expr, value string
		matches     bool
	}{{oddExpressions[0], "api", false}, {oddExpressions[0], "a", false}, {oddExpressions[1], "aa", true}} {
		m := Defer(labels.MatchRegexp, "job", c.expr)
		require.Equal(t, c.matches, AsEarlier(m).Matches(c.value))
		require.Equal(t, !c.matches, m.Matches(c.value))
		require.False(t, SuitsEarlier([]*labels.Matcher{m}))
	}
	for _, expr := range []string{"web-[^-]+", "(?i)(api|web)-[^-]+", "[Aa]pi-[^-]+", "(GET|get|Post)", `Web-\S+|api.*`} {
		require.True(t, SuitsEarlier([]*labels.Matcher{Defer(labels.MatchRegexp, "job", expr)}), expr)
	}
}

func TestAQueryParsesAsPrometheusParsesIt(t *testing.T) {
	p := parser.NewParser(parser.Options{EnableExperimentalFunctions: true})
	slow := "(?i)" + strings.Repeat("[B-\U0001e942]", 2)
	for _, text := range []string{
		`sum(a{b=~"x-[^-]+",c!~'y.*'}) / on (b) d{b=~"x-[^-]+"}`,
		"topk(scalar(a{b=~`1\n.`}), rate(a{b=~\"2.\"}[1m])) # c=~\"3.\"",
		`{a=~".*"}`, `{a=~"x.*|"}`, `{a!~"x.*"}`, `{a!~"x.*|"}`, `{a=~".+"}`, `a{b=~"."}`, `a{b=~"",c!~"x"}`,
		`a{b=~"x.*",c=~"(("}`, `a{b=~"x.*"} + `, `a{b=~"x.*",c=~"\x010_"}`, `a{b=~"x.*",c="\x010_"}`,
		`a{__name__=~"x.*"}`, `a{b=~"y.","__name__"!~"x*"}`, `a{__name__="x"}`, `{__name__=~"x.*"}[5m] offset 1m`,
		`info(a{b=~"x.*"}, {c=~"y*.*"})`, `{"a.b"=~"x.*"}`, `label_replace(a{b=~"x.*"}, "c", "$1", "b", "(x.*)")`,
		"a{b=~`\n.\n`} +\n", `a{b=~"*"} + b{c=~"[z"}`, `a b{c=~"("}`, "a{b=~`" + slow + "(`}", `a{b=~"\xff"}`, `a{b=~"(\xff)"}`, `a{b=~"\q"}`,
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
		require.Equal(t, describe(p.ParseExpr(text)), describe(new(Tally).ParseExpr(p, text)))
	}
}

func TestQueriesShareTheirRegularExpressions(t *testing.T) {
	matcherOf := func(text string) *labels.Matcher {
		expr, err := new(Tally).ParseExpr(parser.NewParser(parser.Options{}), text)
		require.NoError(t, err)
		return parser.ExtractSelectors(expr)[0][0]
	}
	first := matcherOf(`a{pod=~"web-[^-]+"}`)
	require.Same(t, programIn(first), programIn(matcherOf(`sum(b{pod=~'web-[^-]+'})`)))
	require.True(t, first.Matches("web-A1"))
}

func TestALongChoiceMayHaveTheReplacementCharacter(t *testing.T) {
	for _, choice := range []string{strings.Repeat("/page-of-a-long-list|", 300), strings.Repeat("/page[^-]+|", 12)} {
		text := `hits{path=~"(` + choice + `/caf\ufffdx)"}`
		ms, err := new(Tally).ParseSelector(parser.NewParser(parser.Options{}), text)
		require.NoError(t, err)
		require.True(t, ms[0].Matches("/caf\ufffdx"))
	}
}

func BenchmarkWideClass(b *testing.B) {
	compilers := map[string]func(string) func(string) bool{
		"ours": func(expr string) func(string) bool {
			e := &expression{source: source{text: expr}}
			e.compile()
			return e.matches
		},
		"prometheus": func(expr string) func(string) bool {
			return labels.MustNewMatcher(labels.MatchRegexp, "pod", expr).Matches
		},
	}
	for name, compile := range compilers {
		for _, expr := range []string{"checkout-[^-]+-[^-]+", "[^-]+-[^-]+-x7k2p", "(?i)checkout-[^-]+-[^-]+", "checkout-.*"} {
			matches := compile(expr)
			b.Run(name+"/compile/"+expr, func(b *testing.B) {
				for b.Loop() {
					compile(expr)
				}
			})
			b.Run(name+"/match/"+expr, func(b *testing.B) {
				for b.Loop() {
					matches("checkout-5d9c7b8f64-x7k2p")
				}
			})
		}
	}
}
