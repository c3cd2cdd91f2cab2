package otlp

import (
	"cmp"
	"context"
	"fmt"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

func (a *appender) addExponentials(ctx context.Context, points pmetric.ExponentialHistogramDataPointSlice, m *metric) (first error) {
	for _, from := range points.All() {
		if a.req.Full() {
			break
		}
		h := headerOf(from)
		h.exemplars = sortedExemplars(from.Exemplars(), h.t)
		var native *histogram.Histogram
		if h.invalid = checkExponential(from); h.invalid == nil {
			native, h.invalid = a.exponential.convert(ctx, from)
		}
		p, err := a.addPoint(&h, m)
		if err != nil {
			first = cmp.Or(first, err)
			continue
		}
		a.addSample(p, wholePart, 0, 0, native)
	}
	return first
}

// exponentialConverter lays buckets out with Prometheus' translator, which does that only for a whole request. So it keeps a
// request of one point with no attributes, and is the storage.AppenderV2 that takes the result. The zero value is ready.
type exponentialConverter struct {
	converter *translator.PrometheusConverter
	request   pmetric.Metrics
	point     pmetric.ExponentialHistogramDataPoint
	result    *histogram.Histogram
}

func (c *exponentialConverter) prepare() {
	c.converter = translator.NewPrometheusConverter(c)
	c.request = pmetric.NewMetrics()
	m := c.request.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	m.SetName("h")
	m.SetEmptyExponentialHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	c.point = m.ExponentialHistogram().DataPoints().AppendEmpty()
}

// convert takes the buckets out of from.
func (c *exponentialConverter) convert(ctx context.Context, from pmetric.ExponentialHistogramDataPoint) (*histogram.Histogram, error) {
	if c.converter == nil {
		c.prepare()
	}
	c.point.SetFlags(from.Flags())
	c.point.SetScale(from.Scale())
	c.point.SetCount(from.Count())
	c.point.SetZeroCount(from.ZeroCount())
	c.point.RemoveSum()
	if from.HasSum() {
		c.point.SetSum(from.Sum())
	}
	from.Positive().MoveTo(c.point.Positive())
	from.Negative().MoveTo(c.point.Negative())
	if _, err := c.converter.FromMetrics(ctx, c.request, translator.Settings{AllowUTF8: true, DisableTargetInfo: true}); err != nil {
		return nil, fmt.Errorf("cannot become a native histogram: %w", err)
	}
	c.result.ZeroThreshold = cmp.Or(from.ZeroThreshold(), c.result.ZeroThreshold) // The translator drops it.
	return c.result, nil
}

func (c *exponentialConverter) Append(_ storage.SeriesRef, _ labels.Labels, _, _ int64, _ float64,
	h *histogram.Histogram, _ *histogram.FloatHistogram, _ storage.AOptions,
) (storage.SeriesRef, error) {
	c.result = h
	return 0, nil
}

// Commit and Rollback complete storage.AppenderV2. The translator calls neither.
func (*exponentialConverter) Commit() error   { return nil }
func (*exponentialConverter) Rollback() error { return nil }
