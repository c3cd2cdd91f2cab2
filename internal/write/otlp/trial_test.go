package otlp

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
)

var runTrials = flag.Bool("trials", false, "count the wrong worlds of each rule that was tried")

// countWorlds runs each world on real shards.
func countWorlds(t *testing.T, play func(*rig, *rand.Rand)) {
	for seed := range uint64(*worlds) {
		bubble.Test(t, func(t *testing.T) { play(newRig(t), rand.New(rand.NewPCG(seed, 28))) })
	}
}

// Two to four processes have equal resources. They are forked within 50 ms, or started within a minute.
func TestTrialOfProcessLabels(t *testing.T) {
	if !*runTrials {
		t.Skip("give -trials")
	}
	defer func() { batch.Trial.LabelUnit = 0 }()
	for _, unit := range []time.Duration{0, 10 * time.Millisecond, time.Second, time.Minute} {
		batch.Trial.LabelUnit = unit
		for _, spread := range []float64{0.05, 60} {
			var unmatched, merged int
			countWorlds(t, func(r *rig, rng *rand.Rand) {
				starts := make([]float64, 2+rng.IntN(3))
				for p := range starts {
					starts[p] = 1000 + rng.Float64()*spread
				}
				later := rng.Float64() / 500 // The second instrument is made up to 2 ms later.
				for at := 1100.0; at < 1300; at += 60 {
					for p, start := range starts {
						r.send(
							reading{with("service.name=api"), "a", "errors", isSum, nil, start, at + float64(p), at},
							reading{with("service.name=api"), "a", "requests", isSum, nil, start + later, at + float64(p), at},
						)
					}
				}
				labelSets := map[string]int{}
				for series := range r.stored() {
					labelSets[apartLabels.FindString(series)]++
				}
				if len(r.times("errors_total")) < len(starts) || len(r.times("requests_total")) < len(starts) {
					merged++
				} else if len(labelSets) != len(starts) {
					unmatched++
				}
			})
			t.Logf("unit %v, starts within %g s: metrics do not match %d, processes share a series %d", unit, spread, unmatched, merged)
		}
	}
}

// No point has a start time. Each string has the versions of one export.
func TestTrialOfVersionsInStep(t *testing.T) {
	if !*runTrials {
		t.Skip("give -trials")
	}
	defer func() { batch.Trial.SharesFirst = false }()
	some := func(rng *rand.Rand, versions string, least int) []string {
		return slices.Repeat([]string{versions}, least+rng.IntN(4))
	}
	for _, batch.Trial.SharesFirst = range []bool{false, true} {
		for _, c := range []struct {
			name    string
			exports func(*rand.Rand) []string
			want    int
		}{
			{"an upgrade that overlaps", func(r *rand.Rand) []string { return slices.Concat(some(r, "1", 2), some(r, "12", 1), some(r, "2", 3)) }, 1},
			{"one process with both from its start", func(r *rand.Rand) []string { return slices.Concat(some(r, "12", 2), some(r, "2", 3)) }, 2},
			{"one process whose gauges both pause", func(r *rand.Rand) (exports []string) {
				for range 4 {
					exports = append(exports, some(r, []string{"1", "2", "12"}[r.IntN(3)], 1)...)
				}
				return slices.Concat(exports, some(r, "12", 2), some(r, "2", 3))
			}, 2},
		} {
			wrong := 0
			countWorlds(t, func(r *rig, rng *rand.Rand) {
				at := 100.0
				for _, versions := range c.exports(rng) {
					var export []reading
					for _, version := range strings.Split(versions, "") {
						export = append(export, reading{with(withID), "lib@" + version, "g", isGauge, nil, 0, at, 1})
					}
					r.send(export...)
					at += 10
				}
				wrong += max(cmp.Compare(len(r.latest("g")), c.want), cmp.Compare(c.want, len(r.latest("g"))))
			})
			t.Logf("shares the first export %v, %s: wrong %d", batch.Trial.SharesFirst, c.name, wrong)
		}
	}
}
