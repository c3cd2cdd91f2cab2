package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
)

func TestSamplesInAnyOrderReadTheStoredOnesAFewTimesOnly(t *testing.T) {
	const n = 30_000
	orders := map[string]func([]int64){
		"rising": func([]int64) {}, "falling": slices.Reverse[[]int64],
		"random": func(ts []int64) {
			rand.New(rand.NewPCG(1, 1)).Shuffle(len(ts), func(i, j int) { ts[i], ts[j] = ts[j], ts[i] })
		},
	}
	for name, arrange := range orders {
		for _, replica := range []uint32{0, 2} {
			t.Run(fmt.Sprint(name, " from sender ", replica), func(t *testing.T) {
				s, err := Open(t.TempDir(), Options{})
				require.NoError(t, err)
				defer s.Close()
				sh, err := s.Open(0)
				require.NoError(t, err)
				write := func(ts []int64, v float64) (res batch.Result, loaded int) {
					var b batch.Builder
					b.From(batch.Sender{Replica: replica})
					for _, at := range ts {
						b.Float(b.Define(labels.FromStrings("__name__", "m")), at, v)
					}
					var x scratch
					require.NoError(t, x.batch.Decode(batch.Stamp{}.Append(nil, b.Append(nil))))
					sh.history.Last.Index++
					sh.write(&x, &res)
					return res, x.stored.total
				}
				var stored, late []int64
				for i := range int64(n) { // every other one falls between two that are stored, and the rest conflict
					stored, late = append(stored, i*1000), append(late, i*1000-i%2*500)
				}
				write(stored, 1)
				arrange(late)
				res, loaded := write(late, 2)
				require.Less(t, loaded, 3*n)
				require.Len(t, res.Rejects, n/2)
				require.False(t, slices.ContainsFunc(res.Rejects, func(x batch.Reject) bool { return late[x.Index]%1000 != 0 }))
				var got Samples
				require.NoError(t, sh.Load(sh.live.handle(0), math.MinInt64, math.MaxInt64, &got))
				require.Equal(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored, late)))), got.T)
			})
		}
	}
}
