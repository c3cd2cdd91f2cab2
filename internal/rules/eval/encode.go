package eval

import (
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
)

const maxOutputBytes = 256 << 20

// Encode returns the output as a request of remote write 1.0, in an S2 block.
func (o *Output) Encode() []byte {
	var req prompb.WriteRequest
	for _, s := range slices.Concat(o.Samples, o.Stale) {
		series := prompb.TimeSeries{Labels: prompb.FromLabels(s.Metric, nil)}
		for _, p := range s.Floats {
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: p.T, Value: p.F})
		}
		for _, p := range s.Histograms {
			series.Histograms = append(series.Histograms, prompb.FromFloatHistogram(p.T, p.H))
		}
		req.Timeseries = append(req.Timeseries, series)
	}
	b, err := req.Marshal()
	if err != nil {
		panic(err) // The type always encodes.
	}
	return s2.Encode(nil, b)
}

// DecodeOutput reverses Output.Encode.
func DecodeOutput(encoded []byte) (out Output, _ error) {
	if size, _ := s2.DecodedLen(encoded); size > maxOutputBytes {
		return out, errors.New("the saved result is too large")
	}
	b, err := s2.Decode(nil, encoded)
	if err != nil {
		return out, err
	}
	var req prompb.WriteRequest
	if err := req.Unmarshal(b); err != nil {
		return out, err
	}
	var scratch labels.ScratchBuilder
	for _, series := range req.Timeseries {
		s := promql.Series{Metric: series.ToLabels(&scratch, nil)}
		for _, p := range series.Samples {
			s.Floats = append(s.Floats, promql.FPoint{T: p.Timestamp, F: p.Value})
		}
		for _, h := range series.Histograms {
			s.Histograms = append(s.Histograms, promql.HPoint{T: h.Timestamp, H: h.ToFloatHistogram()})
		}
		if len(s.Floats) == 1 && value.IsStaleNaN(s.Floats[0].F) {
			out.Stale = append(out.Stale, s)
		} else {
			out.Samples = append(out.Samples, s)
		}
	}
	return out, nil
}
