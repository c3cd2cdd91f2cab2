package plan

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/leaf"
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
