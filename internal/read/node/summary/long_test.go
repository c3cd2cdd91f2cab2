package summary

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// churn writes the past of so many live counters, of which a quarter are replaced each hour. The oracle does not see them.
func (w *world) churn(live int, past, every int64) {
	sh, refs, born := w.shards[0], make([]batch.Ref, live), 0
	for t := w.now() - past; t <= w.now(); t += every {
		var defined []int
		res := sh.Write(func(b *batch.Builder) {
			for i, ref := range refs {
				if ref == 0 || (t/every+int64(i/8))%(4*hour/every) == 0 {
					born++
					ref, defined = b.Define(instance(born)), append(defined, i)
				}
				b.Float(ref, t, float64(t/second%100_000))
			}
		})
		for k, i := range defined {
			refs[i] = res.Refs[k]
		}
		if t%(10*minute) == 0 {
			sh.Sweep(never)
		}
		if t%(6*hour) == 0 {
			sh.Flush()
			require.NoError(w, sh.Compact())
		}
	}
}

func days(n int64) plan.Window { return plan.Window{Step: 10 * minute, Span: n * 24 * hour} }

func TestDeadSeriesAreNoMembersAndALongWindowHoldsUpNoShortOne(t *testing.T) {
	const live = 48
	w, l := newWorld(t, 1, Config{}), sumOf(false)
	w.churn(live, 2*24*hour, 2*minute)
	long, short := w.add(l, days(2)), w.add(sumOf(false, "job"), plan.Window{Step: minute, Span: 3 * hour})
	w.tick(t.Context())
	for !w.read(short, sumOf(false, "job"), w.last(3*hour, minute)).whole() {
		require.True(t, w.warmOnce(t.Context()))
	}
	require.False(t, w.read(long, l, w.last(3*hour, 10*minute)).whole(), "the long window went first")

	w.settle()
	a := w.read(long, l, w.last(2*24*hour, 10*minute))
	require.True(t, a.whole())
	a.attests = append(a.attests, a.attests[0]) // Only a scan can tell the answer.
	a.attests[1].Status = shardapi.NotCovered
	require.NoError(t, w.compare(a))
	require.Less(t, w.parts()[0].series, 3*live, "of 13 times as many")
}

// BenchmarkLongWindow adds two summaries of 15 days, and then one of an hour, to a shard with 4,000 live series and 360,000 dead.
func BenchmarkLongWindow(b *testing.B) {
	w := newWorld(b, 1, Config{})
	w.churn(4000, 15*24*hour, 2*minute)
	for b.Loop() {
		before := heapInUse()
		l := sumOf(false, "job")
		ids := []plan.ID{w.add(sumOf(false), days(15)), w.add(overTime("rate(_[10m])", 10*minute, leaf.Sum), days(15)), w.add(l, anHour())}
		began := time.Now()
		for w.tick(b.Context()); !w.read(ids[2], l, w.last(hour, step)).whole(); {
			w.warmOnce(context.Background())
		}
		b.ReportMetric(time.Since(began).Seconds()*1e3, "short-ms")
		w.settle()
		b.ReportMetric(time.Since(began).Seconds()*1e3, "all-ms")
		b.ReportMetric((heapInUse()-before)/1e6, "heap-MB")
		for _, id := range ids {
			w.remove(id)
		}
		w.settle()
	}
}

func TestEndlessStartsLeaveTimeForBackfill(t *testing.T) {
	w := warmer{wake: make(chan struct{}, 1)}
	start, fill := job{}, job{urgency: backfillRecent, part: new(part)}
	w.push(start)
	w.push(fill)
	var spent [2]time.Duration
	for range 1000 {
		j, _ := w.pop()
		w.done(j, turnLength/10)
		w.push(j)
		spent[min(j.urgency, 1)] += turnLength / 10
	}
	require.InEpsilon(t, spent[0], spent[1], 0.05)
}
