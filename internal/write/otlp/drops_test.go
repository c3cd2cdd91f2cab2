package otlp

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/drop"
	"harborline.example/tidemark/internal/write/route"
)

// drops gives all tenants the same rules.
type drops struct{ *drop.Rules }

func (d drops) DropRules(tenant.ID) *drop.Rules { return d.Rules }

func (drops) ConfirmDrops(context.Context, tenant.ID, *drop.Rules) error { return nil }

// drop restarts the gateways with some drop rules.
func (r *rig) drop(selectors ...string) (rules []*drop.Rule) {
	for _, selector := range selectors {
		rule, err := drop.Parse(selector)
		require.NoError(r.t, err)
		rules = append(rules, rule)
	}
	for i := range r.gateways {
		cfg := route.Config{Drops: drops{drop.NewRules(rules)}, Now: func() time.Time { return time.Unix(1e6, 0) }}
		r.gateways[i] = NewReceiver(r.cluster.Writer(r.t, cfg))
		r.gateways[i].History = r.history
		r.gateways[i].Times = r.sampleTimes
	}
	return rules
}

// exportWorkers sends one point of each of some processes with equal resources, for each time.
func (r *rig) exportWorkers(kind pmetric.MetricType, workers []float64, times ...float64) {
	for _, at := range times {
		for _, worker := range workers {
			r.send(reading{with("service.name=api zone=a"), "", "m", kind, []float64{0.5}, 1 + worker, at + worker, 1000*worker + at})
		}
	}
}

// The twin has no rule. After the rule, the workers that are set apart export first.
func TestADropRuleTakesOnlyTheSeriesThatItMatches(t *testing.T) {
	const ruleAt = 1050
	for _, selector := range []string{
		`m_count`, `m_sum`, `{__name__=~"m_count|m_bucket"}`, `{__name__=~"m_count|m_sum"}`, `{__name__=~"m_.*",le!="0.5"}`,
		`{job="api",otel_stream=""}`, `{otel_stream!=""}`, `{otel_stream=~".*:02Z"}`, `{job="api",otel_stream!~".*:03Z"}`,
		`m_count{otel_stream=""}`, `m_count{otel_stream!=""}`, `m_sum{otel_stream=""}`, `m_sum{otel_stream!=""}`,
	} {
		for _, kind := range []pmetric.MetricType{isSum, isHistogram, pmetric.MetricTypeSummary, pmetric.MetricTypeExponentialHistogram} {
			t.Run(fmt.Sprint(kind, selector), func(t *testing.T) {
				r, twin := newRig(t), newRig(t)
				r.exportWorkers(kind, []float64{0, 1, 2}, 1000, 1020, 1040)
				twin.exportWorkers(kind, []float64{0, 1, 2}, 1000, 1020, 1040)
				rule := r.drop(selector)[0]
				r.exportWorkers(kind, []float64{2, 1, 0}, 1060, 1080, 1100)
				twin.exportWorkers(kind, []float64{2, 1, 0}, 1060, 1080, 1100)

				want, dropped := twin.stored(), 0
				for _, series := range slices.Collect(maps.Keys(want)) {
					lset, err := parser.NewParser(parser.Options{}).ParseMetric(series)
					require.NoError(t, err)
					if index.Matches(lset, rule.Matchers) {
						want[series] = slices.DeleteFunc(want[series], func(s sample) bool { return s.at > ruleAt })
						dropped += 3
					}
				}
				require.Equal(t, want, r.stored())
				if rule.Metrics() != nil { // The others may match target_info too.
					require.EqualValues(t, dropped, rule.Tally().Samples)
				}
			})
		}
	}
}

func TestWorkersThatStartUnderARuleOnTheirCountAreSetApart(t *testing.T) {
	r := newRig(t)
	r.drop("m_count")
	r.exportWorkers(isHistogram, []float64{0, 1}, 1000, 1020)
	require.Equal(t, []float64{1020, 2020}, r.latest("m_sum"))
	require.Equal(t, []float64{1020, 1020, 2020, 2020}, r.latest("m_bucket"))
	require.True(t, r.warns("m_bucket"))
}

func TestKnownAWorkerCanTakeAnothersBucketsIfItsCountWasNotStored(t *testing.T) {
	deleted, dropped := newRig(t), newRig(t)
	deleted.exportWorkers(isHistogram, []float64{0, 1}, 1000, 1020)
	deletion := batch.Deletion{Selectors: [][]*labels.Matcher{{{Name: "__name__", Value: "m_count"}}}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	deleted.each(func(sh *storetest.Shard) { sh.Entry(batch.Stamp{Fence: sh.Fence()}.Append(nil, deletion.Append(nil))) })
	require.Empty(t, deleted.latest("m_count"))

	dropped.drop("m_count")
	dropped.exportWorkers(isHistogram, []float64{0, 1}, 1000, 1020)
	dropped.drop()

	for _, r := range []*rig{deleted, dropped} {
		r.exportWorkers(isHistogram, []float64{1}, 1040)
		openIfNot(t, "otlp-deleted-count-swaps-workers", r.latest("m_sum"), 1020, 2040)
	}
}
