package store_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestListingManyValuesLetsWritesInAndMissesNone(t *testing.T) {
	const pods = 5000
	for name, change := range map[string]func(*storetest.Shard, int){
		"series come": func(sh *storetest.Shard, pause int) { writePods(sh, fmt.Sprint("new-", pause, "-"), 300) },
		"all retire": func(sh *storetest.Shard, pause int) {
			if pause == 4 {
				sh.RetireAll()
				sh.Flush()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sh := storetest.New(t)
			writePods(sh, "old-", pods)
			pauses := 0
			listing := store.ListValues("pod").Pausing(func() error {
				pauses++
				if pauses < 8 {
					change(sh, pauses) // It would deadlock under the shard's lock.
				}
				return nil
			})
			require.NoError(t, sh.List(listing, nil, math.MinInt64, math.MaxInt64))
			require.GreaterOrEqual(t, pauses, 4)
			found := map[string]bool{}
			for pod := range listing.All() {
				found[pod] = true
			}
			for i := range pods {
				require.True(t, found[fmt.Sprint("old-", i)], i)
			}
		})
	}
}

func writePods(sh *storetest.Shard, prefix string, pods int) {
	sh.Write(func(b *batch.Builder) {
		for i := range pods {
			b.Float(b.Define(labels.FromStrings("__name__", "m", "pod", fmt.Sprint(prefix, i))), 1000, 1)
		}
	})
}
