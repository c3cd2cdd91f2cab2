package otlp

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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
