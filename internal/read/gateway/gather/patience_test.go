package gather_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/leaf"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

func TestTimeoutCountsTheWaitBehindARefusedQuery(t *testing.T) {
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

func TestKnownPatienceBeginsOnlyOnceASurvivorHasGivenUp(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		givesUp := time.Now().Add(3 * time.Second)
		f.set(func(node string) behaviour {
			if node != "n0" {
				return behaviour{dead: true}
			}
			return behaviour{delay: time.Until(givesUp), status: func(cluster.ShardID, plan.ID) shardapi.Status { return shardapi.Unavailable }}
		})
		o := f.read(t, "a")
		require.Equal(t, fault.KindRefused, fault.KindOf(o.err))
		var broken error
		if o.took.Round(time.Second) > gather.DefaultTimeout {
			broken = fmt.Errorf("the refusal came after %v", o.took)
		}
		knownbug.Open(t, "refusal-after-13s", broken)
	})
}
