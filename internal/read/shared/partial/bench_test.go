package partial

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

// rates returns a table of noisy rates, with four series to a group.
func rates(groups int, g leaf.Grid) *Table {
	r := rand.New(rand.NewPCG(1, 1))
	t := New(leaf.New(leaf.Leaf{Series: "rate(_[1m])", Reach: 60_000, Op: leaf.Sum, Grouping: []string{"le", "service"}}), g)
	s := &Steps{Grid: g, V: make([]float64, g.N)}
	for i := range 4 * groups {
		for j := range s.V {
			s.V[j] = 10 + r.Float64()
		}
		lset := labels.FromStrings("le", strconv.Itoa(i/4%10), "service", "service-"+strconv.Itoa(i/40))
		t.Add(t.Group(lset), lset, s)
	}
	return t
}

func BenchmarkFoldPacked(b *testing.B) {
	g := leaf.Grid{Step: 15_000, N: 64}
	pane := rates(1, g)
	open := pane.Bytes()
	pane.Pack()
	for _, n := range []int{2, 64} {
		b.Run("steps="+strconv.Itoa(n), func(b *testing.B) {
			dst := New(pane.leaf, g.Slice(g.N-n, g.N))
			group := dst.Group(pane.Labels(0))
			for b.Loop() {
				dst.Fold(group, pane, 0)
			}
			b.ReportMetric(float64(open), "B/open")
			b.ReportMetric(float64(pane.Bytes()), "B/packed")
		})
	}
}

// BenchmarkGather is a gateway's work for 8 nodes' answers of 100 groups each, and a node's to encode one.
func BenchmarkGather(b *testing.B) {
	for _, n := range []int{2, 240} {
		part := rates(100, leaf.Grid{Step: 15_000, N: n})
		encoded := part.Append(nil)
		b.Run("append/steps="+strconv.Itoa(n), func(b *testing.B) {
			for b.Loop() {
				encoded = part.Append(encoded[:0])
			}
			b.ReportMetric(float64(len(encoded)), "B/answer")
		})
		b.Run("merge/steps="+strconv.Itoa(n), func(b *testing.B) {
			for b.Loop() {
				total := New(part.leaf, part.grid)
				for range 8 {
					if err := total.MergeEncoded(encoded); err != nil {
						b.Fatal(err)
					}
				}
				if _, err := total.Finish(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
