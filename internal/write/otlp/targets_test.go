package otlp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// oneGateway makes the rig send as a collector that keeps its connection does.
func (r *rig) oneGateway() *rig {
	r.gateways[1] = r.gateways[0]
	return r
}

func TestAFailedScrapeReachesItsTargetWhateverThatServes(t *testing.T) {
	r := newRig(t).oneGateway()
	for at := 10.0; at <= 40; at += 10 {
		r.scrape("", "os.type=linux container.id=1", at, at != 30)
	}
	// Its next version has more attributes, and so other series.
	for at := 50.0; at <= 70; at += 10 {
		r.scrape("", "os.type=linux container.id=2 host.arch=arm64", at, at != 70)
	}
	want := [][]float64{{10, 20, 30, 40}, {50, 60, 70}}
	require.Equal(t, want, r.times(`"up"`))
	require.Equal(t, want, r.times(`"m_total"`))
}

func TestAFailedScrapeLeavesItsTargetsTwinAlone(t *testing.T) {
	for _, twins := range [][2]string{{"cluster=a", "cluster=b"}, {"k8s.cluster.name=a", "k8s.cluster.name=b"}, {"", "k8s.cluster.name=b"}} {
		for failing := range twins {
			r := newRig(t).oneGateway()
			for at := 10.0; at <= 40; at += 10 {
				for i, twin := range twins {
					r.scrape(twin, "version=1 os.type=linux", at+float64(i), at < 40 || i != failing)
				}
			}
			require.Len(t, r.times(`"up"`), 2, twins)
			for series, samples := range r.stored() {
				last := samples[len(samples)-1]
				require.Equal(t, samples[len(samples)-2].at+10, last.at, series)
				require.Equal(t, last.at == 40+float64(failing), last.value <= 0, series)
			}
		}
	}
}

func TestAFailedScrapeInPiecesReachesItsTarget(t *testing.T) {
	r := newRig(t).oneGateway()
	r.scrape("", "os.type=linux", 10, true)
	r.send(reading{with(scraped), "", "m", isSum, nil, 0, 20, ended})
	r.send(reading{with(scraped), "", "up", isGauge, nil, 0, 20, 0})
	require.Equal(t, [][]float64{{10, 20}, {10, 20}}, r.times())
}

func TestTwinsThatAreScrapedInOneMillisecondStayApart(t *testing.T) {
	r := newRig(t)
	for at := 10.0; at <= 30; at += 10 {
		for _, cluster := range []string{"cluster=a", "cluster=b"} {
			r.scrape(cluster, "", at, true)
			r.scrape(cluster+" host.name=", "", at, true)
		}
	}
	require.Equal(t, slices.Repeat([][]float64{{10, 20, 30}}, 4), r.times(`"up"`))
}

// ups returns what an instant query of up finds after the last sample.
func (r *rig) ups() (values []float64) {
	for series, samples := range r.stored() {
		if last := samples[len(samples)-1]; strings.Contains(series, `"up"`) && last.value != ended {
			values = append(values, last.value)
		}
	}
	slices.Sort(values)
	return values
}

func TestATargetThatComesBackAsAnotherIsNotDown(t *testing.T) {
	r := newRig(t).oneGateway()
	for i, info := range []string{"", "", "pid=1", "pid=1", "", "pid=2", "", "", "pid=3 os.type=linux", "", "pid=3 os.type=linux", "", "pid=2"} {
		for range 2 {
			r.scrape("", info, float64(10+i), info != "")
			require.Equal(t, []float64{float64(min(1, len(info)))}, r.ups(), i)
		}
	}
}

func TestATargetThatWasNeverUpLeavesItsTwinAlone(t *testing.T) {
	for _, twins := range [][2]string{{"cluster=a", "cluster=b"}, {"cluster=a", ""}, {"service_tier=a", "service_tier=b"}} {
		for _, info := range []string{"", "process_pid=1"} {
			for _, offset := range []float64{-0.5, 0, 0.5, 5} {
				r := newRig(t).oneGateway()
				r.scrape(twins[0], info, 10, true)
				r.scrape(twins[0], info, 20, true)
				for at := 30.0; at <= 60; at += 10 {
					r.send(reading{with(scraped + twins[1]), "", "up", isGauge, nil, 0, at + offset, 0})
					require.Equal(t, []float64{0, 1}, r.ups())
					r.scrape(twins[0], info, at, true)
					require.Equal(t, []float64{0, 1}, r.ups())
				}
			}
		}
	}
}

func TestATargetKeepsItsSeriesThroughRestartsInAnyOrder(t *testing.T) {
	const bare, down = "", "down"
	infos := []string{bare, "process_pid=1", "process_pid=1", down, bare, "process_pid=2", "process_pid=3", "process_pid=3", down, down}
	for seed := range uint64(50) {
		r := newRig(t)
		for _, i := range rand.New(rand.NewPCG(seed, 1)).Perm(len(infos)) {
			r.scrape("", infos[i], float64(10+i), infos[i] != down)
		}
		require.Len(t, r.times(), 2, seed)
	}
}

func TestATargetThatWasNeverUpLeavesAloneATwinThatIsJustAsNew(t *testing.T) {
	r := newRig(t).oneGateway()
	for at := 10.0; at <= 40; at += 10 {
		r.scrape("cluster=a", "", at, true)
		r.scrape("cluster=b", "", at+1, false)
		require.Equal(t, []float64{0, 1}, r.ups())
	}
}

func TestATargetThatWasNeverUpLeavesAloneATwinWhoseBeatItDriftsTo(t *testing.T) {
	for _, dead := range []string{"cluster=b", ""} {
		for _, info := range []string{"", "process_pid=1"} {
			r := newRig(t).oneGateway()
			r.scrape("cluster=a", info, 10, true)
			for at := 20.0; at <= 60; at += 10 {
				r.scrape("cluster=a", info, at, true)
				r.scrape(dead, "", at+at/6.25, false) // It drifts up to the other's beat.
				require.Equal(t, []float64{0, 1}, r.ups())
			}
		}
	}
}

// Only a target's first failure has stale markers, in one of its requests, and none has if its samples have their own times.
func TestAFailedScrapeNeedsNoMarkersToReachItsTarget(t *testing.T) {
	for _, info := range []string{"deployment_environment=prod telemetry_sdk_name=go", "build=1"} {
		for name, r := range map[string]*rig{"round robin": newRig(t), "one gateway": newRig(t).oneGateway()} {
			var want []float64
			for at := 10.0; at <= 140; at += 10 {
				want = append(want, at)
				if at <= 40 || at > 100 {
					r.scrape("cluster=a", info, at, true)
				} else {
					r.send(reading{with(scraped + "cluster=a"), "", "up", isGauge, nil, 0, at, 0})
				}
			}
			require.Equal(t, [][]float64{want}, r.times(`"up"`), name)
		}
	}
}

// deadTwinInInfosPlace returns up at some time, for a healthy target whose collector's first attribute looks like its
// target_info, and a dead one that lacks it. That begins at 30, on the same beat, and is heard first.
func deadTwinInInfosPlace(t *testing.T, until float64) []float64 {
	r := newRig(t).oneGateway()
	for at := 10.0; at <= until; at += 10 {
		if at >= 30 {
			r.send(reading{with(scraped), "", "up", isGauge, nil, 0, at, 0})
		}
		r.scrape("", "cluster=a", at+0.001, true)
	}
	return r.ups()
}

func TestAGoodScrapeBesideAFailedOneShowsATwin(t *testing.T) {
	for until := 40.0; until <= 70; until += 10 {
		require.Equal(t, []float64{0, 1}, deadTwinInInfosPlace(t, until))
	}
}

// deadTwinWithNoHostName returns up for a healthy target of cluster a, and a dead one with some attributes.
func deadTwinWithNoHostName(t *testing.T, dead string) []float64 {
	r := newRig(t).oneGateway()
	for at := 10.0; at <= 30; at += 10 {
		r.send(reading{with(received + "cluster=a"), "", "up", isGauge, nil, 0, at, 1})
		r.send(reading{with(received + dead), "", "up", isGauge, nil, 0, at + 1, 0})
	}
	return r.ups()
}

// A gateway may have forgotten the target that fails, or never have heard of it.
func TestAFailureThatNoKnownTargetHasMovesNoSeries(t *testing.T) {
	for hosts, r := range map[int]*rig{targetsAtAnAddress + 1: newRig(t).oneGateway(), 2 * targetsAtAnAddress: newRig(t).oneGateway()} {
		for round := range 8 {
			for host := range hosts {
				attributes, up := fmt.Sprint("telemetry_sdk_language=go node=", host), 1.0
				if round == 4 && host == 0 {
					attributes, up = "node=0", 0
				}
				r.send(reading{with(received + attributes), "", "up", isGauge, nil, 0, float64(100*(round+1) + host), up})
			}
		}
		require.Equal(t, slices.Repeat([]float64{1}, hosts), r.ups())
	}
}

func TestATargetWhoseCollectorIsChangedWhileItIsDownKeepsItsSeries(t *testing.T) {
	r := newRig(t).oneGateway()
	for i, attributes := range []string{"process_pid=1 cluster=a", "cluster=a", "cluster=b", "cluster=b", "process_pid=2 cluster=b", "cluster=b", "process_pid=3 cluster=b"} {
		r.send(reading{with(received + attributes), "", "up", isGauge, nil, 0, float64(10 + i), float64(strings.Count(attributes, "pid"))})
	}
	require.Len(t, r.times(), 1)
}

func TestAFailureWithNoMarkersIsNotTakenForATargetWhoseBeatIsUnknown(t *testing.T) {
	r := newRig(t).oneGateway()
	for at := 10.0; at <= 40; at += 10 {
		r.scrape("", "cluster=a", at, true)
		r.send(reading{with(scraped), "", "up", isGauge, nil, 0, at + 1, 0})
		require.Equal(t, []float64{0, 1}, r.ups())
	}
}

// Both have gaps, after which the healthy one is the nearer to being due.
func TestADeadTwinKeepsItsFailuresWhileTheOtherIsNotHeard(t *testing.T) {
	r := newRig(t).oneGateway()
	for _, at := range [][2]float64{{10, 11}, {20, 21}, {30, 31}, {40, 60}} {
		r.scrape("cluster=a", "", at[0], true)
		r.send(reading{with(scraped), "", "up", isGauge, nil, 0, at[1], 0})
		require.Equal(t, []float64{0, 1}, r.ups())
	}
}

func TestTwinsThatDifferOnlyInWhatSDKsSupplyKeepTheirFailuresApart(t *testing.T) {
	for failing := range 2 {
		r := newRig(t).oneGateway()
		for at := 10.0; at <= 40; at += 10 {
			for i, info := range []string{"process_pid=1", "process_pid=2"} {
				r.scrape("", info, at+float64(i), at < 40 || i != failing)
			}
		}
		require.Equal(t, []float64{0, 1}, r.ups())
		for series, samples := range r.stored() {
			last := samples[len(samples)-1]
			require.Equal(t, samples[len(samples)-2].at+10, last.at, series)
			require.Equal(t, last.at == 40+float64(failing), last.value <= 0, series)
		}
	}
}
