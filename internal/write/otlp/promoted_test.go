package otlp

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/promote"
)

func always(s promote.Schedule) Promotions {
	return func(context.Context, tenant.ID) (promote.Schedule, error) { return s, nil }
}

func (r *rig) promote(s ...promote.Change) {
	for _, gateway := range r.gateways {
		gateway.Promotions = always(s)
	}
}

// from takes a time in seconds, and sorted names.
func from(at int64, names ...string) promote.Change {
	return promote.Change{From: at * 1000, Rule: promote.Rule{Names: names}}
}

// shownAt returns the value that an instant query finds in each series, in order.
func shownAt(stored map[string][]sample, at float64) (values []float64) {
	for _, samples := range stored {
		samples = slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.at > at || s.at <= at-lookback.Seconds() })
		if n := len(samples); n > 0 && samples[n-1].value != ended {
			values = append(values, samples[n-1].value)
		}
	}
	slices.Sort(values)
	return values
}

func TestADerivedInstanceIsNotPromotedAsTheID(t *testing.T) {
	r := newRig(t)
	r.promote(promote.Change{From: 1, Rule: promote.Rule{All: true}})
	resource := with("service.name=api host.name=web1 otel.stream=x job=other")
	r.send(reading{resource: resource, name: "g", at: 5, value: 1})
	want := fmt.Sprintf(`{__name__="g", host_name="web1", instance="web1-%s", job="api", service_name="api"}`, digest(resource))
	require.Equal(t, []string{want}, slices.Collect(maps.Keys(r.stored())))
}

// The attributes are promoted, changed twice within a lookback, and given up. So the first series is ended and then resumes.
func TestASenderCountsOnceThroughChangesOfThePromotedAttributes(t *testing.T) {
	kinds := map[pmetric.MetricType]int{pmetric.MetricTypeGauge: 1, isSum: 1, isHistogram: 4, pmetric.MetricTypeExponentialHistogram: 1}
	rng := suite.Rand(t)
	for round := range suite.Size(8, 80) {
		for kind, series := range kinds {
			r := newReadingRig(t)
			r.promote(from(1100, "zone"), from(1205, "team", "zone"), from(1230, "zone"), from(1400))
			var sent []reading
			for at := 1000.0; at < 1800; at += 20 {
				x := reading{with(withID + " zone=a team=b"), "lib@1", "m", kind, []float64{1}, float64(round % 2), at, at}
				sent = append(sent, x, x) // Each is sent again.
			}
			if round >= 2 {
				rng.Shuffle(len(sent), func(i, j int) { sent[i], sent[j] = sent[j], sent[i] })
			}
			for _, x := range sent {
				r.send(x)
			}
			stored := r.stored()
			require.Len(t, stored, 3*series)
			for at := 1000.0; at < 1800; at += 20 {
				require.Equal(t, slices.Repeat([]float64{at}, series), shownAt(stored, at+10), "round %d, a %v at %v: %v", round, kind, at, stored)
			}
			require.False(t, r.warns(anySeries))
		}
	}
}

func TestAPointFromAFastClockThatIsSentAgainAcrossAChangeCountsOnce(t *testing.T) {
	r := newRig(t)
	export := func(at float64) { r.send(reading{with(withID + " zone=a"), "", "m", isSum, nil, 1, at, at}) }
	export(1480)
	export(1500)
	r.promote(from(1000, "zone"))
	export(1500)
	export(1520)
	for _, at := range []float64{1480, 1500, 1520} {
		require.Equal(t, []float64{at}, shownAt(r.stored(), at))
	}
}

// The gateway of the first try has the schedule from before the command, and its write is held up until the retry has committed.
func TestKnownAFastClocksPointThatCommitsAfterItsRetryCountsTwice(t *testing.T) {
	r := newRig(t)
	export := func() { r.send(reading{with(withID + " zone=a"), "", "m", isSum, nil, 1, 1500, 1500}) }
	r.promote(from(1000, "zone"))
	export()
	r.promote()
	export()
	shown := shownAt(r.stored(), 1500)
	require.Contains(t, shown, 1500.0)
	var broken error
	if len(shown) > 1 {
		broken = fmt.Errorf("one point shows as %v", shown)
	}
	knownbug.Open(t, "promoted-point-counts-twice", broken)
}

func TestALatePointFromJustBeforeAChangeDoesNotReviveItsSeries(t *testing.T) {
	r := newReadingRig(t)
	r.promote(from(1100, "zone"))
	for _, at := range []float64{1080, 1100, 1099.5} {
		r.send(reading{with(withID + " zone=a"), "", "m", isSum, nil, 1, at, at})
	}
	require.Equal(t, []float64{1100}, shownAt(r.stored(), 1110))
}

func TestProcessesThatAreSetApartCountOnceThroughAChange(t *testing.T) {
	r := newRig(t)
	r.promote(from(1100, "zone"))
	for at := 1000.0; at < 1200; at += 20 {
		for process := range 2 {
			r.send(reading{with("service.name=api zone=a"), "", "m", isSum, nil, float64(1 + process), at + float64(process), float64(process)})
		}
	}
	for at := 1000.0; at < 1200; at += 20 {
		require.Equal(t, []float64{0, 1}, shownAt(r.stored(), at+10), at)
	}
}

func TestAGatewayThatMayHaveMissedAChangeStoresNothing(t *testing.T) {
	r := newRig(t)
	r.gateways[0].Promotions = func(context.Context, tenant.ID) (promote.Schedule, error) { return nil, fault.Refused("cut off") }
	err := writeAll(t, r.gateways[0], Format{}, encode(t, reading{resource: with(withID), name: "g", at: 5}))
	require.ErrorContains(t, err, "cut off")
	require.Empty(t, r.stored())
}
