package otlp

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/batch"
)

func TestStreamsKeepTheSeriesThatTheLastReleaseGaveThem(t *testing.T) {
	r := newRig(t)
	// old applies an entry as 0.2.0 logged it. The sender and the hash are the ones that it derives from these points.
	old := func(from batch.Sender, at int64, more ...string) []batch.Reject {
		var b batch.Builder
		lset := labels.FromStrings(append(more, "__name__", "m_total", "job", "api")...)
		b.From(from)
		b.Float(b.Define(lset), at*1000, 1)
		entry := b.Append(nil)
		entry[0] = 2
		return r.shard(r.cluster.Map().ShardOf(lset)).Entry(entry).Rejects
	}
	const a = 1381240984
	for _, life := range [][2]int64{{1, 10}, {11, 20}, {21, 30}} {
		require.Empty(t, old(batch.Sender{Replica: a, Start: life[0] * 1e9}, life[1]))
	}
	require.Equal(t, []batch.Reject{{Cause: batch.Taken}}, old(batch.Sender{Replica: a, Start: 1e9}, 10), "a replay decides as 0.2.0 did")
	require.Empty(t, old(batch.Sender{}, 31, "otel_scope_name", "b", "otel_stream", "de2b67edc727e52c"))
	r.each((*storetest.Shard).Reopen)

	for _, x := range []reading{{scope: "b", start: 2, at: 31}, {scope: "a", start: 11, at: 20}, {scope: "b", start: 2, at: 41}, {scope: "a", start: 21, at: 40}} {
		r.send(reading{with("service.name=api"), x.scope, "m", isSum, nil, x.start, x.at, 1})
	}
	require.Equal(t, [][]float64{{10, 20, 30, 40}, {31, 41}}, r.times())

	for _, x := range []reading{{start: 42, at: 50}, {start: 2, at: 41}, {start: 2, at: 42, value: ended}} {
		r.send(reading{with("service.name=api"), "b", "m", isSum, nil, x.start, x.at, cmp.Or(x.value, 1)})
	}
	require.Equal(t, [][]float64{{10, 20, 30, 40}, {31, 41, 42}, {50}}, r.times(), "also once the next process has begun the stream's series")
}

func TestATargetThatTheUpgradeRenamesCountsOnce(t *testing.T) {
	for _, order := range [][]float64{{20, 30, 40}, {40, 20, 30, 20}} {
		r, old := newRig(t), "web1-"+digest(with(scraped+"service_version=1")) // as 0.2.0 named it
		r.send(reading{with("service.name=app service.instance.id=" + old), "", "up", isGauge, nil, 0, 10, 1})
		for _, at := range order {
			r.scrape("", "service_version=1", at, true)
		}
		require.Equal(t, []float64{1}, r.ups())
		require.Equal(t, []sample{{10, 1}, {20, ended}}, r.stored()[`{__name__="up", instance="`+old+`", job="app"}`][:2])
		require.Len(t, r.times(old), 1, "a marker begins no series")
	}
}

// Senders with no host name go on writing the series that 0.2.0 gave to all with such an id.
func TestAnIDWithNoPortEndsItsOldSeriesUnlessAnotherHasItNow(t *testing.T) {
	const id = "service.name=api service.instance.id=localhost "
	for _, taken := range []bool{false, true} {
		r, lset := newRig(t), labels.FromStrings("__name__", "m_total", "instance", "localhost", "job", "api")
		r.released(1381240984, lset)
		want := []sample{{10, 1}, {20, ended}}
		if taken {
			r.send(reading{with(id), "a", "m", isSum, nil, 0, 15, 2})
			want[1] = sample{15, 2}
		}
		r.send(reading{with(id + "host.name=web1"), "a", "m", isSum, nil, 0, 20, 3})
		require.Equal(t, want, r.stored()[lset.String()])
	}
}

// released stores a 1 at 10 s, as 0.2.0 logged it.
func (r *rig) released(sender uint32, lset labels.Labels) {
	var b batch.Builder
	b.From(batch.Sender{Replica: sender})
	b.Float(b.Define(lset), 10_000, 1)
	entry := b.Append(nil)
	entry[0] = 2
	require.Empty(r.t, r.shard(r.cluster.Map().ShardOf(lset)).Entry(entry).Rejects)
	r.each((*storetest.Shard).Reopen)
}

func TestKnownACollectorThatIsUpgradedWithTheClusterIsSetApart(t *testing.T) {
	const resource = "service.name=api service.instance.id=i"
	old := stream{scope: takeScope(pcommon.NewInstrumentationScope())}
	old.scope.SetName(receiver)
	old.scope.SetVersion("1")
	m := pmetric.NewMetric()
	m.SetName("m")
	m.SetEmptyGauge()
	id, _ := old.scope.ids()
	old.id = metricID(id, m)
	old.addAttributes(pcommon.NewMap())
	seriesAfter := func(version string) int {
		r := newRig(t)
		r.released(old.sender().Replica, labels.FromStrings("__name__", "m", "instance", "i", "job", "api"))
		r.send(reading{with(resource), receiver + "@" + version, "m", isGauge, nil, 0, 20, 1})
		return len(r.times())
	}
	require.Equal(t, 1, seriesAfter("1"))
	var broken error
	if n := seriesAfter("2"); n != 1 {
		broken = fmt.Errorf("the target has %d series", n)
	}
	knownbug.Open(t, "otlp-collector-upgraded-with-tidemark", broken)
}
