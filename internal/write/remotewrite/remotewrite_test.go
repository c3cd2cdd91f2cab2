package remotewrite

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// point is one series with one sample: a float64 or a histogram of either kind. With nil or a list of names and values, it has an exemplar instead.
type point struct {
	labels []string // names and values, as sent
	t      int64
	v      any
}

const help = "How long it took."

// encode uses Prometheus' generated code. Every series is a histogram's, by its metadata.
func encode(v Version, points ...point) []byte {
	var (
		r1      prompb.WriteRequest
		r2      writev2.Request
		symbols = writev2.NewSymbolTable()
	)
	for _, p := range points {
		s1 := prompb.TimeSeries{}
		s2 := writev2.TimeSeries{Metadata: writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_HISTOGRAM, HelpRef: symbols.Symbolize(help)}}
		for pair := range slices.Chunk(p.labels, 2) {
			s1.Labels = append(s1.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
			s2.LabelsRefs = append(s2.LabelsRefs, symbols.Symbolize(pair[0]), symbols.Symbolize(pair[1]))
		}
		switch x := p.v.(type) {
		case float64:
			s1.Samples, s2.Samples = []prompb.Sample{{Timestamp: p.t, Value: x}}, []writev2.Sample{{Timestamp: p.t, Value: x}}
		case *histogram.Histogram:
			s1.Histograms = []prompb.Histogram{prompb.FromIntHistogram(p.t, x)}
			s2.Histograms = []writev2.Histogram{writev2.FromIntHistogram(0, p.t, x)}
		case *histogram.FloatHistogram:
			s1.Histograms = []prompb.Histogram{prompb.FromFloatHistogram(p.t, x)}
			s2.Histograms = []writev2.Histogram{writev2.FromFloatHistogram(0, p.t, x)}
		default:
			e1, e2 := prompb.Exemplar{Value: 1, Timestamp: p.t}, writev2.Exemplar{Value: 1, Timestamp: p.t}
			pairs, _ := x.([]string)
			for pair := range slices.Chunk(pairs, 2) {
				e1.Labels = append(e1.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
				e2.LabelsRefs = append(e2.LabelsRefs, symbols.Symbolize(pair[0]), symbols.Symbolize(pair[1]))
			}
			s1.Exemplars, s2.Exemplars = []prompb.Exemplar{e1}, []writev2.Exemplar{e2}
		}
		r1.Timeseries, r2.Timeseries = append(r1.Timeseries, s1), append(r2.Timeseries, s2)
	}
	r2.Symbols = symbols.Symbols()
	if v == V1 {
		return must(r1.Marshal())
	}
	return must(r2.Marshal())
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type rig struct {
	*routetest.Cluster
	*Receiver
}

// newRig's cluster resolves keys.
func newRig(tb testing.TB) rig { return rigOn(tb, routetest.New(3).UseKeys()) }

func rigOn(tb testing.TB, c *routetest.Cluster) rig {
	return rig{c, New(c.Writer(tb, route.Config{}))}
}

func (r rig) send(v Version, message []byte) (route.Written, error) {
	return r.Write(context.Background(), v, bytes.NewReader(snappy.Encode(nil, message)))
}

func bothVersions(t *testing.T, f func(*testing.T, Version, rig)) {
	for _, v := range []Version{V1, V2} {
		t.Run(fmt.Sprint("v", v), func(t *testing.T) { f(t, v, newRig(t)) })
		t.Run(fmt.Sprint("v", v, " at level 2"), func(t *testing.T) { f(t, v, rigOn(t, routetest.New(3))) })
	}
}

func TestStoresWhatPrometheusEncodes(t *testing.T) {
	values := rapid.OneOf(rapid.Float64().Filter(func(f float64) bool { return f != 0 }).AsAny(), rapid.SampledFrom([]any{
		0.0, math.Float64frombits(value.StaleNaN), nil, tsdbutil.GenerateTestHistogram(2),
		tsdbutil.GenerateTestGaugeFloatHistogram(3), tsdbutil.GenerateTestCustomBucketsHistogram(4),
	}))
	times := rapid.OneOf(rapid.Int64Range(-1e12, 1e12), rapid.Int64Range(1e12, 1.7e12))
	texts := rapid.SampledFrom([]string{"", "a", "b", "é.☃", strings.Repeat("x", 200), strings.Repeat("y", route.MaxValueBytes)})
	bothVersions(t, func(t *testing.T, v Version, like rig) {
		suite.Check(t, func(rt *rapid.T) {
			r, want := newRig(t), map[routetest.Sample]string{}
			if like.Map().KeySecret == "" {
				r = rigOn(t, routetest.New(3))
			}
			var (
				points  []point
				written route.Written
			)
			for _, at := range rapid.SliceOfNDistinct(times, 0, 20, rapid.ID).Draw(rt, "times") {
				p := point{t: at, v: values.Draw(rt, "v")}
				for _, name := range rapid.Permutation([]string{"__name__", "Zone", "host.name"}).Draw(rt, "names") {
					text := texts.Filter(func(s string) bool { return s != "" || name != "__name__" }).Draw(rt, name)
					p.labels = append(p.labels, name, text)
				}
				points = append(points, p)
				if _, ok := p.v.(float64); ok {
					written.Floats++
				} else if p.v == nil {
					written.Exemplars++
					continue
				} else {
					written.Histograms++
				}
				want[routetest.Sample{Series: labels.FromStrings(p.labels...).WithoutEmpty().String(), T: at}] = routetest.Value(p.v)
			}
			for range 2 { // by labels, then by ref
				got, err := r.send(v, encode(v, points...))
				require.NoError(rt, err)
				require.Equal(rt, written, got)
				require.Equal(rt, want, r.Samples())
				require.Equal(rt, len(want), r.Counts().Defines)
			}
		})
	})
}

func TestBadSampleIsNamedAndTheOthersKept(t *testing.T) {
	m := func(more ...string) []string { return append([]string{"__name__", "m"}, more...) }
	var many []string
	for i := range route.MaxLabels {
		many = append(many, fmt.Sprint("l", i), "x")
	}
	broken := tsdbutil.GenerateTestHistogram(1)
	broken.PositiveBuckets = nil
	bothVersions(t, func(t *testing.T, v Version, r rig) {
		_, err := r.send(v, encode(v, point{m("i", "1"), 30, 9.0}))
		require.NoError(t, err)
		for want, bad := range map[string]point{
			`stays, for series {__name__="m", i="1"} at timestamp 30`: {m("i", "1"), 30, 7.0},
			"10 minutes in the future":                                {m(), time.Now().Add(11 * time.Minute).UnixMilli(), 1.0},
			"too old":                                                 {m(), math.MinInt64, 1.0},
			`no metric name, for series {__name__="", a="b"}`:         {[]string{"__name__", "", "a", "b"}, 1, 1.0},
			"no metric name, for series {}":                           {nil, 1, 1.0},
			`"a" appears twice`:                                       {m("a", "1", "b", "1", "a", "1"), 1, 1.0},
			`UTF-8, for series {__name__="m", a="\xff"}`:              {m("a", "\xff"), 1, 1.0},
			"has no name":                                             {m("", "x"), 1, 1.0},
			"more than 128 labels":                                    {m(many...), 1, 1.0},
			"longer than 16384":                                       {m("a", strings.Repeat("x", 16385)), 1, 1.0},
			"invalid histogram: positive side: spans need":            {m(), 1, broken},
		} {
			good := point{m("i", want), 30, 4.0}
			written, err := r.send(v, encode(v, good, bad, point{m("last", "\xfe"), 1, 1.0}))
			require.Equal(t, fault.KindInvalid, fault.KindOf(err), want)
			require.ErrorContains(t, err, want)
			require.ErrorContains(t, err, "samples rejected: 2")
			require.Equal(t, route.Written{Floats: 1}, written)
			require.Contains(t, r.Samples(), routetest.Sample{Series: labels.FromStrings(good.labels...).String(), T: 30})
		}
		require.Equal(t, routetest.Value(9.0), r.Samples()[routetest.Sample{Series: `{__name__="m", i="1"}`, T: 30}])
	})
}

func TestLaterSamplesOfASeriesTravelWithoutLabels(t *testing.T) {
	bothVersions(t, func(t *testing.T, v Version, r rig) {
		points := []point{{labels: []string{"__name__", "m"}}, {labels: []string{"__name__", "m", "long", strings.Repeat("x", 200), "z", "1"}}}
		for at := range 3 {
			slices.Reverse(points) // which renumbers the symbols of 2.0
			for i := range points {
				points[i].t, points[i].v = int64(at), float64(at)
			}
			_, err := r.send(v, encode(v, points...))
			require.NoError(t, err)
		}
		require.Len(t, r.Samples(), 6)
		require.Equal(t, 2, r.Counts().Defines)
	})
}

func TestRetiredSeriesAreDecodedAgain(t *testing.T) {
	bothVersions(t, func(t *testing.T, v Version, r rig) {
		for at := range int64(2) {
			r.Retire()
			written, err := r.send(v, encode(v, point{[]string{"__name__", "f"}, at, 1.0}, point{[]string{"__name__", "h"}, at, tsdbutil.GenerateTestHistogram(1)}))
			require.NoError(t, err)
			require.Equal(t, route.Written{Floats: 1, Histograms: 1}, written)
		}
		require.Len(t, r.Samples(), 4)
	})
}

func TestMetadataIsSentOnceUnderItsFamily(t *testing.T) {
	bothVersions(t, func(t *testing.T, v Version, _ rig) {
		c := routetest.New(3)
		r := rig{c, New(c.Writer(t, route.Config{Now: func() time.Time { return time.Unix(1000, 0) }}))}
		message := encode(v, point{[]string{"__name__", "d_bucket", "le", "1"}, 1, 1.0}, point{[]string{"__name__", "d_bucket", "le", "2"}, 1, 1.0})
		if v == V1 {
			message = must((&prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{Type: prompb.MetricMetadata_HISTOGRAM, MetricFamilyName: "d", Help: help}}}).Marshal())
		}
		for range 2 {
			_, err := r.send(v, message)
			require.NoError(t, err)
		}
		require.Equal(t, []batch.Metadata{{Name: "d", Metadata: metadata.Metadata{Type: "histogram", Help: help}}}, r.Metadata())
	})
}

func field(tag uint64, parts ...[]byte) []byte {
	return protowire.AppendBytes(binary.AppendUvarint(nil, tag), slices.Concat(parts...))
}

// Protobuf allows fields in any order, unknown fields and unpacked lists.
func TestUnusualEncodingsKeepSeriesApart(t *testing.T) {
	sample, unknown := field(v1Sample, must((&prompb.Sample{Value: 1, Timestamp: 5}).Marshal())), field(99<<3|delimited, []byte("?"))
	label := func(name, value string) []byte {
		return field(v1Label, field(v1Value, []byte(value)), field(v1Name, []byte(name)))
	}
	bothVersions(t, func(t *testing.T, v Version, r rig) {
		for _, i := range []string{"1", "2"} {
			message := field(v1Series, label("__name__", "m"), sample, unknown, label("i", i))
			if v == V2 {
				message = field(v2Series, []byte{v2Ref, 1, v2Ref, 2}, sample, unknown, field(v2Refs, []byte{3, 4}))
				for _, s := range []string{"", "__name__", "m", "i", i} {
					message = append(message, field(v2Symbol, []byte(s))...)
				}
			}
			_, err := r.send(v, append(message, unknown...))
			require.NoError(t, err)
			require.Contains(t, r.Samples(), routetest.Sample{Series: `{__name__="m", i="` + i + `"}`, T: 5})
		}
	})
}

func TestBadBodyStoresNothing(t *testing.T) {
	p := point{[]string{"__name__", "m"}, 1, 1.0}
	bothVersions(t, func(t *testing.T, v Version, r rig) {
		good := encode(v, p, p)
		zipped := func(message []byte) io.Reader { return bytes.NewReader(snappy.Encode(nil, message)) }
		for name, c := range map[string]struct {
			body io.Reader
			want fault.Kind
		}{
			"empty":           {strings.NewReader(""), fault.KindInvalid},
			"not compressed":  {bytes.NewReader(good), fault.KindInvalid},
			"cut short":       {zipped(good[:len(good)-1]), fault.KindInvalid},
			"other version":   {zipped(encode(V1+V2-v, p)), fault.KindInvalid},
			"claims 1 GiB":    {bytes.NewReader(binary.AppendUvarint(nil, 1<<30)), fault.KindLimit},
			"lost connection": {io.MultiReader(zipped(good), iotest.ErrReader(errors.New("reset"))), fault.KindRefused},
		} {
			_, err := r.Write(t.Context(), v, c.body)
			require.Equal(t, c.want, fault.KindOf(err), "%s: %v", name, err)
		}
		require.Empty(t, r.Samples())
	})
}

func TestBadReferencesCostOnlyTheirSeries(t *testing.T) {
	r, samples := newRig(t), []writev2.Sample{{Value: 1, Timestamp: 5}}
	message := must((&writev2.Request{Symbols: []string{"", "__name__", "m", "n"}, Timeseries: []writev2.TimeSeries{
		{LabelsRefs: []uint32{1, 2}, Samples: samples},
		{LabelsRefs: []uint32{1, 2, 3}, Samples: samples},
		{LabelsRefs: []uint32{1, 2, 3, 4}, Samples: samples},
		{LabelsRefs: []uint32{1, 3}, Samples: samples, Metadata: writev2.Metadata{HelpRef: 4}},
	}}).Marshal())
	for range 2 { // by labels, then by ref
		written, err := r.send(V2, message)
		require.Equal(t, fault.KindInvalid, fault.KindOf(err))
		require.ErrorIs(t, err, route.ErrBadRefs)
		require.Equal(t, route.Written{Floats: 2}, written)
		require.Len(t, r.Samples(), 2)
	}
}

func FuzzMessage(f *testing.F) {
	for _, v := range []Version{V1, V2} {
		f.Add(v == V2, encode(v, point{[]string{"__name__", "m"}, 1.7e12, 1.0}, point{[]string{"__name__", "h"}, 1, tsdbutil.GenerateTestHistogram(1)}))
	}
	f.Add(false, encode(V1, slices.Repeat([]point{{[]string{"__name__", "m", "namespace", "shop"}, 1.7e12, 1.0}}, 12)...))
	r := newRig(f)
	r.Discard = true
	f.Fuzz(func(t *testing.T, second bool, message []byte) {
		v, samples, r1, r2 := V1, 0, prompb.WriteRequest{}, writev2.Request{}
		parsed := false
		if second {
			v, parsed = V2, r2.Unmarshal(message) == nil
		} else {
			parsed = r1.Unmarshal(message) == nil
		}
		for _, s := range r1.Timeseries {
			samples += len(s.Samples) + len(s.Histograms)
		}
		for _, s := range r2.Timeseries {
			samples += len(s.Samples) + len(s.Histograms)
		}
		written, err := r.send(v, message)
		if err == nil && parsed {
			require.Equal(t, samples, written.Floats+written.Histograms, "acknowledged, but not all stored")
		} else if err != nil {
			require.Contains(t, []fault.Kind{fault.KindInvalid, fault.KindLimit}, fault.KindOf(err), err)
		}
		_, _ = r.Write(t.Context(), v, bytes.NewReader(message))
	})
}
