package uploader

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/bucket/object/objecttest"
	"harborline.example/tidemark/internal/cluster"
)

func TestAClusterWithASlowClockKeepsItsBucket(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := objecttest.NewMemory(time.Now)
		beat := func() {
			late := time.Now().Add(-time.Hour).Format(time.RFC3339Nano)
			require.NoError(t, s.Put(t.Context(), beatKey, strings.NewReader(late)))
		}
		beat()
		time.AfterFunc(tickEvery, beat)
		require.ErrorContains(t, requireAbandoned(t.Context(), s, "old", "new", tickEvery), "still writes")
		require.NoError(t, requireAbandoned(t.Context(), s, "old", "new", tickEvery))
	})
}

func TestTheBeatDoesNotRestOnShardZero(t *testing.T) {
	u := &Uploader{shards: map[cluster.ShardID]*shard{1: {}}}
	require.False(t, u.beats())
	u.shards[1].head = new(chain.Manifest)
	require.True(t, u.beats())
}

func TestAnHeirsOwnLateBeatDoesNotStopItsTakeover(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := objecttest.NewMemory(time.Now)
		time.AfterFunc(time.Second, func() {
			require.NoError(t, s.Put(t.Context(), beatKey, strings.NewReader(beatOf("new", time.Now()))))
		})
		require.NoError(t, requireAbandoned(t.Context(), s, "old", "new", tickEvery))
	})
}
