package otlp

import (
	"bytes"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suspect"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// rig is two gateways in front of real shards.
type rig struct {
	t        *testing.T
	gateways [2]*Receiver
	sent     int
	cluster  *routetest.Cluster
	store    *store.Store
	shards   map[cluster.ShardID]*storetest.Shard
}

func newRig(t *testing.T) *rig { return newRigOn(t, placement.Default()) }

func newRigOn(t *testing.T, layout placement.Layout) *rig {
	r := &rig{t: t, cluster: routetest.NewWithLayout(3, layout), store: storetest.NewStore(t), shards: map[cluster.ShardID]*storetest.Shard{}}
	r.cluster.Map().Reached = level.Newest
	r.cluster.Apply = func(id cluster.ShardID, entry []byte) batch.Result { return r.shard(id).Entry(entry) }
	for i := range r.gateways {
		r.gateways[i] = NewReceiver(r.cluster.Writer(t, route.Config{Now: func() time.Time { return time.Unix(1e6, 0) }}))
	}
	return r
}

func (r *rig) shard(id cluster.ShardID) *storetest.Shard {
	if r.shards[id] == nil {
		r.shards[id] = storetest.Open(r.t, r.store, id)
	}
	return r.shards[id]
}

func (r *rig) each(do func(*storetest.Shard)) {
	for _, sh := range r.shards {
		do(sh)
	}
}

// restored returns a new cluster with the samples of this one, and nothing else of it.
func (r *rig) restored() *rig {
	next := newRig(r.t)
	r.read(func(lset labels.Labels, s *store.Samples) {
		next.shard(next.cluster.Map().ShardOf(lset)).Write(func(b *batch.Builder) {
			b.From(batch.Sender{Replica: batch.History})
			ref := b.Define(lset)
			for i, t := range s.T {
				if h := s.Histogram(i); h != nil {
					b.Histogram(ref, t, nil, h)
				} else {
					b.Float(ref, t, s.V[i])
				}
			}
		})
	})
	return next
}

func (r *rig) read(visit func(labels.Labels, *store.Samples)) {
	r.each(func(sh *storetest.Shard) {
		found, err := sh.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+")}, math.MinInt64, math.MaxInt64)
		require.NoError(r.t, err)
		for _, series := range found {
			var s store.Samples
			require.NoError(r.t, sh.Load(series, math.MinInt64, math.MaxInt64, &s))
			visit(sh.Labels(series), &s)
		}
	})
}

const anySeries = `{__name__=~".+"}`

// warns reports whether an answer that reads a selector, at any time, would have a warning.
func (r *rig) warns(selector string) bool {
	return r.warnsBetween(selector, math.MinInt64, math.MaxInt64)
}

func (r *rig) warnsBetween(selector string, mint, maxt int64) bool {
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(selector)
	require.NoError(r.t, err)
	var found []suspect.Finding
	r.each(func(sh *storetest.Shard) { found = sh.Suspects(found, matchers, mint, maxt) })
	return len(found) > 0
}

// ended stands for a stale marker among values.
const ended = -1

// sample has its time in seconds.
type sample struct{ at, value float64 }

// stored returns the samples of each series but target_info. An exponential histogram's value is its count.
func (r *rig) stored() map[string][]sample {
	all := map[string][]sample{}
	r.read(func(lset labels.Labels, s *store.Samples) {
		for i, t := range s.T {
			v := s.V[i]
			if h := s.Histogram(i); h != nil {
				v = h.Count
			} else if value.IsStaleNaN(v) {
				v = ended
			}
			if lset.Get("__name__") != "target_info" {
				all[lset.String()] = append(all[lset.String()], sample{float64(t) / 1000, v})
			}
		}
	})
	return all
}

// reading is one data point, with its times in seconds. Its scope may have a version, as in name@1.
type reading struct {
	resource         pcommon.Map
	scope, name      string
	kind             pmetric.MetricType
	bounds           []float64 // or quantiles
	start, at, value float64
}

// send writes the readings in one request, through the gateways in turn.
func (r *rig) send(readings ...reading) {
	r.sent++
	require.NoError(r.t, writeAll(r.t, r.gateways[r.sent%2], Format{}, encode(r.t, readings...)))
}

// race writes two readings at once.
func (r *rig) race(readings [2]reading) {
	var both sync.WaitGroup
	var errs [2]error
	for i, body := range []*bytes.Reader{encode(r.t, readings[0]), encode(r.t, readings[1])} {
		both.Go(func() { errs[i] = writeAll(r.t, r.gateways[i], Format{}, body) })
	}
	both.Wait()
	require.Equal(r.t, [2]error{}, errs)
}

// encode gives every series of a point the reading's value.
func encode(t *testing.T, readings ...reading) *bytes.Reader {
	all := pmetric.NewMetrics()
	for _, x := range readings {
		resource := all.ResourceMetrics().AppendEmpty()
		x.resource.CopyTo(resource.Resource().Attributes())
		scope := resource.ScopeMetrics().AppendEmpty()
		name, version, _ := strings.Cut(x.scope, "@")
		scope.Scope().SetName(name)
		scope.Scope().SetVersion(version)
		m := scope.Metrics().AppendEmpty()
		m.SetName(x.name)
		p := x.addTo(m)
		p.SetStartTimestamp(pcommon.Timestamp(math.Round(x.start*1e3)) * 1e6)
		p.SetTimestamp(pcommon.Timestamp(math.Round(x.at*1e3)) * 1e6)
		p.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(x.value == ended))
	}
	body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
	require.NoError(t, err)
	return bytes.NewReader(body)
}

func (x reading) addTo(m pmetric.Metric) interface {
	SetStartTimestamp(pcommon.Timestamp)
	SetTimestamp(pcommon.Timestamp)
	SetFlags(pmetric.DataPointFlags)
} {
	const cumulative = pmetric.AggregationTemporalityCumulative
	count := uint64(max(x.value, 0))
	switch x.kind {
	case pmetric.MetricTypeSum:
		m.SetEmptySum().SetAggregationTemporality(cumulative)
		m.Sum().SetIsMonotonic(true)
		p := m.Sum().DataPoints().AppendEmpty()
		p.SetDoubleValue(x.value)
		return p
	case pmetric.MetricTypeHistogram:
		m.SetEmptyHistogram().SetAggregationTemporality(cumulative)
		p := m.Histogram().DataPoints().AppendEmpty()
		p.SetCount(count)
		p.SetSum(x.value)
		p.ExplicitBounds().FromRaw(x.bounds)
		p.BucketCounts().FromRaw(append([]uint64{count}, make([]uint64, len(x.bounds))...))
		return p
	case pmetric.MetricTypeExponentialHistogram:
		m.SetEmptyExponentialHistogram().SetAggregationTemporality(cumulative)
		p := m.ExponentialHistogram().DataPoints().AppendEmpty()
		p.SetCount(count)
		p.SetZeroCount(count)
		return p
	case pmetric.MetricTypeSummary:
		p := m.SetEmptySummary().DataPoints().AppendEmpty()
		p.SetCount(count)
		p.SetSum(x.value)
		for _, bound := range x.bounds {
			q := p.QuantileValues().AppendEmpty()
			q.SetQuantile(bound)
			q.SetValue(x.value)
		}
		return p
	default:
		p := m.SetEmptyGauge().DataPoints().AppendEmpty()
		p.SetDoubleValue(x.value)
		return p
	}
}
