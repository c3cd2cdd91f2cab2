// Package federate writes the latest samples of series in Prometheus' formats of exposition.
package federate

import (
	"bytes"
	"net/http"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/shared/page"
)

// batchLen series go to expfmt at a time. The next ones reuse their memory.
const batchLen = 64

// Negotiate chooses the format for a request.
func Negotiate(h http.Header) expfmt.Format {
	return expfmt.NegotiateAccept(h, expfmt.NewFormat(expfmt.TypeProtoDelim), expfmt.NewFormat(expfmt.TypeTextPlain))
}

// LacksText reports whether a series is an exponential histogram, which only protobuf can carry.
func LacksText(s page.Series) bool {
	_, _, h, err := page.DecodeLatest(s.Data)
	return err == nil && h != nil && !h.UsesCustomBuckets()
}

// A family is a run of series with one name and type.
type family struct {
	name string
	kind dto.MetricType
}

func familyOf(lset labels.Labels, h *histogram.FloatHistogram) family {
	f := family{lset.Get(model.MetricNameLabel), dto.MetricType_HISTOGRAM}
	if h == nil {
		f.kind = dto.MetricType_UNTYPED
	} else if h.CounterResetHint == histogram.GaugeType {
		f.kind = dto.MetricType_GAUGE_HISTOGRAM
	}
	return f
}

// An Encoder is worth keeping for its memory. The zero value is ready.
type Encoder struct {
	slots [batchLen]slot
	batch []*dto.Metric
	of    family // the batch's

	out       *bytes.Buffer
	format    expfmt.Encoder
	isText    bool
	announced family // by the last TYPE line
}

// A slot is a dto.Metric with all that it points to.
type slot struct {
	metric  dto.Metric
	untyped dto.Untyped
	time    int64
	value   float64
	pairs   []*dto.LabelPair
}

// Append adds series of the form page.Latest to dst. before is the series that precedes them in the reply, or nil.
func (e *Encoder) Append(dst []byte, format expfmt.Format, before *page.Series, series []page.Series) ([]byte, error) {
	e.out = bytes.NewBuffer(dst)
	defer func() { e.out, e.format = nil, nil }()
	e.format = expfmt.NewEncoder(e.out, format)
	e.isText = format.FormatType() == expfmt.TypeTextPlain
	e.batch = e.batch[:0]
	e.announced = family{}
	if before != nil {
		_, _, h, _ := page.DecodeLatest(before.Data) // Whoever encodes that series reports its error.
		e.announced = familyOf(before.Labels, h)
	}
	for _, s := range series {
		t, v, h, err := page.DecodeLatest(s.Data)
		if err != nil {
			return nil, err
		}
		of := familyOf(s.Labels, h)
		if of != e.of || len(e.batch) == batchLen {
			if err := e.flush(); err != nil {
				return nil, err
			}
			e.of = of
		}
		e.batch = append(e.batch, e.slots[len(e.batch)].fill(s.Labels, t, v, h))
	}
	err := e.flush()
	return e.out.Bytes(), err
}

func (e *Encoder) flush() error {
	batch := e.batch
	e.batch = e.batch[:0]
	if len(batch) == 0 || e.of.name == "" { // No format has a place for a series without a name.
		return nil
	}
	start := e.out.Len()
	if err := e.format.Encode(&dto.MetricFamily{Name: &e.of.name, Type: &e.of.kind, Metric: batch}); err != nil {
		return err
	}
	if e.isText && e.of == e.announced { // Strict parsers refuse a second TYPE line.
		written := e.out.Bytes()[start:]
		_, samples, _ := bytes.Cut(written, []byte("\n"))
		e.out.Truncate(start + copy(written, samples))
	}
	e.announced = e.of
	return nil
}

func (s *slot) fill(lset labels.Labels, t int64, v float64, h *histogram.FloatHistogram) *dto.Metric {
	s.time = t
	s.value = v
	s.metric = dto.Metric{TimestampMs: &s.time}
	hasInstance := false
	lset.Range(func(l labels.Label) {
		if l.Name != model.MetricNameLabel {
			s.addLabel(l.Name, l.Value)
		}
		hasInstance = hasInstance || l.Name == model.InstanceLabel
	})
	if !hasInstance { // or else the scraper would add the gateway's address
		s.addLabel(model.InstanceLabel, "")
	}
	switch {
	case h == nil:
		s.untyped.Value = &s.value
		s.metric.Untyped = &s.untyped
	case h.UsesCustomBuckets():
		s.metric.Histogram = classic(h)
	default:
		s.metric.Histogram = exponential(h)
	}
	return &s.metric
}

func (s *slot) addLabel(name, value string) {
	n := len(s.metric.Label)
	if n == len(s.pairs) {
		s.pairs = append(s.pairs, &dto.LabelPair{Name: new(string), Value: new(string)})
	}
	*s.pairs[n].Name = name
	*s.pairs[n].Value = value
	s.metric.Label = s.pairs[:n+1]
}

func exponential(h *histogram.FloatHistogram) *dto.Histogram {
	out := &dto.Histogram{
		SampleCountFloat: &h.Count, SampleSum: &h.Sum, Schema: &h.Schema,
		ZeroThreshold: &h.ZeroThreshold, ZeroCountFloat: &h.ZeroCount,
		NegativeSpan: spansOf(h.NegativeSpans), NegativeCount: h.NegativeBuckets,
		PositiveSpan: spansOf(h.PositiveSpans), PositiveCount: h.PositiveBuckets,
	}
	hasZeroBucket := h.ZeroThreshold > 0 || h.ZeroCount > 0
	if !hasZeroBucket && len(h.PositiveSpans)+len(h.NegativeSpans) == 0 { // Only a span tells it from a classic histogram.
		out.PositiveSpan = spansOf([]histogram.Span{{}})
	}
	return out
}

func spansOf(spans []histogram.Span) (out []*dto.BucketSpan) {
	for _, s := range spans {
		out = append(out, &dto.BucketSpan{Offset: &s.Offset, Length: &s.Length})
	}
	return out
}

// classic gives a histogram with custom buckets a cumulative count for each finite bound.
func classic(h *histogram.FloatHistogram) *dto.Histogram {
	counts := make([]float64, len(h.CustomValues)+1)
	for it := h.PositiveBucketIterator(); it.Next(); {
		bucket := it.At()
		counts[bucket.Index] = bucket.Count
	}
	out := &dto.Histogram{SampleCountFloat: &h.Count, SampleSum: &h.Sum}
	for i := range h.CustomValues {
		counts[i+1] += counts[i]
		out.Bucket = append(out.Bucket, &dto.Bucket{UpperBound: &h.CustomValues[i], CumulativeCountFloat: &counts[i]})
	}
	return out
}
