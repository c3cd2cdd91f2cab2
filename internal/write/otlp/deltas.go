package otlp

import (
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/write/route"
)

// A delta becomes a sample at its end time, in a series that has the label of package delta and the name that a cumulative
// point would get. Its claim has a fingerprint, by which a shard tells a retry from another point of the same millisecond.

// temporal is the data of a sum or of either kind of histogram.
type temporal interface {
	AggregationTemporality() pmetric.AggregationTemporality
	SetAggregationTemporality(pmetric.AggregationTemporality)
}

// temporalOf returns nil for a metric that has no temporality.
func temporalOf(m pmetric.Metric) temporal {
	switch m.Type() {
	case pmetric.MetricTypeSum:
		return m.Sum()
	case pmetric.MetricTypeHistogram:
		return m.Histogram()
	case pmetric.MetricTypeExponentialHistogram:
		return m.ExponentialHistogram()
	default:
		return nil
	}
}

// takeDeltas reports whether a metric has deltas. If so, it lets the translator take them for cumulative, so that their
// metadata has a counter's or a histogram's type.
func takeDeltas(m pmetric.Metric) bool {
	data := temporalOf(m)
	if data == nil || data.AggregationTemporality() != pmetric.AggregationTemporalityDelta {
		return false
	}
	data.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	return true
}

// claimOfDelta covers what a series and a float do not show of a point: its whole resource, its times in nanoseconds, the
// spelling of its names, and a histogram's contents.
func (m *metric) claimOfDelta(p dataPoint, spelling uint64) batch.Claim {
	sum := mix(m.hash+spelling, m.hashAttributes())
	sum = mix(sum, uint64(p.StartTimestamp()))
	sum = mix(sum, uint64(p.Timestamp()))
	switch h := p.(type) {
	case pmetric.HistogramDataPoint:
		sum = mix(sum, math.Float64bits(h.Sum()))
		sum = mixCounts(sum, h.BucketCounts())
	case pmetric.ExponentialHistogramDataPoint:
		sum = mix(sum, math.Float64bits(h.Sum()))
		sum = mix(sum, uint64(h.Scale()))
		sum = mix(sum, h.ZeroCount())
		sum = mixBuckets(sum, h.Negative())
		sum = mixBuckets(sum, h.Positive())
	}
	return batch.Claim{Act: batch.Add, Start: int64(sum)}
}

func mixBuckets(sum uint64, buckets pmetric.ExponentialHistogramDataPointBuckets) uint64 {
	sum = mix(sum, uint64(buckets.Offset()))
	return mixCounts(sum, buckets.BucketCounts())
}

func mixCounts(sum uint64, counts pcommon.UInt64Slice) uint64 {
	for _, count := range counts.All() {
		sum = mix(sum, count)
	}
	return mix(sum, uint64(counts.Len()))
}

// mix must give the same in every gateway and release, or a retry through another would count twice.
func mix(sum, x uint64) uint64 {
	sum = (sum ^ x) * golden
	return sum ^ sum>>32
}

// deltaCopy names the points of one metric that are equal in their series, value and fingerprint.
type deltaCopy struct {
	sample      route.Key
	fingerprint int64
}

// finishDelta completes an item of a delta.
//
// Equal points in one metric's list are no retry. They were several series until a collector dropped an attribute. So the
// second and later ones get fingerprints of their own.
func (a *appender) finishDelta(it *item) {
	if it.h != nil {
		it.h.CounterResetHint = histogram.GaugeType
	}
	if it.follows {
		return
	}
	if a.copiesOf != it.point.metric {
		a.copiesOf = it.point.metric
		a.copies = map[deltaCopy]uint64{}
	}
	claim := &it.point.claim
	same := deltaCopy{it.key.With(math.Float64bits(it.v)), claim.Start}
	if earlier := a.copies[same]; earlier > 0 {
		claim.Start = int64(mix(uint64(claim.Start), earlier))
	}
	a.copies[same]++
}

func (a *appender) Unconfirmed(token uint32) {
	a.reject(token)
	a.unconfirmed = append(a.unconfirmed, token)
}

func (a *appender) describeUnconfirmed() error {
	if len(a.unconfirmed) == 0 {
		return nil
	}
	first := &a.items[a.unconfirmed[0]]
	return fmt.Errorf("%d late deltas have the time and value of stored ones and are not counted again, such as %.500s at %d. "+
		"If this is a retry, nothing is lost. Otherwise give each sender its own service.instance.id", len(a.unconfirmed), first.lset, first.t)
}
