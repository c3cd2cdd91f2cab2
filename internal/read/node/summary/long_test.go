package summary

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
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

// The series live for minutes, so that a window of hours holds most of them wholly and cuts some.
func TestLongWindowsOverShortLivesEqualPrometheus(t *testing.T) {
	const reach = plateauReach
	w, r, born := newWorld(t, 1, Config{}), rand.New(rand.NewPCG(1, 2)), 0
	live := func() {
		born++
		level, gap := r.Float64()*20, 1+r.Int64N(20*minute)
		for i := r.Int64N(6); i >= 0; i-- {
			level = oracle.Pick(r, level+r.Float64()*10, level+1, level+2, 0)
			w.write(pod(born%150), w.now()-i*gap, level)
		}
		w.sweep(never)
	}
	w.pass(7*hour, 5*minute, live)
	leaves := []*leaf.Leaf{
		overTime("increase(_[6h])", reach, leaf.Sum), overTime("delta(_[6h]) > 2", reach, leaf.Count),
		overTime("avg_over_time(_[6h])", reach, leaf.None), overTime("rate(_[6h]) * 2", reach, leaf.Max),
	}
	var ids []plan.ID
	for _, l := range leaves {
		ids = append(ids, w.add(l, plan.Window{Step: 5 * minute, Span: hour}))
	}
	for round := range 100 {
		w.pass(5*minute, 5*minute, live)
		if round > 80 {
			w.sweep(w.now() - 5*hour)
		}
		for i, l := range leaves {
			w.served(ids[i], l, w.last(hour, 5*minute))
			a := w.served(ids[i], l, leaf.Instant(w.now()-1-r.Int64N(minute)))
			exact, err := scan.Into(t.Context(), partial.New(l, a.table.Grid()), w.shards[0].Shard, l, a.table.Grid())
			require.NoError(t, err)
			if round <= 60 { // Later the series return, and the floor cuts them.
				require.Less(t, a.cost.Samples, exact.Samples*2/3, "%s in round %d", l, round)
			}
		}
	}
}

// BenchmarkLongIncrease keeps sum by (job) (increase(m[30d])) over 30 days of 2,000 live series and 360,000 retired ones.
func BenchmarkLongIncrease(b *testing.B) {
	const month = 30 * 24 * hour
	w, l := newWorld(b, 1, Config{}), filtered(overTime("increase(_[30d])", month, leaf.Sum), []string{"job"})
	w.churn(2000, month, 2*minute)
	var warm, instant, exact, exactRange time.Duration
	for b.Loop() {
		id, at := w.add(l, plan.Window{Step: hour, Span: month}), leaf.Instant(w.now()-1)
		timed(&warm, w.settle)
		require.True(b, w.read(id, l, w.last(month, hour)).whole())
		timed(&instant, func() { require.True(b, w.read(id, l, at).whole()) })
		for total, g := range map[*time.Duration]leaf.Grid{&exact: at, &exactRange: w.last(month, hour)} {
			timed(total, func() {
				_, err := scan.Into(b.Context(), partial.New(l, g), w.shards[0].Shard, l, g)
				require.NoError(b, err)
			})
		}
		b.ReportMetric(float64(w.bytes.Load())/1e6, "MB")
		w.remove(id)
	}
	for unit, total := range map[string]time.Duration{"warm-ms": warm, "instant-ms": instant, "exact-ms": exact, "exact-range-ms": exactRange} {
		b.ReportMetric(total.Seconds()*1e3/float64(b.N), unit)
	}
}
