package otlp

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/delta"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/store/writers"
	"harborline.example/tidemark/internal/write/route"
)

// deltas encodes points of one metric. Each is a start and an end in seconds, and a value.
func deltas(t *testing.T, resource pcommon.Map, kind pmetric.MetricType, points ...[3]float64) *bytes.Reader {
	all := pmetric.NewMetrics()
	from := all.ResourceMetrics().AppendEmpty()
	resource.CopyTo(from.Resource().Attributes())
	metrics := from.ScopeMetrics().AppendEmpty().Metrics()
	for _, x := range points {
		m := metrics.AppendEmpty()
		m.SetName("m")
		p := reading{kind: kind, bounds: []float64{1}, value: x[2]}.addTo(m)
		p.SetStartTimestamp(pcommon.Timestamp(x[0] * 1e9))
		p.SetTimestamp(pcommon.Timestamp(x[1] * 1e9))
		temporalOf(m).SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
	}
	body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
	require.NoError(t, err)
	return bytes.NewReader(body)
}

func (r *rig) sendDeltas(kind pmetric.MetricType, points ...[3]float64) {
	r.sent++
	require.NoError(r.t, writeAll(r.t, r.gateways[r.sent%2], Format{}, deltas(r.t, with("service.name=api"), kind, points...)))
}

// totals adds up each series' streams, by the second.
func (r *rig) totals() map[string]map[float64]float64 {
	all := map[string]map[float64]float64{}
	r.read(func(lset labels.Labels, s *store.Samples) {
		if lset.Get("__name__") == "target_info" {
			return
		}
		require.True(r.t, delta.Is(lset), lset)
		name := labels.NewBuilder(lset).Del("otel_stream").Labels().String()
		if all[name] == nil {
			all[name] = map[float64]float64{}
		}
		for i, t := range s.T {
			if h := s.Histogram(i); h != nil {
				s.V[i] = h.Count
			}
			all[name][float64(t)/1000] += s.V[i]
		}
	})
	return all
}

const deltaSeries = `{__name__="m_total", __temporality__="delta", job="api"}`

// Three writers have one resource and often the same times and values.
func TestEachDeltaCountsOnceInAnyOrderAndAfterRetries(t *testing.T) {
	kinds := []pmetric.MetricType{pmetric.MetricTypeSum, pmetric.MetricTypeHistogram, pmetric.MetricTypeExponentialHistogram}
	for seed := range 30 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			rng, r, kind := rand.New(rand.NewPCG(uint64(seed), 1)), newRig(t), kinds[seed%3]
			var points [][3]float64
			want := map[float64]float64{}
			for at := 10.0; at <= writers.DeltaMemory/1000; at += 30 {
				for writer := range rng.IntN(4) {
					p := [3]float64{at - 9 + float64(writer), at, float64(1 + rng.IntN(2))}
					want[at] += p[2]
					points = append(points, slices.Repeat([][3]float64{p}, 1+rng.IntN(3))...)
				}
			}
			rng.Shuffle(len(points), func(i, j int) { points[i], points[j] = points[j], points[i] })
			for some := range slices.Chunk(points, 1+rng.IntN(5)) {
				r.sendDeltas(kind, some...)
				if rng.IntN(8) == 0 {
					r.each((*storetest.Shard).Flush)
					r.each((*storetest.Shard).Reopen)
				}
			}
			restored := r.restored()
			p, err := restored.gateways[0].Write(t.Context(), Format{}, deltas(t, with("service.name=api"), kind, points...))
			require.NoError(t, err)
			require.Equal(t, len(points), p.Rejected, "a backup has no fingerprints")
			for _, totals := range []map[string]map[float64]float64{r.totals(), restored.totals()} {
				require.NotEmpty(t, totals)
				for series, got := range totals {
					require.Equal(t, want, got, series)
				}
			}
			require.False(t, r.warns(anySeries))
		})
	}
}

func TestOneWritersDeltasHaveOneSeriesAndNoZero(t *testing.T) {
	r := newRig(t).with(Settings{ZeroAtStart: true})
	for _, p := range [][3]float64{{20, 30, 4}, {10, 20, 2}, {1, 10, 1}, {10, 20, 2}} {
		r.sendDeltas(pmetric.MetricTypeSum, p)
	}
	require.Equal(t, map[string][]sample{deltaSeries: {{10, 1}, {20, 2}, {30, 4}}}, r.stored())
}

func TestEqualDeltasInOneListAllCount(t *testing.T) {
	const point = `{"startTimeUnixNano":"1000000000","timeUnixNano":"5000000000","asInt":"1"}`
	const body = `{"resourceMetrics":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"api"}}]},"scopeMetrics":[{"metrics":[
		{"name":"m","sum":{"aggregationTemporality":1,"isMonotonic":true,"dataPoints":[` + point + "," + point + "," + point + `]}}]}]}]}`
	r := newRig(t)
	for _, gateway := range r.gateways {
		require.NoError(t, writeAll(t, gateway, Format{JSON: true}, strings.NewReader(body)))
		require.Equal(t, map[float64]float64{5: 3}, r.totals()[deltaSeries])
	}
}

func TestDeltasBeyondTheMostForOneMillisecondAreRejectedOpenly(t *testing.T) {
	var points [][3]float64
	for i := range route.MaxDeltasAtOnce + 2 {
		points = append(points, [3]float64{float64(i), 100, 1})
	}
	r := newRig(t)
	p, err := r.gateways[0].Write(t.Context(), Format{}, deltas(t, with("service.name=api"), pmetric.MetricTypeHistogram, points...))
	require.NoError(t, err)
	require.Equal(t, 2, p.Rejected)
	require.Contains(t, p.Why, "same millisecond")
	require.Len(t, r.totals(), 4)
	for series, got := range r.totals() {
		require.Equal(t, map[float64]float64{100: route.MaxDeltasAtOnce}, got, series)
	}
}

func TestAnAttributeCannotMakeDeltasOfACumulativeCount(t *testing.T) {
	r := newRig(t)
	require.NoError(t, writeAll(t, r.gateways[0], Format{JSON: true}, strings.NewReader(strings.Replace(export, "http.route", delta.Label, 1))))
	require.Contains(t, r.stored(), `{__name__="sent_bytes_total", exported___temporality__="/", instance="i", job="api"}`)
}

func TestALateDeltaWithAnothersTimeAndValueAddsUpOrIsTold(t *testing.T) {
	check := func(later int, interval float64, isTold bool) {
		r := newRig(t)
		for i := range later + 1 {
			at := 10 + float64(i)*interval
			r.sendDeltas(pmetric.MetricTypeSum, [3]float64{at - 1, at, 1})
		}
		p, err := r.gateways[0].Write(t.Context(), Format{}, deltas(t, with("service.name=api"), pmetric.MetricTypeSum, [3]float64{5, 10, 1}))
		require.NoError(t, err)
		require.Equal(t, isTold, strings.Contains(p.Why, "not counted again"), p.Why)
		require.InDelta(t, 2-p.Rejected, r.totals()[deltaSeries][10], 0)
	}
	check(10, 60, false)
	check(11, 60, true)
	check(writers.MaxDeltas-1, 1, false)
	check(writers.MaxDeltas, 1, true)
}

// A collector that counts spans gives all its resources the same times, and a server's workers may share their pod's id.
func TestEqualDeltasOfResourcesWithOneIdAllCount(t *testing.T) {
	r := newRig(t)
	for i, resource := range []string{
		withID + " process.pid=1", withID + " process.pid=2",
		"process.pid=2 " + withID, // a retry
	} {
		require.NoError(t, writeAll(t, r.gateways[i%2], Format{}, deltas(t, with(resource), isSum, [3]float64{1, 10, 1})))
	}
	require.Equal(t, map[float64]float64{10: 2}, r.totals()[`{__name__="m_total", __temporality__="delta", instance="i", job="api"}`])
}

func TestExponentialDeltasOfOneListCountOnceInAnyOtherBatches(t *testing.T) {
	const times = `{"startTimeUnixNano":"1000000000","timeUnixNano":"5000000000","count":"1",`
	points := []string{
		times + `"zeroCount":"1"}`, times + `"negative":{"bucketCounts":["1"]}}`, times + `"positive":{"bucketCounts":["1"]}}`,
		times + `"positive":{"offset":1,"bucketCounts":["1"]}}`, times + `"scale":1,"positive":{"bucketCounts":["1"]}}`,
	}
	r := newRig(t)
	for _, size := range []int{len(points), 1} {
		for list := range slices.Chunk(points, size) {
			metric := `{"name":"m","exponentialHistogram":{"aggregationTemporality":1,"dataPoints":[` + strings.Join(list, ",") + `]}}`
			require.NoError(t, writeAll(t, r.gateways[0], Format{JSON: true}, request("", `{"metrics":[`+metric+`]}`)))
		}
		require.Equal(t, map[float64]float64{5: float64(len(points))}, r.totals()[`{__name__="m", __temporality__="delta"}`])
	}
}

func TestDeltasOfASeriesThatHasRetiredAddUpOrAreTold(t *testing.T) {
	for _, kind := range []pmetric.MetricType{isSum, pmetric.MetricTypeHistogram, pmetric.MetricTypeExponentialHistogram} {
		for _, flushes := range []bool{false, true} {
			r := newRig(t)
			send := func(point [3]float64) (rejected int) {
				p, err := r.gateways[0].Write(t.Context(), Format{}, deltas(t, with("service.name=api"), kind, point))
				require.NoError(t, err)
				r.each((*storetest.Shard).RetireAll)
				if flushes {
					r.each((*storetest.Shard).Flush)
				}
				return p.Rejected
			}
			require.Zero(t, send([3]float64{1, 10, 1}))
			require.Zero(t, send([3]float64{2, 10, 2}))
			require.Equal(t, 1, send([3]float64{2, 10, 2}), "a retry")
			require.Equal(t, 1, send([3]float64{3, 10, 1}), "another point")
			require.NotEmpty(t, r.totals())
			for series, got := range r.totals() {
				require.Equal(t, map[float64]float64{10: 3}, got, series)
			}
		}
	}
}
