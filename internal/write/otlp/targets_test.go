package otlp

import (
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
		r.scrape("cluster=a", "", at, true)
		r.scrape("cluster=b", "", at, true)
	}
	require.Equal(t, [][]float64{{10, 20, 30}, {10, 20, 30}}, r.times(`"up"`))
}
