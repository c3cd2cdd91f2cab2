package otlp

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/write/route"
)

// maxAttributes bounds the work of building labels, which grows with the square of their number. It is above route.MaxLabels
// since several attributes may become one label.
const maxAttributes = 2 * route.MaxLabels

// checkMetric returns why none of a metric's points can be stored.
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
	switch temporality {
	case pmetric.AggregationTemporalityCumulative:
		return nil
	case pmetric.AggregationTemporalityDelta: // journal/otlp-deltas.md has the reasons.
		return fmt.Errorf("metric %.200q has delta temporality, which is not stored: %s", m.Name(), deltaAdvice)
	default:
		return fmt.Errorf("the temporality of metric %.200q is neither cumulative nor delta", m.Name())
	}
}

const deltaAdvice = "set OTEL_EXPORTER_OTLP_METRICS_TEMPORALITY_PREFERENCE=cumulative in the SDK, " +
	"or send it through a collector's deltatocumulative processor (delta_to_cumulative in newer collectors)"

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
		maySetApart := m.traits&batch.Anonymous != 0
		return m.overwrites(own) || (maySetApart && own.Name == placement.ProcessLabel)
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

func checkPoint(h *header) error {
	if h.t == 0 || h.t > math.MaxInt64 {
		return errors.New("has no valid timestamp")
	}
	if h.invalid != nil {
		return h.invalid
	}
	if err := checkAttributes(h.attributes); err != nil {
		return fmt.Errorf("has invalid attributes: %w", err)
	}
	return nil
}

var errNoValue = errors.New("has no value")

func checkExponential(p pmetric.ExponentialHistogramDataPoint) error {
	if p.Scale() < histogram.ExponentialSchemaMin {
		return fmt.Errorf("has a scale of %d, and the least is %d", p.Scale(), histogram.ExponentialSchemaMin)
	}
	if z := p.ZeroThreshold(); z < 0 || math.IsNaN(z) || math.IsInf(z, 0) {
		return fmt.Errorf("has a zero threshold of %g", z)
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
