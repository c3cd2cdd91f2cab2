package otlp

import (
	"errors"
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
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
	knownbug.Open(t, "k6-otlp-merges-streams", broken)
}

func TestKnownTwinsWithOneStartThatSeldomExportAreMergedInSilence(t *testing.T) {
	r := newRig(t)
	for at := 600.0; at < 12_000; at += 600 {
		r.send(reading{with(withID), "", "m", isSum, nil, 1, at, 9 * at})
		r.send(reading{with(withID), "", "m", isSum, nil, 1, at + 200, at})
	}
	var broken error
	if !r.warns("m_total") {
		broken = errors.New("two counts take turns in one series, and no answer says so")
	}
	knownbug.Open(t, "k6-otlp-merges-streams", broken)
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
		knownbug.Open(t, "otlp-start-wobbles", broken)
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

func TestKnownARestoreLosesTheWarning(t *testing.T) {
	r := newRig(t)
	for i := range 4 {
		r.send(reading{with(withID), "", "m", isSum, nil, float64(1 + i%2), float64(10 + i), 1})
	}
	require.True(t, r.warns("m_total"))
	var broken error
	if !r.restored().warns("m_total") {
		broken = errors.New("the restored series has two writers' samples, and no warning")
	}
	knownbug.Open(t, "otlp-restore-loses-warning", broken)
}

func TestKnownALibrarysOldVersionCanOutlastItsProcess(t *testing.T) {
	for name, points := range map[string][]reading{
		"the old process exports after the new one has begun": {{scope: "lib@1", start: 1, at: 22}, {scope: "lib@2", start: 21, at: 30}},
		"a process with only gauges is rolled back": {
			{scope: "lib@1", start: 1, at: 10}, {scope: "lib@2", start: 11, at: 20}, {scope: "lib@1", start: 21, at: 30},
		},
	} {
		r := newRig(t)
		for _, x := range points {
			r.send(reading{with(withID), x.scope, "m", isGauge, nil, x.start, x.at, 1})
		}
		var broken error
		if got := r.latest("m"); len(got) != 1 {
			broken = fmt.Errorf("%s: one gauge reads %v", name, got)
		}
		knownbug.Open(t, "otlp-old-version-lingers", broken)
	}
}

// 0.2.0 took that label off.
func TestKnownAReplicasLabelThatTheUpgradeKeepsCountsTwice(t *testing.T) {
	r := newRig(t)
	r.released(batch.Sender{Replica: 3}, labels.FromStrings("__name__", "m", "instance", "i", "job", "api"), 10)
	require.NoError(t, writeAll(t, r.gateways[0], Format{JSON: true}, request("service.name=api service.instance.id=i", gauge("", at(20, "prometheus_replica=a")))))
	var broken error
	if got := r.latest("m"); len(got) != 1 {
		broken = fmt.Errorf("one gauge reads %v", got)
	}
	knownbug.Open(t, "otlp-upgrade-renames-targets", broken)
}
