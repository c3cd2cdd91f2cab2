package otlp

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A collector's receiver puts the labels of a target's target_info after its own attributes, and processors add theirs after those.
const (
	received = "service.name=app service.instance.id=127.0.0.1:80 url.scheme=http "
	scraped  = received + "host.name=web1 "
	receiver = "github.com/open-telemetry/opentelemetry-collector-contrib/receiver/prometheusreceiver"
)

// scrape sends what a collector does. If the target is down, the resource lacks the labels of its target_info.
func (r *rig) scrape(collectors, targets string, at float64, up bool) {
	if up {
		resource := with(received + targets + " " + collectors)
		r.send(reading{resource, receiver, "up", isGauge, nil, 0, at, 1}, reading{resource, receiver, "m", isSum, nil, 0, at, at})
	} else {
		resource := with(received + collectors)
		r.send(reading{resource, receiver, "up", isGauge, nil, 0, at, 0}, reading{resource, receiver, "m", isSum, nil, 0, at, ended})
	}
}

// latest returns what an instant query of a metric finds after the last sample.
func (r *rig) latest(metric string) (values []float64) {
	for series, samples := range r.stored() {
		last := samples[len(samples)-1]
		if strings.Contains(series, `"`+metric+`"`) && last.value != ended {
			values = append(values, last.value)
		}
	}
	slices.Sort(values)
	return values
}

func TestATargetKeepsItsSeriesThroughDeploysAndFailuresInAnyOrder(t *testing.T) {
	const down, one, two = "down", "build=1 process_pid=7", "build=2 os.type=linux"
	infos := []string{"", one, one, down, one, two, one, one, down, down, two, two}
	var want []float64
	for i := range infos {
		want = append(want, float64(10+10*i))
	}
	for seed := range uint64(40) {
		r := newRig(t)
		order := rand.New(rand.NewPCG(seed, 1)).Perm(len(infos))
		if seed < 2 {
			slices.Sort(order)
		}
		collector := []string{"host.name=web1", ""}[seed%2]
		for _, i := range order {
			r.scrape(collector, infos[i], want[i], infos[i] != down)
		}
		require.Equal(t, [][]float64{want, want}, r.times(), seed)
		if slices.IsSorted(order) {
			require.False(t, r.warns(anySeries))
		}
	}
}

func TestTargetsInDifferentPlacesKeepTheirFailuresApart(t *testing.T) {
	for _, attribute := range locationAttributes {
		for _, offset := range []float64{0, 1} {
			r := newRig(t)
			for at := 10.0; at <= 40; at += 10 {
				r.scrape(attribute+"=a", "build=1", at, true)
				r.scrape(attribute+"=b", "build=1", at+offset, at == 20)
			}
			require.Equal(t, []float64{0, 1}, r.latest("up"), attribute)
			require.Equal(t, []float64{40}, r.latest("m_total"), attribute)
			require.False(t, r.warns(anySeries))
		}
	}
}

// The starts are those that a collector gives with the strategy start_time_metric. It learns the target's anew only when it starts itself.
func TestACollectorsRestartKeepsATargetsCounts(t *testing.T) {
	type point struct{ start, at, value float64 }
	blips := []point{{1, 10, 7}, {19.999, 20, ended}, {19.999, 30, 8}, {39.999, 40, ended}, {39.999, 50, 9}}
	failed := []point{{1, 10, 9}, {19.999, 20, 1}, {29.999, 30, ended}, {29.999, 40, 2}}
	for name, points := range map[string][]point{
		"a reset, and a failed scrape":    append(failed, point{15, 50, 3}, point{15, 60, 4}),
		"a restart while scrapes fail":    append(failed, point{35, 50, 3}),
		"failed scrapes alone":            append(blips, point{1, 60, 9}, point{1, 70, 9}),
		"a reset's true start comes late": {{1, 10, 8}, {1, 20, 9}, {29.999, 30, 1}, {29.999, 40, 2}, {25, 50, 3}, {25, 60, 4}},
		"a count that never fell":         {{1, 10, 0}, {1, 20, 1}, {1, 30, 2}, {15, 40, 3}},
		"a constant":                      {{1, 10, 7}, {1, 20, 7}, {1, 30, 7}, {15, 40, 7}},
		"a rollback":                      {{1, 10, 3}, {1, 20, 3}, {25, 30, 3}, {25, 40, 3}, {1, 50, 3}, {1, 60, 3}},
	} {
		for _, resource := range []string{scraped, received} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t)
				for _, p := range points {
					r.send(reading{with(resource), receiver, "m", isSum, nil, p.start, p.at, p.value})
				}
				require.Len(t, r.times(), 1)
				require.False(t, r.warns(anySeries))
			})
		}
	}
}

func TestScrapedTwinsWithTheirOwnStartsStayApart(t *testing.T) {
	for _, second := range []float64{7, 9} {
		r := newRig(t)
		for at := 100.0; at <= 140; at += 10 {
			r.send(reading{with(received), receiver, "m", isSum, nil, 1, at, 7})
			r.send(reading{with(received), receiver, "m", isSum, nil, 2, at + 5, second})
		}
		require.Equal(t, []float64{7, second}, r.latest("m_total"))
		require.True(t, r.warns("m_total"))
	}
}
