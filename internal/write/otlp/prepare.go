package otlp

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/delta"
	"harborline.example/tidemark/internal/write/route"
)

// maxAttributes bounds the translator's work, which grows with the square of their number. It is above route.MaxLabels
// since several attributes may become one label.
const maxAttributes = 2 * route.MaxLabels

// prepare readies a resource for the translator. That would overwrite some attributes, make up a time or a value for a
// point that lacks one, and give up a metric at the first point that it cannot translate. So prepare removes whatever cannot
// be stored, and describes the first of it.
func (a *appender) prepare(from pmetric.ResourceMetrics) (invalid error) {
	attributes := from.Resource().Attributes()
	r := identify(attributes)
	a.beginResource(r)
	if err := checkAttributes(attributes); err != nil {
		invalid = fmt.Errorf("a resource gets no target_info: %w", err)
		attributes.RemoveIf(func(name string, _ pcommon.Value) bool { return !namesService(name) })
	}
	from.ScopeMetrics().RemoveIf(func(metrics pmetric.ScopeMetrics) bool {
		s, err := describeScope(metrics, r)
		if err != nil {
			invalid = cmp.Or(invalid, err)
			return true
		}
		invalid = cmp.Or(invalid, a.prepareScope(metrics, s))
		return false
	})
	return invalid
}

func (a *appender) prepareScope(metrics pmetric.ScopeMetrics, s *scope) (invalid error) {
	metrics.Metrics().RemoveIf(func(from pmetric.Metric) bool {
		if err := checkMetric(from); err != nil {
			invalid = cmp.Or(invalid, err)
			return true
		}
		invalid = cmp.Or(invalid, a.prepareMetric(from, describeMetric(from, s)))
		return false
	})
	return invalid
}

func checkMetric(m pmetric.Metric) error {
	if m.Type() == pmetric.MetricTypeEmpty {
		return fmt.Errorf("metric %.200q has no type", m.Name())
	}
	if data := temporalOf(m); data != nil {
		t := data.AggregationTemporality()
		if t != pmetric.AggregationTemporalityCumulative && t != pmetric.AggregationTemporalityDelta {
			return fmt.Errorf("the temporality of metric %.200q is neither cumulative nor delta", m.Name())
		}
	}
	if surelyTranslates(m.Name()) {
		return nil
	}
	_, err := (&otlptranslator.MetricNamer{WithMetricSuffixes: true}).Build(translator.TranslatorMetricFromOtelMetric(m))
	return err
}

// surelyTranslates reports whether the name of a metric or attribute begins with a small letter. That saves translating it twice.
func surelyTranslates(name string) bool { return name != "" && name[0] >= 'a' && name[0] <= 'z' }

func (a *appender) prepareMetric(from pmetric.Metric, m *metric) (err error) {
	switch from.Type() {
	case pmetric.MetricTypeGauge:
		err = preparePoints(from.Gauge().DataPoints().RemoveIf, m, a)
	case pmetric.MetricTypeSum:
		err = preparePoints(from.Sum().DataPoints().RemoveIf, m, a)
	case pmetric.MetricTypeExponentialHistogram:
		err = preparePoints(from.ExponentialHistogram().DataPoints().RemoveIf, m, a)
	case pmetric.MetricTypeHistogram:
		err = preparePoints(from.Histogram().DataPoints().RemoveIf, m, a)
	case pmetric.MetricTypeSummary:
		err = preparePoints(from.Summary().DataPoints().RemoveIf, m, a)
	case pmetric.MetricTypeEmpty:
	}
	if err != nil {
		return fmt.Errorf("a data point of metric %.200q %w", from.Name(), err)
	}
	return nil
}

// dataPoint is what the points of every type of metric have.
type dataPoint interface {
	Timestamp() pcommon.Timestamp
	StartTimestamp() pcommon.Timestamp
	SetStartTimestamp(pcommon.Timestamp)
	Attributes() pcommon.Map
	Flags() pmetric.DataPointFlags
}

// preparePoints returns what was wrong with the first point that it removed.
func preparePoints[P dataPoint](removeIf func(func(P) bool), m *metric, a *appender) (first error) {
	removeIf(func(from P) bool {
		err := a.preparePoint(from, m)
		first = cmp.Or(first, err)
		return err != nil
	})
	return first
}

func (a *appender) preparePoint(from dataPoint, m *metric) error {
	p := point{metric: m, spelling: hashSpelling(from.Attributes())}
	if err := checkPoint(from); err != nil {
		return err
	}
	p.exemplars = takeExemplars(from)
	if h, ok := from.(pmetric.ExponentialHistogramDataPoint); ok {
		p.zeroThreshold = h.ZeroThreshold()
	}
	m.protect(from.Attributes())
	if m.isDelta {
		p.claim = m.claimOfDelta(from, p.spelling)
		from.Attributes().PutStr(delta.Label, delta.Value)
	} else {
		p.claim = m.claimOf(from, p.spelling)
		m.noteStart(p.claim.Start)
	}
	if a.settings.wantsZero(&p.claim, int64(from.Timestamp())) {
		p.claim.Traits |= batch.FromZero
		p.ofFollowers = &batch.Claim{Act: batch.Store, Traits: batch.FromZero, Start: p.claim.Start}
	}
	// The start time is all that the translator passes on from a point, in milliseconds. So it carries the point's number.
	a.points = append(a.points, p)
	from.SetStartTimestamp(pcommon.Timestamp(len(a.points)) * pcommon.Timestamp(time.Millisecond))
	return nil
}

// protect renames each of a point's attributes that another label would overwrite.
func (m *metric) protect(attributes pcommon.Map) {
	var clashing []string
	for name, value := range attributes.All() {
		if m.wouldOverwrite(name, value) {
			clashing = append(clashing, name)
		}
	}
	for _, name := range clashing {
		setAside(attributes, name)
	}
}

func (m *metric) wouldOverwrite(name string, value pcommon.Value) bool {
	switch {
	case name == model.JobLabel:
		return m.Job != "" && value.AsString() != m.Job
	case name == model.InstanceLabel:
		return m.Instance != "" && value.AsString() != m.Instance
	case strings.HasPrefix(name, "otel"):
		own := labels.Label{Name: labelName(name), Value: value.AsString()}
		maySetApart := m.traits&batch.Anonymous != 0 || m.isDelta
		return m.overwrites(own) || (maySetApart && own.Name == placement.ProcessLabel)
	case strings.Contains(name, "temporality"):
		return labelName(name) == delta.Label
	}
	return name == model.MetricNameLabel || name == m.ownLabel
}

// setAside renames an attribute as Prometheus renames a scraped label that clashes with its target's: job becomes exported_job.
func setAside(attributes pcommon.Map, name string) {
	value := text(attributes, name)
	if value == "" {
		return
	}
	attributes.Remove(name)
	name = model.ExportedLabelPrefix + name
	for has(attributes, name) {
		name = model.ExportedLabelPrefix + name
	}
	attributes.PutStr(name, value)
}

func checkPoint(p dataPoint) error {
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
		if z := p.ZeroThreshold(); z < 0 || math.IsNaN(z) || math.IsInf(z, 0) {
			return fmt.Errorf("has a zero threshold of %g", z)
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
		if surelyTranslates(name) {
			continue
		}
		if _, err := namer.Build(name); err != nil {
			return err
		}
	}
	return nil
}
