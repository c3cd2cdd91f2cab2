package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/pattern"
)

func TestSelectorsThatLookAmongTheSameSeriesShareASearch(t *testing.T) {
	const selectors = 2 * mostApart
	for _, c := range []struct {
		kind     labels.MatchType
		value    string
		searches int
	}{
		{labels.MatchRegexp, ".*/(users?|accounts?)/%d", 1},
		{labels.MatchRegexp, ".*%d.*", 1},
		{labels.MatchNotEqual, "%d", 1},
		{labels.MatchEqual, "%d", selectors},
		{labels.MatchRegexp, "a%[1]d|b%[1]d", selectors},
	} {
		name := labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")
		var all [][]*labels.Matcher
		for i := range selectors {
			all = append(all, []*labels.Matcher{name, labels.MustNewMatcher(c.kind, "v", fmt.Sprintf(c.value, i))})
		}
		searches := searchesFor(all, pattern.OfMatcher)
		require.Len(t, searches, c.searches, c.value)
		require.Contains(t, searches[0].shared, name)
	}
}

func randomSelectors(rng *rand.Rand) (selectors [][]*labels.Matcher) {
	matcher := func(name string) *labels.Matcher {
		kind := labels.MatchType(rng.IntN(4))
		values := []string{"%[1]d", "%[1]d|1", "%[1]d.*", ".*%[1]d", "(.*x){3}.*%[1]d", "(%[1]d.+)?"}
		if !pattern.IsRegexp(kind) {
			values = values[:1]
		}
		return labels.MustNewMatcher(kind, name, fmt.Sprintf(values[rng.IntN(len(values))], rng.IntN(5)))
	}
	names := []string{"__name__", "a", "b", "c"}
	var common []*labels.Matcher
	for range rng.IntN(3) {
		common = append(common, matcher(names[rng.IntN(len(names))]))
	}
	for range 1 + rng.IntN(4*mostApart) {
		ms := append(slices.Clone(common), labels.MustNewMatcher(labels.MatchRegexp, "id", fmt.Sprintf(".*%d", rng.IntN(40))))
		ms = ms[:len(ms)-rng.IntN(8)/7]
		for range rng.IntN(3) {
			ms = append(ms, matcher(names[rng.IntN(len(names))]))
		}
		selectors = append(selectors, ms)
	}
	return selectors
}

// One replica prepares the deletion and one does not. The first has also prepared another, whose findings must not count.
func TestADeletionTakesWhatItsSelectorsMatchWhateverWasPrepared(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		prepared, applyPrepared := loneShard(t)
		other, applyOther := loneShard(t)
		apply := func(entry []byte) {
			applyPrepared(entry)
			applyOther(entry)
		}
		var (
			series []labels.Labels
			ids    int
		)
		write := func() {
			var b batch.Builder
			for range 50 {
				lb := labels.NewBuilder(labels.FromStrings("__name__", fmt.Sprint(rng.IntN(3)), "id", fmt.Sprint(ids)))
				ids++
				for _, name := range []string{"a", "b", "c"} {
					n := fmt.Sprint(rng.IntN(5))
					lb.Set(name, []string{"", n, n + strings.Repeat("x", 200) + n}[rng.IntN(3)])
				}
				series = append(series, lb.Labels())
				b.Float(b.Define(lb.Labels()), 15, 1)
				b.Exemplars(exemplar.Series{Labels: lb.Labels(), Records: exemplar.Records{}.Append(exemplar.Exemplar{T: 15}, 0)})
			}
			apply(b.Append(nil))
		}
		for range 5 {
			write()
			for range retireAfter {
				apply(batch.Sweep(math.MinInt64))
			}
			write()
			d := batch.Deletion{Selectors: randomSelectors(rng), MaxT: 20}
			for _, ahead := range []batch.Deletion{{Selectors: randomSelectors(rng), MaxT: 20}, d} {
				_, err := prepared.PrepareDeletion(t.Context(), ahead.Append(nil))
				require.NoError(t, err)
			}
			write()
			apply(d.Append(nil))

			series = slices.DeleteFunc(series, func(lset labels.Labels) bool {
				return slices.ContainsFunc(d.Selectors, func(ms []*labels.Matcher) bool { return selectsAny(ms, []labels.Labels{lset}) })
			})
			var want []string
			for _, lset := range series {
				want = append(want, lset.Get("id"), "exemplar of "+lset.Get("id"))
			}
			for _, sh := range []*Shard{prepared, other} {
				require.Equal(t, slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(idsLeft(t, sh))), "seed %d", seed)
			}
		}
	}
}
