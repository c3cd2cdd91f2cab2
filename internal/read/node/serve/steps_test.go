// Under the race detector, growing a slice allocates twice, so the count of bytes would not be the program's.
//go:build !race

package serve

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/sched"
)

// addSiblings gives each shard one target's counters, which the store keeps as a strip.
func (n *node) addSiblings(count int) {
	for id, sh := range n.shards {
		all := make([]promql.Series, count)
		for t := int64(0); t <= hour; t += minute {
			sh.Write(func(b *batch.Builder) {
				for i := range all {
					all[i].Metric = labels.FromStrings("__name__", "m", "instance", fmt.Sprint(id), "path", fmt.Sprint(i))
					point := promql.FPoint{T: t, F: float64(t/minute) * float64(i+1)}
					all[i].Floats = append(all[i].Floats, point)
					b.Float(b.Define(all[i].Metric), point.T, point.F)
				}
			})
		}
		n.series[id] = append(n.series[id], all...)
	}
}

func allocatedBy(work func()) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc - before.TotalAlloc)
}

func TestASubqueryOfManyStepsKeepsToItsMemory(t *testing.T) {
	const limit = 32 << 20 // of one query
	for _, c := range []struct {
		name string
		op   leaf.Op
		step int64
		fits bool
	}{
		{"a sum of 40,000 steps", leaf.Sum, 90, true},
		{"a sum of 120,000 steps", leaf.Sum, 30, true},
		{"a sum of 600,000 steps", leaf.Sum, 6, false},
		{"all series at 300,000 steps", leaf.None, 12, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newNode(t, 0, Config{Memory: 2 * limit, Cores: sched.New(16)})
			n.addSiblings(16)
			rd := readOf(rateBy(c.op))
			rd.Grid = leaf.Between(0, hour, c.step)
			var check func()
			allocated := allocatedBy(func() {
				a := n.ask(t, sched.Established, rd)[0]
				check = func() { require.Equal(t, fault.KindLimit, fault.KindOf(a.Err)) }
				if c.fits {
					check = func() { n.requireAnswer(t, rd, a, allShards()...) }
				}
			})
			require.Less(t, allocated, int64(limit+limit/2), "all that it allocated, garbage included")
			check()
		})
	}
}
