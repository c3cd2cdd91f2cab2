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
