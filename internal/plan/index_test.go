package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
)

// randomLeaf draws from few enough matchers and labels that many leaves serve each other.
func randomLeaf(rng *rand.Rand, values int) *leaf.Leaf {
	l := leaf.Leaf{
		Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}, Series: "rate(_[1m])", Reach: 60_000,
		Op: []leaf.Op{leaf.None, leaf.Sum, leaf.Sum, leaf.Sum, leaf.Avg}[rng.IntN(5)], Without: rng.IntN(8) == 0, DropName: rng.IntN(8) > 0,
	}
	for _, name := range []string{"job", "route", "code", "__name__"} {
		if rng.IntN(3) > 0 && name != "__name__" {
			l.Matchers = append(l.Matchers, labels.MustNewMatcher(labels.MatchType(rng.IntN(2)), name, fmt.Sprint(rng.IntN(values))))
		}
		if rng.IntN(3) == 0 {
			l.Grouping = append(l.Grouping, name)
		}
	}
	return leaf.New(l)
}

func randomPlan(t testing.TB, rng *rand.Rand, size, values int) *Plan {
	d := Empty().Next(0)
	for range size {
		d.Add(Empty(), randomLeaf(rng, values), Window{}, "")
	}
	p, err := Empty().Apply(d)
	require.NoError(t, err)
	return p
}

func TestTheIndexFindsWhatAScanFinds(t *testing.T) {
	rng, found := rand.New(rand.NewPCG(1, 2)), 0
	p := randomPlan(t, rng, 500, 3)
	for range 1000 {
		q := randomLeaf(rng, 3)
		want := slices.DeleteFunc(slices.Clone(p.All()), func(s *Summary) bool { _, ok := s.Leaf.Serves(q); return !ok })
		require.ElementsMatch(t, want, slices.Collect(p.Serving(q)), q.String())
		found += len(want)
	}
	require.Greater(t, found, 1000)
}
