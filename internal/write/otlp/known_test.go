package otlp

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

// One process that exports twice as often sends the same.
func TestKnownTwinsWithOnlyGaugesAreMergedInSilence(t *testing.T) {
	r := newRig(t)
	for at := 10.0; at < 300; at += 10 {
		r.send(reading{with("service.name=api"), "", "m", isGauge, nil, 0, at, 1})
		r.send(reading{with("service.name=api"), "", "m", isGauge, nil, 0, at + 5, 9})
	}
	var broken error
	if len(r.times()) == 1 && !r.warns("m") {
		broken = errors.New("two processes have one series, and no answer says so")
	}
	knownbug.Limit(t, "k6-otlp-merges-streams", broken)
}

// Two processes with equal counts send the same.
func TestKnownAStartThatWobblesPassesForASecondWriter(t *testing.T) {
	for _, resource := range []string{withID, "service.name=api"} {
		r := newRig(t)
		for i, start := range []float64{5, 6, 5, 6} {
			r.send(reading{with(resource), "", "m", isSum, nil, start, float64(100 + 10*i), float64(i)})
		}
		var broken error
		if r.warns("m_total") {
			broken = fmt.Errorf("one process has a warning and %d series", len(r.times()))
		}
		knownbug.Limit(t, "otlp-start-wobbles", broken)
	}
}

// The Go SDK gives each instrument a start time of its own.
func TestKnownTheMetricsOfAProcessThatIsSetApartDoNotMatch(t *testing.T) {
	r := newRig(t)
	for start := 1.0; start <= 2; start++ {
		r.send(
			reading{with("service.name=api"), "a", "errors", isSum, nil, start, 100, 1},
			reading{with("service.name=api"), "a", "requests", isSum, nil, start + 0.001, 100, 2},
		)
	}
	require.True(t, r.warns("errors_total"))
	labelSets := map[string]bool{}
	for series := range r.stored() {
		labelSets[apartLabels.FindString(series)] = true
	}
	var broken error
	if len(labelSets) != 2 {
		broken = fmt.Errorf("a ratio lacks the second process, since the counts have %v", labelSets)
	}
	knownbug.Open(t, "otlp-set-apart-metrics-do-not-match", broken)
}

// A canary beside the old process sends the same.
func TestKnownAnOldVersionCountsUntilItMissesAnExport(t *testing.T) {
	r := newRig(t)
	for i, version := range "1112" {
		r.send(reading{with(withID), "lib@" + string(version), "g", isGauge, nil, 0, float64(100 + 10*i), 1})
	}
	var broken error
	if len(r.latest("g")) == 2 {
		broken = errors.New("one process has two series")
	}
	knownbug.Limit(t, "otlp-gauges-without-start-keep-old-version", broken)
}
