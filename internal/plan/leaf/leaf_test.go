package leaf

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/suite"
)

func matcher(t labels.MatchType, name, value string) *labels.Matcher {
	return labels.MustNewMatcher(t, name, value)
}

func TestSpellingsOfOneLeafShareAKey(t *testing.T) {
	name := matcher(labels.MatchEqual, "__name__", "m")
	a := New(Leaf{Matchers: []*labels.Matcher{matcher(labels.MatchRegexp, "job", "api"), matcher(labels.MatchRegexp, "pod", ".*"), name},
		Series: "sum_over_time(_[1m])", Op: Sum, Grouping: []string{"le", "a.b", "le"}})
	b := New(Leaf{Matchers: []*labels.Matcher{name, matcher(labels.MatchEqual, "job", "api")},
		Series: "sum_over_time(_[1m])", Op: Sum, Grouping: []string{"a.b", "le"}})
	require.Equal(t, a.Key(), b.Key())
	require.Equal(t, `sum by ("a.b", le) (sum_over_time(m{job="api"}[1m]))`, a.String())
}

// Whenever one leaf serves another, filtering and regrouping its groups puts each series where the other would.
func TestServesAgreesWithGroupingEachSeries(t *testing.T) {
	name := rapid.SampledFrom([]string{"a", "b", "__type__"})
	value := rapid.SampledFrom([]string{"", "1", "2"})
	anyLeaf := rapid.Custom(func(t *rapid.T) *Leaf {
		l := Leaf{Series: "_", Op: rapid.SampledFrom([]Op{None, Sum}).Draw(t, "op"), Without: rapid.Bool().Draw(t, "without"), Grouping: rapid.SliceOfN(name, 0, 2).Draw(t, "by")}
		for _, n := range rapid.SliceOfN(name, 0, 2).Draw(t, "filters") {
			l.Matchers = append(l.Matchers, matcher(labels.MatchType(rapid.IntRange(0, 1).Draw(t, "type")), n, value.Draw(t, "value")))
		}
		return New(l)
	})
	selects := func(ms []*labels.Matcher, ls labels.Labels) bool {
		for _, m := range ms {
			if !m.Matches(ls.Get(m.Name)) {
				return false
			}
		}
		return true
	}
	suite.Check(t, func(t *rapid.T) {
		q := anyLeaf.Draw(t, "q")
		_, ok := q.Lift([]string{"a"}).Serves(q)
		require.True(t, ok, "a lifted leaf must serve its origin")
		for _, s := range rapid.SliceOfN(anyLeaf, 20, 20).Draw(t, "summaries") {
			filter, ok := s.Serves(q)
			_, unmarked := s.serves(q)
			require.Equal(t, unmarked, ok, "the marks of %s and %s", s, q)
			if !ok {
				continue
			}
			series := labels.FromStrings("__name__", "m", "a", value.Draw(t, "a"), "b", value.Draw(t, "b"), "__type__", value.Draw(t, "type")).WithoutEmpty()
			group := s.GroupLabels(series)
			require.Equal(t, selects(q.Matchers, series), selects(s.Matchers, series) && selects(filter, group), "%s from %s", q, s)
			require.Equal(t, q.GroupLabels(series), q.GroupLabels(group), "%s from %s", q, s)
		}
	})
}

func TestGridWithin(t *testing.T) {
	g := Between(-10, 25, 10)
	require.Equal(t, Grid{-10, 10, 4}, g.Within(math.MinInt64, math.MaxInt64))
	require.Equal(t, Grid{0, 10, 2}, g.Within(-9, 10))
	require.Zero(t, g.Within(1, 9).N)
	require.Equal(t, 1, Instant(5).Within(5, 5).N)
	require.Zero(t, Instant(5).Within(0, 4).N)
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(New(Leaf{Matchers: []*labels.Matcher{matcher(labels.MatchNotRegexp, "a", "b.+")}, Series: "_", Op: Distinct, Of: []string{"pod"}}).Key()))
	f.Fuzz(func(t *testing.T, b []byte) {
		if l, err := Decode(b); err == nil {
			again, err := Decode([]byte(l.Key()))
			require.NoError(t, err)
			require.Equal(t, l.String(), again.String())
		}
	})
}
