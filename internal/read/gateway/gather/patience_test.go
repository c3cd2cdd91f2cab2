package gather_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/leaf"
)

func TestPatienceCountsTheWaitBehindARefusedQuery(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.all(behaviour{dead: true})
		refusedAfter := func(waited time.Duration) time.Duration {
			g, began := leaf.Instant(1000), time.Now()
			q := gather.Query{Reads: []gather.Read{{Leaf: sumOf("a"), Grid: g, Cover: g}}, Charge: func(int) error { return nil }, Waited: waited}
			_, _, err := f.Leaves(t.Context(), f.Map(), f.p, q)
			require.Equal(t, fault.KindRefused, fault.KindOf(err))
			return time.Since(began).Round(time.Second)
		}
		require.Equal(t, 10*time.Second, refusedAfter(0))
		require.Equal(t, 2*time.Second, refusedAfter(8*time.Second))
		time.Sleep(time.Minute)
		require.Equal(t, 10*time.Second, refusedAfter(8*time.Second), "it waited for something else")
	})
}
