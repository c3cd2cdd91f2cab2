package store_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/storetest"
)

func TestACopyKeepsNothingOfALostHistoryHoweverLongAgoThatWas(t *testing.T) {
	for _, epochs := range []uint32{3, 200} {
		found, peer := storetest.Open(t, storetest.NewStore(t), 7), storetest.Open(t, storetest.NewStore(t), 7)
		found.Append(named("before_the_loss"), 1, 1)
		found.Flush()
		for i := range epochs {
			peer.Epoch = found.Epoch + 1 + i
			peer.Append(named("since"), int64(i), 1)
			if i == 0 {
				peer.Flush()
			}
		}
		peer.Flush()
		e, err := peer.Export()
		require.NoError(t, err)
		copied, err := copyShard(t, e, found.Store, nil)
		require.NoError(t, err)

		want, err := dump(peer.Shard)
		require.NoError(t, err)
		got, err := dump(copied)
		require.NoError(t, err)
		require.Equal(t, slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got)), "after %d epochs", epochs)
		for name := range want {
			require.Equal(t, want[name][:2], got[name][:2], "after %d epochs", epochs)
		}
	}
}
