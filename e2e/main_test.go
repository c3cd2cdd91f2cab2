// Package e2e tests the built program from outside: real processes, sockets and disks, with Prometheus' engine as the oracle.
package e2e

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/e2e/rig"
)

const (
	second, minute, hour = rig.Second, rig.Minute, rig.Hour
	scrape               = 15 * second

	exact, summary, mixed = "exact", "summary", "mixed"
)

func TestMain(m *testing.M) { rig.Main(m) }

// beside runs a subtest on a cluster that others use at the same time.
func beside(t *testing.T, c *rig.Cluster, name string, test func(*testing.T, *rig.Cluster)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		test(t, c.For(t))
	})
}

// counters returns n counters with resets and jittered times, whose labels are pod, one of four jobs and one of two zones.
func counters(metric string, n int, start, end int64) []promql.Series {
	all := make([]promql.Series, n)
	for i := range all {
		r, total := rand.New(rand.NewPCG(uint64(i), uint64(len(metric)))), 0.0
		name := fmt.Sprintf(`%s{pod="p%d",job="j%d",zone="z%d"}`, metric, i, i%4, i/4%2)
		all[i] = rig.Series(name, start-r.Int64N(scrape), end, scrape, func(int) float64 {
			if r.IntN(150) == 0 {
				total = 0
			}
			total += 1 + 20*r.Float64()
			return total
		})
	}
	return all
}

// panel returns a range query that ends at the latest step.
func panel(expr string, span int64) rig.Query {
	end := rig.Now(scrape)
	return rig.Query{Expr: expr, Start: end - span, End: end, Step: scrape}
}

// packing describes a cluster that packs samples into files within seconds, not minutes.
func packing() rig.Options {
	return rig.Options{Flags: map[string][]string{"node": {"--test-checkpoint-every", "2s"}}}
}

func awaitPacked(c *rig.Cluster) {
	for _, p := range c.Nodes {
		rig.Until(c.T, p.ID+" has packed its samples", func() bool { return c.At(p.HTTP).Metric("tidemark_store_unflushed_bytes") == 0 })
	}
}
