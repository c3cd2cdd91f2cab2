package otlp

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/storetest"
)

// Two processes send what one could have sent, or two observers of one. journal/otlp-identity.md has each one's twin.
func TestKnownSendersThatLookLikeOneAreMerged(t *testing.T) {
	type point struct{ start, at, value float64 } // of the two in turn
	for name, test := range map[string]struct {
		id     string
		kind   pmetric.MetricType
		points []point
	}{
		"gauges with no start":          {"", isGauge, []point{{0, 10, 1}, {0, 15, 9}, {0, 20, 1}, {0, 25, 9}}},
		"a start shared by forking":     {"", isSum, []point{{1, 10, 1}, {1, 15, 2}, {1, 20, 3}, {1, 25, 4}}},
		"first points that slide":       {"", isSum, []point{{1, 61, 1}, {8, 68, 2}}},
		"gauges of one id, with no SDK": {"i", isGauge, []point{{1, 10, 1}, {2, 15, 9}, {1, 20, 1}, {2, 25, 9}}},
		"the first points of one id":    {"i telemetry.sdk.name=go", isSum, []point{{1, 110, 1}, {60, 115, 1e6}}},
	} {
		r := newRig(t)
		for _, p := range test.points {
			r.send(reading{with("service.name=api service.instance.id=" + test.id), "", "m", test.kind, nil, p.start, p.at, p.value})
		}
		var broken error
		if got := r.times(); len(got) == 1 {
			broken = fmt.Errorf("%s: two processes have one series, with samples at %v", name, got[0])
		}
		knownbug.Open(t, "k6-otlp-merges-streams", broken)
	}
}

func TestKnownABacklogFromBeforeARestoreJoinsAnotherProcess(t *testing.T) {
	for name, forget := range map[string]func(*rig) *rig{
		"a restore":    (*rig).restored,
		"a long pause": func(r *rig) *rig { r.each((*storetest.Shard).RetireAll); return r },
	} {
		r := newRig(t)
		send := func(start, at, value float64) {
			r.send(reading{with("service.name=api"), "", "m", isSum, nil, start, at, value})
		}
		send(1, 100, 1)
		send(1, 200, 2)
		r = forget(r)
		send(2, 150, 1e6)
		var broken error
		if got := r.times(); len(got) == 1 {
			broken = fmt.Errorf("after %s two processes have one series, with samples at %v", name, got[0])
		}
		knownbug.Open(t, "k6-otlp-merges-streams", broken)
	}
}

// Nothing in a request says which attributes of a scraped resource are the collector's and which the target's.
func TestKnownAFailedScrapeCanMissItsTarget(t *testing.T) {
	r := newRig(t)
	r.scrape("", "os.type=linux", 10, true)
	r.scrape("", "os.type=linux", 20, false) // through a gateway that has seen no other
	var broken error
	if got := r.times(`"up"`); len(got) != 1 {
		broken = fmt.Errorf("one target has up at %v", got)
	}
	knownbug.Open(t, "otlp-up-split", broken)
}

func TestKnownATargetThatChangesItsOwnAttributeCountsTwice(t *testing.T) {
	r := newRig(t).oneGateway()
	r.scrape("", "build=1", 10, true)
	r.scrape("", "build=2", 20, true)
	var broken error
	if got := r.ups(); len(got) != 1 {
		broken = fmt.Errorf("one target has an up of %v", got)
	}
	knownbug.Open(t, "otlp-up-split", broken)
}

// Two targets that differ only in their version send the same, if the first one's scrape is lost or late.
func TestKnownATargetThatIsRolledBackAtOnceCountsTwice(t *testing.T) {
	// A collector that supplies start times keeps one for each version.
	for _, test := range []struct {
		versions []float64
		starts   float64
	}{{[]float64{1, 1, 2, 1, 1}, 0}, {[]float64{1, 1, 3, 3, 3, 1, 1}, 1}} {
		r := newRig(t)
		for i, v := range test.versions {
			r.send(reading{with(scraped + fmt.Sprint("service_version=", v)), "", "m", isSum, nil, test.starts * (9 + v), float64(10 + i), 3})
		}
		var broken error
		if got := r.times(); len(got) != 1 {
			broken = fmt.Errorf("one target has samples at %v", got)
		}
		knownbug.Open(t, "otlp-one-target-splits", broken)
	}
}

// The target's own failure is the same bytes, if it has `cluster` in its target_info and its samples have their own times.
func TestKnownADeadTwinCanPassForOneFailedScrape(t *testing.T) {
	var broken error
	if got := deadTwinInInfosPlace(t, 30); len(got) != 2 {
		broken = fmt.Errorf("a healthy target and a dead one have an up of %v", got)
	}
	knownbug.Open(t, "otlp-round-robin-splits-up", broken)
}

// The same holds here, and with no host name even a twin that has shown itself has no instance of its own.
func TestKnownADeadTwinWithNoHostNameSpoilsUp(t *testing.T) {
	var broken error
	if got := deadTwinWithNoHostName(t, ""); len(got) != 2 {
		broken = fmt.Errorf("a healthy target and a dead one have an up of %v", got)
	}
	knownbug.Open(t, "otlp-dead-twin-is-subset", broken)
}

// 0.2.0 set apart only those series of a histogram that another stream had.
func TestKnownASeriesThatTheUpgradeSetsApartCountsTwice(t *testing.T) {
	r, bucket := newRig(t), labels.FromStrings("__name__", "m_bucket", "job", "api", "le", "0.9")
	r.released(2, labels.FromStrings("__name__", "m_count", "job", "api"))
	r.released(4, bucket)
	r.send(reading{with("service.name=api"), "b", "m", isHistogram, []float64{0.9}, 1, 20, 1})
	var broken error
	if got := r.times(`le="0.9"`); len(got) == 2 && len(r.stored()[bucket.String()]) == 1 {
		broken = fmt.Errorf("one bucket has samples at %v, and no stale marker", got)
	}
	knownbug.Open(t, "otlp-upgrade-renames-targets", broken)
}

// 0.2.0 took that label off.
func TestKnownAReplicasLabelThatTheUpgradeKeepsCountsTwice(t *testing.T) {
	r, old := newRig(t), labels.FromStrings("__name__", "m", "instance", "i", "job", "api")
	r.released(3, old)
	require.NoError(t, writeAll(t, r.gateways[0], Format{JSON: true}, request("service.name=api service.instance.id=i", gauge("", at(20, "prometheus_replica=a")))))
	var broken error
	if got := r.times(); len(got) == 2 && len(r.stored()[old.String()]) == 1 {
		broken = fmt.Errorf("one gauge has samples at %v, and no stale marker", got)
	}
	knownbug.Open(t, "otlp-upgrade-renames-targets", broken)
}

// The target restarts at 15, which its collector misses since the count does not fall. Then the collector restarts.
func TestKnownACollectorsRestartSplitsACountThatNeverFell(t *testing.T) {
	for name, points := range map[string][]struct{ start, at, value float64 }{
		"it rises":       {{1, 10, 0}, {1, 20, 1}, {1, 30, 2}, {15, 40, 3}},
		"it is constant": {{1, 10, 7}, {1, 20, 7}, {1, 30, 7}, {15, 40, 7}},
		"a scrape fails": {{1, 10, 0}, {1, 20, 1}, {29.999, 30, ended}, {29.999, 40, 2}, {15, 50, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for _, p := range points {
				r.send(reading{with(received), "", "m", isSum, nil, p.start, p.at, p.value})
			}
			var broken error
			if got := r.times(); len(got) != 1 {
				broken = fmt.Errorf("one target has several series, with samples at %v", got)
			}
			knownbug.Open(t, "otlp-collector-restart-still-splits", broken)
		})
	}
}

// Two processes under one id that start within a second, and count alike, send the same.
func TestKnownAStartThatWobblesByOverAMillisecondSplitsItsCount(t *testing.T) {
	r := newRig(t)
	for i, start := range []float64{5, 5.1, 5, 5.1} {
		r.send(reading{with(withID), "", "m", isSum, nil, start, float64(110 + 15*i), float64(i)})
	}
	var broken error
	if got := r.times(); len(got) != 1 {
		broken = fmt.Errorf("one process has the series %v", got)
	}
	knownbug.Open(t, "otlp-wobble-repeats-once", broken)
}
