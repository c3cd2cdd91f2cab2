package bucket

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// Each writer sends a delta of 1 at each of the same few milliseconds, for a counter and both kinds of histogram.
const deltaWriters, deltaTimes, seriesOfADelta = 3, 20, 5

func deltaExport(writer, at int64) string {
	point := fmt.Sprintf(`"aggregationTemporality":1,"dataPoints":[{"startTimeUnixNano":"%d","timeUnixNano":"%d"`, (at-rig.Second)*1e6, at*1e6+writer)
	return strings.ReplaceAll(`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[
		{"name":"calls","sum":{"isMonotonic":true,POINT,"asInt":"1"}]}},
		{"name":"classic","histogram":{POINT,"count":"1","sum":1,"bucketCounts":["1"]}]}},
		{"name":"native","exponentialHistogram":{POINT,"count":"1","zeroCount":"1"}]}}]}]}]}`, "POINT", point)
}

// sendDeltas sends each writer's points from a time on, in any order and through any gateway, until they are taken. It returns
// the replies that say more than that.
func sendDeltas(c *rig.Cluster, start int64) (remarks []string) {
	var (
		writers sync.WaitGroup
		mu      sync.Mutex
	)
	for writer := range int64(deltaWriters) {
		writers.Go(func() {
			rng := rand.New(rand.NewPCG(uint64(writer), 1))
			for _, i := range rng.Perm(deltaTimes) {
				var r rig.Reply
				rig.Until(c.T, "a delta is taken", func() bool {
					gateway := c.At(c.Gateways[rng.IntN(len(c.Gateways))].HTTP)
					r = gateway.Send(http.MethodPost, "/v1/metrics", deltaExport(writer, start+int64(i)*10*rig.Second), "Content-Type", "application/json")
					return r.Code == http.StatusOK
				})
				mu.Lock()
				if strings.Contains(r.Body, "errorMessage") {
					remarks = append(remarks, r.Body)
				}
				mu.Unlock()
			}
		})
	}
	writers.Wait()
	return remarks
}

func requireDeltas(c *rig.Cluster, start int64, want float64) {
	c.T.Helper()
	for _, expr := range []string{"sum(increase(calls_total[1h]))", "sum(increase(classic_bucket[1h]))", "histogram_count(sum(increase(native[1h])))"} {
		q := rig.Query{Expr: expr, End: start + 30*rig.Minute}
		for _, q := range []rig.Query{q, q.Exactly()} {
			var a rig.Answer
			rig.Until(c.T, "the query is answered", func() bool { a = c.Ask(q); return a.Code != http.StatusServiceUnavailable })
			require.Equal(c.T, []float64{want}, a.Values(), "%+v: %s", q, a.Body)
		}
	}
}

func TestDeltasKeepTheirTotalsThroughKillsAMoveTheBucketAndRestores(t *testing.T) {
	rig.Parallel(t)
	const all = deltaWriters * deltaTimes
	bucket := newFolder(t)
	c := rig.Start(t, rig.Options{Gateways: 2, Shards: 8, Spread: 2, Flags: map[string][]string{
		"controller": {"--bucket", bucket.url(), "--local-retention", "2d"}, "node": {"--test-checkpoint-every", "4s"},
	}})
	old, recent := rig.Now(rig.Minute)-7*day, rig.Now(rig.Minute)-rig.Hour
	require.Empty(t, sendDeltas(c, old))
	awaitRemote(c, all*seriesOfADelta)
	require.Empty(t, sendDeltas(c, old), "retries of samples that only the bucket has")
	requireDeltas(c, old, all)

	remarks := make(chan []string, 1)
	go func() { remarks <- sendDeltas(c, recent) }()
	rig.Until(t, "some are stored", func() bool {
		return len(c.Ask(rig.Query{Expr: "increase(calls_total[2h])", Exact: true}).Values()) > 0
	})
	c.Restart(c.Nodes[0], c.Gateways[1])
	require.Empty(t, <-remarks)
	succeed(c.Client, "widen", "calls_total", "--shards", "4")
	require.Empty(t, sendDeltas(c, recent), "retries after a move")
	requireDeltas(c, recent, all)

	form := url.Values{"match[]": {`{__temporality__="delta"}`}, "start": {fmt.Sprint(recent / 1000)}, "end": {fmt.Sprint(recent / 1000)}}
	require.Equal(t, http.StatusNoContent, c.Post("/api/v1/admin/tsdb/delete_series", form).Code)
	check := func(c *rig.Cluster) {
		requireDeltas(c, old, all)
		requireDeltas(c, recent, all-deltaWriters)
	}
	check(c)

	backup := filepath.Join(t.TempDir(), "backup")
	succeed(c.Client, "backup", backup)
	syncBucket(c.Client)
	destroy(c)
	for _, from := range []string{backup, bucket.url()} {
		next := rig.Start(t, rig.Options{Shards: 8, Spread: 2})
		succeed(next.Client, "restore", from)
		check(next)
		sendDeltas(next, old)
		check(next)
		destroy(next)
	}
}
