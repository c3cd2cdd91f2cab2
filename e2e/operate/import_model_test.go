package operate

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

// The model of an import draws series at random, loads their blocks with the program, and checks that
//   - one Prometheus loses nothing, in any order of blocks, with a replica's label or without;
//   - two replicas give each scrape once, no false reset, and no hole that one of them could fill;
//   - importing again changes nothing.

var importSeeds = flag.Uint64("import-seeds", 1, "how many worlds the model of an import plays")

const (
	modelSeries, modelBlocks = 200, 3
	modelBlock               = 20 * minute
)

// reading is a sample at a time since the start of its world.
type reading struct {
	at                     int64
	level                  float64
	histogram, stale, late bool
}

// target is a counter, and what each replica has scraped of it.
type target struct {
	interval int64
	scrapes  [2][]reading
}

// near returns a time anywhere, or close to the edge of a block.
func near(r *rand.Rand, interval int64) int64 {
	if r.IntN(2) == 0 {
		return r.Int64N(modelBlocks * modelBlock)
	}
	return (1+r.Int64N(modelBlocks-1))*modelBlock + r.Int64N(6*interval) - 3*interval
}

func drawTarget(r *rand.Rand) target {
	g := target{interval: []int64{5 * second, 15 * second, minute}[r.IntN(3)]}
	begin, end := int64(0), modelBlocks*modelBlock
	if r.IntN(2) == 0 {
		begin = min(near(r, g.interval), end-6*g.interval)
	}
	if r.IntN(2) == 0 {
		end = min(end, max(near(r, g.interval), begin+6*g.interval))
	}
	var histogramsFrom, histogramsTo int64
	if r.IntN(3) == 0 {
		histogramsFrom = near(r, g.interval)
		histogramsTo = histogramsFrom + r.Int64N(2*modelBlock)
	}
	phase := r.Int64N(g.interval)
	for i := range g.scrapes {
		var holes [][2]int64
		for range r.IntN(3) {
			from := near(r, g.interval)
			holes = append(holes, [2]int64{from, from + g.interval*[]int64{1, 4, 30}[r.IntN(3)]})
		}
		phase += []int64{5 + r.Int64N(200), 5 + r.Int64N(g.interval-10)}[r.IntN(2)]
		marks, up := r.IntN(2) == 0, false
		for at := begin + phase%g.interval; at < min(end+g.interval, modelBlocks*modelBlock-2); at += g.interval {
			// The target is read up to a fifth of an interval after the timestamp.
			s := reading{at: at + r.Int64N(3), level: float64(at + r.Int64N(g.interval/5)), histogram: histogramsFrom <= at && at < histogramsTo}
			s.stale = at >= end || slices.ContainsFunc(holes, func(h [2]int64) bool { return h[0] <= at && at < h[1] })
			if !s.stale || (up && marks) {
				g.scrapes[i] = append(g.scrapes[i], s)
			}
			up = !s.stale
		}
	}
	return g
}

// world is a cluster and the time at which its series start.
type world struct {
	rig.Client
	*rand.Rand
	start int64
}

func eachWorld(t *testing.T, play func(t *testing.T, w world)) {
	rig.Parallel(t)
	for seed := range *importSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4")
			play(t, world{c.Client, rand.New(rand.NewPCG(seed, 0)), rig.Now(minute) - (modelBlocks+1)*modelBlock})
		})
	}
}

// series returns a replica's chosen scrapes, as one series for each run of a type.
func (w world) series(name, more string, targets []target, replica int, chosen func(reading) bool) (all []promql.Series) {
	for i, g := range targets {
		from := len(all)
		for _, s := range g.scrapes[replica] {
			if !chosen(s) {
				continue
			}
			if len(all) == from || s.histogram != (all[len(all)-1].Histograms != nil) {
				all = append(all, promql.Series{Metric: rig.Labels(fmt.Sprintf(`%s{i="%d"%s}`, name, i, more))})
			}
			run, h := &all[len(all)-1], &histogram.FloatHistogram{Count: s.level, ZeroCount: s.level, ZeroThreshold: 1}
			if s.stale {
				s.level = math.Float64frombits(value.StaleNaN)
				h = &histogram.FloatHistogram{Sum: s.level}
			}
			if s.histogram {
				run.Histograms = append(run.Histograms, promql.HPoint{T: w.start + s.at, H: h})
			} else {
				run.Floats = append(run.Floats, promql.FPoint{T: w.start + s.at, F: s.level})
			}
		}
	}
	return all
}

// blocks writes a replica's scrapes before a time to a folder, with a block for the late ones, and returns the blocks.
func (w world) blocks(t *testing.T, dir, name string, targets []target, replica int, until int64) (paths []string) {
	for i := range int64(modelBlocks) {
		if all := w.series(name, "", targets, replica, func(s reading) bool { return s.at/modelBlock == i && s.at < until && !s.late }); len(all) > 0 {
			paths = append(paths, writeBlock(t, dir, all, nil))
		}
	}
	if all := w.series(name, "", targets, replica, func(s reading) bool { return s.late }); len(all) > 0 {
		paths = append(paths, thanosBlock(t, dir, `{"labels":{"__out_of_order__":"true"}}`, all...))
	}
	return paths
}

// stored returns each target's times, less those of stale markers.
func (w world) stored(t *testing.T, name string) [][]int64 {
	a := w.Ask(rig.Query{Expr: name + "[2h]", End: w.start + modelBlocks*modelBlock})
	require.Equal(t, 200, a.Code, a.Body)
	times := make([][]int64, modelSeries)
	for _, s := range a.Matrix {
		i, err := strconv.Atoi(s.Metric.Get("i"))
		require.NoError(t, err)
		for _, p := range s.Floats {
			times[i] = append(times[i], p.T-w.start)
		}
	}
	for i := range times {
		times[i] = slices.Compact(slices.Sorted(slices.Values(times[i])))
	}
	return times
}

// drawAlone returns a target of one Prometheus, whose samples may be uneven or late, and have late markers of the other type among them.
func drawAlone(r *rand.Rand) target {
	g := drawTarget(r)
	var list []reading
	uneven, late, marked := r.IntN(4) == 0, r.IntN(3) == 0, r.IntN(6) == 0
	for _, s := range g.scrapes[0] {
		if uneven {
			s.at = min(s.at+r.Int64N(g.interval-5), modelBlocks*modelBlock-1)
		}
		s.late = late && r.IntN(8) == 0
		list = append(list, s)
		if marked && !uneven && r.IntN(4) == 0 {
			list = append(list, reading{at: s.at + g.interval/3, histogram: !s.histogram, stale: true, late: true})
		}
	}
	g.scrapes = [2][]reading{list}
	return g
}

func TestImportModelOnePrometheusLosesNothing(t *testing.T) {
	eachWorld(t, func(t *testing.T, w world) {
		for _, name := range []string{"folder", "blocks", "named_folder", "named_blocks"} {
			targets, dir := make([]target, modelSeries), t.TempDir()
			for i := range targets {
				targets[i] = drawAlone(w.Rand)
			}
			args, named := []string{"import", "--json"}, strings.HasPrefix(name, "named")
			if named {
				args = append(args, "--label", "__replica__=a")
			}
			paths := w.blocks(t, dir, name, targets, 0, math.MaxInt64)
			w.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
			if strings.HasSuffix(name, "folder") {
				paths = []string{dir, dir}
			}
			for _, path := range paths {
				out := w.Run(append(args, path)...)
				require.Zero(t, out.Code, out.Err)
			}
			for i, got := range w.stored(t, name) {
				list := targets[i].scrapes[0]
				if k := slices.IndexFunc(list, func(s reading) bool { return !s.stale && !slices.Contains(got, s.at) }); k >= 0 {
					t.Errorf("%s %d, every %d, lost %d among %v", name, i, targets[i].interval, list[k].at, list[max(k-3, 0):min(k+4, len(list))])
				}
			}
		}
	})
}

func TestImportModelTwoReplicasGiveEachScrapeOnce(t *testing.T) {
	suite.Large(t)
	eachWorld(t, func(t *testing.T, w world) {
		for _, name := range []string{"folders", "blocks", "written", "unnamed"} {
			targets, until := make([]target, modelSeries), int64(math.MaxInt64)
			for i := range targets {
				targets[i] = drawTarget(w.Rand)
			}
			if name == "written" { // Remote write begins at an edge, and the snapshots follow.
				until = 2*modelBlock + 2*minute
				r := w.TryWrite(w.series(name, `,__replica__="b"`, targets, 1, func(s reading) bool { return s.at >= 2*modelBlock })...)
				require.Equal(t, 2, r.Code/100, r.Body)
			}
			var commands [][]string
			for replica, label := range []string{"__replica__=a", "__replica__=b"} {
				dir := t.TempDir()
				paths := w.blocks(t, dir, name, targets, replica, until)
				if name != "blocks" {
					paths = []string{dir}
				}
				w.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
				for _, path := range paths {
					args := []string{"import", path}
					if name != "unnamed" {
						args = append(args, "--label", label)
					}
					commands = append(commands, args)
				}
			}
			for _, args := range commands {
				load(w.Client, 0, args...)
			}
			got := w.stored(t, name)
			for _, args := range commands {
				load(w.Client, 0, args...)
			}
			for i, again := range w.stored(t, name) {
				if err := targets[i].check(got[i], until); err != nil {
					t.Errorf("%s %d, every %d: %v", name, i, targets[i].interval, err)
				} else if !slices.Equal(got[i], again) {
					t.Errorf("%s %d: importing again added %v", name, i, slices.DeleteFunc(again, func(at int64) bool { return slices.Contains(got[i], at) }))
				}
			}
		}
	})
}

// check says what is wrong with the stored times of a target whose replicas were both imported until some time.
func (g target) check(got []int64, until int64) error {
	scrapes := map[int64]reading{}
	for _, s := range slices.Concat(g.scrapes[:]...) {
		if !s.stale {
			scrapes[s.at] = s
		}
	}
	around := func(at int64) string {
		far := func(s reading) bool { return max(s.at-at, at-s.at) > 3*g.interval }
		return fmt.Sprintf("a has %v, b has %v, and stored are %v", slices.DeleteFunc(slices.Clone(g.scrapes[0]), far), slices.DeleteFunc(slices.Clone(g.scrapes[1]), far),
			slices.DeleteFunc(slices.Clone(got), func(at int64) bool { return far(reading{at: at}) }))
	}
	for i := 1; i < len(got); i++ {
		gap := got[i] - got[i-1]
		if gap < g.interval/2-3 || scrapes[got[i]].level < scrapes[got[i-1]].level {
			return fmt.Errorf("the scrape at %d is stored twice: %s", got[i], around(got[i]))
		}
	}
	for _, at := range slices.Sorted(maps.Keys(scrapes)) {
		if i, _ := slices.BinarySearch(got, at-g.interval-3); at < until && !g.isAwaited(at) && (i == len(got) || got[i] > at+g.interval+3) {
			return fmt.Errorf("the scrape at %d is missing: %s", at, around(at))
		}
	}
	return nil
}

// isAwaited reports whether a scrape follows a's last, and b ended too before a's next was overdue. No sample then tells a's
// end from a delay in its queue.
func (g target) isAwaited(at int64) bool {
	a, b := g.scrapes[0], g.scrapes[1]
	if len(a) == 0 || len(b) == 0 {
		return false
	}
	last := a[len(a)-1]
	return !last.stale && at > last.at && b[len(b)-1].at-last.at <= g.interval+5*second+3
}
