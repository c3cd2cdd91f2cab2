package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestEveryOtherValueThatAnAddressMatchesHasOneOfItsOutlines(t *testing.T) {
	r, others := rand.New(rand.NewPCG(1, 0)), 0
	text := func(alphabet string, n int) string {
		s := make([]rune, n)
		for i := range s {
			s[i] = []rune(alphabet)[r.IntN(len([]rune(alphabet)))]
		}
		return string(s)
	}
	for range 3000 {
		m, err := labels.NewMatcher(labels.MatchRegexp, "instance", text("11é....*|\\", r.IntN(7)))
		if err != nil {
			continue
		}
		literal, outlines := AddressIn([]*labels.Matcher{m})
		for i := 0; i < 300 && literal != nil; i++ {
			if value := text("11é.\n", r.IntN(7)); m.Matches(value) && !literal[0].Matches(value) {
				others++
				require.Contains(t, outlines, OutlineOf(value), "%q matches %q", m.Value, value)
			}
		}
	}
	require.Greater(t, others, 100)

	_, outlines := AddressIn([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "instance", "10.1.2.33:8080")})
	require.Len(t, outlines, 7)
	for _, usual := range []string{"10.1.2.33:8080", "10.1.22.3:8080", "localhost:8080"} {
		require.False(t, slices.Contains(outlines, OutlineOf(usual)), usual)
	}
}
