package otlp

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/store/storetest"
)

// formerSender is what 0.2.0 derived from the counter m of the scope a.
const formerSender = 1381240984

// beginUpgrade is for a cluster with an earlier release's series. Unless it came straight from there, it is below level.Grown.
func (r *rig) beginUpgrade() {
	if m := r.cluster.Map(); m.Upgraded == 0 {
		m.Reached = level.Mended
	}
}

// released stores a 1 at some second, as 0.2.0 logged it.
func (r *rig) released(from batch.Sender, lset labels.Labels, at int64) []batch.Reject {
	r.beginUpgrade()
	var b batch.Builder
	b.From(from)
	b.Float(b.Define(lset), at*1000, 1)
	entry := b.Append(nil)
	entry[0] = 2
	return r.shard(r.cluster.Map().ShardOf(lset)).Entry(entry).Rejects
}

func TestTheUpgradeEndsTheSeriesThatGetScopeLabels(t *testing.T) {
	r := newRig(t)
	plain := labels.FromStrings("__name__", "m_total", "job", "api")
	apart := labels.FromStrings("__name__", "m_total", "job", "api", "otel_scope_name", "b", "otel_stream", "de2b67edc727e52c")
	for _, life := range [][2]int64{{1, 10}, {11, 20}, {21, 30}} {
		require.Empty(t, r.released(batch.Sender{Replica: formerSender, Start: life[0] * 1e9}, plain, life[1]))
	}
	require.Equal(t, []batch.Reject{{Cause: batch.Taken}}, r.released(batch.Sender{Replica: formerSender, Start: 1e9}, plain, 10),
		"a replay decides as 0.2.0 did")
	require.Empty(t, r.released(batch.Sender{}, apart, 31))
	r.each((*storetest.Shard).Reopen)

	r.send(reading{with("service.name=api"), "a", "m", isSum, nil, 21, 40, 2})
	r.send(reading{with("service.name=api"), "b", "m", isSum, nil, 2, 41, 3})
	require.Equal(t, map[string][]sample{
		plain.String(): {{10, 1}, {20, 1}, {30, 1}, {40, ended}},
		apart.String(): {{31, 1}, {41, ended}},
		`{__name__="m_total", job="api", otel_scope_name="a"}`: {{40, 2}},
		`{__name__="m_total", job="api", otel_scope_name="b"}`: {{41, 3}},
	}, r.stored())
	require.False(t, r.warns(anySeries))
}

func TestAProcessKeepsASeriesThatTheUpgradeDoesNotRename(t *testing.T) {
	r := newRig(t)
	r.released(batch.Sender{Replica: formerSender, Start: 1e9}, labels.FromStrings("__name__", "m_total", "job", "api"), 100)
	r.each((*storetest.Shard).Reopen)
	r.send(reading{with("service.name=api"), "", "m", isSum, nil, 2, 110, 1e6})
	r.send(reading{with("service.name=api"), "", "m", isSum, nil, 1, 120, 2})
	require.Equal(t, [][]float64{{100, 120}, {110}}, r.times())
}

func TestATargetThatTheUpgradeRenamesCountsOnce(t *testing.T) {
	for _, hashed := range []string{scraped + "service_version=1", scraped} { // by 0.2.0 and by 0.3.0
		for _, order := range [][]float64{{20, 30, 40}, {40, 30, 20, 20}} {
			r := newRig(t)
			old := labels.FromStrings("__name__", "up", "instance", "web1-"+digest(with(hashed)), "job", "app")
			r.released(batch.Sender{Replica: formerSender}, old, 10)
			for _, at := range order {
				r.scrape("host.name=web1", "service_version=1", at, true)
			}
			require.Equal(t, []float64{1}, r.latest("up"))
			require.Equal(t, []sample{{10, 1}, {20, ended}}, r.stored()[old.String()][:2])
			require.Len(t, r.times(old.Get("instance")), 1, "a marker begins no series")
		}
	}
}

// Senders with no host name go on writing the series that 0.2.0 gave to all with such an id.
func TestAnIDWithNoPortEndsItsOldSeriesUnlessAnotherHasItNow(t *testing.T) {
	const id = "service.name=api service.instance.id=localhost "
	for _, taken := range []bool{false, true} {
		r := newRig(t)
		lset := labels.FromStrings("__name__", "m_total", "instance", "localhost", "job", "api")
		r.released(batch.Sender{Replica: formerSender}, lset, 10)
		want := []sample{{10, 1}, {20, ended}}
		if taken {
			r.send(reading{with(id), "", "m", isSum, nil, 0, 15, 2})
			want[1] = sample{15, 2}
		}
		r.send(reading{with(id + "host.name=web1"), "", "m", isSum, nil, 0, 20, 3})
		require.Equal(t, want, r.stored()[lset.String()])
	}
}

// exportAll is one export of each kind of sender. Each stream has its own value.
func (r *rig) exportAll(at float64) {
	for i, x := range []reading{
		{resource: with(withID), scope: "a@1", start: 1},
		{resource: with(withID), scope: "b@1", start: 1},
		{resource: with(withID), scope: "a@2", start: 1},
		{resource: with("service.name=twins"), scope: "a@1", start: 1},
		{resource: with("service.name=twins"), scope: "a@1", start: 2},
		{resource: with("service.name=twins"), scope: "b@1", start: 1},
		{resource: with("service.name=twins"), scope: "b@1", start: 2},
		{resource: with(""), scope: receiver, start: 1},
		{resource: with(""), scope: receiver, start: 2},
	} {
		for _, kind := range []pmetric.MetricType{isGauge, isSum, isHistogram} {
			r.send(reading{x.resource, x.scope, "n", kind, nil, x.start, at + float64(i), float64(i)})
		}
	}
	if at == 120 {
		r.send(reading{with(scraped), receiver, "up", isGauge, nil, 0, at, 0})
	} else {
		r.send(reading{with(received + "build=1 process_pid=7 host.name=web1"), receiver, "up", isGauge, nil, 0, at, 1})
	}
}

// The file has the entries that 0.3.0 logged in this rig, for exportAll at every 10 s from 100 to 140, and what it then stored.
func TestTheLogOfTheLastReleaseReplaysAndItsSendersCountOnce(t *testing.T) {
	var file struct {
		Log []struct {
			Shard cluster.ShardID
			Entry []byte
		}
		Stored string
	}
	zipped, err := os.ReadFile("testdata/log-0.3.0.json.gz")
	require.NoError(t, err)
	text, err := gzip.NewReader(bytes.NewReader(zipped))
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(text).Decode(&file))

	r := newRigOn(t, placement.Layout{Shards: 1024, Spread: 24, Bundled: true}) // as the cluster that wrote the log
	r.beginUpgrade()
	for _, e := range file.Log {
		r.shard(e.Shard).Entry(e.Entry)
	}
	require.Equal(t, file.Stored, fmt.Sprint(r.stored()))
	r.each((*storetest.Shard).Reopen)

	for at := 150.0; at <= 170; at += 10 {
		r.exportAll(at)
	}
	for _, metric := range []string{"n", "n_total", "n_sum", "n_count", "n_bucket"} {
		require.Equal(t, []float64{0, 1, 2, 3, 4, 5, 6, 7, 8}, r.latest(metric), metric)
	}
	require.Equal(t, []float64{1}, r.latest("up"))
	require.False(t, r.warns(`{job=~"api|app"}`))
}

// 0.2.0 set apart only those series of a histogram that another stream had.
func TestTheUpgradeEndsABucketThatWasNotSetApart(t *testing.T) {
	r := newRig(t)
	bucket := labels.FromStrings("__name__", "m_bucket", "job", "api", "le", "0.9")
	r.released(batch.Sender{Replica: 2}, labels.FromStrings("__name__", "m_count", "job", "api"), 10)
	r.released(batch.Sender{Replica: 4}, bucket, 10)
	r.send(reading{with("service.name=api"), "b", "m", isHistogram, []float64{0.9}, 1, 20, 1})
	require.Equal(t, []sample{{10, 1}, {20, ended}}, r.stored()[bucket.String()])
}

// 0.2.0 took that label off. A pair's remote write may have the series that is left.
func TestTheUpgradeEndsASeriesThatLackedAReplicasLabel(t *testing.T) {
	for upgraded, want := range map[int64]int{15_000: 1, 5000: 2} {
		r := newRig(t)
		r.cluster.Map().Upgraded = upgraded
		r.released(batch.Sender{Replica: 3}, labels.FromStrings("__name__", "m", "instance", "i", "job", "api"), 10)
		require.NoError(t, writeAll(t, r.gateways[0], Format{JSON: true}, request("service.name=api service.instance.id=i", gauge("", at(20, "prometheus_replica=a")))))
		require.Len(t, r.latest("m"), want)
	}
}
