package serve

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// A backup narrows its page until that fits, which does not shorten the shard's list of series.
func TestOnlyTheReplyCountsAgainstMaxBytes(t *testing.T) {
	const series, pages = 3000, 256
	n := newNode(t, series, Config{})
	req := shardapi.SamplesRequest{Start: hour / 2, End: hour/2 + 60_000, Shards: allShards()[:1]}
	all, err := n.Samples(t.Context(), &req)
	require.NoError(t, err)
	require.Greater(t, len(all.Series), series/2)

	req.MaxBytes = 10 << 10
	_, err = n.Samples(t.Context(), &req)
	require.Equal(t, fault.KindLimit, fault.KindOf(err))
	found := 0
	for page := range uint64(pages) {
		req.Share = shardapi.Share{First: page * (shardapi.Shares / pages), Count: shardapi.Shares / pages}
		some, err := n.Samples(t.Context(), &req)
		require.NoError(t, err)
		found += len(some.Series)
	}
	require.Equal(t, len(all.Series), found)
}
