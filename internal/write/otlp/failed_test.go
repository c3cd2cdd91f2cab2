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
		gateway.Times = r.sampleTimes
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

func (r *rig) sampleTimes(_ context.Context, selector []*labels.Matcher, mint, maxt int64, visit func(labels.Labels, []int64)) error {
	r.read(func(lset labels.Labels, s *store.Samples) {
		times := slices.DeleteFunc(slices.Clone(s.T), func(t int64) bool { return t < mint || t > maxt })
		if len(times) > 0 && index.Matches(lset, selector) {
			visit(lset, times)
		}
	})
	return nil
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

func TestANewTargetsSecondScrapeEndsNoOthersFailure(t *testing.T) {
	for _, offset := range []float64{1, 5, 8} {
		r := newReadingRig(t)
		healthy, down := sidecar{target: "host.name=a"}, sidecar{target: "host.name=b", offset: offset}
		r.send(healthy.scrape(0, true)...)
		for i := range 5 {
			r.send(down.scrape(i, false)...)
			r.send(healthy.scrape(i+1, true)...)
			require.Equal(t, []float64{0, 1}, r.latest("up"), "offset %v, scrape %d", offset, i)
		}
	}
}

func TestATargetThatComesUpHidesNoOtherThatHasNeverBeenUp(t *testing.T) {
	for _, failures := range []int{1, 2, 8} {
		for _, offset := range []float64{0.2, 1, 2.5, 3.33, 4.9, 5.1, 8, 9.8} {
			r := newReadingRig(t)
			slow, down := sidecar{target: "host.name=a"}, sidecar{target: "host.name=b", offset: offset}
			for i := range failures + 3 {
				r.send(slow.scrape(i, i >= failures)...)
				require.Contains(t, r.latest("up"), 0.0, "%d failures, offset %v, scrape %d", failures, offset, i)
				r.send(down.scrape(i, false)...)
				require.Contains(t, r.latest("up"), 0.0)
			}
			r.send(down.scrape(failures+3, true)...)
			require.Equal(t, []float64{1, 1}, r.latest("up"))
		}
	}
}

func TestASecondSuccessEndsFailuresThatWereOffTheBeat(t *testing.T) {
	r := newReadingRig(t)
	s := sidecar{target: "host.name=a"}
	for i, late := range []float64{0, 0.2, 0, 0.1, 0} {
		s.offset = late
		r.send(s.scrape(i, i > 2)...)
	}
	require.Equal(t, []float64{1}, r.latest("up"))
}

// One target that fails once, and succeeds 5 s later, sends the same.
func TestKnownAFirstSuccessEndsAnothersOnlyFailure(t *testing.T) {
	r := newReadingRig(t)
	r.send((&sidecar{target: "host.name=b"}).scrape(0, false)...)
	r.send((&sidecar{target: "host.name=a", offset: 5}).scrape(0, true)...)
	var broken error
	if !slices.Contains(r.latest("up"), 0) {
		broken = errors.New("b is down, but no up is 0")
	}
	knownbug.Limit(t, "otlp-slow-start-hides-down-target", broken)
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
	knownbug.Limit(t, "otlp-rollout-revives-dead-pods", broken)
}

// afterReboot returns two hosts' new collectors. The old ones have made four scrapes.
func afterReboot(r *rig) []sidecar {
	hosts := []sidecar{{target: "host.name=a"}, {target: "host.name=b", offset: 1}}
	for _, s := range hosts {
		for i := range 4 {
			r.send(s.scrape(i, true)...)
		}
	}
	return hosts
}

func TestHostsThatRebootTogetherLeaveNoUpOfZero(t *testing.T) {
	for _, missed := range []int{0, 2} {
		for _, failures := range []int{1, 3} {
			r := newReadingRig(t)
			hosts := afterReboot(r)
			for i := range failures + 1 {
				r.send(hosts[0].scrape(4+missed+i, i == failures)...)
				r.send(hosts[1].scrape(4+missed+i, i == failures)...)
			}
			require.Equal(t, []float64{1, 1}, r.latest("up"), "%d scrapes missed, %d failed", missed, failures)
		}
	}
}

// Up to the failure, a rollout sends the same.
func TestKnownAHostThatIsDownAfterARebootCanHaveTwoUps(t *testing.T) {
	r := newReadingRig(t)
	r.send(afterReboot(r)[0].scrape(6, false)...)
	var broken error
	if ups := r.latest("up"); len(ups) != 2 {
		broken = fmt.Errorf("two targets' up reads %v", ups)
	}
	knownbug.Limit(t, "otlp-reboot-leaves-up-0", broken)
}

func TestAFailureAndItsMarkersMayComeApart(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {1, 0, 2}, {2, 0, 1}, {2, 1, 0}, {1, 2, 0}, {0, 2, 1}} {
		r := newReadingRig(t)
		s := sidecar{target: "host.name=a"}
		for i := range 3 {
			r.send(s.scrape(i, true)...)
		}
		parts := append(s.scrape(3, false), reading{with(received), receiver, "scrape_samples_scraped", isGauge, nil, 0, 1030, 0})
		for range 2 {
			for _, i := range order {
				r.send(parts[i])
			}
			require.Equal(t, []float64{0}, r.latest("up"), order)
			require.Equal(t, []float64{0}, r.latest("scrape_samples_scraped"), order)
			require.Equal(t, [][]float64{{1030}}, r.times("scrape_samples_scraped", `instance="a-`), order)
			require.Empty(t, r.latest("m"), order)
		}
		for i, up := range []float64{0, 1} {
			r.send(s.scrape(4+i, up == 1)...)
			require.Equal(t, []float64{up}, r.latest("up"), order)
		}
	}
}

func TestATwinsFailureTakesNoPlaceInASuccessOfTheSameMillisecond(t *testing.T) {
	r := newReadingRig(t)
	healthy, neverUp := sidecar{target: "host.name=a"}, sidecar{target: "host.name=b"}
	for i := range 6 {
		parts := healthy.scrape(i, true)
		r.send(parts[1])
		r.send(neverUp.scrape(i, false)...)
		r.send(parts[0])
		require.Equal(t, []float64{0, 1}, r.latest("up"), i)
	}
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
