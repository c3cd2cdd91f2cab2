package tenant

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

func randomPattern(rng *rand.Rand, depth int) string {
	atoms := []string{"a", "b", "_", "ab", ".", ".*", ".+", "^", "^", "$", `\A`, `\b`, `\B`, "(?m:^)", "[^a]", "(?i:A)", "", "__tenant__/", "a/", `\n`}
	if depth == 0 {
		return atoms[rng.IntN(len(atoms))]
	}
	a, b := randomPattern(rng, rng.IntN(depth)), randomPattern(rng, depth-1)
	switch rng.IntN(5) {
	case 0:
		return a + "|" + b
	case 1:
		return "(" + a + "|" + b + ")"
	case 2:
		return "(" + b + ")" + []string{"*", "+", "?", "{2}", "{0,2}"}[rng.IntN(5)]
	}
	return a + b
}

// The reference is package regexp on the names as they were written.
func TestASelectorSelectsItsTenantsMatchingSeriesAndNoOthers(t *testing.T) {
	rng := suite.Rand(t)
	tenants := []ID{Default, "a", "A", "ab", "a.", "(a)*"}
	metrics := []string{"a", "A", "b", "ab", "ba", "_a", "a_b", "aab", "abab", "a\nb", "a/a", "__tenant__/a/a", "__tenant__"}
	for range 5000 {
		var ms []*labels.Matcher
		var accepts []func(string) bool
		for range rng.IntN(3) {
			kind, value := labels.MatchType(rng.IntN(4)), append(metrics, "")[rng.IntN(len(metrics)+1)]
			is := func(metric string) bool { return metric == value }
			if kind >= labels.MatchRegexp {
				value = randomPattern(rng, rng.IntN(5))
				is = regexp.MustCompile("^(?s:" + value + ")$").MatchString
			}
			ms = append(ms, labels.MustNewMatcher(kind, "__name__", value))
			accepts = append(accepts, func(metric string) bool {
				return is(metric) == (kind == labels.MatchEqual || kind == labels.MatchRegexp)
			})
		}
		asker := tenants[rng.IntN(len(tenants))]
		selector, err := asker.Select(ms)
		require.NoError(t, err, ms)
		require.Equal(t, asker, OfSelector(selector), selector)
		for _, owner := range tenants {
			for _, metric := range metrics {
				written := labels.FromStrings("__name__", metric)
				stored, err := owner.Store(written)
				if err != nil {
					require.True(t, owner == Default && strings.HasPrefix(metric, "__tenant__/"))
					continue
				}
				require.Equal(t, written, owner.Scope().Show(stored))
				want := owner == asker
				for _, accept := range accepts {
					want = want && accept(metric)
				}
				got := labels.Selector(selector).Matches(stored)
				isPrometheusWord := owner == asker && got == labels.Selector(ms).Matches(written)
				require.True(t, got == want || isPrometheusWord, "%v as %v on %v", ms, selector, stored)
			}
		}
	}
}

func TestASelectorIsShownAsItWasWritten(t *testing.T) {
	for _, id := range []ID{Default, "a.b"} {
		for kind := range labels.MatchNotRegexp + 1 {
			for _, value := range []string{"up", "a|b", "api_.*", "[^a]+"} {
				m := labels.MustNewMatcher(kind, "__name__", value)
				stored, err := id.Select([]*labels.Matcher{m})
				require.NoError(t, err)
				shown := ShowSelector(stored)
				require.Len(t, shown, 1)
				require.Equal(t, m.String(), shown[0].String())
			}
		}
	}
}

func TestAListOfMetricsStaysAList(t *testing.T) {
	stored, err := ID("a.b").Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", "(up|down)")})
	require.NoError(t, err)
	require.Len(t, stored, 1)
	require.ElementsMatch(t, []string{"__tenant__/a.b/up", "__tenant__/a.b/down"}, stored[0].SetMatches())
}

func TestOddPatterns(t *testing.T) {
	selectBy := func(expr string) ([]*labels.Matcher, error) {
		return ID("a").Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", expr)})
	}
	stored, err := selectBy(`\Qa.b`)
	require.NoError(t, err)
	require.True(t, stored[0].Matches("__tenant__/a/a.b"))
	_, err = selectBy(strings.Repeat("(", 40) + "^a|b" + strings.Repeat(")+c?", 40))
	require.ErrorContains(t, err, "too complex")
	// Prometheus takes [Aa] for A here. Printed without its anchor, the expression would also select aa.
	_, err = selectBy("^([Aa]|A|A[Aa])|web[^-]+")
	require.ErrorContains(t, err, "too complex")
	for _, expr := range []string{"(?i)^(http|Grpc)_.*", "^[Aa]pi_[^-]+|API_.*", "(Up|up|UP)"} {
		_, err = selectBy(expr)
		require.NoError(t, err)
	}
}

func TestAScopeOfSeveral(t *testing.T) {
	s := ScopeOf([]string{"b", "main", "a", "b"}, "main")
	require.Equal(t, s, ScopeOf([]string{"main", "a", "b"}, "main"))
	require.Equal(t, Default.Scope(), ScopeOf([]string{"main", "main"}, "main"))
	require.True(t, s.Has(Default) && s.Has("a"))
	require.False(t, s.Has("main") || s.Has("c") || ID("a").Scope().Has(Default) || Default.Scope().Has("a"))
	_, err := s.One()
	require.ErrorIs(t, err, ErrSeveral)

	selectors, err := s.Select([]*labels.Matcher{
		labels.MustNewMatcher(labels.MatchNotEqual, Label, "a"), labels.MustNewMatcher(labels.MatchEqual, OriginalLabel, "a"),
	})
	require.NoError(t, err)
	require.Len(t, selectors, 2)
	old := labels.FromStrings("__name__", "up", Label, "a")
	require.True(t, labels.Selector(selectors[1]).Matches(old))
	require.Equal(t, labels.FromStrings("__name__", "up", Label, "main", OriginalLabel, "a"), s.Show(old))
	require.Equal(t, old, Default.Scope().Show(old))
}

func TestAContextWithNoScopeReachesNothing(t *testing.T) {
	_, err := Source(Of).Of(t.Context())
	require.Error(t, err)
	s, err := Source(Of).Of(With(t.Context(), "a"))
	require.NoError(t, err)
	require.Equal(t, Scope("a"), s)
}

func TestOddNames(t *testing.T) {
	for _, name := range []string{"", ".", "..", "../b", "a/b", "a|b", "=a", "a b", "a\n", "é", strings.Repeat("a", 151)} {
		require.Error(t, CheckName(name), name)
	}
	require.NoError(t, CheckName("Team-1_(eu).*'!"))
}

func TestLabelsThatMakeWayForTheTenantsStayDistinct(t *testing.T) {
	s := ScopeOf([]string{"a", "b"}, "main")
	stored := labels.FromStrings("__name__", "__tenant__/a/up", Label, "x", OriginalLabel, "y", "original_job", "z")
	shown := labels.FromStrings("__name__", "up", Label, "a", OriginalLabel, "x", "original_"+OriginalLabel, "y", "original_job", "z")
	require.Equal(t, shown, s.Show(stored))
	back, err := s.Store(shown)
	require.NoError(t, err)
	require.Equal(t, stored, back)
	require.Equal(t, OriginalLabel, s.StoredLabel("original_"+OriginalLabel))
}
