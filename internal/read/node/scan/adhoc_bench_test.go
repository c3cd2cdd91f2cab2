package scan_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/traffic"
	"harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/split"
)

type leafRead struct {
	leaf *leaf.Leaf
	grid leaf.Grid
}

// kind names a read by its aggregation, its window function and whether it has one step.
func (r leafRead) kind() string {
	function, _, isCall := strings.Cut(strings.TrimLeft(r.leaf.Series, "("), "(")
	if !isCall {
		function = "selector"
	}
	if r.grid.N == 1 {
		function += " instant"
	}
	return r.leaf.Op.String() + " " + function
}

// adHocReads returns the leaves of the benchmark's first n ad hoc queries from a time on.
func adHocReads(b *testing.B, w *world.World, now int64, n int) (reads []leafRead) {
	schedule := traffic.New(traffic.Config{World: w, Seed: 1, Start: time.UnixMilli(now), PerMinute: 100 * traffic.FullRate})
	for n > 0 {
		for _, r := range schedule.Next().Requests {
			if r.Class != traffic.AdHoc {
				continue
			}
			n--
			q := r.Query
			s, err := split.Bold.Split(parser.NewParser(parser.Options{}), q.Expr, split.Times{Start: q.Start, End: q.End, Step: q.Step, Lookback: 5 * minute})
			require.NoError(b, err)
			for _, part := range s.Parts {
				g, _ := part.Grids(leaf.Between(q.Start, q.End, q.Step))
				reads = append(reads, leafRead{part.Leaf.Exact(), g})
			}
		}
	}
	return reads
}

// BenchmarkAdHoc scans for the benchmark's ad hoc queries, over one shard that holds a hundredth of its fleet. It logs where the time goes.
func BenchmarkAdHoc(b *testing.B) {
	const span, queries = 68*minute + 20_000, 3000
	w, err := world.New(world.Config{Seed: 1, Scale: 0.01})
	require.NoError(b, err)
	matches := w.Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+")}, epoch, epoch+span)
	sh := writeWorld(b, matches, sending{span: span, every: 1}, func(lset labels.Labels) labels.Labels { return lset })
	reads := adHocReads(b, w, epoch+span-world.Interval, queries)

	took, series := map[string]time.Duration{}, map[string]int64{}
	var total time.Duration
	var samples int64
	for b.Loop() {
		for _, r := range reads {
			began := time.Now()
			table := partial.New(r.leaf, r.grid).ForReply()
			cost, err := scan.Into(b.Context(), table, sh.Shard, r.leaf, r.grid)
			require.NoError(b, err)
			elapsed := time.Since(began)
			partial.EncodeMerged([]*partial.Table{table})
			took[r.kind()] += elapsed
			series[r.kind()] += cost.Series
			total += elapsed
			samples += cost.Samples
		}
	}
	b.ReportMetric(float64(total.Microseconds())/float64(queries*b.N), "scan-µs/query")
	b.ReportMetric(float64(total)/float64(samples), "ns/sample")
	kinds := slices.SortedFunc(maps.Keys(took), func(x, y string) int { return cmp.Compare(took[y], took[x]) })
	for _, kind := range kinds[:min(len(kinds), 20)] {
		fmt.Printf("%5.1f%% %7d ns/series  %s\n", 100*float64(took[kind])/float64(total), int64(took[kind])/max(series[kind], 1), kind)
	}
}
