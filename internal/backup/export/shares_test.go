package export

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

const repairedSeries = 10 * samplesAPage

// repaired is a shard whose series each have a result and its revision at time 7.
type repaired struct {
	times
	pages   int
	pagesOf map[int][]int // by series, the pages that had one of its streams
}

func (r *repaired) Samples(_ context.Context, sent shardapi.SamplesRequest, _ func(int) error) (raw gather.Raw, _ error) {
	var (
		req    shardapi.SamplesRequest
		series []int
	)
	if err := req.Decode(sent.Append(nil)); err != nil || 7 < req.Start || req.End < 7 {
		return raw, err
	}
	for i := range repairedSeries {
		for _, stream := range []string{"", batch.RevisionStream(1)} {
			if lset := labels.FromStrings("i", strconv.Itoa(i), batch.StreamLabel, stream).WithoutEmpty(); req.Share.Has(lset) {
				raw.Series = append(raw.Series, shardapi.Series{Labels: lset, T: []int64{7}, V: []float64{0}})
				series = append(series, i)
			}
		}
	}
	if len(series) > samplesAPage {
		return gather.Raw{}, fault.Limit("too large")
	}
	for _, i := range series {
		r.pagesOf[i] = append(r.pagesOf[i], r.pages)
	}
	r.pages++
	return raw, nil
}

// pagesOfRepairs takes a backup, during which the cluster is finalized once so many series have been seen.
func pagesOfRepairs(t *testing.T, seen int) map[int][]int {
	shard := &repaired{pagesOf: map[int][]int{}}
	server, m := api.New(api.Config{}), &cluster.Map{Cluster: "c", Shards: make([]cluster.Shard, 1)}
	Mount(server, Config{
		Map: func() *cluster.Map { return m }, Now: func() time.Time { return time.UnixMilli(1000) }, Reader: oneShard{shard, m}, Memory: 1 << 20,
	})
	for cursor := ""; cursor != Done; {
		if len(shard.pagesOf) >= seen {
			m.Reached = level.Repaired
		}
		w := httptest.NewRecorder()
		server.ServeHTTP(w, httptest.NewRequest(http.MethodGet, Path+"/0?cluster=c&cursor="+cursor, nil))
		require.Equal(t, http.StatusOK, w.Code, w.Body)
		cursor = w.Header().Get(NextHeader)
	}
	require.Len(t, shard.pagesOf, repairedSeries)
	return shard.pagesOf
}

func TestAResultAndItsRevisionAreInOnePage(t *testing.T) {
	for series, pages := range pagesOfRepairs(t, 0) {
		require.Equal(t, []int{pages[0], pages[0]}, pages, series)
	}
}

func TestAnInstantLosesNoStreamIfTheLevelRisesMidway(t *testing.T) {
	for series, pages := range pagesOfRepairs(t, repairedSeries/2) {
		require.Len(t, pages, 2, series)
	}
}
