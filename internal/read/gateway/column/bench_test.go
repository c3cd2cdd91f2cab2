package column_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/column"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/split"
)

// fleetWindow returns the window of a leaf over 24,000 pods, in eight bundles. Each pod has a series for each value of a label.
func fleetWindow(b *testing.B, l *leaf.Leaf, g leaf.Grid, name string, values ...string) *partial.Window {
	r, tables, steps := rand.New(rand.NewPCG(uint64(len(l.Key())), 0)), make([]*partial.Table, 8), partial.Steps{Grid: g, V: make([]float64, g.N)}
	for i := range tables {
		tables[i] = partial.New(l, g).ForReply()
	}
	for _, pod := range r.Perm(24_000) {
		job, t := fmt.Sprint("service-", pod%300), tables[pod%2*4+r.IntN(4)]
		for k, value := range values {
			lset := labels.FromStrings("__name__", l.Metric(), name, value, "cluster", "rotterdam", "job", job, "namespace", fmt.Sprint("team-", pod%30),
				"instance", fmt.Sprintf("10.4.%d.%d:8080", pod/256, pod%256), "node", fmt.Sprint("rotterdam-node-", pod%3000), "pod", fmt.Sprintf("%s-%013x", job, pod))
			for j := range steps.V {
				steps.V[j] = float64(k+1) + r.Float64()
				if name == "version" {
					steps.V[j] = 1
				}
			}
			t.Add(t.Group(l.GroupLabels(lset)), lset, &steps)
		}
	}
	replies := partial.NewReplies(l, g).Keep(nil)
	for i, t := range tables {
		p := partial.Piece{ID: partial.PieceOf(uint32(4 * i)), Patch: partial.Patch{From: g.Start}}
		p.Fill([]*partial.Table{t})
		replies.AddPieces([]partial.Piece{p})
	}
	res, err := replies.Finish(true, func(int) error { return nil })
	require.NoError(b, err)
	return res.Window
}

// BenchmarkAboveWindows times the 22 steps of a refresh, with cold caches.
func BenchmarkAboveWindows(b *testing.B) {
	g, other := leaf.Grid{Step: 15_000, N: 22}, make([]int, 16<<20)
	for _, panel := range [][2]string{
		{"divided", `max by (job) (used / memory_limit)`},
		{"topk", `topk(10, sum by (instance) (used))`},
		{"join", `sum by (version, job) (used * on (namespace, pod) group_left (version) max by (namespace, pod, version) (info))`},
		{"quantile", `histogram_quantile(0.9, sum by (le, job) (bucket))`},
	} {
		b.Run(panel[0], func(b *testing.B) {
			q, err := split.Bold.Split(parser.NewParser(parser.Options{}), panel[1], split.Times{Step: g.Step, Lookback: lookback})
			require.NoError(b, err)
			var leaves []column.Leaf
			for _, part := range q.Parts {
				by := map[string][]string{"info": {"version", "1"}, "bucket": {"le", "1", "2", "3", "4", "5", "6", "7", "8", "9", "10", "11", "+Inf"}}[part.Leaf.Metric()]
				if by == nil {
					by = []string{"container", "app", "proxy"}
				}
				leaves = append(leaves, column.Leaf{Window: fleetWindow(b, part.Leaf, g, by[0], by[1:]...)})
			}
			b.ReportAllocs()
			for b.Loop() {
				b.StopTimer()
				for i := range other {
					other[i]++
				}
				b.StartTimer()
				_, ok := column.Eval(b.Context(), q, g, leaves)
				require.True(b, ok)
			}
		})
	}
}
