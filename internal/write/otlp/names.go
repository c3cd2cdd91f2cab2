package otlp

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
)

// These keep a gateway's metricNames under 10 MB.
const maxKeptNames, maxKeptNameBytes = 8192, 160

// metricNames remembers translated names. Translating one costs more than all else that a gauge's point needs.
type metricNames struct {
	kept *lru.Cache[otlptranslator.Metric, *names]
}

// names is what a metric's name, unit and type translate to.
type names struct {
	byPart [quantilePart + 1]string
	unit   string
	kind   model.MetricType
}

func newMetricNames() *metricNames {
	kept, _ := lru.New[otlptranslator.Metric, *names](maxKeptNames) // fails only for a size below 1
	return &metricNames{kept}
}

func (c *metricNames) of(from pmetric.Metric) (*names, error) {
	m := translator.TranslatorMetricFromOtelMetric(from)
	if n, ok := c.kept.Peek(m); ok { // Get would take the lock for writing.
		return n, nil
	}
	name, err := (&otlptranslator.MetricNamer{WithMetricSuffixes: true}).Build(m)
	if err != nil {
		return nil, err
	}
	n := &names{unit: (&otlptranslator.UnitNamer{}).Build(m.Unit), kind: model.MetricTypeGauge}
	n.byPart = [...]string{wholePart: name, sumPart: name + "_sum", countPart: name + "_count", bucketPart: name + "_bucket", quantilePart: name}
	switch m.Type {
	case otlptranslator.MetricTypeMonotonicCounter:
		n.kind = model.MetricTypeCounter
	case otlptranslator.MetricTypeHistogram, otlptranslator.MetricTypeExponentialHistogram:
		n.kind = model.MetricTypeHistogram
	case otlptranslator.MetricTypeSummary:
		n.kind = model.MetricTypeSummary
	}
	if len(m.Name)+len(m.Unit) <= maxKeptNameBytes {
		c.kept.Add(m, n)
	}
	return n, nil
}

func (n *names) metadata(help string) (md batch.Metadata) {
	md.Name = n.byPart[wholePart]
	md.Type = n.kind
	md.Unit = n.unit
	md.Help = help
	return md
}

// labelName returns the label that an attribute becomes, or "" if it can become none.
func labelName(attribute string) string {
	//nolint:staticcheck // Prometheus has this deprecated setting on by default: _a becomes key_a.
	namer := otlptranslator.LabelNamer{UnderscoreLabelSanitization: true, PreserveMultipleUnderscores: true}
	name, _ := namer.Build(attribute)
	return name
}
