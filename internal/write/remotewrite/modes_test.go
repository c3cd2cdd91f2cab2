package remotewrite

import (
	"bytes"
	"math"
	"testing"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/value"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/write/route"
)

func TestNegotiate(t *testing.T) {
	for contentType, want := range map[string]Format{
		"":                                 {Version: V1},
		mediaType + "; charset=utf-8":      {Version: V1},
		typeV2:                             {Version: V2},
		typeV2 + ";mode=none":              {Version: V2},
		typeV2 + ";mode=stateless":         {Version: V2, Mode: Stateless},
		typeV2 + `; MODE="stateless-st"`:   {Version: V2, Mode: StatelessWithStarts},
		typeV2 + `;mode=""`:                {},
		typeV2 + ";mode=other":             {},
		typeV2 + ";other=1":                {},
		typeV1 + ";mode=stateless":         {},
		mediaType + ";proto=other.Message": {},
	} {
		got, err := Negotiate(contentType, "snappy")
		require.Equal(t, want, got, contentType)
		require.Equal(t, want == Format{}, err != nil, contentType)
	}
}

func TestASeriesThatBreaksARuleIsReportedAndLosesNoSample(t *testing.T) {
	counter := writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_COUNTER}
	histogram := writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_HISTOGRAM}
	float := func(start int64, v float64) []writev2.Sample {
		return []writev2.Sample{{StartTimestamp: start, Timestamp: 5, Value: v}}
	}
	native := func(start int64) []writev2.Histogram {
		return []writev2.Histogram{writev2.FromIntHistogram(start, 5, tsdbutil.GenerateTestHistogram(1))}
	}
	check := func(mode Mode, s writev2.TimeSeries, want error) {
		t.Helper()
		s.LabelsRefs = []uint32{1, 2}
		sound := writev2.TimeSeries{LabelsRefs: []uint32{1, 3}, Metadata: counter, Samples: float(1, 1)}
		req := writev2.Request{Symbols: []string{"", "__name__", "a", "b"}, Timeseries: []writev2.TimeSeries{s, sound}}
		r := newRig(t)
		_, err := r.WriteFrom(t.Context(), Format{Version: V2, Mode: mode}, bytes.NewReader(snappy.Encode(nil, must(req.Marshal()))), route.Origin{})
		require.ErrorIs(t, err, want)
		require.Len(t, r.Samples(), 1+len(s.Samples)+len(s.Histograms))

		_, err = r.send(V2, encode(V2, point{[]string{"__name__", "next"}, 5, 1.0}))
		require.NoError(t, err, "the next request has neither that mode nor that error")
	}
	check(0, writev2.TimeSeries{Metadata: counter}, errEmptySeries)
	check(0, writev2.TimeSeries{Metadata: writev2.Metadata{HelpRef: 9}, Samples: float(0, 1)}, errBadMetadata)
	check(0, writev2.TimeSeries{Exemplars: []writev2.Exemplar{{Timestamp: 5}}}, nil)
	check(Stateless, writev2.TimeSeries{Exemplars: []writev2.Exemplar{{Timestamp: 5}}}, errNoSamples)
	check(Stateless, writev2.TimeSeries{Samples: float(0, 1)}, errUntyped)
	check(Stateless, writev2.TimeSeries{Metadata: histogram, Samples: float(0, 1)}, errClassic)
	check(Stateless, writev2.TimeSeries{Metadata: counter, Samples: float(0, 1)}, nil)
	check(StatelessWithStarts, writev2.TimeSeries{Metadata: counter, Samples: float(0, 1)}, errWithoutStart)
	check(StatelessWithStarts, writev2.TimeSeries{Metadata: counter, Samples: float(0, math.Float64frombits(value.StaleNaN))}, nil)
	check(StatelessWithStarts, writev2.TimeSeries{Metadata: histogram, Histograms: native(0)}, errWithoutStart)
	check(StatelessWithStarts, writev2.TimeSeries{Metadata: histogram, Histograms: native(1)}, nil)
}
