package otlp

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

const withID = "service.name=api service.instance.id=i telemetry.sdk.name=go"

func TestScopeLabels(t *testing.T) {
	for _, test := range []struct{ scope, point, want string }{
		{`"name":"a"`, "", `, otel_scope_name="a"`},
		{`"name":"a","version":"2",` + attributes("db.pool=x"), "", `, otel_scope_db_pool="x", otel_scope_name="a", otel_scope_version="2"`},
		{`"version":"2"`, "", `, otel_scope_version="2"`},
		{attributes("k=1"), "", `, otel_scope_k="1"`},
		{`"name":"` + receiver + `","version":"0.1"`, "", ``},
		{`"name":"otelcol/hostmetricsreceiver/cpu","version":"0.1"`, "", ``},
		{`"name":"` + receiver + `"`, "otel_scope_name=a", `, otel_scope_name="a"`},
	} {
		c, w := newCluster(t)
		scope := strings.Replace(gauge("", at(1, test.point)), `"name":""`, test.scope, 1)
		require.NoError(t, writeAll(t, w, Format{JSON: true}, request("service.name=api", scope)))
		require.Equal(t, map[string][]int64{`job="api"` + test.want: {1}}, stored(c, "m"))
	}
}

func TestAScopeOverwritesNoAttribute(t *testing.T) {
	c, w := newCluster(t)
	require.NoError(t, writeAll(t, w, Format{JSON: true}, request("", gauge("a", at(1, "otel.scope.name=b"), at(1, "otel_stream=c")))))
	require.Equal(t, []string{`exported_otel_scope_name="b", otel_scope_name="a"`, `exported_otel_stream="c", otel_scope_name="a"`},
		slices.Sorted(maps.Keys(stored(c, "m"))))
}

func TestTheMetricsOfAScopeHaveEqualLabels(t *testing.T) {
	r := newRig(t)
	want := map[string][]sample{}
	for _, scope := range []string{"a@1", "b@1", "a@2"} {
		for _, metric := range []string{"errors", "requests"} {
			r.send(reading{with(withID), scope, metric, isSum, nil, 1, 10, 1})
			name, version, _ := strings.Cut(scope, "@")
			want[fmt.Sprintf(`{__name__="%s_total", instance="i", job="api", otel_scope_name=%q, otel_scope_version=%q}`, metric, name, version)] = []sample{{10, 1}}
		}
	}
	require.Equal(t, want, r.stored())
	require.False(t, r.warns(anySeries))
}

func TestALibrarysUpgradeEndsTheOldVersionsSeries(t *testing.T) {
	for kind, name := range map[pmetric.MetricType]string{
		isGauge: "m", isSum: "m_total", isHistogram: "m_bucket", pmetric.MetricTypeExponentialHistogram: "m",
	} {
		r := newRig(t)
		for run, version := range []string{"1", "2", "1"} {
			start := float64(100 + 50*run)
			for at := start + 10; at < start+50; at += 10 {
				r.send(reading{with(withID), "lib@" + version, "m", kind, nil, start, at, at})
				require.Equal(t, []float64{at}, r.latest(name), kind)
			}
		}
		require.False(t, r.warns(anySeries))
	}
}

func TestACollectorsUpgradeKeepsItsSeries(t *testing.T) {
	r := newRig(t)
	for i := range 2 {
		r.send(reading{with(scraped), fmt.Sprint(receiver, "@", i), "m", isGauge, nil, 0, float64(10 + i), 1})
	}
	require.Equal(t, [][]float64{{10, 11}}, r.times())
}

// A collector ends the old version's series in the scrape that has the new one's first points.
func TestAScrapedTargetsUpgradeCountsOnce(t *testing.T) {
	r := newRig(t)
	point := func(scope string, start, at, value float64) reading {
		return reading{with(received), scope, "m", isSum, nil, start, at, value}
	}
	r.send(point("lib@1", 1, 10, 120))
	r.send(point("lib@2", 11, 20, 4), point("lib@1", 19.999, 20, ended))
	r.send(point("lib@2", 19.999, 30, 8))
	require.Equal(t, []float64{8}, r.latest("m_total"))
	require.False(t, r.warns(anySeries))
}

// A process may have two versions of a library. After its restart, the first one's export looks like an upgrade from the second.
func TestARestartWithTwoVersionsOfALibraryLosesNoPoint(t *testing.T) {
	for _, resource := range []string{withID, "service.name=api"} {
		for _, perRequest := range []int{1, 2} {
			t.Run(fmt.Sprint(resource, perRequest), func(t *testing.T) {
				r := newRig(t)
				for _, start := range []float64{100, 150} {
					at := start + 10
					export := []reading{
						{with(resource), "lib@1", "m", isHistogram, nil, start, at, at},
						{with(resource), "lib@2", "m", isHistogram, nil, start, at, at},
					}
					for some := range slices.Chunk(export, perRequest) {
						r.send(some...)
					}
					require.Equal(t, []float64{at, at}, r.latest("m_bucket"))
				}
			})
		}
	}
}

func TestAnOldVersionThatOverlapsTheNewOneEndsWhenItMissesAnExport(t *testing.T) {
	for _, kind := range []pmetric.MetricType{isGauge, isSum, isHistogram} {
		for _, stops := range []float64{130, 160, 700} {
			r := newRig(t)
			var want []sample
			for at := 100.0; at <= stops+30; at += 10 {
				if at <= stops {
					r.send(reading{with(withID), "lib@1", "m", kind, nil, 1, at, 1})
					want = append(want, sample{at, 1})
				}
				if at >= 130 {
					r.send(reading{with(withID), "lib@2", "m", kind, nil, 123, at + 3, 1})
				}
				if at <= stops {
					require.Equal(t, want, r.versions("m")["1"], kind)
				}
			}
			require.Equal(t, append(want, sample{stops + 15, ended}), r.versions("m")["1"], kind)
		}
	}
}

// upgrade returns a minute's export of a process, and from the fifth on those of its successor.
func upgrade(minute int) reading {
	version := 1 + minute/5
	return reading{with(withID), fmt.Sprint("lib@", min(version, 2)), "m", isSum, nil, float64(695 + 300*min(version, 2)), float64(1000 + 60*minute), 1}
}

// shownAt returns the versions that a query at some second finds.
func (r *rig) shownAt(metric string, at float64) (versions []string) {
	for version, samples := range r.versions(metric) {
		samples = slices.DeleteFunc(samples, func(s sample) bool { return s.at > at || s.at <= at-lookback.Seconds() })
		if len(samples) > 0 && samples[len(samples)-1].value != ended {
			versions = append(versions, version)
		}
	}
	return versions
}

func TestAnUpgradeCountsOnceIfItsFirstExportsAreOvertaken(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t)
		r.send(upgrade(0))
		for _, i := range rand.New(rand.NewPCG(seed, 5)).Perm(14) {
			r.send(upgrade(1 + i))
		}
		for minute := range 15 {
			require.Len(t, r.shownAt("m", upgrade(minute).at), 1, "seed %d, minute %d", seed, minute)
		}
	}
}

func TestAnUpgradeCountsOnceIfAllOldExportsComeLate(t *testing.T) {
	for seed := range uint64(20) {
		r, rng := newRig(t), rand.New(rand.NewPCG(seed, 5))
		newer := 1 + rng.IntN(8)
		for _, i := range rng.Perm(newer) {
			r.send(upgrade(5 + i))
		}
		for _, minute := range rng.Perm(5) {
			r.send(upgrade(minute))
		}
		for at := upgrade(0).at; at <= upgrade(4+newer).at; at += 10 {
			require.Len(t, r.shownAt("m", at), 1, "seed %d, second %v", seed, at)
		}
	}
}

func TestAGuessBringsNoDeletedVersionBack(t *testing.T) {
	r := newRig(t)
	for minute := range 7 {
		r.send(upgrade(minute))
	}
	old := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, batch.ScopeVersionLabel, "1")}
	deletion := batch.Deletion{MinT: math.MinInt64, MaxT: math.MaxInt64, Selectors: [][]*labels.Matcher{old}}
	r.each(func(sh *storetest.Shard) { sh.Entry(deletion.Append(nil)) })
	r.send(upgrade(7))
	require.NotContains(t, r.versions("m"), "1")
}

func TestAVersionThatHasLeftAnswersGetsNoGuess(t *testing.T) {
	r := newRig(t)
	r.send(upgrade(0))
	r.send(upgrade(14))
	require.Len(t, r.versions("m")["1"], 1)
}

func TestAnUpgradeCountsOnceAtTimesThatOnlyTheBucketHas(t *testing.T) {
	for _, isCanary := range []bool{false, true} {
		r := newRig(t)
		r.send(reading{with(withID), "lib@0", "m", isSum, nil, 9000, 9010, 1})
		r = r.inBucket(10_000_000)
		for minute := range 10 {
			x, want := upgrade(minute), 1
			r.send(x)
			if isCanary && minute >= 5 {
				old := upgrade(0)
				old.at = x.at + 1
				r.send(old)
				want = 2
			}
			require.Len(t, r.shownAt("m", x.at), want, minute)
		}
	}
}
