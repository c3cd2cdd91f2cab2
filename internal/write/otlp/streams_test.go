package otlp

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/storetest"
)

const (
	isGauge, isSum = pmetric.MetricTypeGauge, pmetric.MetricTypeSum
	isHistogram    = pmetric.MetricTypeHistogram
)

// with returns attributes from "a=1 b=2", in that order.
func with(pairs string) pcommon.Map {
	all := pcommon.NewMap()
	for pair := range strings.FieldsSeq(pairs) {
		name, value, _ := strings.Cut(pair, "=")
		all.PutStr(name, value)
	}
	return all
}

// times returns the seconds of each series that has all the given parts in its name.
func (r *rig) times(parts ...string) (all [][]float64) {
	for series, samples := range r.stored() {
		if !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(series, part) }) {
			var times []float64
			for _, s := range samples {
				times = append(times, s.at)
			}
			all = append(all, times)
		}
	}
	slices.SortFunc(all, slices.Compare)
	return all
}

func TestWhichProcessesShareASeries(t *testing.T) {
	type point struct{ start, at, value float64 }
	threeRuns := []point{{1, 10, 1}, {1, 20, 2}, {21, 30, 1}, {21, 40, 2}, {41, 50, 1}}
	var manyRuns []point
	var manyTimes []float64
	for i := range 40 {
		at := float64(10*i + 10)
		manyRuns, manyTimes = append(manyRuns, point{at - 5, at, 1}), append(manyTimes, at)
	}
	for name, test := range map[string]struct {
		kind   pmetric.MetricType
		points []point
		want   [][]float64
	}{
		"sent again after two restarts":  {isSum, append(threeRuns, threeRuns[1]), [][]float64{{10, 20, 30, 40, 50}}},
		"sent again after many":          {isSum, slices.Concat(manyRuns, manyRuns), [][]float64{manyTimes}},
		"late by many restarts":          {isSum, slices.Concat(manyRuns[2:], manyRuns[:2]), [][]float64{manyTimes}},
		"a whole run is late":            {isSum, []point{{1, 10, 5}, {41, 50, 5}, {21, 30, 5}, {21, 40, 5}}, [][]float64{{10, 30, 40, 50}}},
		"a sliding start, out of order":  {isSum, []point{{16, 76, 2}, {1, 61, 1}, {31, 91, 3}}, [][]float64{{61, 76, 91}}},
		"a marker with an old start":     {isSum, []point{{5, 10, 1}, {5, 20, 2}, {2, 30, ended}}, [][]float64{{10, 20, 30}}},
		"begun before a marker":          {isSum, []point{{1, 10, 1}, {1, 20, 2}, {1, 30, ended}, {25, 40, 1}}, [][]float64{{10, 20, 30, 40}}},
		"the marker of a second process": {isSum, []point{{1, 110, 1}, {5, 115, 1}, {5, 125, ended}, {1, 130, 2}}, [][]float64{{110, 130}, {115, 125}}},
		"gauges side by side":            {isGauge, []point{{1, 10, 1}, {2, 11, 1}, {1, 20, 1}, {2, 21, 1}}, [][]float64{{10, 11, 21}, {20}}},
		"gauges at one instant":          {isGauge, []point{{1, 10, 1}, {2, 10, 2}, {1, 20, 1}, {2, 20, 2}}, [][]float64{{10, 20}, {10, 20}}},
		"a gauge whose start moves":      {isGauge, []point{{1, 310, 9}, {1, 320, 8}, {2, 330, 7}, {40, 340, 6}, {50, 350, 5}}, [][]float64{{310, 320, 330, 340, 350}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			for _, p := range test.points {
				r.send(reading{with("service.name=api"), "", "m", test.kind, nil, p.start, p.at, p.value})
			}
			require.Equal(t, test.want, r.times())
			require.Equal(t, len(test.want) > 1, r.warns(anySeries))
		})
	}
}

func TestManyGaugesOfEqualResourcesStayApart(t *testing.T) {
	const processes = 30
	r := newRig(t)
	for round := range 3 {
		for i := range processes {
			r.send(reading{with("service.name=api"), "", "m", isGauge, nil, float64(1 + i), float64(100 + 60*round + i), 1})
		}
	}
	require.Len(t, r.times(), processes)
}

// Two processes' first exports cross: each shard but that of _count hears of the second one first.
func TestHistogramsThatRaceStayWhole(t *testing.T) {
	r := newRig(t)
	first := reading{with("service.name=api"), "", "m", isHistogram, []float64{1}, 1, 100, 5}
	second := first
	second.start, second.at, second.value = 2, 105, 3
	apply, broken := r.cluster.Apply, true
	r.cluster.Apply = func(id cluster.ShardID, entry []byte) batch.Result {
		var b batch.Batch
		if err := b.Decode(entry); err != nil || !broken || len(b.Defines) == 0 || b.Defines[0].Get("__name__") == "m_count" {
			return apply(id, entry)
		}
		return batch.Result{Refs: slices.Repeat([]batch.Ref{batch.NoRef}, len(b.Defines))} // It is as if the entry were still on its way.
	}
	r.send(first)
	broken = false
	r.send(second)
	r.send(first)
	require.Equal(t, slices.Repeat([][]float64{{105}}, 4), r.times("otel_stream"))
	require.Len(t, r.times(), 8)
}

func TestAStreamKeepsItsSeriesWhenTheShardsForget(t *testing.T) {
	for name, forget := range map[string]func(*rig) *rig{
		"a restore":  (*rig).restored,
		"retirement": func(r *rig) *rig { r.each((*storetest.Shard).RetireAll); return r },
	} {
		for _, second := range []reading{{scope: "b", start: 1}, {scope: "a", start: 2}} {
			r, first := newRig(t), reading{scope: "a", start: 1}
			send := func(x reading, at float64) {
				r.send(reading{with("service.name=api"), x.scope, "m", isHistogram, nil, x.start, at, at})
			}
			send(first, 100)
			send(second, 101)
			r = forget(r)
			send(second, 200)
			send(first, 201)
			require.Equal(t, [][]float64{{100, 201}, {101, 200}}, r.times("m_sum"), name)
		}
	}
}

// The store reads the samples around a late one, which is cheap only if the next is near.
func TestShuffledPointsReachTheirShardInOrder(t *testing.T) {
	r := newRig(t)
	var readings []reading
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(1000) {
		at := float64(100 + 10*i)
		readings = append(readings, reading{with("service.name=api host.name=h"), "", "m", isSum, nil, at - 10, at, 1})
	}
	apply, sorted := r.cluster.Apply, true
	r.cluster.Apply = func(id cluster.ShardID, entry []byte) batch.Result {
		var b batch.Batch
		sorted = sorted && b.Decode(entry) == nil
		points := slices.DeleteFunc(b.Floats, func(f batch.Float) bool { return f.V != 1 }) // The others ask for stale markers.
		sorted = sorted && slices.IsSortedFunc(points, func(x, y batch.Float) int { return int(x.T - y.T) })
		return apply(id, entry)
	}
	r.send(readings...)
	r.send(readings...)
	require.True(t, sorted)
	require.Len(t, slices.Concat(slices.Collect(maps.Values(r.stored()))...), 1000)
	require.Len(t, r.times(), 1)
}

func TestALatePointIsStoredThoughAnotherStreamHasItsValue(t *testing.T) {
	r := newRig(t)
	collect := func(at float64) {
		for _, scope := range []string{"a", "b"} {
			r.send(reading{with("service.instance.id=i telemetry.sdk.name=go"), scope, "m", isGauge, nil, at - 10, at, 0})
		}
	}
	for _, at := range []float64{20, 40, 50, 60, 70, 80, 90, 30, 30} {
		collect(at)
	}
	want := []float64{20, 30, 40, 50, 60, 70, 80, 90}
	require.Equal(t, [][]float64{want, want}, r.times())
}

func TestGaugesOfOneLoopbackIDAreToldApartByTheirStarts(t *testing.T) {
	r := newRig(t)
	for at := 1000.0; at <= 1020; at += 10 {
		for _, start := range []float64{1, 2} {
			r.send(reading{with("service.instance.id=127.0.0.1:80"), "", "m", isGauge, nil, start, at + start, start})
		}
	}
	require.Equal(t, [][]float64{{1001, 1002, 1012, 1022}, {1011, 1021}}, r.times())
}

func TestOneProcessesGaugeKeepsItsSeriesWhateverItsAge(t *testing.T) {
	r := newRig(t)
	for _, p := range [][2]float64{{1, 61}, {1, 290}, {1, 330}, {340, 400}, {340, 460}, {460, 760}, {760, 1060.001}, {1060.001, 1360}} {
		r.send(reading{with("service.instance.id=127.0.0.1:80"), "", "m", isGauge, nil, p[0], p[1], 7})
	}
	require.Len(t, r.times(), 1)
}

// A process's first request has a point from a forgotten time, which is set apart, and a later one, which is not.
func TestARetryFromAForgottenTimeIsStoredOnce(t *testing.T) {
	r := newRig(t)
	point := func(start, at float64) reading {
		return reading{with("service.name=api"), "", "m", isSum, nil, start, at, 1}
	}
	for start := 1000.0; start <= 18000; start += 1000 {
		r.send(point(start, start+100))
	}
	r.send(point(17990, 18150))
	for range 2 {
		r.send(point(1500, 1600), point(1500, 2500))
		require.Len(t, slices.Concat(r.times()...), 21)
	}
}

// The Go SDK gives each instrument its own start, and leaves one out until it has counted. A collector may split any export.
func TestAProcessKeepsItsSeriesWhicheverInstrumentsARequestHas(t *testing.T) {
	for processes := 1; processes <= 2; processes++ {
		r := newRig(t)
		for at := 100.0; at < 160; at += 10 {
			for p := range processes {
				start := float64(1 + p)
				export := []reading{{with("service.name=api"), "a", "requests", isSum, nil, start + 0.001, at + start, at}}
				if at == 120 || at == 140 {
					export = append(export, reading{with("service.name=api"), "a", "errors", isSum, nil, start, at + start, 1})
				}
				r.send(export...)
			}
		}
		assert.Len(t, r.times("requests_total"), processes)
	}
}
