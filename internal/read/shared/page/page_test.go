package page

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

func randomSeries(rng *rand.Rand, n int) (all []labels.Labels) {
	pieces := []string{"a", "a", "a", "b", "B", ".", "\x00", "\n", "\x7f", "é", "\xff", "aaaaaaaaaaaaaaaaaaaa"}
	text := func() (s string) {
		for range 1 + rng.IntN(3) {
			s += pieces[rng.IntN(len(pieces))]
		}
		return s
	}
	names := []string{"", text(), text(), text()}
	for range n {
		b := labels.NewBuilder(labels.FromStrings("pod", text())).Set("__name__", names[rng.IntN(len(names))])
		for _, name := range []string{"Zone", "__replica__", "job"} {
			if rng.IntN(4) == 0 {
				b.Set(name, pieces[rng.IntN(5)])
			}
		}
		all = append(all, b.Labels())
	}
	return all
}

func TestEachSeriesIsInOneSpanAndSatisfiesItsMatchers(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var outside, excluded int
	for round := range suite.Size(40, 300) {
		form, all := []Form{Chunks, Latest}[round%2], randomSeries(rng, 400)
		var pivots []Pivot
		for _, lset := range all[:10+rng.IntN(90)] {
			pivots = append(pivots, Pivot{lset, rng.Int64N(3)})
		}
		spans := Span{}.Cut(form, pivots, 2)
		require.Greater(t, len(spans), 1)
		found := make([]int, len(all))
		for _, span := range spans {
			selector := labels.Selector(span.Matchers(form))
			narrowed := labels.Selector(span.Narrow(form, selector))
			for i, lset := range all {
				matches := selector.Matches(lset)
				if span.Has(form, lset) {
					require.True(t, matches, "%v of %v lacks %v", selector, span, lset)
					require.True(t, narrowed.Matches(lset), "%v of %v lacks %v", narrowed, span, lset)
					found[i]++
					continue
				}
				outside++
				if !narrowed.Matches(lset) {
					excluded++
				}
			}
		}
		require.Equal(t, slices.Repeat([]int{1}, len(all)), found)
	}
	require.Greater(t, excluded, outside/2)
}

func TestASpanOfOneLabelsValuesSelectsNoOthers(t *testing.T) {
	for _, prefix := range []string{"", "東京", strings.Repeat("/kubepods", 40)} {
		series := func(i int) labels.Labels {
			return labels.FromStrings("__name__", "m", "id", fmt.Sprintf("%s%04x", prefix, i), "job", "api")
		}
		span := Span{After: series(0x0ff0), Through: series(0x1010)}
		selector := labels.Selector(span.Narrow(Chunks, span.Matchers(Chunks)))
		for i := range 0x2000 {
			require.Equal(t, 0x0ff0 <= i && i <= 0x1010, selector.Matches(series(i)), series(i))
		}
	}
}

func TestOnlyASingleSeriesCannotBeCut(t *testing.T) {
	a, b := labels.FromStrings("i", "a"), labels.FromStrings("i", "b")
	require.Nil(t, Span{}.Cut(Chunks, []Pivot{{a, 9}, {a, 9}}, 1))
	for _, bytes := range [][2]int64{{0, 0}, {1, 1000}, {1000, 1}} {
		require.Equal(t, []Span{{Through: a}, {After: a}}, Span{}.Cut(Chunks, []Pivot{{b, bytes[0]}, {a, bytes[1]}}, 1<<30))
	}
}
