package plan

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
)

// BenchmarkWholePlan is what a member pays to load, and to write, a plan of 40,000 summaries. One in four has a regular expression.
func BenchmarkWholePlan(b *testing.B) {
	p := Empty()
	d := p.Next(0)
	for i := range 40_000 {
		ms := numbered(ID(i)).Matchers
		if i%4 == 0 {
			ms = append(ms, labels.MustNewMatcher(labels.MatchRegexp, "code", fmt.Sprintf("[%d5]..|%d", i%3, i%50)))
		}
		d.Add(p, leaf.New(leaf.Leaf{Series: "rate(_[5m])", Op: leaf.Sum, Matchers: ms}), Window{Step: 15_000, Span: 3_600_000}, "")
	}
	p, err := p.Apply(d)
	require.NoError(b, err)
	whole := p.Encode()
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			p.Encode()
		}
	})
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			_, err := Decode(whole)
			require.NoError(b, err)
		}
	})
}

// BenchmarkLargeVersion is what a node spends on a version of 5,000 new summaries, none of which it keeps.
func BenchmarkLargeVersion(b *testing.B) {
	p := Empty()
	d := p.Next(0)
	for i := range 5000 {
		ms := append(numbered(ID(i)).Matchers, labels.MustNewMatcher(labels.MatchEqual, "job", fmt.Sprint("service-", i%200)))
		if i%3 == 0 {
			ms = append(ms, labels.MustNewMatcher(labels.MatchRegexp, "route", fmt.Sprintf("/v%d/search.*|/v2/%d", i%7, i%500)))
		}
		d.Add(p, leaf.New(leaf.Leaf{Series: "rate(_[5m])", Op: leaf.Sum, Matchers: ms}), Window{Step: 15_000, Span: 3_600_000}, "3 requests, 3 of them misses")
	}
	raw := d.Encode()
	b.ReportAllocs()
	for b.Loop() {
		d, err := DecodeDelta(raw)
		require.NoError(b, err)
		next, err := p.Apply(d)
		require.NoError(b, err)
		(&Subset{Metric: func(string) bool { return false }}).Of(next)
	}
}

// BenchmarkChurn is what a member spends on one version of a plan of 150,000 summaries, in which 125 dashboards of 20 come,
// as many drain, and as many go. A node keeps a fortieth of the metrics, and a gateway searches them all.
func BenchmarkChurn(b *testing.B) {
	const size, dashboards, panels = 150_000, 125, 20
	add := func(p *Plan, d *Delta, n int) {
		for range n {
			id := p.NextID + ID(len(d.Changes))
			ms := []*labels.Matcher{
				labels.MustNewMatcher(labels.MatchEqual, "__name__", fmt.Sprint("requests_of_kind_", id%2000)),
				labels.MustNewMatcher(labels.MatchEqual, "job", fmt.Sprint("service-", id/panels)),
			}
			d.Add(p, leaf.New(leaf.Leaf{Series: "rate(_[5m])", Op: leaf.Sum, Matchers: ms, Grouping: []string{"route"}}), Window{Step: 15_000, Span: 3_600_000}, "")
		}
	}
	for _, role := range []string{"node", "gateway"} {
		b.Run(role, func(b *testing.B) {
			first := Empty().Next(0)
			add(Empty(), &first, size)
			p, err := Empty().Apply(first)
			require.NoError(b, err)
			sub := &Subset{Metric: func(m string) bool { return len(m) > 17 && m[len(m)-1] == '7' && m[len(m)-2]%4 == 0 }, Selector: func(string, []*labels.Matcher) bool { return true }}
			use := func() {
				if role == "node" {
					sub.Of(p)
				} else {
					p.Candidates(first.Changes[0].Leaf, leaf.Instant(0), 0)
				}
			}
			use()
			rng, draining := rand.New(rand.NewPCG(1, 2)), map[ID]bool{}
			b.ReportAllocs()
			for b.Loop() {
				b.StopTimer()
				d := p.Next(0)
				add(p, &d, dashboards*panels)
				for id := range draining {
					d.Changes = append(d.Changes, Change{Kind: Delete, ID: id})
				}
				slices.SortFunc(d.Changes[dashboards*panels:], func(a, b Change) int { return cmp.Compare(a.ID, b.ID) })
				gone := draining
				for draining = map[ID]bool{}; len(draining) < dashboards*panels; {
					for id := ID(rng.Uint64N(uint64(p.NextID))) / panels * panels; p.Has(id) && !gone[id] && !draining[id]; id++ {
						draining[id], d.Changes = true, append(d.Changes, Change{Kind: Drain, ID: id})
						if id%panels == panels-1 {
							break
						}
					}
				}
				raw := d.Encode()
				b.StartTimer()
				d, err = DecodeDelta(raw)
				require.NoError(b, err)
				p, err = p.Apply(d)
				require.NoError(b, err)
				use()
			}
		})
	}
}
