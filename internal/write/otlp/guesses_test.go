package otlp

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/knownbug"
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

func (r *rig) has(want sample) bool {
	for _, samples := range r.stored() {
		if slices.Contains(samples, want) {
			return true
		}
	}
	return false
}

func TestKnownACanaryEndsARunningProcessesSeries(t *testing.T) {
	r := newRig(t)
	const sdk = "service.name=api telemetry.sdk.name=go"
	r.send(reading{with(sdk), "shop@1", "m", isSum, nil, 1, 1000, 100})
	r.send(reading{with(sdk), "shop@2", "m", isSum, nil, 1005, 1010, 1})
	r.send(reading{with(sdk), "shop@1", "m", isSum, nil, 1, 1060, 100})
	var broken error
	if r.has(sample{1009, ended}) {
		broken = errors.New("a process that runs on has a stale marker")
	}
	knownbug.Open(t, "otlp-canary-ends-live-series", broken)
}

func TestKnownAVersionsMarkerRejectsALatePoint(t *testing.T) {
	r := newRig(t)
	r.send(reading{with(withID), "lib@1", "m", isSum, nil, 1, 984, 100})
	r.send(reading{with(withID), "lib@2", "m", isSum, nil, 1000, 1000, 1})
	late := encode(t, reading{with(withID), "lib@1", "m", isSum, nil, 1, 999, 150})
	knownbug.Open(t, "version-marker-rejects-late-point", writeAll(t, r.gateways[0], Format{}, late))
}

func formerCounter() labels.Labels {
	return labels.FromStrings("__name__", "m_total", "instance", "i", "job", "api")
}

func TestKnownTheUpgradesMarkerRejectsAPoint(t *testing.T) {
	r := newRig(t)
	r.released(batch.Sender{Replica: formerSender}, formerCounter(), 10)
	r.send(reading{with(withID), "a", "m", isSum, nil, 1, 20, 1})
	unscoped := encode(t, reading{with(withID), "", "m", isSum, nil, 1, 20, 2})
	knownbug.Open(t, "upgrade-marker-rejects-otlp-point", writeAll(t, r.gateways[0], Format{}, unscoped))
}

func TestKnownAnUpgradeCanCountAnOTLPSeriesTwice(t *testing.T) {
	for bug, c := range map[string]struct {
		former batch.Sender
		at     float64
	}{
		"upgrade-doubles-otlp":            {batch.Sender{}, 20},
		"upgrade-counts-otlp-retry-twice": {batch.Sender{Replica: formerSender}, 10},
	} {
		r := newRig(t)
		r.released(c.former, formerCounter(), 10)
		r.send(reading{with(withID), "a", "m", isSum, nil, 1, c.at, 1})
		var broken error
		if got := r.latest("m_total"); len(got) != 1 {
			broken = fmt.Errorf("one counter reads %v", got)
		}
		knownbug.Open(t, bug, broken)
	}
}

func TestKnownAProcessThatWasSetApartWarnsForGood(t *testing.T) {
	r := newRig(t)
	r.send(reading{with("service.name=api"), "", "m", isSum, nil, 1, 1000, 9})
	r.send(reading{with("service.name=api"), "", "m", isSum, nil, 950, 1010, 1})
	for _, gateway := range r.gateways {
		gateway.suspects = newSuspects()
	}
	r.send(reading{with("service.name=api"), "", "m", isSum, nil, 950, 8000, 2})
	var broken error
	if r.warnsBetween("m_total", 7_700_000, 8_000_000) {
		broken = errors.New("an answer warns two hours after the other process's last point")
	}
	knownbug.Open(t, "otlp-warning-never-ends", broken)
}

func TestKnownPointsThatOnlyTheBucketHasJoinAnotherProcess(t *testing.T) {
	r := newRig(t)
	second := func() reading { return reading{with("service.name=api"), "", "m", isSum, nil, 2, 110, 1} }
	r.send(reading{with("service.name=api"), "", "m", isSum, nil, 1, 100, 900})
	r.send(second())
	r = r.restored()
	want := r.stored()
	require.Len(t, want, 2)
	bucket := new(storetest.Bucket)
	bucket.Attach(r.store)
	r.each(func(sh *storetest.Shard) {
		sh.RetireAll()
		sh.Offload(bucket, 200_000)
	})
	next := second()
	next.at = 210
	r.send(next)
	var broken error
	if got := r.times(); slices.Contains(got[0], 210) {
		broken = fmt.Errorf("the second process's point is in the first one's series: %v", got)
	}
	knownbug.Open(t, "old-otlp-writers-merge", broken)
}
