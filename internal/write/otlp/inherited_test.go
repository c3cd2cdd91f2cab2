package otlp

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/tenant/promote"
)

// requireOneTarget checks what a query finds after a sidecar's scrape.
func (r *rig) requireOneTarget(up bool, scrape int) {
	if up {
		require.Equal(r.t, []float64{1}, r.latest("up"), scrape)
		require.Len(r.t, r.latest("m"), 1, scrape)
	} else {
		require.Equal(r.t, []float64{0}, r.latest("up"), scrape)
		require.Empty(r.t, r.latest("m"), scrape)
	}
}

// namings are the ways in which a failed scrape can lack a part of its target's name.
func namings(t *testing.T, test func(t *testing.T, r *rig, s sidecar)) {
	for _, s := range []sidecar{{}, {own: "service.instance.id=10.0.0.7:80 zone=eu"}, {target: "host.name=web1 "}, {target: "k8s.pod.name=p k8s.namespace.name=n ", own: "zone=eu"}} {
		for _, rule := range []promote.Rule{{Names: []string{"service.version", "zone"}}, {All: true, Names: []string{"url.scheme"}}, {}} {
			for _, dropped := range []string{"other", "target_info"} {
				t.Run(fmt.Sprint(s, rule, dropped), func(t *testing.T) {
					r := newRig(t)
					r.drop(dropped)
					r.promote(promote.Change{From: 1, Rule: rule})
					s := s
					s.target += "service.version=1"
					test(t, r, s)
				})
			}
		}
	}
}

func TestATargetHasOneUpWhateverIsPromotedOrDropped(t *testing.T) {
	namings(t, func(t *testing.T, r *rig, s sidecar) {
		for i, state := range "00111000110111" {
			points := s.scrape(i, state == '1')
			r.send(points...)
			r.send(points...) // a retry, through the other gateway
			r.requireOneTarget(state == '1', i)
		}
		require.False(t, r.warns(anySeries))
	})
}

func TestATargetHasOneUpThroughADeployAndARollback(t *testing.T) {
	namings(t, func(t *testing.T, r *rig, s sidecar) {
		target := s.target
		for i, version := range "111-222--111-1" {
			s.target = target + string(version)
			r.send(s.scrape(i, version != '-')...)
			r.requireOneTarget(version != '-', i)
		}
	})
}

func TestABacklogsFailureInheritsFromItsSuccesses(t *testing.T) {
	namings(t, func(t *testing.T, r *rig, s sidecar) {
		var backlog []reading
		for i := range 6 {
			backlog = append(backlog, s.scrape(i, i < 3)...)
		}
		r.send(backlog...)
		r.requireOneTarget(false, 5)
	})
}

func TestBothPartsOfAFailureInherit(t *testing.T) {
	for first := range 2 {
		namings(t, func(t *testing.T, r *rig, s sidecar) {
			for i := range 3 {
				r.send(s.scrape(i, true)...)
			}
			parts := s.scrape(3, false)
			r.send(parts[first])
			r.send(parts[1-first])
			r.requireOneTarget(false, 3)
			r.send(s.scrape(4, true)...)
			r.requireOneTarget(true, 4)
		})
	}
}

func TestATargetHasOneUpWhileItsPromotedAttributesChange(t *testing.T) {
	r := newReadingRig(t)
	r.promote(from(1035, "build"), from(1095, "team"), from(1155))
	s := sidecar{target: "build=1 team=a"}
	for i, state := range "111000111000111000111" {
		r.send(s.scrape(i, state == '1')...)
		r.requireOneTarget(state == '1', i)
	}
}

func TestTwinsKeepTheirOwnFailuresWhateverTellsThemApart(t *testing.T) {
	for _, pair := range [][2]sidecar{
		{{own: "zone=eu", target: "build=1"}, {own: "zone=us", target: "build=1", offset: 3}},
		{{target: "build=1"}, {target: "build=2", offset: 3}},
		{{target: "host.name=a"}, {target: "host.name=b", offset: 3}},
		{{own: "host.name=a"}, {own: "host.name=b", offset: 0.2}},
	} {
		r := newRig(t)
		r.drop("target_info")
		r.promote(from(1, "build", "zone"))
		for i := range 12 {
			isUp := i < 4 || i > 8
			r.send(pair[0].scrape(i, true)...)
			r.send(pair[1].scrape(i, isUp)...)
			if isUp {
				require.Equal(t, []float64{1, 1}, r.latest("up"), "%v, scrape %d", pair, i)
			} else {
				require.Equal(t, []float64{0, 1}, r.latest("up"), "%v, scrape %d", pair, i)
				require.Equal(t, []float64{0}, r.latest("m"), "%v, scrape %d", pair, i)
			}
		}
	}
}

// sendLabelled sends a scrape whose points have one of the target's own labels, which a collector makes an attribute of each point.
func (r *rig) sendLabelled(name, value string, scrape ...reading) {
	body, err := io.ReadAll(encode(r.t, scrape...))
	require.NoError(r.t, err)
	all, err := new(pmetric.ProtoUnmarshaler).UnmarshalMetrics(body)
	require.NoError(r.t, err)
	for _, resource := range all.ResourceMetrics().All() {
		resource.ScopeMetrics().At(0).Metrics().At(0).Gauge().DataPoints().At(0).Attributes().PutStr(name, value)
	}
	body, err = new(pmetric.ProtoMarshaler).MarshalMetrics(all)
	require.NoError(r.t, err)
	require.NoError(r.t, writeAll(r.t, r.gateways[0], Format{}, bytes.NewReader(body)))
}

func TestAFailureInheritsNoLabelThatItsResourceNeverHad(t *testing.T) {
	const address = "service.instance.id=10.0.0.7:80"
	for _, rule := range []promote.Rule{{All: true}, {Names: []string{"module", "build"}}} {
		start := func() *rig {
			r := newReadingRig(t)
			r.promote(promote.Change{From: 1, Rule: rule})
			return r
		}

		r := start()
		healthy, dead := sidecar{own: address, target: "build=1"}, sidecar{own: address, offset: 3}
		for i := range 8 {
			r.sendLabelled("module", "extra", healthy.scrape(i, true)...)
			r.send(dead.scrape(i, false)...)
			require.ElementsMatch(t, []float64{0, 1}, r.latest("up"), "a dead target beside a healthy one at its address")
		}

		r = start()
		target := sidecar{own: address, target: "build=1"}
		for i := range 6 {
			points := target.scrape(i, i < 4)
			r.sendLabelled("module", "relabelled away", points[0])
			r.send(points[1:]...)
		}
		r.requireOneTarget(false, 5)
	}
}

func TestKnownALabelThatIsRemovedLongAfterItsTargetFailedStaysInItsUp(t *testing.T) {
	r := newReadingRig(t)
	r.promote(promote.Change{From: 1, Rule: promote.Rule{All: true}})
	target := sidecar{own: "service.instance.id=10.0.0.7:80"}
	for i := range 5 {
		r.sendLabelled("team", "old", target.scrape(i, false)...)
	}
	r.send(target.scrape(5, false)...)
	var broken error
	if names := r.stored(); len(names) == 1 {
		broken = fmt.Errorf("the last up went on in %v", names)
	}
	knownbug.Open(t, "failure-inherits-target-labels", broken)
}
