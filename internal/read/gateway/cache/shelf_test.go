package cache

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant"
)

func TestAFullLRUTakesNothingFromATenantWithinAnEqualShare(t *testing.T) {
	type key struct {
		owner tenant.Scope
		n     int
	}
	const limit = 16_000
	for _, tenants := range []int{1, 2, 10, 500} {
		r, now := rand.New(rand.NewPCG(1, uint64(tenants))), time.Unix(1, 0)
		c := NewLRU[key, bool](limit, func(k key) tenant.Scope { return k.owner })
		held := func() (by map[tenant.Scope]int64, total int64) {
			by = map[tenant.Scope]int64{}
			for k, it := range c.items {
				by[k.owner] += it.bytes
				total += it.bytes
			}
			return by, total
		}
		for n := range 2000 {
			k, bytes := key{tenant.Scope(fmt.Sprint(r.IntN(1 + r.IntN(tenants)))), n}, 1+r.Int64N(1+r.Int64N(limit/8))
			wanted, _ := held()
			wanted[k.owner] += bytes
			c.put(k, true, bytes, r.IntN(2) == 0, now)
			if r.IntN(2) == 0 {
				c.Get(k, now)
			}
			kept, total := held()
			require.Equal(t, total, c.Bytes())
			require.LessOrEqual(t, total, int64(limit))
			require.Len(t, c.shelves, len(kept))
			for owner, bytes := range wanted {
				if bytes <= limit/int64(len(wanted)) {
					require.Equal(t, bytes, kept[owner])
				}
			}
		}
		c.Remove(key{owner: "other"}, now.Add(2*maxIdle))
		require.Empty(t, c.shelves)
		require.Empty(t, c.bySize)
	}
}
