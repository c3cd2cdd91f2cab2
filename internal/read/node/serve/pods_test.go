package serve

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

func TestNoPodsAreListedUntilNewOnesAreSureToBeInTheNews(t *testing.T) {
	n := newNode(t, 6, Config{})
	for _, stage := range []batch.Listing{batch.Unlisted, batch.Announced, batch.Listed} {
		for _, sh := range n.shards {
			sh.Entry((&batch.Upkeep{Floor: math.MinInt64, Listing: stage}).Append(nil))
		}
		req := shardapi.LookupRequest{Kind: shardapi.LookupPods, Matchers: [][]*labels.Matcher{matching("pod", ".+")}, End: hour, Shards: allShards()}
		resp, err := n.Lookup(t.Context(), &req)
		if stage != batch.Listed {
			require.ErrorContains(t, err, "no news")
			continue
		}
		require.NoError(t, err)
		require.NotEmpty(t, resp.Pods)
	}
}

func TestNewsHasAGapAfterAPositionFromBeforeTheNodeStarted(t *testing.T) {
	n := newNode(t, 1, Config{})
	n.shards[0].Entry(batch.News([]placement.Pod{{Name: 1}}))
	for age, gap := range map[time.Duration]bool{0: false, time.Hour: true} {
		news, err := askNews(n.Service, shardapi.NewsRequest{Since: n.shards[0].Position(), Age: age})
		require.NoError(t, err)
		require.Equal(t, gap, news.Gap)
	}
}
