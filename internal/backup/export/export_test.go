package export

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// times is a shard with one series, and also the sink that a backup of it is read into.
type times []int64

func (ts *times) Samples(_ context.Context, req shardapi.SamplesRequest, _ func(int) error) (gather.Raw, error) {
	in := slices.DeleteFunc(slices.Clone(*ts), func(t int64) bool { return t < req.Start || t > req.End })
	if req.MaxBytes > 0 && int64(len(in))*sampleBytes > req.MaxBytes {
		return gather.Raw{}, fault.Limit("too large")
	}
	return gather.Raw{Series: []shardapi.Series{{Labels: labels.FromStrings("__name__", "m"), T: in, V: make([]float64, len(in))}}}, nil
}

func (*times) Lookup(context.Context, shardapi.LookupRequest, func(int) error) ([]*shardapi.LookupResponse, error) {
	return nil, nil
}

func (ts *times) Add(s *frame.Series) error {
	*ts = append(*ts, s.T...)
	return nil
}

func (*times) Describe(frame.Metadata) error { return nil }

const samplesAPage = 10

type shardReader interface {
	Samples(context.Context, shardapi.SamplesRequest, func(int) error) (gather.Raw, error)
	Lookup(context.Context, shardapi.LookupRequest, func(int) error) ([]*shardapi.LookupResponse, error)
}

// oneShard is a cluster in which no metric moves.
type oneShard struct {
	shardReader
	m *cluster.Map
}

func (c oneShard) Cluster(context.Context) (*cluster.Map, *plan.Plan, error) { return c.m, nil, nil }

func (c oneShard) SamplesOn(ctx context.Context, _ *cluster.Map, req shardapi.SamplesRequest, charge func(int) error) (gather.Raw, error) {
	return c.Samples(ctx, req, charge)
}

func serve(shard shardReader, now time.Time) func(path string) *httptest.ResponseRecorder {
	server, m := api.New(api.Config{}), &cluster.Map{Cluster: "c", Shards: make([]cluster.Shard, 1)}
	Mount(server, Config{
		Map: func() *cluster.Map { return m }, Now: func() time.Time { return now }, Reader: oneShard{shard, m}, Memory: 2 * Pages * samplesAPage * sampleBytes,
	})
	return func(path string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		server.ServeHTTP(w, httptest.NewRequest(http.MethodGet, Path+path, nil))
		return w
	}
}

// Runs of adjacent milliseconds put a sample on each side of many a page's edge, and some are ahead of the gateway's clock.
func TestPagesHoldEverySampleOnce(t *testing.T) {
	const seed = 1
	t.Log("seed", seed)
	r, shard := rand.New(rand.NewPCG(seed, 0)), times{0}
	for range 500 {
		shard = append(shard, shard[len(shard)-1]+[]int64{1, 1, 1, 1, 1, 1, 15_000, 3_600_000}[r.IntN(8)])
	}
	now := time.UnixMilli(shard[len(shard)-1])
	shard = append(shard, now.Add(48*time.Hour).UnixMilli())
	get, decoder := serve(&shard, now), frame.NewDecoder()

	var saved times
	for cursor := ""; cursor != Done; {
		page, before := get("/0?cluster=c&cursor="+cursor), len(saved)
		require.Equal(t, http.StatusOK, page.Code, page.Body)
		require.NoError(t, frame.Each(bytes.NewReader(page.Body.Bytes()), func(f frame.Frame) error { return decoder.Decode(f, &saved) }))
		require.LessOrEqual(t, len(saved)-before, samplesAPage)
		cursor = page.Header().Get(NextHeader)
	}
	require.Equal(t, shard, saved)
}

// scrape is a shard whose series each have one sample, at time 7, and also the sink that counts each one's.
type scrape struct {
	times
	saved map[string]int
}

func (s *scrape) Samples(_ context.Context, req shardapi.SamplesRequest, _ func(int) error) (raw gather.Raw, _ error) {
	for i := range 20 * samplesAPage {
		if lset := labels.FromStrings("i", strconv.Itoa(i)); req.Start <= 7 && 7 <= req.End && req.Share.Has(lset) {
			raw.Series = append(raw.Series, shardapi.Series{Labels: lset, T: []int64{7}, V: []float64{0}})
		}
	}
	if len(raw.Series) > samplesAPage {
		return gather.Raw{}, fault.Limit("more than the node's own limit")
	}
	return raw, nil
}

func (s *scrape) Add(series *frame.Series) error {
	s.saved[series.Labels.String()] += len(series.T)
	return nil
}

func TestAnInstantThatIsTooLargeForANodeIsSavedInShares(t *testing.T) {
	shard := &scrape{saved: map[string]int{}}
	get, decoder := serve(shard, time.UnixMilli(1000)), frame.NewDecoder()
	for cursor := ""; cursor != Done; {
		page := get("/0?cluster=c&cursor=" + cursor)
		require.Equal(t, http.StatusOK, page.Code, page.Body)
		require.NoError(t, frame.Each(bytes.NewReader(page.Body.Bytes()), func(f frame.Frame) error { return decoder.Decode(f, shard) }))
		cursor = page.Header().Get(NextHeader)
	}
	require.Len(t, shard.saved, 20*samplesAPage)
	for series, samples := range shard.saved {
		require.Equal(t, 1, samples, series)
	}
}

func TestBadPagesAreRefused(t *testing.T) {
	get := serve(&times{}, time.Unix(0, 0))
	for _, path := range []string{"/1?cluster=c", "/-1?cluster=c", "/0?cluster=d", "/0?cluster=c&cursor=x", "/0?cluster=c&cursor=5,0", "/0?cluster=c&cursor=5,0,0,0", "/0?cluster=c&cursor=5,2,0,9"} {
		require.Equal(t, http.StatusBadRequest, get(path).Code, path)
	}
}
