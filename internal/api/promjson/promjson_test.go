package promjson

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	jsoniter "github.com/json-iterator/go"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/prometheus/prometheus/util/jsonutil"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/suite"
)

// checkFloat also writes f as the second of two points, whose time has a stamp, as the assembly needs.
func checkFloat(t *testing.T, e *Encoder, f float64) {
	var got, want [floatCapacity]byte
	if g, w := got[:putFloat(&got, f)], want[:putAnyFloat(&want, f)]; string(g) != string(w) {
		t.Fatalf("%#x is written %s, want %s", math.Float64bits(f), g, w)
	}
	e.Buf = slices.Grow(e.Buf[:0], 2*pointCapacity)
	e.points([]promql.FPoint{{T: 1500}, {T: 1500, F: f}})
	if w := `[1.500,"0"],[1.500,"` + string(want[:putAnyFloat(&want, f)]) + `"]`; string(e.Buf) != w {
		t.Fatalf("%#x is written %s, want %s", math.Float64bits(f), e.Buf, w)
	}
}

func TestFloatsMatchStrconv(t *testing.T) {
	var encoder Encoder
	eachHardFloat(suite.Rand(t), func(f float64) { checkFloat(t, &encoder, f) })
}

// The assembly writes eight points at once if all their times and values are usual. So each value and time gets such neighbours.
func TestPointsMatchStrconvAmongOthers(t *testing.T) {
	var encoder Encoder
	rng, points := suite.Rand(t), make([]promql.FPoint, 8)
	oddTimes := []int64{0, -1.8e12, 1e12 - 1000, 1e12, 1e13 - 1000, 1e13, 1.8e12 - 1000, 1.8e12, 1.8e12 + 1, 1.8e12 + 500, math.MaxInt64}
	var want []byte
	eachHardFloat(rng, func(f float64) {
		for i := range points {
			points[i] = promql.FPoint{T: 1000 * (1e9 + rng.Int64N(9e9)), F: float64(rng.Int32()) / math.Pow10(rng.IntN(9))}
		}
		points[rng.IntN(len(points))].F = f
		if rng.IntN(20) == 0 {
			points[rng.IntN(len(points))].T = oddTimes[rng.IntN(len(oddTimes))]
		}
		want = want[:0]
		for _, p := range points {
			var text [floatCapacity]byte
			want = append(appendTime(append(want, ",["...), p.T), `,"`...)
			want = append(append(want, text[:putAnyFloat(&text, p.F)]...), `"]`...)
		}
		encoder.Buf = slices.Grow(encoder.Buf[:0], len(points)*pointCapacity)
		encoder.points(points)
		if string(encoder.Buf) != string(want[1:]) {
			t.Fatalf("with %#x the points are written\n%s, want\n%s", math.Float64bits(f), encoder.Buf, want[1:])
		}
	})
}

func eachHardFloat(rng *rand.Rand, check func(float64)) {
	around := func(f float64) {
		for _, f := range [...]float64{f, -f, math.Nextafter(f, 0), math.Nextafter(f, math.Inf(1))} {
			check(f)
		}
	}
	for e := -330; e < 330; e++ {
		around(math.Ldexp(1, e))
		around(math.Pow10(e))
	}
	for range 100_000 {
		around(math.Float64frombits(rng.Uint64()))
		around(math.Ldexp(1+rng.Float64(), rng.IntN(80)-23))
		// Few binary digits make ties, and few decimal ones make trailing zeros.
		around(math.Ldexp(float64(rng.Uint64()>>(11+rng.IntN(53))), -rng.IntN(60)))
		around(float64(rng.Uint64()>>(11+rng.IntN(53))) / math.Pow10(rng.IntN(20)))
	}
}

func FuzzFloat(f *testing.F) {
	f.Add(0.1)
	f.Fuzz(func(t *testing.T, v float64) { checkFloat(t, new(Encoder), v) })
}

// prometheus writes a point with the functions that Prometheus' API uses.
func prometheus(t int64, f float64, h *histogram.FloatHistogram) string {
	s := jsoniter.NewStream(jsoniter.ConfigCompatibleWithStandardLibrary, nil, 64)
	s.WriteRaw("[")
	jsonutil.MarshalTimestamp(t, s)
	s.WriteRaw(",")
	if h != nil {
		jsonutil.MarshalHistogram(h, s)
	} else {
		jsonutil.MarshalFloat(f, s)
	}
	return string(s.Buffer()) + "]"
}

func TestValuesMatchPrometheus(t *testing.T) {
	histograms := rapid.SampledFrom([]*histogram.FloatHistogram{
		{}, tsdbutil.GenerateTestFloatHistogram(3), tsdbutil.GenerateTestCustomBucketsFloatHistogram(2),
	})
	floats := rapid.OneOf(rapid.Float64(), rapid.SampledFrom([]float64{math.NaN(), math.Inf(1), math.Inf(-1)}))
	var e Encoder // shared, so that remembered times meet other times
	suite.Check(t, func(t *rapid.T) {
		at, f, h := rapid.Int64Min(-math.MaxInt64).Draw(t, "t"), floats.Draw(t, "f"), histograms.Draw(t, "h")
		text := rapid.String().Draw(t, "text")
		quoted := jsoniter.NewStream(jsoniter.ConfigDefault, nil, 64)
		quoted.WriteString(text)
		lset, metric := labels.FromStrings("a", text, "b", "c"), `{"a":`+string(quoted.Buffer())+`,"b":"c"}`
		fText, hText := prometheus(at, f, nil), prometheus(at, 0, h)

		e.Buf = nil
		e.Value(promql.Vector{{Metric: lset, T: at, F: f}, {T: at, H: h}})
		require.Equal(t, `[{"metric":`+metric+`,"value":`+fText+`},{"metric":{},"histogram":`+hText+`}]`, string(e.Buf))

		e.Buf = nil
		e.Value(promql.Matrix{{Metric: lset, Floats: []promql.FPoint{{T: at, F: f}, {T: at, F: f}}, Histograms: []promql.HPoint{{T: at, H: h}}}})
		require.Equal(t, `[{"metric":`+metric+`,"values":[`+fText+`,`+fText+`],"histograms":[`+hText+`]}]`, string(e.Buf))

		e.Buf = nil
		e.Strings([]string{text, "<b>"})
		want, err := json.Marshal([]string{text, "<b>"})
		require.NoError(t, err)
		require.Equal(t, string(want), string(e.Buf))
	})
}

func TestPointsStayWithinTheCapacity(t *testing.T) {
	m := panel(func(rng *rand.Rand) float64 { return -math.Ldexp(rng.Float64(), rng.IntN(80)-25) })
	var e Encoder
	e.Value(m)
	want := e.Buf
	for size := range 400 {
		memory := make([]byte, size+pointCapacity)
		e.Buf = memory[:0:size]
		e.Value(m)
		require.Equal(t, want, e.Buf)
		require.Equal(t, make([]byte, pointCapacity), memory[size:])
	}
}

func TestSpillingLosesNothing(t *testing.T) {
	m := panel(func(*rand.Rand) float64 { return 1.5 })
	var whole Encoder
	whole.Value(m)
	var got []byte
	e := Encoder{SpillAt: 10_000, Spill: func(p []byte) { got = append(got, p...) }}
	e.Value(m)
	require.Less(t, len(e.Buf), 10_002)
	require.Equal(t, whole.Buf, append(got, e.Buf...))
}

const panelPoints = 20 * 240

func panel(value func(*rand.Rand) float64) promql.Matrix {
	rng, m := rand.New(rand.NewPCG(1, 1)), make(promql.Matrix, 20)
	for i := range m {
		m[i].Metric = labels.FromStrings("instance", "host-"+strconv.Itoa(i), "job", "api")
		for step := range int64(240) {
			m[i].Floats = append(m[i].Floats, promql.FPoint{T: 1_800_000_000_000 + 15_000*step, F: value(rng)})
		}
	}
	return m
}

func rate(rng *rand.Rand) float64 { return 1000 * rng.Float64() }

func perPoint(b *testing.B, run func()) {
	for b.Loop() {
		run()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/panelPoints, "ns/point")
}

func BenchmarkMatrix(b *testing.B) {
	for name, m := range map[string]promql.Matrix{"rates": panel(rate), "whole": panel(func(r *rand.Rand) float64 { return float64(r.IntN(1e7)) })} {
		b.Run(name+"/ours", func(b *testing.B) {
			var e Encoder
			perPoint(b, func() { e.Buf = e.Buf[:0]; e.Value(m) })
		})
		b.Run(name+"/prometheus", func(b *testing.B) {
			s := jsoniter.NewStream(jsoniter.ConfigDefault, nil, 1<<20)
			perPoint(b, func() {
				s.Reset(nil)
				for _, series := range m {
					for _, p := range series.Floats {
						jsonutil.MarshalTimestamp(p.T, s)
						jsonutil.MarshalFloat(p.F, s)
					}
				}
			})
		})
	}
}
