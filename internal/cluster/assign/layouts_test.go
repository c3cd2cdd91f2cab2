package assign

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	bench "harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/cluster/placement"
)

var raceLayouts = flag.Bool("layouts", false, "compare the balance of layouts at full load, which takes minutes")

var layouts = []placement.Layout{placement.Default(), {Shards: 1024, Spread: 64}, {Shards: 1024, Spread: 128}}

// eachSeries gives the benchmark's series at full load, in one of four kinds. "huge" adds one source with a million
// series in 40 metrics, the largest a quarter of them. "bare" renames job and instance, and "one job" gives all the same job.
func eachSeries(data *bench.World, kind string, visit func(labels.Labels)) {
	for _, s := range data.Sources {
		source := s.Labels(0)
		if kind == "bare" {
			source = labels.NewBuilder(source).Set("app", source.Get("job")).Set("host", source.Get("instance")).Del("job", "instance").Labels()
		}
		if kind == "one job" {
			source = labels.NewBuilder(source).Set("app", source.Get("job")).Set("job", "pods").Labels()
		}
		for _, t := range s.Service.Templates {
			visit(bench.SeriesLabels(source, t))
		}
	}
	for rank := 1; rank <= 40 && kind == "huge"; rank++ {
		for i := range 234_000 / rank {
			visit(labels.FromStrings("__name__", fmt.Sprint("kube_", rank), "job", "state", "instance", "state:8080", "pod", strconv.Itoa(i)))
		}
	}
}

// tiered estimates a spread that follows size: a metric fills 1, 4, 16, 64 and 256 more shards in turn, to a quota each.
// It returns the mean number of shards for a metric, and for the metric of a series.
func (w *world) tiered(sizes map[string]int, quota int) (byMetric, bySeries float64) {
	series := 0
	for _, size := range slices.Sorted(maps.Values(sizes)) {
		order, used := w.rng.Perm(len(w.r.Loads)), 0
		for left, tier := size, 1; left > 0; tier *= 4 {
			n := min(left, tier*quota)
			if tier == 256 {
				n = left
			}
			for _, s := range order[used:][:tier] {
				w.r.Loads[s] += int64(math.Ceil(float64(n) / float64(tier)))
			}
			left, used = left-n, used+tier
		}
		byMetric, bySeries, series = byMetric+float64(used), bySeries+float64(used*size), series+size
	}
	return byMetric / float64(len(sizes)), bySeries / float64(series)
}

func TestBalanceOfLayouts(t *testing.T) {
	if !*raceLayouts {
		t.Skip("give -layouts")
	}
	for seed := range uint64(3) {
		for _, kind := range []string{"usual", "huge", "bare", "one job"} {
			t.Run(fmt.Sprint(kind, "/", seed+1), func(t *testing.T) {
				t.Parallel()
				raceBalance(t, kind, seed+1)
			})
		}
	}
}

func raceBalance(t *testing.T, kind string, seed uint64) {
	data, err := bench.New(bench.Config{Seed: seed, Scale: 1})
	if err != nil {
		t.Fatal(err)
	}
	loads, sizes := make([][1024]int64, len(layouts)), map[string]int{}
	eachSeries(data, kind, func(ls labels.Labels) {
		sizes[ls.Get("__name__")]++
		for i, l := range layouts {
			loads[i][l.ShardOf(ls)]++
		}
	})
	for _, nodes := range []int{400, 1000} {
		for i := range len(layouts) + 1 {
			w, name := newWorld(t, seed, placement.Default(), nodes, nodes/4), "tiers"
			if i < len(layouts) {
				name, w.r.Loads = fmt.Sprint(layouts[i]), loads[i][:]
			} else {
				byMetric, bySeries := w.tiered(sizes, 4000)
				t.Logf("tiers: %.1f shards for a metric, %.0f for the metric of a series", byMetric, bySeries)
			}
			w.settle()
			f := w.figures()
			t.Logf("%s, %d nodes, %s: held %.2f, led %.2f", kind, nodes, name, f.heaviest, f.leads)
		}
	}
}
