package otlp

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

func (r *rig) with(s Settings) *rig {
	for _, gateway := range r.gateways {
		gateway.Settings = s
	}
	return r
}

func TestResourceAttributesArePromoted(t *testing.T) {
	check := func(s Settings, want string) {
		r := newRig(t).with(s)
		r.send(reading{resource: with("service.name=api service.instance.id=i cloud.region=eu os.type=linux"), name: "g", at: 5, value: 1})
		require.Equal(t, []string{want}, slices.Collect(maps.Keys(r.stored())))
	}
	check(Settings{}, `{__name__="g", instance="i", job="api"}`)
	check(Settings{Promote: []string{"cloud.region", "absent"}}, `{__name__="g", cloud_region="eu", instance="i", job="api"}`)
	check(Settings{PromoteAll: true, Ignore: []string{"cloud.region", serviceInstance}},
		`{__name__="g", instance="i", job="api", os_type="linux", service_name="api"}`)
}

func TestACountGetsOneZeroAtEachStart(t *testing.T) {
	kinds := []pmetric.MetricType{pmetric.MetricTypeSum, pmetric.MetricTypeHistogram, pmetric.MetricTypeExponentialHistogram, pmetric.MetricTypeSummary, pmetric.MetricTypeGauge}
	for _, kind := range kinds {
		r := newRig(t).with(Settings{ZeroAtStart: true})
		// A first point, its retry and the next; a restart; one that overlaps; and a start of over an hour ago.
		for _, p := range [][3]float64{{1, 10, 5}, {1, 10, 5}, {1, 20, 6}, {25, 30, 7}, {28, 40, 1}, {50, 4000, 9}} {
			r.send(reading{resource: with("service.name=api service.instance.id=i"), name: "m", kind: kind, bounds: []float64{0.5}, start: p[0], at: p[1], value: p[2]})
		}
		require.NotEmpty(t, r.stored())
		for series, got := range r.stored() {
			want := []sample{{1, 0}, {10, 5}, {20, 6}, {25, 0}, {30, 7}, {40, 1}, {4000, 9}}
			if kind == pmetric.MetricTypeGauge || strings.Contains(series, "quantile") {
				want = slices.DeleteFunc(want, func(s sample) bool { return s.value == 0 })
			}
			require.Equal(t, want, got, series)
		}
	}
}

func TestAProcessThatIsSetApartGetsNoZero(t *testing.T) {
	r := newRig(t).with(Settings{ZeroAtStart: true})
	for _, p := range [][3]float64{{1, 10, 5}, {2, 11, 3}} {
		r.send(reading{resource: with("service.name=api"), name: "m", kind: pmetric.MetricTypeHistogram, start: p[0], at: p[1], value: p[2]})
	}
	require.Len(t, r.stored(), 6)
	for series, got := range r.stored() {
		want := []sample{{1, 0}, {10, 5}}
		if strings.Contains(series, "otel_stream") {
			want = []sample{{11, 3}}
		}
		require.Equal(t, want, got, series)
	}
}

// A collector gives a scraped count the time of its first scrape as its start, when the count may be anything.
func TestAScrapedCountGetsNoZero(t *testing.T) {
	r := newRig(t).with(Settings{ZeroAtStart: true})
	for _, at := range []float64{20, 10} {
		r.send(reading{resource: with(withID + " url.scheme=http"), name: "m", kind: isSum, start: 10, at: at, value: 1000 + at})
	}
	require.Equal(t, [][]sample{{{10, 1010}, {20, 1020}}}, slices.Collect(maps.Values(r.stored())))
}

// A process starts just before the last export of the one that it replaces, and its own first export overtakes that.
func TestAZeroAmongAnEarlierProcessesSamplesWarns(t *testing.T) {
	warns := func(s Settings, lastExport float64) bool {
		r := newRig(t).with(s)
		for _, p := range [][3]float64{{1, 100, 1000}, {110, 170, 3}, {1, lastExport, 1005}} {
			r.send(reading{with(withID), "", "m", isSum, nil, p[0], p[1], p[2]})
		}
		require.Contains(t, r.stored()[`{__name__="m_total", instance="i", job="api"}`], sample{lastExport, 1005})
		return r.warns("m_total")
	}
	require.True(t, warns(Settings{ZeroAtStart: true}, 115))
	require.False(t, warns(Settings{ZeroAtStart: true}, 105))
	require.False(t, warns(Settings{}, 115))
}
