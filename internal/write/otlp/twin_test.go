package otlp

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/tenant/promote"
	"harborline.example/tidemark/internal/write/routetest"
)

// reference keeps what Prometheus' translator makes.
type reference struct {
	samples  map[routetest.Sample]string
	metadata map[batch.Metadata]bool
}

func (r *reference) Append(_ storage.SeriesRef, lset labels.Labels, _, t int64, v float64,
	h *histogram.Histogram, _ *histogram.FloatHistogram, opts storage.AOptions,
) (storage.SeriesRef, error) {
	value := routetest.Value(v)
	if h != nil {
		value = routetest.Value(h)
	}
	r.samples[routetest.Sample{Series: lset.String(), T: t}] = value
	r.metadata[batch.Metadata{Name: opts.MetricFamilyName, Metadata: opts.Metadata}] = true
	return 0, nil
}

func (*reference) Commit() error   { return nil }
func (*reference) Rollback() error { return nil }

func (r *reference) translate(t *testing.T, all pmetric.Metrics, cfg config.OTLPConfig) {
	_, err := translator.NewPrometheusConverter(r).FromMetrics(t.Context(), all, translator.Settings{
		AddMetricSuffixes:                    true,
		PromoteScopeMetadata:                 true,
		PromoteResourceAttributes:            translator.NewPromoteResourceAttributes(cfg),
		LabelNameUnderscoreSanitization:      cfg.LabelNameUnderscoreSanitization,
		LabelNamePreserveMultipleUnderscores: cfg.LabelNamePreserveMultipleUnderscores,
	})
	require.NoError(t, err)
}

// Each request has one point, and many differ in a single name or value. So if a key left out anything that a label depends on,
// the gateway would send a sample to an earlier request's series.
func TestSeriesAreThoseOfPrometheusTranslator(t *testing.T) {
	rng := suite.Rand(t)
	for range suite.Size(10, 100) {
		c, receiver := newCluster(t)
		want := &reference{map[routetest.Sample]string{}, map[batch.Metadata]bool{}}
		cfg := config.DefaultOTLPConfig
		rule := promoteSome(t, rng, &cfg)
		receiver.Promotions = always(promote.Schedule{{From: -renamingLasts, Rule: rule}})
		choices := make([]int, 64)
		for at := range 100 {
			for range 1 + rng.IntN(2)*rng.IntN(len(choices)) {
				choices[rng.IntN(len(choices))] = rng.Int()
			}
			all := (&chooser{choices: choices, rng: rng}).request(pcommon.Timestamp(at+1) * 1e9)
			body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
			require.NoError(t, err)
			require.NoError(t, writeAll(t, receiver, Format{}, bytes.NewReader(body)))
			want.translate(t, all, cfg)
		}
		require.Equal(t, want.samples, c.Samples())
		for _, md := range c.Metadata() {
			require.True(t, want.metadata[md], "%+v", md)
		}
	}
}

// promoteSome gives Prometheus' settings a random choice of attributes, and returns the same as a rule.
func promoteSome(t *testing.T, rng *rand.Rand, cfg *config.OTLPConfig) promote.Rule {
	names := slices.Concat(attributeNames, []string{serviceName, serviceNamespace, serviceInstance})
	names = slices.DeleteFunc(names, func(string) bool { return rng.IntN(2) == 0 })
	switch rng.IntN(3) {
	case 0:
		return promote.Rule{}
	case 1:
		cfg.PromoteResourceAttributes = names
	default:
		cfg.PromoteAllResourceAttributes = true
		cfg.IgnoreResourceAttributes = names
	}
	rule, err := promote.NewRule(cfg.PromoteAllResourceAttributes, strings.Join(names, ","))
	require.NoError(t, err)
	return rule
}

// chooser makes a request from a list of choices. Only the values are random.
type chooser struct {
	choices []int
	rng     *rand.Rand
}

func choose[T any](c *chooser, options ...T) T {
	choice := c.choices[0]
	c.choices = c.choices[1:]
	return options[choice%len(options)]
}

var attributeNames = []string{"a.b", "a_b", "a-b", "a__b", "_a", "__a", "__a__", "1a", "A", "é.a", "zone", "k8s.namespace.name"}

func (c *chooser) fill(attributes pcommon.Map, n int) {
	for range n {
		name := choose(c, attributeNames...)
		value := choose[any](c, "", "1", int64(1), int64(-2), 1.5, true, "x;y", "é", []any{"a", int64(1)}, map[string]any{"k": "v"}, []byte{1}, nil)
		if choose(c, true, true, false) {
			_ = attributes.PutEmpty(name).FromRaw(value) // It takes each of those types.
		}
	}
}

func (c *chooser) request(at pcommon.Timestamp) pmetric.Metrics {
	all := pmetric.NewMetrics()
	resource := all.ResourceMetrics().AppendEmpty()
	attributes := resource.Resource().Attributes()
	attributes.PutStr(serviceInstance, choose(c, "i", "j"))
	for _, name := range []string{serviceName, serviceNamespace} {
		if value := choose(c, "a", "b", "", "none"); value != "none" {
			attributes.PutStr(name, value)
		}
	}
	c.fill(attributes, 3)

	scope := resource.ScopeMetrics().AppendEmpty()
	scope.Scope().SetName(choose(c, "lib", "other"))
	scope.Scope().SetVersion(choose(c, "", "1", "2"))
	scope.SetSchemaUrl(choose(c, "", "https://example.com/1"))
	c.fill(scope.Scope().Attributes(), 2)

	m := scope.Metrics().AppendEmpty()
	m.SetName(choose(c, "m", "m.total", "http.wait", "1m", "m_sum"))
	m.SetUnit(choose(c, "", "s", "By/s", "1", "{call}"))
	m.SetDescription(choose(c, "", "Help."))
	p := c.point(m)
	p.SetTimestamp(at)
	p.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(choose(c, false, false, false, true)))
	c.fill(p.Attributes(), 4)
	return all
}

type anyPoint interface {
	SetTimestamp(pcommon.Timestamp)
	SetFlags(pmetric.DataPointFlags)
	Attributes() pcommon.Map
}

func (c *chooser) point(m pmetric.Metric) anyPoint {
	const cumulative = pmetric.AggregationTemporalityCumulative
	kind, either := choose(c, 0, 1, 2, 3, 4), choose(c, false, true)
	bounds := choose(c, nil, []float64{0.5}, []float64{0.25, 0.5, 1e21}, []float64{-1, 1e-9, math.Inf(1)})
	counts := []uint64{c.rng.Uint64N(9), c.rng.Uint64N(9), c.rng.Uint64N(9), c.rng.Uint64N(9)}
	total := counts[0] + counts[1] + counts[2] + counts[3]
	switch kind {
	case 0:
		p := m.SetEmptyGauge().DataPoints().AppendEmpty()
		p.SetDoubleValue(c.rng.NormFloat64())
		return p
	case 1:
		m.SetEmptySum().SetAggregationTemporality(cumulative)
		m.Sum().SetIsMonotonic(either)
		p := m.Sum().DataPoints().AppendEmpty()
		p.SetIntValue(c.rng.Int64())
		return p
	case 2:
		m.SetEmptyHistogram().SetAggregationTemporality(cumulative)
		p := m.Histogram().DataPoints().AppendEmpty()
		p.SetCount(total)
		p.ExplicitBounds().FromRaw(bounds)
		p.BucketCounts().FromRaw(counts[:c.rng.IntN(len(counts)+1)])
		if either {
			p.SetSum(c.rng.Float64())
		}
		return p
	case 3:
		m.SetEmptyExponentialHistogram().SetAggregationTemporality(cumulative)
		p := m.ExponentialHistogram().DataPoints().AppendEmpty()
		p.SetCount(total)
		p.SetZeroCount(counts[0])
		p.SetScale(c.rng.Int32N(20) - 4)
		p.Positive().SetOffset(c.rng.Int32N(9) - 4)
		p.Positive().BucketCounts().FromRaw(counts[1:3])
		p.Negative().BucketCounts().FromRaw(counts[3:])
		if either {
			p.SetSum(c.rng.Float64())
		}
		return p
	}
	p := m.SetEmptySummary().DataPoints().AppendEmpty()
	p.SetCount(total)
	p.SetSum(c.rng.Float64())
	for _, bound := range bounds {
		q := p.QuantileValues().AppendEmpty()
		q.SetQuantile(bound)
		q.SetValue(c.rng.Float64())
	}
	return p
}

func TestAKnownSeriesCostsNoLabels(t *testing.T) {
	allocations := func(buckets int) float64 {
		c, receiver := newCluster(t)
		c.Discard = true
		x := reading{resource: with(withID), scope: "lib@1", name: "h", kind: pmetric.MetricTypeHistogram, at: 5, value: 1}
		for i := range buckets {
			x.bounds = append(x.bounds, float64(i))
		}
		body := encode(t, x)
		return testing.AllocsPerRun(20, func() {
			again := *body
			require.NoError(t, writeAll(t, receiver, Format{}, &again), fmt.Sprint(buckets, " buckets"))
		})
	}
	require.Less(t, allocations(2000)-allocations(1000), 500.0)
}
