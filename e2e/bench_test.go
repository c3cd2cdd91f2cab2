package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"harborline.example/tidemark/e2e/rig"
)

// BenchmarkThousandPlanChanges adds and drains 250 summaries under writes and queries, none of which may fail, and
// reports what that costs writes and leaves behind. It takes about six minutes; run it with -benchtime 1x.
func BenchmarkThousandPlanChanges(b *testing.B) {
	c := rig.Start(b, rig.Options{})
	c.Write(counters("swapped", 2000, rig.Now(1)-20*minute, rig.Now(1)+9*minute)...)
	steady := rig.Query{Expr: `count(last_over_time(swapped[1h]))`}
	id := c.Pin(steady).Leaves[0].Summary
	of := func(i int) rig.Query { return panel(fmt.Sprintf(`sum by (job) (rate(swapped[%ds]))`, 60+i), 10*minute) }
	total := func(metric string) (sum float64) {
		for _, p := range c.All() {
			c.At(p.HTTP).Get("/debug/pprof/heap?gc=1")
			sum += c.At(p.HTTP).Metric(metric)
		}
		return sum
	}
	var (
		mu    sync.Mutex
		waits []time.Duration
	)
	p99 := func() float64 {
		mu.Lock()
		defer mu.Unlock()
		sorted := slices.Sorted(slices.Values(waits))
		waits = nil
		return sorted[len(sorted)*99/100].Seconds() * 1000
	}
	meanwhile(b, 20*time.Millisecond, func() {
		began := time.Now()
		r := rig.Client{URL: c.URL, HTTP: c.HTTP, Acked: &rig.Record{}}.TryWrite(tick("written", began.UnixMilli())...)
		assert.Equal(b, http.StatusNoContent, r.Code, r.Body)
		mu.Lock()
		defer mu.Unlock()
		waits = append(waits, time.Since(began))
	}, func() {
		if a := c.Ask(steady); assert.Equal(b, []float64{2000}, a.Values(), a.Body) {
			assert.Equal(b, id, a.Leaves[0].Summary)
		}
	})
	time.Sleep(20 * time.Second)
	b.ReportMetric(p99(), "calm-write-p99-ms")
	goroutines, heap := total("go_goroutines"), total("go_memstats_heap_alloc_bytes")

	for i := range 250 {
		for _, op := range []string{"pin", "unpin", "forbid", "allow"} {
			c.Steer(op, of(i))
			if op == "pin" {
				assert.Len(b, c.Ask(of(i)).Matrix, 4)
			}
		}
	}
	b.ReportMetric(p99(), "write-p99-ms")
	rig.Until(b, "they are all deleted", func() bool { return c.Plan().Total == 1 })
	rig.Until(b, "the nodes have freed them", func() bool { return c.At(c.Nodes[0].HTTP).Metric("tidemark_node_summaries") == 1 })
	b.ReportMetric(total("go_goroutines")-goroutines, "more-goroutines")
	b.ReportMetric((total("go_memstats_heap_alloc_bytes")-heap)/1e6, "more-heap-MB")
	b.ReportMetric(float64(c.Plan().Version), "versions")
}
