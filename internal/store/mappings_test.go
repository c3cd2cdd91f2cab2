package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestFilesStayWithinTheKernelsLimitOnMappings(t *testing.T) {
	const mappings = 16
	st, err := store.Open(t.TempDir(), store.Options{MaxMappings: mappings})
	require.NoError(t, err)
	defer st.Close()
	shards := []*storetest.Shard{storetest.Open(t, st, 0), storetest.Open(t, st, 1)}
	for day := range int64(20) { // too far apart to merge for any other reason
		for _, sh := range shards {
			sh.Append(named("g"), day*86_400_000, 1)
			sh.Sweep(0)
			sh.Flush()
			require.NoError(t, sh.Compact())
		}
		require.LessOrEqual(t, st.Stats().Files, int64(mappings/4*3))
	}
	require.EqualValues(t, 40, st.Stats().Samples)
	require.NoError(t, st.Cramped())

	for id := cluster.ShardID(2); err == nil; id++ {
		sh := storetest.Open(t, st, id)
		sh.Append(named("g"), 1, 1)
		_, err = sh.Checkpoint()
		require.Less(t, st.Stats().Files, int64(mappings))
	}
	require.ErrorContains(t, err, "vm.max_map_count=16")
	require.Error(t, st.Cramped())
}
