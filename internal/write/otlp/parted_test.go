package otlp

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/knownbug"
)

// The twin gets the same exports in order.
func TestAnOldVersionWhoseExportsAllComeLateEndsInEverySeries(t *testing.T) {
	for _, resource := range []string{"service.name=api", "service.name=api service.instance.id=web1"} {
		for _, kind := range []pmetric.MetricType{isSum, isHistogram, pmetric.MetricTypeSummary} {
			export := func(r *rig, version string, start float64) {
				for at := start + 15; at <= start+45; at += 15 {
					var readings []reading
					for i := range 6 {
						readings = append(readings, reading{with(resource), "lib@" + version, fmt.Sprintf("m%dx", i), kind, []float64{0.5}, start, at, at})
					}
					r.send(readings...)
				}
			}
			r, twin := newReadingRig(t), newReadingRig(t)
			export(r, "2", 1050)
			export(r, "1", 1000)
			export(twin, "1", 1000)
			export(twin, "2", 1050)
			require.Equal(t, twin.stored(), r.stored(), "%s of %s", kind, resource)
		}
	}
}

// The gateway that gets it knows the new series already, and has never seen the old one.
func TestKnownANewVersionsFirstExportThatComesLastEndsNothing(t *testing.T) {
	r := newReadingRig(t)
	export := func(gateway int, version string, start, at float64) {
		body := encode(t, reading{with("service.name=api service.instance.id=web1"), "lib@" + version, "m", isSum, nil, start, at, at})
		require.NoError(t, writeAll(t, r.gateways[gateway], Format{}, body))
	}
	export(0, "2", 1050, 1080)
	export(1, "1", 1000, 1045)
	export(0, "2", 1050, 1065)
	require.Equal(t, []string{"2"}, r.shownAt("m", 1080))
	var broken error
	if shown := r.shownAt("m", 1065); len(shown) > 1 {
		broken = fmt.Errorf("at the new version's first export, queries see the versions %v", shown)
	}
	knownbug.Open(t, "late-first-export-ends-nothing", broken)
}
