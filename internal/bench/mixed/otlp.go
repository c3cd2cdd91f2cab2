package mixed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"harborline.example/tidemark/internal/bench/client"
)

const (
	otlpSum, otlpGauge = "otlp_calls_total", "otlp_depth"
	// Both have delta temporality. Several writers share otlpShared, so only its sums are known.
	otlpDelta, otlpShared = "otlp_events_total", "otlp_shared_total"
	temporalityLabel      = "__temporality__"
	scopeLabel            = "otel_scope_name"
)

// An exporter is a collector for processes that begin and restart. Two libraries in each count under one name.
type exporter struct {
	*Load
	tenant    string
	processes [][]Sample // the last of each series
}

func (l *Load) exporter(tenant string) *exporter { return &exporter{Load: l, tenant: tenant} }

func (e *exporter) addProcess(start int64) {
	var last []Sample
	for _, s := range [][2]string{{otlpSum, "first"}, {otlpSum, "second"}, {otlpGauge, "first"}, {otlpDelta, "first"}} {
		lset := labels.FromStrings("__name__", s[0], scopeLabel, s[1], "job", "service", "instance", fmt.Sprint("o", len(e.processes)))
		if s[0] == otlpDelta {
			lset = withLabel(lset, temporalityLabel, "delta")
		}
		last = append(last, Sample{Series: e.addSeries(Series{Tenant: e.tenant, Labels: lset}), Start: start, T: start})
	}
	e.processes = append(e.processes, last)
}

func (e *exporter) run(ctx context.Context, rng *rand.Rand) {
	for round := 0; ctx.Err() == nil; round++ {
		t := now()
		if round%20 == 0 {
			e.addProcess(t - 200)
		}
		var samples []Sample
		for _, last := range e.processes {
			restarts := oneIn(rng, 40)
			for i := range last {
				if restarts {
					last[i].Start = t - 200
					last[i].V = 0
				} else if e.series(last[i].Series).Labels.Has(temporalityLabel) {
					last[i].Start = last[i].T
					last[i].V = 0
				}
				last[i].T = t
				last[i].V += 1 + rng.Int64N(40)
			}
			samples = append(samples, last...)
		}
		e.write(ctx, rng, Write{Protocol: otlp, Samples: samples})
		sleep(ctx, 1500+rng.Int64N(1000))
	}
}

// A sharer is one of the processes that send deltas under the same labels, and end them in the same milliseconds.
type sharer struct {
	*Load
	tenant string
	number int64
}

func (s sharer) run(ctx context.Context, rng *rand.Rand) {
	// The last label is not sent. It keeps the sharers apart in the record.
	lset := labels.FromStrings("__name__", otlpShared, temporalityLabel, "delta", scopeLabel, "first", "job", "service", "instance", "o0",
		"sharer", fmt.Sprint(s.number))
	id := s.addSeries(Series{Tenant: s.tenant, Labels: lset})
	for t := s.origin; client.SleepUntil(ctx, time.UnixMilli(t)); t += scrapeInterval {
		delta := Sample{Series: id, Start: t - scrapeInterval + s.number, T: t, V: 1 + rng.Int64N(3)}
		s.write(ctx, rng, Write{Protocol: otlp, Samples: []Sample{delta}})
		if oneIn(rng, 5) { // as if the reply was lost
			s.write(ctx, rng, Write{Protocol: otlp, Samples: []Sample{delta}})
		}
	}
}

func encodeOTLP(series []Series, samples []Sample) []byte {
	all := pmetric.NewMetrics()
	for _, x := range samples {
		lset := series[x.Series].Labels
		resource := all.ResourceMetrics().AppendEmpty()
		resource.Resource().Attributes().PutStr("service.name", lset.Get("job"))
		resource.Resource().Attributes().PutStr("service.instance.id", lset.Get("instance"))
		scope := resource.ScopeMetrics().AppendEmpty()
		scope.Scope().SetName(lset.Get(scopeLabel))
		metric := scope.Metrics().AppendEmpty()
		metric.SetName(strings.TrimSuffix(metricOf(lset), "_total"))

		var point pmetric.NumberDataPoint
		if metricOf(lset) == otlpGauge {
			point = metric.SetEmptyGauge().DataPoints().AppendEmpty()
		} else {
			sum := metric.SetEmptySum()
			sum.SetIsMonotonic(true)
			sum.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
			if lset.Has(temporalityLabel) {
				sum.SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
			}
			point = sum.DataPoints().AppendEmpty()
		}
		point.SetStartTimestamp(pcommon.NewTimestampFromTime(time.UnixMilli(x.Start)))
		point.SetTimestamp(pcommon.NewTimestampFromTime(time.UnixMilli(x.T)))
		point.SetIntValue(x.V)
	}
	body, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(all) // it has no failure
	return body
}

// rejectsPoints reports whether the body of a success says that some points were not stored.
func rejectsPoints(body string) bool {
	reply := pmetricotlp.NewExportResponse()
	return reply.UnmarshalProto([]byte(body)) != nil || reply.PartialSuccess().RejectedDataPoints() > 0
}
