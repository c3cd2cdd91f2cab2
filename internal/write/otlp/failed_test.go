package otlp

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/index"
)

// newReadingRig returns a rig whose gateways can read what its shards have.
func newReadingRig(t *testing.T) *rig {
	r := newRig(t)
	for _, gateway := range r.gateways {
		gateway.History = r.history
	}
	return r
}

func (r *rig) history(_ context.Context, selector []*labels.Matcher, mint, maxt int64) (found promql.Matrix, _ error) {
	r.read(func(lset labels.Labels, s *store.Samples) {
		series := promql.Series{Metric: lset}
		for i, t := range s.T {
			if mint < t && t <= maxt && !value.IsStaleNaN(s.V[i]) {
				series.Floats = append(series.Floats, promql.FPoint{T: t, F: s.V[i]})
			}
		}
		if len(series.Floats) > 0 && index.Matches(lset, selector) {
			found = append(found, series)
		}
	})
	return found, nil
}

// sidecar is a collector whose target alone says where it runs.
type sidecar struct {
	own, target string
	offset      float64
	wasUp       bool
}

func (s *sidecar) scrape(i int, up bool) []reading {
	at := float64(1000+10*i) + s.offset
	wasUp := s.wasUp
	s.wasUp = up
	if up {
		resource := with(received + s.target + " " + s.own)
		return []reading{{resource, receiver, "up", isGauge, nil, 0, at, 1}, {resource, receiver, "m", isGauge, nil, 0, at, s.offset}}
	}
	resource := with(received + s.own)
	points := []reading{{resource, receiver, "up", isGauge, nil, 0, at, 0}}
	if wasUp {
		points = append(points, reading{resource, receiver, "m", isGauge, nil, 0, at, ended})
	}
	return points
}

func TestAFailedScrapeKeepsTheNameThatItsTargetGave(t *testing.T) {
	for _, s := range []sidecar{{target: "host.name=web1"}, {target: "k8s.pod.name=p build=1", own: "k8s.cluster.name=eu"}} {
		r := newReadingRig(t)
		for i := range 200 {
			up := i == 0 || (3 <= i && i < 6) || i >= 190
			points := s.scrape(i, up)
			r.send(points...)
			r.send(points...) // a retry, through the other gateway
			if up {
				require.Equal(t, []float64{1}, r.latest("up"), i)
				require.Len(t, r.latest("m"), 1, i)
			} else {
				require.Equal(t, []float64{0}, r.latest("up"), i)
				require.Empty(t, r.latest("m"), i)
			}
		}
		require.Len(t, r.stored(), 2)
		require.False(t, r.warns(anySeries))
	}
}

func TestEachSidecarKeepsItsOwnFailures(t *testing.T) {
	r := newReadingRig(t)
	healthy := sidecar{target: "host.name=a", offset: 1}
	neverUp := sidecar{target: "host.name=b", offset: 0.99}
	failing := sidecar{target: "host.name=c", offset: 1.01}
	for i := range 8 {
		r.send(failing.scrape(i, i < 4)...)
		r.send(neverUp.scrape(i, false)...)
		r.send(healthy.scrape(i, true)...)
		if i >= 4 {
			require.Equal(t, []float64{0, 0, 1}, r.latest("up"), i)
			require.Equal(t, []float64{healthy.offset}, r.latest("m"), i)
		}
	}
}

func TestFailuresAndSuccessesMayComeInOneRequest(t *testing.T) {
	r := newReadingRig(t)
	s := sidecar{target: "host.name=a"}
	var backlog []reading
	for i := range 6 {
		backlog = append(backlog, s.scrape(i, i < 3)...)
	}
	r.send(backlog...)
	require.Equal(t, []float64{0}, r.latest("up"))
	require.Len(t, r.stored(), 2)
}

func TestATargetThatStartsAfterItsCollectorHasOneUp(t *testing.T) {
	for _, failures := range []int{1, 3} {
		r := newReadingRig(t)
		s := sidecar{target: "host.name=a"}
		for i := range failures + 1 {
			r.send(s.scrape(i, i == failures)...)
		}
		require.Equal(t, []float64{1}, r.latest("up"))
	}
}

func TestATargetKeepsItsUpThroughAReboot(t *testing.T) {
	for _, missed := range []int{1, 12, 85} {
		r := newReadingRig(t)
		before, after := sidecar{target: "host.name=a"}, sidecar{target: "host.name=a"}
		for i := range 4 {
			r.send(before.scrape(i, true)...)
		}
		for i, up := range []float64{0, 0, 0, 1, 1} {
			r.send(after.scrape(4+missed+i, up == 1)...)
			require.Equal(t, []float64{up}, r.latest("up"), missed)
		}
	}
}

// upAfterRollout replaces some pods, and returns all their ups. The last new one has an old one's phase, and fails its first scrape.
func upAfterRollout(t *testing.T, pods int) []float64 {
	r := newReadingRig(t)
	for pod := range pods {
		old := sidecar{target: fmt.Sprint("k8s.pod.name=old", pod), offset: float64(pod)}
		for i := range 4 {
			r.send(old.scrape(i, true)...)
		}
	}
	next := sidecar{target: "k8s.pod.name=new"}
	r.send(next.scrape(6, false)...)
	r.send(next.scrape(7, true)...)
	return r.latest("up")
}

func TestARolloutGivesNoFailureToARetiredPod(t *testing.T) {
	require.Equal(t, []float64{1, 1, 1}, upAfterRollout(t, 2))
}

// Up to the failure, a reboot sends the same.
func TestKnownTheOnlySilentTargetTakesAFailureWithItsPhase(t *testing.T) {
	var broken error
	if ups := upAfterRollout(t, 1); slices.Contains(ups, 0) {
		broken = fmt.Errorf("up reads %v", ups)
	}
	knownbug.Open(t, "otlp-rollout-revives-dead-pods", broken)
}

func TestKnownHostsThatRebootTogetherLeaveAnUpOfZero(t *testing.T) {
	r := newReadingRig(t)
	for _, s := range []sidecar{{target: "host.name=a"}, {target: "host.name=b", offset: 1}} {
		for i := range 4 {
			r.send(s.scrape(i, true)...)
		}
	}
	after := sidecar{target: "host.name=a"}
	r.send(after.scrape(6, false)...)
	r.send(after.scrape(7, true)...)
	var broken error
	if ups := r.latest("up"); slices.Contains(ups, 0) {
		broken = fmt.Errorf("up reads %v", ups)
	}
	knownbug.Open(t, "otlp-reboot-leaves-up-0", broken)
}

// A twin that starts with the same beat, and was never up, sends the same.
func TestKnownAFailureThatComesBeforeItsMarkersMissesItsTarget(t *testing.T) {
	r := newReadingRig(t)
	s := sidecar{target: "host.name=a"}
	for i := range 4 {
		for _, point := range s.scrape(i, i < 3) {
			r.send(point)
		}
	}
	var broken error
	if ups := r.latest("up"); len(ups) != 1 {
		broken = fmt.Errorf("one target's up reads %v", ups)
	}
	knownbug.Open(t, "otlp-failed-scrape-renames", broken)
}

func TestAFailedScrapeIsSentAgainWhileItsTargetCannotBeRead(t *testing.T) {
	r := newRig(t)
	r.gateways[0].History = func(context.Context, []*labels.Matcher, int64, int64) (promql.Matrix, error) {
		return nil, errors.New("a shard is down")
	}
	err := writeAll(t, r.gateways[0], Format{}, encode(t, new(sidecar).scrape(0, false)...))
	require.Equal(t, fault.KindRefused, fault.KindOf(err))
	require.Empty(t, r.stored())
}
