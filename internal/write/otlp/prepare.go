package otlp

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/histogram"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/write/route"
)

// maxAttributes bounds the translator's work, which grows with the square of their number. It is above route.MaxLabels
// since several attributes may become one label.
const maxAttributes = 2 * route.MaxLabels

// prepare readies a resource for the translator. That would merge streams that differ, make up a time or a value for a
// point that lacks one, and give up a metric at the first point that it cannot translate. So prepare removes whatever cannot
// be stored, and describes the first of it.
func (a *appender) prepare(resource pmetric.ResourceMetrics, o *origin) (invalid error) {
	attributes := resource.Resource().Attributes()
	if err := checkAttributes(attributes); err != nil {
		invalid = fmt.Errorf("a resource gets no target_info: %w", err)
		keepOnlyService(attributes)
	}
	for _, metrics := range resource.ScopeMetrics().All() {
		o.stream.scope = takeScope(metrics.Scope())
		within, kin := o.stream.scope.ids()
		metrics.Metrics().RemoveIf(func(metric pmetric.Metric) bool {
			err := checkMetric(metric)
			unusable := err != nil
			if !unusable {
				o.stream.id, o.stream.kin = metricID(within, metric), metricID(kin, metric)
				err = a.prepareMetric(metric, o)
			}
			if err != nil && invalid == nil {
				invalid = err
			}
			return unusable
		})
	}
	return invalid
}

func checkMetric(m pmetric.Metric) error {
	temporality := pmetric.AggregationTemporalityCumulative
	switch m.Type() {
	case pmetric.MetricTypeSum:
		temporality = m.Sum().AggregationTemporality()
	case pmetric.MetricTypeHistogram:
		temporality = m.Histogram().AggregationTemporality()
	case pmetric.MetricTypeExponentialHistogram:
		temporality = m.ExponentialHistogram().AggregationTemporality()
	case pmetric.MetricTypeEmpty:
		return fmt.Errorf("metric %.200q has no type", m.Name())
	case pmetric.MetricTypeGauge, pmetric.MetricTypeSummary:
	}
	if temporality != pmetric.AggregationTemporalityCumulative {
		return fmt.Errorf("invalid temporality and type combination for metric %.200q", m.Name())
	}
	_, err := (&otlptranslator.MetricNamer{WithMetricSuffixes: true}).Build(translator.TranslatorMetricFromOtelMetric(m))
	return err
}

func (a *appender) prepareMetric(m pmetric.Metric, o *origin) (err error) {
	o.own = ""
	o.metric = m
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		err = preparePoints(m.Gauge().DataPoints().RemoveIf, o, a)
	case pmetric.MetricTypeSum:
		err = preparePoints(m.Sum().DataPoints().RemoveIf, o, a)
	case pmetric.MetricTypeExponentialHistogram:
		err = preparePoints(m.ExponentialHistogram().DataPoints().RemoveIf, o, a)
	case pmetric.MetricTypeHistogram:
		o.own = model.BucketLabel
		err = preparePoints(m.Histogram().DataPoints().RemoveIf, o, a)
	case pmetric.MetricTypeSummary:
		o.own = model.QuantileLabel
		err = preparePoints(m.Summary().DataPoints().RemoveIf, o, a)
	case pmetric.MetricTypeEmpty:
	}
	if err != nil {
		return fmt.Errorf("a data point of metric %.200q %w", m.Name(), err)
	}
	return nil
}

type point interface {
	Timestamp() pcommon.Timestamp
	StartTimestamp() pcommon.Timestamp
	SetStartTimestamp(pcommon.Timestamp)
	Attributes() pcommon.Map
	Flags() pmetric.DataPointFlags
}

// preparePoints returns what was wrong with the first point that it removed.
func preparePoints[P point](removeIf func(func(P) bool), o *origin, a *appender) (first error) {
	removeIf(func(p P) bool {
		s := o.stream
		s.addAttributes(p.Attributes())
		if err := checkPoint(p); err != nil {
			first = cmp.Or(first, err)
			return true
		}
		if with, ok := any(p).(interface{ Exemplars() pmetric.ExemplarSlice }); ok && with.Exemplars().Len() > 0 {
			a.req.Exemplars(with.Exemplars().Len())
			with.Exemplars().RemoveIf(func(pmetric.Exemplar) bool { return true })
		}
		s.several = o.own != ""
		s.role, s.start = o.process.startOf(o.metric, p)
		// The start time is all that the translator passes on from a point, in milliseconds. So it carries the point's number.
		a.streams = append(a.streams, s)
		p.SetStartTimestamp(pcommon.Timestamp(len(a.streams)) * pcommon.Timestamp(time.Millisecond))
		o.distinguish(p.Attributes())
		return false
	})
	return first
}

func checkPoint(p point) error {
	if t := p.Timestamp(); t == 0 || t > math.MaxInt64 {
		return errors.New("has no valid timestamp")
	}
	switch p := p.(type) {
	case pmetric.NumberDataPoint:
		if p.ValueType() == pmetric.NumberDataPointValueTypeEmpty && !p.Flags().NoRecordedValue() {
			return errors.New("has no value")
		}
	case pmetric.ExponentialHistogramDataPoint:
		if p.Scale() < histogram.ExponentialSchemaMin {
			return fmt.Errorf("has a scale of %d, and the least is %d", p.Scale(), histogram.ExponentialSchemaMin)
		}
	}
	if err := checkAttributes(p.Attributes()); err != nil {
		return fmt.Errorf("has invalid attributes: %w", err)
	}
	return nil
}

// checkAttributes makes sure that attributes can become labels. If there are many, it removes the empty ones.
func checkAttributes(attributes pcommon.Map) error {
	if attributes.Len() > maxAttributes {
		attributes.RemoveIf(func(_ string, value pcommon.Value) bool { return value.AsString() == "" })
	}
	if attributes.Len() > maxAttributes {
		return fmt.Errorf("%d are more than the %d labels that a series may have", attributes.Len(), route.MaxLabels)
	}
	namer := otlptranslator.LabelNamer{PreserveMultipleUnderscores: true}
	for name := range attributes.All() {
		if name != "" && name[0] >= 'a' && name[0] <= 'z' { // which is enough, and saves building the label's name twice
			continue
		}
		if _, err := namer.Build(name); err != nil {
			return err
		}
	}
	return nil
}
