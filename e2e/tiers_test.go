package e2e

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// podSeries gives n series of one metric a sample each.
func podSeries(n int, at int64) (all []promql.Series) {
	for i := range n {
		all = append(all, rig.Series(fmt.Sprintf(`m{job="j%d",instance="i%d",n="%d"}`, i/10%50, i/10, i%10), at, at, 1, func(int) float64 { return float64(at / 1000 % 1000) }))
	}
	return all
}

func withQuota(quota int) map[string][]string {
	return map[string][]string{"controller": {"--quota", fmt.Sprint(quota)}}
}

// Two gateways offer the same new series in opposite orders, and then everything restarts.
func TestASeriesStaysWholeAsTiersOpen(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2, Shards: 128, Flags: withQuota(5)})
	other, start := c.At(c.Gateways[1].HTTP), rig.Now(minute)-10*minute
	for round, n := range []int{3, 15, 60, 400, 600} {
		at := start + int64(round)*minute
		var wg sync.WaitGroup
		wg.Go(func() { c.Write(podSeries(n, at)...) })
		backwards := podSeries(n, at+15*rig.Second)
		slices.Reverse(backwards)
		other.Write(backwards...)
		wg.Wait()
		if round == 2 {
			c.Restart(slices.Concat(c.Nodes, c.Gateways)...)
		}
		for _, expr := range []string{`sum(rate(m[2m]))`, `count_over_time(m{job="j1"}[5m])`, `m{instance="i1"}`} {
			q := rig.Query{Expr: expr, Start: start, End: start + 9*minute, Step: 30 * rig.Second}
			c.Check(q)
			other.Check(q)
		}
	}
}

var newSeries = flag.Int("new-series", 0, "time the writing of this many new series of one metric")

func TestCostOfNewSeries(t *testing.T) {
	if *newSeries == 0 {
		t.Skip("give -new-series")
	}
	for _, quota := range []int{0, *newSeries / 150, 0, *newSeries / 150} {
		t.Run(fmt.Sprint("quota ", quota), func(t *testing.T) {
			c := rig.Start(t, rig.Options{Shards: 1024, Spread: 32, Flags: withQuota(quota)})
			cpu := func() (sum float64) {
				for _, p := range c.All() {
					sum += c.At(p.HTTP).Metric("process_cpu_seconds_total")
				}
				return sum
			}
			for i, what := range []string{"new", "known", "after a gateway's restart"} {
				if i == 2 {
					c.Restart(c.Gateways[0])
				}
				series := podSeries(*newSeries, rig.Now(minute)-minute+int64(i))
				began, before, defines := time.Now(), cpu(), c.Metric("tidemark_write_defined_series_total")
				var wg sync.WaitGroup
				for part := range slices.Chunk(series, len(series)/8) {
					wg.Go(func() { c.Write(part...) })
				}
				wg.Wait()
				t.Logf("%s: %.1f s, %.2f CPU s, %.0f defines", what, time.Since(began).Seconds(), cpu()-before, c.Metric("tidemark_write_defined_series_total")-defines)
			}
			require.Equal(t, []float64{float64(*newSeries)}, c.Ask(rig.Query{Expr: "count(m)"}).Values())
		})
	}
}
