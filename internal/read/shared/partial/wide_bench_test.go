package partial

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

// widePanes returns a summary's open pane on each of 48 shards. Each has the buckets of 100 jobs, or of 100 pods of its own.
func widePanes(shared bool, g leaf.Grid) (panes []*Table) {
	r := rand.New(rand.NewPCG(1, 1))
	l := leaf.New(leaf.Leaf{Series: "rate(_[1m])", Reach: 60_000, Op: leaf.Sum, Grouping: []string{"le", "pod"}})
	for shard := range 48 {
		t, s := New(l, g), &Steps{Grid: g, V: make([]float64, g.N)}
		for _, owner := range r.Perm(100) {
			if !shared {
				owner += 100 * shard
			}
			for i := range 24 {
				for j := range s.V {
					s.V[j] = float64(i+1) * (10 + r.Float64())
				}
				lset := labels.FromStrings("le", fmt.Sprint(0.005*float64(int(1)<<(i%12))), "pod", fmt.Sprintf("manifest-api-%08x", owner*2654435761%(1<<32)))
				t.Add(t.Group(lset), lset, s)
			}
		}
		panes = append(panes, t)
	}
	return panes
}

// BenchmarkWide times a refresh and a first load of 57,600 pieces, on the nodes and on the gateway.
func BenchmarkWide(b *testing.B) {
	for name, shared := range map[string]bool{"by-job": true, "by-pod": false} {
		for _, steps := range []int{3, 240} {
			g := leaf.Grid{Step: 15_000, N: max(steps, 64)}
			panes, want := widePanes(shared, g), g.Slice(g.N-steps, g.N)
			reply := func(pane *Table) []byte {
				t := New(pane.leaf, want).ForReply()
				t.Merge(pane)
				return EncodeMerged([]*Table{t})
			}
			var replies [][]byte
			pieces, bytes := 0, 0
			for _, pane := range panes {
				replies = append(replies, reply(pane))
				pieces, bytes = pieces+pane.Len(), bytes+len(replies[len(replies)-1])
			}
			run := func(side string, f func()) {
				b.Run(fmt.Sprintf("%s/steps=%d/%s", name, steps, side), func(b *testing.B) {
					b.ReportAllocs()
					for b.Loop() {
						f()
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*pieces), "ns/piece")
					b.ReportMetric(float64(bytes)/float64(pieces), "B/piece")
				})
			}
			run("nodes", func() {
				for _, pane := range panes {
					reply(pane)
				}
			})
			run("gateway", func() {
				r := NewReplies(panes[0].leaf, want)
				for _, table := range replies {
					if _, err := r.Add(table); err != nil {
						b.Fatal(err)
					}
				}
				if _, err := r.Finish(true, free); err != nil {
					b.Fatal(err)
				}
			})
		}
	}
}
