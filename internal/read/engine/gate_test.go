package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// At 400,000 queries a minute, ad hoc queries and first loads alone are above a storm's rate, all day.
func TestALargeSitesOwnMissesAreNoPartOfItsStorm(t *testing.T) {
	g, r, now := newStormGate(), rand.New(rand.NewPCG(1, 0)), time.Unix(1e9, 0)
	miss := func(text int, shape uint64, dashboard string) (kept, inStorm bool) {
		kept = g.keeps(Request{Query: fmt.Sprint(text), Dashboard: dashboard}, shape, now)
		return kept, g.observe(&query{shape: shape, born: now}, dashboard, true, now)
	}
	for i := range 9000 {
		now = now.Add(time.Second / 900)
		kept, inStorm := miss(i, r.Uint64N(300), fmt.Sprint("dashboard ", i/30))
		require.True(t, kept && !inStorm, "query %d", i)
	}
	require.True(t, g.raging(now))

	flood := func(first int, shapes uint64) (kept, inStorm int) {
		for i := range 50_000 {
			now = now.Add(time.Second / 10_000)
			k, s := miss(first+i, 1000+r.Uint64N(shapes), fmt.Sprint("fleet ", i/20))
			if k {
				kept++
			}
			if s {
				inStorm++
			}
		}
		return kept, inStorm
	}
	kept, inStorm := flood(1e6, 8)
	require.Less(t, kept, 500)
	require.Greater(t, inStorm, 49_500)
	kept, _ = flood(2e6, 1<<40)
	require.Less(t, kept, 2*maxNewTexts, "nor does a storm of rare shapes fill the caches")
}
