package bucket

import (
	"flag"
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

var (
	pods     = flag.Int("pods", 25, "pods that are live at a time, each with 16 series")
	podLife  = flag.Duration("pod-life", 4*time.Hour, "after which a pod is replaced; it must divide a day")
	interval = flag.Duration("interval", time.Minute, "between samples")
)

const yearDays, seriesPerPod = 395, 16

// BenchmarkThirteenMonths loads the same history into a cluster with a bucket and one without, and times panels on both in turn.
// Each request to the bucket takes 30 ms longer than its server does.
func BenchmarkThirteenMonths(b *testing.B) {
	bucket := startBucket(b)
	start := func(flags ...string) *rig.Cluster {
		return rig.Start(b, rig.Options{Shards: 8, Spread: 4, Flags: map[string][]string{
			"controller": append(flags, "--retention", "400d"), "node": {"--test-checkpoint-every", "5s"},
		}})
	}
	tiered, local := start("--bucket", bucket.url, "--local-retention", "15d"), start()
	fmt.Println("samples:", loadYear(b, tiered, local))
	// Series retire 15 minutes after their last write, as they would have long ago if the samples had come in their time.
	for sumOverNodes(tiered, "tidemark_store_live_series")+sumOverNodes(local, "tidemark_store_live_series") > 0 {
		time.Sleep(5 * time.Second)
	}
	time.Sleep(time.Minute) // for merges
	for _, name := range []string{"live_series", "file_bytes", "file_samples", "remote_files", "remote_bytes", "remote_samples"} {
		metric := "tidemark_store_" + name
		fmt.Printf("%s of a replica: %.0f, and %.0f with no bucket\n", name, sumOverNodes(tiered, metric)/3, sumOverNodes(local, metric)/3)
	}
	bucket.delay.Store(int64(30 * time.Millisecond))

	now := rig.Now(12 * rig.Hour)
	year := rig.Query{Expr: `sum by (job) (rate(requests_total[12h]))`, Start: now - (yearDays-1)*day, End: now, Step: 12 * rig.Hour}
	for range 3 {
		tiered.Restart(tiered.Nodes...)
		local.Restart(local.Nodes...)
		cold, answer := timed(tiered, year.Exactly())
		requests, bytes := sumOverNodes(tiered, "tidemark_store_remote_requests_total"), sumOverNodes(tiered, "tidemark_store_remote_read_bytes_total")
		plain, want := timed(local, year.Exactly())
		require.InEpsilonSlice(b, want.Values(), answer.Values(), 1e-9)
		fmt.Printf("13 months, cold: %v, %.0f requests, %.0f MB; no bucket: %v\n", cold, requests, bytes/1e6, plain)
	}
	compare("13 months, cached", 10, year.Exactly(), tiered, local)
	recent := rig.Query{Expr: `sum by (job) (rate(requests_total[5m]))`, Start: now - rig.Hour, End: now, Step: rig.Minute, Exact: true}
	for range 3 {
		compare("one hour", 1000, recent, tiered, local)
	}

	for _, c := range []*rig.Cluster{tiered, local} {
		c.Steer("pin", year)
		fmt.Println("warm-up:", awaitSummary(c, year))
	}
	compare("13 months, summary", 100, year, tiered, local)
	time.Sleep(3 * time.Minute) // until the summary has been saved
	for range 3 {
		for _, c := range []*rig.Cluster{tiered, local} {
			c.Restart(c.All()...)
			first, answer := timed(c, year)
			fmt.Printf("after a crash: %v on the path %s, and the summary %v later, with %.0f requests\n",
				first, answer.Path, awaitSummary(c, year), sumOverNodes(c, "tidemark_store_remote_requests_total"))
		}
		compare("13 months, summary", 100, year, tiered, local)
	}
}

// loadYear writes counters with random increments, a day at a time, and returns how many samples.
func loadYear(b *testing.B, clusters ...*rig.Cluster) (samples int) {
	rng := suite.Rand(b)
	now, life := rig.Now(1), podLife.Milliseconds()
	var writes errgroup.Group
	writes.SetLimit(8)
	for born := rig.Now(day) - yearDays*day; born < now; born += life {
		for pod := range *pods {
			var series []promql.Series
			first := born + rng.Int64N(interval.Milliseconds())
			for route := range seriesPerPod {
				name := fmt.Sprintf(`requests_total{job="job-%d",instance="host-%d",pod="pod-%d-%x",route="/r%d"}`, pod%5, pod, pod, born, route)
				count := 0.0
				series = append(series, rig.Series(name, first, min(born+life-1, now), interval.Milliseconds(), func(int) float64 {
					count += float64(rng.IntN(1 + 4096>>route))
					return count
				}))
				samples += len(series[route].Floats)
			}
			for _, c := range clusters {
				writes.Go(func() error { return writeUnrecorded(c.Client, series) })
			}
		}
	}
	require.NoError(b, writes.Wait())
	return samples
}

func writeUnrecorded(c rig.Client, series []promql.Series) error {
	c.Acked = new(rig.Record)
	for {
		switch r := c.TryWrite(series...); r.Code {
		case http.StatusNoContent:
			return nil
		case http.StatusServiceUnavailable:
			time.Sleep(100 * time.Millisecond)
		default:
			return fmt.Errorf("HTTP %d: %s", r.Code, r.Body)
		}
	}
}

func timed(c *rig.Cluster, q rig.Query) (time.Duration, rig.Answer) {
	began := time.Now()
	a := c.Ask(q)
	took := time.Since(began)
	require.Equal(c.T, http.StatusOK, a.Code, a.Body)
	return took.Round(time.Microsecond), a
}

func compare(what string, times int, q rig.Query, tiered, local *rig.Cluster) {
	var waits [2][]time.Duration
	for range times {
		for i, c := range []*rig.Cluster{tiered, local} {
			took, _ := timed(c, q)
			waits[i] = append(waits[i], took)
		}
	}
	describe := func(waits []time.Duration) string {
		slices.Sort(waits)
		return fmt.Sprintf("p50 %v, p99 %v", waits[times/2], waits[int(math.Ceil(0.99*float64(times)))-1])
	}
	fmt.Printf("%s: %s; no bucket: %s\n", what, describe(waits[0]), describe(waits[1]))
}

func awaitSummary(c *rig.Cluster, q rig.Query) time.Duration {
	began := time.Now()
	rig.Until(c.T, "the summary answers", func() bool { return c.Ask(q).Path == "summary" })
	return time.Since(began).Round(time.Millisecond)
}
