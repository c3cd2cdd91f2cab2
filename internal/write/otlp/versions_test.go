package otlp

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/storetest"
)

const (
	withID   = "service.name=api service.instance.id=i telemetry.sdk.name=go"
	receiver = "github.com/open-telemetry/opentelemetry-collector-contrib/receiver/prometheusreceiver"
)

func TestWhichVersionsOfAScopeShareASeries(t *testing.T) {
	type point struct {
		version   int
		start, at float64
	}
	upgrade := []point{{1, 1, 10}, {1, 1, 20}, {2, 21, 30}, {2, 21, 40}}
	noStart := []point{{1, 0, 10}, {1, 0, 20}, {2, 0, 30}, {2, 0, 40}}
	for name, test := range map[string]struct {
		scope  string
		points []point
		want   [][]float64
	}{
		"an upgrade":                  {"lib", upgrade, [][]float64{{10, 20, 30, 40}}},
		"and another":                 {"lib", append(upgrade, point{3, 41, 50}), [][]float64{{10, 20, 30, 40, 50}}},
		"a rollback":                  {"lib", append(upgrade[:3:3], point{1, 31, 40}), [][]float64{{10, 20, 30, 40}}},
		"the last export is late":     {"lib", []point{{1, 1, 10}, {2, 21, 30}, {1, 1, 20}, {2, 21, 40}}, [][]float64{{10, 20, 30, 40}}},
		"with no start":               {"lib", noStart, [][]float64{{10, 20, 30, 40}}},
		"a rollback with no start":    {"lib", append(noStart, point{1, 0, 50}, point{1, 0, 60}), [][]float64{{10, 20, 30, 40, 50, 60}}},
		"two in one process":          {"lib", []point{{1, 1, 10}, {2, 1, 11}, {1, 1, 20}, {2, 1, 21}}, [][]float64{{10, 20}, {11, 21}}},
		"two at one instant":          {"lib", []point{{1, 0, 10}, {2, 0, 10}, {2, 0, 20}, {1, 0, 20}}, [][]float64{{10, 20}, {10, 20}}},
		"two that take turns":         {"lib", []point{{1, 0, 10}, {2, 0, 11}, {1, 0, 20}, {2, 0, 21}, {1, 0, 30}}, [][]float64{{10, 11, 20, 30}, {21}}},
		"three that take turns":       {"lib", []point{{1, 0, 10}, {2, 0, 11}, {3, 0, 12}, {1, 0, 20}, {2, 0, 21}, {3, 0, 22}}, [][]float64{{10, 11, 20}, {12, 22}, {21}}},
		"with starts that move":       {"lib", []point{{1, 9.999, 10}, {2, 10.999, 11}, {1, 19.999, 20}, {2, 20.999, 21}, {1, 29.999, 30}}, [][]float64{{10, 11, 20, 30}, {21}}},
		"and three with such starts":  {"lib", []point{{1, 9.999, 10}, {2, 10.999, 11}, {3, 11.999, 12}, {1, 19.999, 20}, {2, 20.999, 21}, {3, 21.999, 22}}, [][]float64{{10, 11, 20}, {12, 22}, {21}}},
		"a rollback after one export": {"lib", append(noStart[:3:3], point{1, 0, 40}, point{1, 0, 50}), [][]float64{{10, 20, 30, 40, 50}}},
		"the second joins later":      {"lib", []point{{1, 1, 10}, {2, 11, 15}, {1, 1, 20}, {2, 11, 25}}, [][]float64{{10, 15, 25}, {20}}},
		"those set apart stay so":     {"lib", []point{{1, 1, 10}, {2, 1, 11}, {3, 1, 12}, {2, 21, 30}, {3, 31, 40}}, [][]float64{{10}, {11, 30}, {12, 40}}},
		"a collector's upgrade":       {receiver, noStart, [][]float64{{10, 20, 30, 40}}},
		"with the target's own start": {receiver, []point{{1, 1, 10}, {2, 1, 20}}, [][]float64{{10, 20}}},
		"collectors that overlap":     {receiver, []point{{1, 0, 10}, {2, 0, 21}, {1, 0, 20}, {1, 0, 30}, {2, 0, 31}}, [][]float64{{10, 20, 21, 30, 31}}},
	} {
		for _, kind := range []pmetric.MetricType{isGauge, isSum, isHistogram} {
			t.Run(name+"/"+kind.String(), func(t *testing.T) {
				t.Parallel()
				r, series := newRig(t), map[pmetric.MetricType]int{isGauge: 1, isSum: 1, isHistogram: 3}[kind]
				want := slices.SortedFunc(slices.Values(slices.Repeat(test.want, series)), slices.Compare)
				for range 2 { // Sending again changes nothing.
					for _, p := range test.points {
						r.send(reading{with(withID), fmt.Sprint(test.scope, "@", p.version), "m", kind, nil, p.start, p.at, p.at})
						r.each((*storetest.Shard).Reopen)
					}
					require.Equal(t, want, r.times())
				}
			})
		}
	}
}

// Every second process of the model's worlds has a new version.
func TestUpgradesStoreEachPointOnce(t *testing.T) {
	for seed := range uint64(*worlds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w, r := newWorld(seed), newRig(t)
				w.readings = slices.DeleteFunc(w.readings, func(x reading) bool { return x.value == ended })
				for i, x := range w.readings {
					process := int(x.value) / perProcess
					w.readings[i].scope = fmt.Sprint([]string{"", receiver}[seed%2], x.scope, "@", process/2)
				}
				w.deliver(r, w.readings, nil)
				stored, places := r.stored(), map[sample][]string{}
				for series, samples := range stored {
					for _, s := range samples {
						places[s] = append(places[s], apartLabels.FindString(series))
					}
					if w.scopes == 1 && w.lines == 1 && (!w.shuffled || seed%2 == 1) {
						require.NotContains(t, series, streamLabel)
					}
				}
				for _, x := range w.readings {
					s := sample{math.Round(x.at*1e3) / 1e3, x.value}
					require.Len(t, places[s], max(1, map[pmetric.MetricType]int{isHistogram: 5, pmetric.MetricTypeSummary: 4}[w.kind]), s)
					require.Len(t, slices.Compact(places[s]), 1, s)
				}
				w.deliver(r, w.readings, nil)
				require.Equal(t, stored, r.stored(), "sending again changes nothing")
			})
		})
	}
}

func TestAnUpgradeCarriesOnAHistogramWithNewBounds(t *testing.T) {
	r := newRig(t)
	r.send(reading{with(withID), "lib@1", "m", isHistogram, []float64{0.1, 0.5}, 1, 10, 1})
	r.send(reading{with(withID), "lib@2", "m", isHistogram, []float64{0.5, 0.9}, 11, 20, 1})
	require.Empty(t, r.times("otel_stream"))
	require.Equal(t, [][]float64{{10}, {10, 20}, {10, 20}, {20}}, r.times("m_bucket"))
}

// A collector ends the old version's series in the scrape that has the new one's first points.
func TestAScrapedTargetsUpgradeKeepsItsSeries(t *testing.T) {
	for _, kind := range []pmetric.MetricType{isGauge, isSum, isHistogram, pmetric.MetricTypeExponentialHistogram, pmetric.MetricTypeSummary} {
		for first := range 2 {
			r, resource := newRig(t), with("service.name=app service.instance.id=web1:80 url.scheme=http")
			r.send(reading{resource, "lib@1", "m", kind, nil, 0, 10, 1}, reading{resource, "lib@1", "gone", isGauge, nil, 0, 10, 1})
			both := []reading{{resource, "lib@1", "m", kind, nil, 0, 20, ended}, {resource, "lib@2", "m", kind, nil, 0, 20, 2}}
			r.send(both[first], both[1-first], reading{resource, "lib@1", "gone", isGauge, nil, 0, 20, ended})
			for series, samples := range r.stored() {
				want := []sample{{10, 1}, {20, 2}}
				if strings.Contains(series, "gone") {
					want[1].value = ended
				}
				require.Equal(t, want, samples, series)
			}
		}
	}
}

func TestAScrapedHistogramWithNewBoundsEndsItsOldBuckets(t *testing.T) {
	r := newRig(t)
	r.send(reading{with(received), "lib@1", "m", isHistogram, []float64{1}, 0, 10, 1})
	r.send(reading{with(received), "lib@1", "m", isHistogram, []float64{1}, 0, 20, ended}, reading{with(received), "lib@2", "m", isHistogram, []float64{2}, 0, 20, 1})
	require.Equal(t, [][]float64{{10, 20}}, r.times(`le="1"`))
}

func TestKnownAVersionThatEndsBesideAnotherGetsNoMarker(t *testing.T) {
	r := newRig(t)
	for at, value := range []float64{1, ended} {
		r.send(reading{with(received), "lib@1", "m", isGauge, nil, 0, float64(10 + at), 1}, reading{with(received), "lib@2", "m", isGauge, nil, 0, float64(10 + at), value})
	}
	got := r.times(streamLabel)
	require.Len(t, got, 1)
	var broken error
	if len(got[0]) != 2 {
		broken = fmt.Errorf("the version that has ended has samples at %v", got[0])
	}
	knownbug.Open(t, "otlp-dropped-marker-keeps-ended-version", broken)
}

func TestKnownAVisitingVersionCanSetTheRunningOneApart(t *testing.T) {
	r := newRig(t)
	for _, x := range []reading{{scope: "lib@1", at: 10}, {scope: "lib@2", at: 12}, {scope: "lib@2", at: 17}, {scope: "lib@1", at: 20}, {scope: "lib@2", at: 22}, {scope: "lib@1", at: 30}} {
		r.send(reading{with(withID), x.scope, "m", isGauge, nil, 0, x.at, 1})
	}
	var broken error
	if apart := r.times(`otel_scope_version="1"`); len(apart) > 0 {
		broken = fmt.Errorf("the first version goes on in another series, at %v", apart)
	}
	knownbug.Open(t, "otlp-visitor-still-evicts-running-version", broken)
}

// The starts are those of a collector with the strategy start_time_metric, which takes the old version's marker for a reset of the new one.
func TestKnownAScrapedUpgradeWithAGuessedStartSplitsItsCounts(t *testing.T) {
	r := newRig(t)
	point := func(scope string, start, at, value float64) reading {
		return reading{with(scraped), scope, "m", isSum, nil, start, at, value}
	}
	r.send(point("lib@1", 1, 10, 120))
	r.send(point("lib@2", 11, 20, 4), point("lib@1", 19.999, 20, ended))
	require.Len(t, r.times(), 1)
	r.send(point("lib@2", 19.999, 30, 8))
	var broken error
	if got := r.times(); len(got) != 1 {
		broken = fmt.Errorf("one count has the series %v", got)
	}
	knownbug.Open(t, "otlp-upgrade-with-new-target-info-splits", broken)
}

func TestATwinKeepsItsSeriesWhileTheOtherIsUpgraded(t *testing.T) {
	r := newRig(t)
	for _, x := range []reading{{scope: "lib@1", start: 1, at: 110}, {scope: "lib@1", start: 2, at: 115}, {scope: "lib@2", start: 116, at: 120}, {scope: "lib@1", start: 2, at: 125}} {
		r.send(reading{with("service.name=api"), x.scope, "m", isSum, nil, x.start, x.at, 1})
	}
	require.Equal(t, [][]float64{{110}, {115, 125}, {120}}, r.times())
}

func TestKnownTheMetricsOfAStreamThatIsSetApartDoNotMatch(t *testing.T) {
	r := newRig(t)
	for _, scope := range []string{"a", "b"} {
		r.send(reading{with(withID), scope, "errors", isSum, nil, 1, 10, 1}, reading{with(withID), scope, "requests", isSum, nil, 1, 10, 2})
	}
	var apart []string
	for series := range r.stored() {
		if label := apartLabels.FindString(series); label != "" {
			apart = append(apart, label)
		}
	}
	require.Len(t, apart, 2)
	var broken error
	if apart[0] != apart[1] {
		broken = fmt.Errorf("a ratio of the second scope's counts is empty, since they have %v", apart)
	}
	knownbug.Open(t, "otlp-set-apart-metrics-do-not-match", broken)
}
