package budget

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant"
)

func TestLargeHoldsShutOutNeitherSmallOnesNorOneThatOverdraws(t *testing.T) {
	root := New(nil, Limits{Shared: 130})
	p := New(root, Limits{Shared: 100, Reserve: 10, Small: 5, Overdraft: 20})
	sibling := New(root, Limits{Shared: 130})
	require.False(t, sibling.Resize(new(Hold), 101))
	require.True(t, sibling.Resize(new(Hold), 100))

	require.False(t, p.Resize(new(Hold), 6))
	require.True(t, p.Resize(new(Hold), 4))
	require.True(t, p.Resize(&Hold{Urgent: true}, 6))
	require.False(t, p.Resize(new(Hold), 1))
	require.False(t, p.Resize(&Hold{Overdraws: true}, 21))
	require.True(t, p.Resize(&Hold{Overdraws: true}, 20))
	require.Panics(t, func() { New(root, Limits{Reserve: 1}) })
}

func TestTenantsThatWaitTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, first := New(nil, Limits{Shared: 1}), new(Hold)
		require.True(t, p.Resize(first, 1))
		var order tenant.Scope
		var all sync.WaitGroup
		ask := func(ctx context.Context, owners string) {
			for _, owner := range owners {
				all.Go(func() {
					var h Hold
					if p.Await(ctx, &h, tenant.Scope(owner), 1) == nil {
						order += tenant.Scope(owner)
						p.Release(&h)
					}
				})
				synctest.Wait()
			}
		}
		givenUp, giveUp := context.WithCancel(t.Context())
		ask(t.Context(), "aaaa")
		ask(givenUp, "bbbbbb") // These cost their tenant nothing.
		ask(t.Context(), "bbc")
		giveUp()
		synctest.Wait()
		p.Release(first)
		all.Wait()
		require.ElementsMatch(t, []byte("abc"), []byte(order[:3]))
		require.EqualValues(t, "abaa", order[3:])
	})
}

func TestChildrenThatAreAllFullStayWithinTheirParents(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	synctest.Test(t, func(t *testing.T) {
		limits := Limits{Shared: 400, Reserve: 50, Small: 10, Overdraft: 50}
		root := New(nil, Limits{Shared: 1000})
		inner := New(root, Limits{Shared: 700})
		leaves := []*Pool{New(inner, limits), New(inner, limits), New(root, limits)}
		var mu sync.Mutex
		var held [3]int64
		var peak int64
		note := func(leaf int, more int64) {
			mu.Lock()
			defer mu.Unlock()
			held[leaf] += more
			assert.LessOrEqual(t, held[leaf], int64(500))
			assert.LessOrEqual(t, held[0]+held[1], int64(700))
			peak = max(peak, held[0]+held[1]+held[2])
		}
		var all sync.WaitGroup
		for i := range 300 {
			all.Go(func() {
				random, leaf := rand.New(rand.NewPCG(seed, uint64(i))), i%3
				for range 30 {
					h := Hold{Overdraws: random.IntN(4) == 0}
					assert.NoError(t, leaves[leaf].Await(t.Context(), &h, tenant.Scope(rune('a'+i%7)), 1<<random.IntN(8)))
					note(leaf, h.Size())
					if more := random.Int64N(30); leaves[leaf].Resize(&h, h.Size()+more) {
						note(leaf, more)
					}
					time.Sleep(time.Duration(random.IntN(1000)))
					note(leaf, -h.Size())
					leaves[leaf].Release(&h)
				}
			})
		}
		all.Wait()
		require.LessOrEqual(t, peak, int64(1000))
		require.Greater(t, peak, int64(700))
		require.EqualValues(t, 300, root.Used(), "only the reserves and overdrafts are left")
	})
}
