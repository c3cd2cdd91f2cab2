package otlp

import (
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestLatePointsWithManyStartsAllocateInProportion(t *testing.T) {
	perPoint := func(n int) int {
		r := newRig(t)
		var rounds [2][]reading
		for i := range 2 * n {
			at := 1000 + float64(i)/100
			rounds[i%2] = append(rounds[i%2], reading{with("service.name=api"), "", "m", isSum, nil, at, at, float64(i)})
		}
		r.send(rounds[0]...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		r.send(rounds[1]...)
		runtime.ReadMemStats(&after)
		require.Len(t, slices.Concat(r.times()...), 2*n)
		return int(after.TotalAlloc-before.TotalAlloc) / n
	}
	require.Less(t, perPoint(5000), 2*perPoint(500))
}

// versions returns the samples of a metric by scope version. Its series of one version must be alike.
func (r *rig) versions(metric string) map[string][]sample {
	all := map[string][]sample{}
	stored := r.stored()
	r.read(func(lset labels.Labels, _ *store.Samples) {
		if version := lset.Get(batch.ScopeVersionLabel); strings.HasPrefix(lset.Get("__name__"), metric) {
			if all[version] != nil {
				require.Equal(r.t, all[version], stored[lset.String()], lset.String())
			}
			all[version] = stored[lset.String()]
		}
	})
	return all
}

func TestARunningProcessRefutesTheEndThatACanaryCaused(t *testing.T) {
	const sdk = "service.name=api telemetry.sdk.name=go"
	for _, kind := range []pmetric.MetricType{isSum, isGauge, isHistogram, pmetric.MetricTypeExponentialHistogram} {
		for _, meanwhile := range []func(*storetest.Shard){func(*storetest.Shard) {}, (*storetest.Shard).Reopen, func(sh *storetest.Shard) {
			sh.RetireAll()
			sh.Reopen()
		}} {
			r := newRig(t)
			r.send(reading{with(sdk), "shop@1", "m", kind, []float64{1}, 1, 1000, 100})
			r.send(reading{with(sdk), "shop@2", "m", kind, []float64{1}, 1005, 1010, 1})
			r.each(meanwhile)
			require.Equal(t, []sample{{1000, 100}, {1010, ended}}, r.versions("m")["1"], kind)
			want := []sample{{1000, 100}}
			for at := 1060.0; at < 2500; at += 60 {
				r.send(reading{with(sdk), "shop@1", "m", kind, []float64{1}, 1, at, 100})
				want = append(want, sample{at, 100})
				require.Equal(t, want, r.versions("m")["1"], kind)
			}
			r.each(meanwhile)
			require.Equal(t, want, r.versions("m")["1"], kind)
		}
	}
}

func TestARollbackRefutesNoEnd(t *testing.T) {
	r := newRig(t)
	for _, x := range []reading{{scope: "lib@1", start: 1, at: 10}, {scope: "lib@2", start: 11, at: 20}, {scope: "lib@1", start: 21, at: 30}} {
		r.send(reading{with(withID), x.scope, "m", isHistogram, nil, x.start, x.at, 1}, reading{with(withID), x.scope, "g", isGauge, nil, x.start, x.at, 1})
	}
	require.Equal(t, map[string][]sample{"1": {{10, 1}, {20, ended}, {30, 1}}, "2": {{20, 1}, {30, ended}}}, r.versions("m"))
	require.Equal(t, []sample{{10, 1}, {20, ended}, {30, 1}}, r.versions("g")["1"])
}

func TestAPointWithNoStartRefutesAnEndOnlyIfItMissedNoExport(t *testing.T) {
	for next, want := range map[float64][]sample{
		130: {{100, 1}, {115, 1}, {130, 1}, {145, 1}},
		150: {{100, 1}, {115, 1}, {120, ended}, {150, 1}, {165, 1}},
	} {
		r := newRig(t)
		for _, x := range []reading{
			{scope: "lib@1", at: 100}, {scope: "lib@1", at: 115}, {scope: "lib@2", start: 116, at: 120}, {scope: "lib@1", at: next}, {scope: "lib@1", at: next + 15},
		} {
			r.send(reading{with(withID), x.scope, "g", isGauge, nil, x.start, x.at, 1})
		}
		require.Equal(t, want, r.versions("g")["1"])
	}
}

func TestAnOldVersionEndsThoughNoPointHasAStart(t *testing.T) {
	r := newRig(t)
	for i, version := range "111222111" {
		r.send(reading{with(withID), "lib@" + string(version), "g", isGauge, nil, 0, float64(100 + 10*i), 1})
	}
	require.Equal(t, map[string][]sample{
		"1": {{100, 1}, {110, 1}, {120, 1}, {135, ended}, {160, 1}, {170, 1}, {180, 1}},
		"2": {{130, 1}, {140, 1}, {150, 1}, {165, ended}},
	}, r.versions("g"))
}

func TestAPointJustBeforeAnEndRefutesItOnlyIfItsProcessIsNew(t *testing.T) {
	for start, want := range map[float64][]sample{1: {{120, 1}, {180, 1}, {180.8, ended}}, 179: {{120, 1}, {180, 1}}} {
		r := newRig(t)
		r.send(reading{with(withID), "lib@1", "m", isHistogram, nil, 1, 120, 1})
		r.send(reading{with(withID), "lib@2", "m", isHistogram, nil, 179, 180.8, 1})
		for range 2 {
			r.send(reading{with(withID), "lib@1", "m", isHistogram, nil, start, 180, 1})
			require.Equal(t, want, r.versions("m")["1"])
		}
	}
}

// inBothOrders sends two readings after some setup, and returns what is stored, which must be the same either way.
func inBothOrders(t *testing.T, setup func(*rig), a, b reading) *rig {
	first, second := newRig(t), newRig(t)
	setup(first)
	first.send(a)
	first.send(b)
	setup(second)
	second.send(b)
	second.send(a)
	require.Equal(t, first.stored(), second.stored())
	return first
}

func TestAnOldVersionsLatePointIsStored(t *testing.T) {
	for at, want := range map[float64][]sample{999: {{984, 100}, {999, 150}, {1000, ended}}, 1000: {{984, 100}, {1000, 150}}} {
		r := inBothOrders(t, func(r *rig) { r.send(reading{with(withID), "lib@1", "m", isSum, nil, 1, 984, 100}) },
			reading{with(withID), "lib@2", "m", isSum, nil, 1000, 1000, 1}, reading{with(withID), "lib@1", "m", isSum, nil, 1, at, 150})
		require.Equal(t, want, r.versions("m")["1"])
	}
}

func formerCounter() labels.Labels {
	return labels.FromStrings("__name__", "m_total", "instance", "i", "job", "api")
}

func TestAScopeWithNoNameKeepsItsSeriesThroughTheUpgrade(t *testing.T) {
	for at, want := range map[float64][]sample{20: {{10, 1}, {20, 1}}, 10: {{10, 1}}} {
		r := inBothOrders(t, func(r *rig) { r.released(batch.Sender{Replica: formerSender}, formerCounter(), 10) },
			reading{with(withID), "a", "m", isSum, nil, 1, at, 1}, reading{with(withID), "", "m", isSum, nil, 1, at, 1})
		require.Equal(t, want, r.stored()[formerCounter().String()])
	}
}

func TestAnUpgradeCountsAnOTLPSeriesOnce(t *testing.T) {
	for name, c := range map[string]struct {
		former    batch.Sender
		upgraded  int64
		at, value float64
		want      []sample
	}{
		"from 0.1.0":                     {batch.Sender{}, 15_000, 20, 1, []sample{{10, 1}, {20, ended}}},
		"another sender has that name":   {batch.Sender{}, 5000, 20, 1, []sample{{10, 1}}},
		"a retry":                        {batch.Sender{Replica: formerSender}, 15_000, 10, 1, []sample{{10, ended}}},
		"another point of the same time": {batch.Sender{Replica: formerSender}, 15_000, 10, 2, []sample{{10, 1}}},
	} {
		r := newRig(t)
		r.cluster.Map().Upgraded = c.upgraded
		r.released(c.former, formerCounter(), 10)
		r.send(reading{with(withID), "a", "m", isSum, nil, 1, c.at, c.value})
		require.Equal(t, c.want, r.stored()[formerCounter().String()], name)
	}
}

func TestAnUpgradeEndsASeriesThatHadNoDerivedInstance(t *testing.T) {
	for name, c := range map[string]struct {
		former   batch.Sender
		upgraded int64
		want     []sample
	}{
		"from 0.1.0":                       {batch.Sender{}, 15_000, []sample{{10, 1}, {20, ended}}},
		"another sender has that name":     {batch.Sender{}, 5000, []sample{{10, 1}}},
		"another resource had it in 0.3.0": {batch.Sender{Replica: formerSender}, 15_000, []sample{{10, 1}}},
		"no upgrade":                       {batch.Sender{}, 0, []sample{{10, 1}}},
	} {
		for _, id := range []string{"", "localhost:80"} {
			r := newRig(t)
			r.cluster.Map().Upgraded = c.upgraded
			former := labels.NewBuilder(formerCounter()).Set("instance", id).Labels()
			r.released(c.former, former, 10)
			resource := with("service.name=api host.name=h")
			if id != "" {
				resource.PutStr(serviceInstance, id)
			}
			r.send(reading{resource, "a", "m", isSum, nil, 1, 20, 1})
			require.Equal(t, c.want, r.stored()[former.String()], "%s, id %q", name, id)
		}
	}
}

func TestAnExportThatIsOvertakenAcrossAnUpgradeCountsOnce(t *testing.T) {
	r := newReadingRig(t)
	r.cluster.Map().Upgraded = 35_000
	r.released(batch.Sender{Replica: formerSender}, formerCounter(), 10)
	r.released(batch.Sender{Replica: formerSender}, formerCounter(), 30)
	for _, at := range []float64{20, 20, 40, 50} {
		r.send(reading{with(withID), "a", "m", isSum, nil, 1, at, 1})
		require.Len(t, r.latest("m_total"), 1)
	}
	require.Equal(t, map[string][]sample{
		formerCounter().String(): {{10, 1}, {20, ended}, {30, 1}, {40, ended}},
		`{__name__="m_total", instance="i", job="api", otel_scope_name="a"}`: {{20, 1}, {30, ended}, {40, 1}, {50, 1}},
	}, r.stored())
}

func TestTwoWritersBacklogsWarnInEitherOrder(t *testing.T) {
	for _, starts := range [][]float64{{1, 950}, {950, 1}} {
		r := newRig(t)
		send := func(start, at float64) {
			r.send(reading{with("service.name=api"), "", "m", isSum, nil, start, at, at}, reading{with("service.name=api"), "", "g", isGauge, nil, 0, at, start})
		}
		send(1, 1000)
		send(950, 1010)
		for i, start := range starts {
			for at := 1060.0; at < 4600; at += 60 {
				send(start, at+float64(i))
			}
		}
		for at := int64(1000_000); at < 4500_000; at += 60_000 {
			require.True(t, r.warnsBetween("g", at, at), "starts %v, at %d", starts, at)
		}
	}
}

func TestAProcessThatWasSetApartWarnsOnlyWhileAnotherRuns(t *testing.T) {
	for name, other := range map[string]float64{"none": 0, "the first": 1, "one that is apart too": 960} {
		r := newRig(t)
		send := func(start, at float64) {
			r.send(reading{with("service.name=api"), "", "m", isHistogram, nil, start, at, at})
			r.each((*storetest.Shard).Reopen)
		}
		send(1, 1000)
		for at := 1010.0; at < 2000; at += 120 {
			if other != 0 {
				send(other, at-1)
			}
			send(950, at)
			require.Equal(t, other != 0 || at < 1300, r.warnsBetween("m_count", int64(at*1000), int64(at*1000)), "%s, at %g s", name, at)
		}
	}
}

// offloaded returns a restored cluster in whose bucket two processes are apart, and a point of the second.
func offloaded(t *testing.T) (*rig, reading) {
	r := newRig(t)
	second := reading{with("service.name=api"), "", "m", isSum, nil, 2, 110, 1}
	r.send(reading{with("service.name=api"), "", "m", isSum, nil, 1, 100, 900})
	r.send(second)
	require.Len(t, r.stored(), 2)
	return r.inBucket(200_000), second
}

// inBucket returns a restored cluster whose samples before some time are only in its bucket.
func (r *rig) inBucket(before int64) *rig {
	r = r.restored()
	bucket := new(storetest.Bucket)
	bucket.Attach(r.store)
	r.each(func(sh *storetest.Shard) {
		sh.RetireAll()
		sh.Offload(bucket, before)
	})
	r.cluster.Apply = func(id cluster.ShardID, entry []byte) batch.Result {
		evidence, _ := r.shard(id).Evidence(entry)
		return r.shard(id).Entry(batch.AppendEvidence(slices.Clone(entry), evidence))
	}
	return r
}

func TestAProcessStaysApartAtTimesThatOnlyTheBucketHas(t *testing.T) {
	r, second := offloaded(t)
	r.send(second)
	require.Equal(t, [][]float64{{100}, {110}}, r.times())

	r, second = offloaded(t)
	second.at = 120
	r.send(second)
	require.Equal(t, [][]float64{{100}, {110, 120}}, r.times())
}

func TestAProcessThatOutwaitsTheLocalRetentionStaysApart(t *testing.T) {
	r, next := offloaded(t)
	next.at = 90_000
	r.send(next)
	r.send(reading{with("service.name=api"), "", "m", isSum, nil, 1, 90_010, 901})
	require.Equal(t, [][]float64{{100, 90_010}, {110, 90_000}}, r.times())
}

func TestABacklogAmongSamplesThatOnlyTheBucketHasIsSuspected(t *testing.T) {
	for late, isAnothers := range map[float64]bool{1: false, 1e6: true} {
		r := newRig(t)
		r.send(reading{with("service.name=api"), "", "m", isSum, nil, 1, 100, 1})
		r.send(reading{with("service.name=api"), "", "m", isSum, nil, 1, 200, 2})
		r = r.inBucket(300_000)
		r.send(reading{with("service.name=api"), "", "m", isSum, nil, 2, 150, late})
		require.Equal(t, isAnothers, r.warns("m_total"))
	}
}

func TestVersionsWithNoStartThatAreExportedTogetherDoNotEndEachOther(t *testing.T) {
	r := newRig(t)
	want := map[string][]sample{}
	for i := range 30 {
		at := float64(100 + 10*i)
		export := []reading{{with(withID), "lib@2", "g", isGauge, nil, 0, at, 1}}
		want["2"] = append(want["2"], sample{at, 1})
		if i%20 < 4 {
			export = append(export, reading{with(withID), "lib@1", "g", isGauge, nil, 0, at + 0.25, 1})
			want["1"] = append(want["1"], sample{at + 0.25, 1})
		}
		r.send(export...)
	}
	require.Equal(t, want, r.versions("g"))
}

func TestKnownAnOldVersionThatExportedInStepWithTheNewLingers(t *testing.T) {
	r := newRig(t)
	for i, versions := range []string{"1", "1", "12", "2", "2", "2"} {
		for _, version := range versions {
			r.send(reading{with(withID), "lib@" + string(version), "g", isGauge, nil, 0, float64(100 + 10*i), 1})
		}
	}
	var broken error
	if len(r.latest("g")) == 2 {
		broken = errors.New("one process has two series")
	}
	knownbug.Open(t, "otlp-second-version-blanks-gauge", broken)
}

// backlogOfVersions sends exports of gauges with no start, a minute apart, at times that only the bucket has.
// It returns the versions that show at the last.
func backlogOfVersions(t *testing.T, exports ...string) []string {
	r := newRig(t)
	r.send(reading{with(withID), "lib@0", "g", isGauge, nil, 0, 9010, 1})
	r = r.inBucket(10_000_000)
	at := 1000.0
	for _, versions := range exports {
		at += 60
		var export []reading
		for _, version := range versions {
			export = append(export, reading{with(withID), "lib@" + string(version), "g", isGauge, nil, 0, at, 1})
		}
		r.send(export...)
	}
	return r.shownAt("g", at)
}

func TestABacklogWithNoStartEndsNoLiveVersion(t *testing.T) {
	require.Len(t, backlogOfVersions(t, "12", "12", "2", "2", "2"), 2)
}

func TestKnownABacklogWithNoStartKeepsTheOldVersion(t *testing.T) {
	var broken error
	if len(backlogOfVersions(t, "1", "1", "2", "2", "2")) == 2 {
		broken = errors.New("one process has two series")
	}
	knownbug.Open(t, "otlp-second-version-blanks-gauge", broken)
}
