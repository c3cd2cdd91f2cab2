package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/storetest"
)

// recordAsPair stores the series of two replicas. From then on, queries see what a store shows of those and of later writes.
func (w *world) recordAsPair(a, b []promql.Series) {
	var sent []storetest.Sample
	w.replicas = &world{t: w.t, series: map[string]promql.Series{}}
	write := func(replica string, all []promql.Series) {
		for _, s := range all {
			name := cmp.Or(s.Metric.Get(streamLabel), replica)
			bare := labels.NewBuilder(s.Metric).Del(streamLabel).Labels()
			named := labels.NewBuilder(bare).Set("__replica__", name).Labels()
			for _, p := range s.Floats {
				if _, err := w.replicas.Write(w.t.Context(), "", []promql.Series{{Metric: named, Floats: []promql.FPoint{p}}}); err == nil {
					sent = append(sent, storetest.Sample{Labels: bare, Replica: name, T: p.T, V: p.F})
				}
			}
		}
		for key, shown := range storetest.Shown(sent) {
			s := promql.Series{Metric: shown[0].Labels}
			for _, sample := range shown {
				s.Floats = append(s.Floats, promql.FPoint{T: sample.T, F: sample.V})
			}
			w.series[key] = s
		}
	}
	write("a", a)
	write("b", b)
	w.interrupt = func(all []promql.Series) ([]promql.Series, error) {
		write("", all)
		return nil, nil
	}
}

func TestABackfillKeepsNoEndedSeriesAliveInAPairsHistory(t *testing.T) {
	const step, seam = 5000, now - 10*minute
	// One pod replaces another, a step after the seam.
	pods := func(metric string, from, lag int64) []promql.Series {
		old := promql.Series{Metric: labels.FromStrings("__name__", metric, "pod", "old")}
		next := promql.Series{Metric: labels.FromStrings("__name__", metric, "pod", "new")}
		for at := from; at <= seam; at += step {
			old.Floats = append(old.Floats, promql.FPoint{T: at + lag, F: 1})
		}
		old.Floats = append(old.Floats, promql.FPoint{T: seam + step + lag, F: math.Float64frombits(value.StaleNaN)})
		for at := seam + step; at < now; at += step {
			next.Floats = append(next.Floats, promql.FPoint{T: at + lag, F: 1})
		}
		return []promql.Series{old, next}
	}
	w := newWorld(t, `groups: [{name: g, interval: 5s, rules: [{record: r, expr: pod * 1}]}]`)
	_, err := w.Write(t.Context(), "", pods("pod", seam-5*minute, 0))
	require.NoError(t, err)
	w.recordAsPair(pods("r", seam, 100), pods("r", seam, 100))
	mostPods := func() float64 { return w.sum("max_over_time(sum(r)[1m:1s])", seam+minute) }
	require.EqualValues(t, 1, mostPods())
	w.backfill(20 * minute)
	require.EqualValues(t, 1, w.sum("r", seam-minute))
	require.EqualValues(t, 1, mostPods())
}

// recordedBy returns what one replica records of the rule r, with some restarts. Its own scrapes give it slightly other values.
func (w *world) recordedBy(r *rand.Rand, file string, from, to int64) (all []promql.Series) {
	prometheus := w.clone()
	groups := w.compile(fmt.Sprint("prometheus", r.IntN(3)), file)
	step := groups[0].Grid.Interval
	for from < to {
		stop := min(from+step*(3+r.Int64N(60)), to)
		prometheus.record(groups, from, stop)
		from = stop + step*(1+r.Int64N(8))
	}
	for _, key := range slices.Sorted(maps.Keys(prometheus.series)) {
		if s := prometheus.series[key]; s.Metric.Get("__name__") == "r" {
			behind := float64(r.Int64N(2*step)) / 1000
			for i, p := range s.Floats {
				if !value.IsStaleNaN(p.F) {
					s.Floats[i].F -= behind
				}
			}
			all = append(all, s)
		}
	}
	return all
}

func TestABackfillHidesNothingOfAPairWhoseReplicasHaveRestarted(t *testing.T) {
	seeds := []uint64{185} // Its replicas have the times of displaced results.
	for seed := range uint64(20) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			step := pick[int64](r, 2000, 5000, 30_000)
			file := fmt.Sprintf(`groups: [{name: g%d, interval: %dms, rules: [{record: r, expr: x * 0 + time()}]}]`, seed, step)
			w := newWorld(t, file)
			w.send("x", now-300*step, now, steady(1))
			from, to := now-200*step, now-pick[int64](r, 0, 30)*step
			w.recordAsPair(w.recordedBy(r, file, from, to), w.recordedBy(r, file, from, to))
			const key = `{__name__="r"}`
			before := w.series[key].Floats

			w.backfill(250 * step)
			after := w.series[key].Floats
			for _, p := range before {
				require.True(t, slices.Contains(after, p), "the sample of %d ms ago is hidden", now-p.T)
			}
			for i, p := range after[1:] {
				require.Greater(t, p.T-after[i].T, step/2-1, "one evaluation counts twice")
			}
			require.Greater(t, len(after), 240)
			require.Zero(t, w.backfill(250 * step)["r"].Samples, "a second run adds samples")
			require.Len(t, w.series[key].Floats, len(after))
		})
	}
}

func TestABackfillHidesNoSampleAtTheEndOfAPairsHistory(t *testing.T) {
	const file, key = `groups: [{name: g, interval: 1m, rules: [{record: r, expr: x * 1}]}]`, `{__name__="r"}`
	for phase := int64(1000); phase < minute; phase += 10_000 {
		for fall := now - 30*minute; fall < now-10*minute; fall += minute {
			w := newWorld(t, file)
			w.send("x", now-60*minute, fall, steady(100))
			w.send("x", fall, now, steady(99))
			recorded := promql.Series{Metric: labels.FromStrings("__name__", "r")}
			for at := now - 50*minute; at < now-30*minute; at += minute {
				recorded.Floats = append(recorded.Floats, promql.FPoint{T: at + phase, F: 100})
			}
			recorded.Floats = append(recorded.Floats, promql.FPoint{T: now - 30*minute + phase, F: 101})
			w.recordAsPair([]promql.Series{recorded}, []promql.Series{recorded})
			added := w.backfill(40 * minute)["r"].Samples
			require.GreaterOrEqual(t, added, 28)
			require.Subset(t, w.series[key].Floats, recorded.Floats)
			require.Len(t, w.series[key].Floats, len(recorded.Floats)+added)
		}
	}
}

func TestABackfillFillsAReplicasSingleMissedEvaluations(t *testing.T) {
	const key = `{__name__="r"}`
	for phase := int64(3000); phase < minute; phase += 10_000 {
		w := newWorld(t, `groups: [{name: g, interval: 1m, rules: [{record: r, expr: x * 1}]}]`)
		w.send("x", now-2*hour, now, steady(4))
		recorded := promql.Series{Metric: labels.FromStrings("__name__", "r")}
		for i := range int64(120) {
			if i%20 != 0 {
				recorded.Floats = append(recorded.Floats, promql.FPoint{T: now - 2*hour + i*minute + phase, F: 5})
			}
		}
		w.recordAsPair([]promql.Series{recorded}, nil)
		require.Positive(t, w.backfill(110 * minute)["r"].Samples)
		require.Subset(t, w.series[key].Floats, recorded.Floats)
		require.Len(t, partOf(w.series[key], Stretch{From: earliest, To: now - minute + phase}).Floats, 119)
		require.Zero(t, w.backfill(110 * minute)["r"].Samples)
	}
}
