package scan_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// target is a source whose series are scraped together, but for the mishaps of each.
type target struct {
	interval, next, until int64
	mishaps               int  // one sample in so many
	kind                  int  // of all its values, or -1 if each series has its own
	uptime                int  // its usual scrapes between restarts, unless 0
	splits                bool // its sender spreads a scrape over requests, as Prometheus does
	series                []scraped
}

// scraped is a series of a target.
type scraped struct {
	lset        labels.Labels
	from, until int64
	value       float64
	queued      []promql.FPoint // scraped, and not yet sent
}

func nextValue(r *rand.Rand, kind int, v float64) float64 {
	switch kind % 9 {
	case 0:
		return 7
	case 1:
		return v + float64(r.IntN(20)/19*r.IntN(1<<20))
	case 2:
		return math.Round(v*100+float64(r.IntN(90))) / 100
	case 3:
		return v + 0.1
	case 4:
		return r.NormFloat64()
	case 5:
		return float64(r.IntN(300)-100) * 4096
	case 6:
		return v + r.Float64()*1e9
	}
	return v + float64(r.IntN(1<<(kind%20)))
}

func (g *target) scrape(r *rand.Rand, b *batch.Builder) {
	at := g.next + int64(r.IntN(3)/2*r.IntN(40))
	restart := r.IntN(cmp.Or(g.uptime, 300)) == 0
	failed := r.IntN(400) == 0
	g.next += g.interval
	for i := range g.series {
		s := &g.series[i]
		until := min(g.until, s.until)
		if at < s.from || at > until+g.interval {
			continue
		}
		if restart {
			s.value = 0
		}
		kind := g.kind
		if kind < 0 {
			kind = i
		}
		s.value = nextValue(r, kind, s.value)
		t, v := at, s.value
		switch mishap := r.IntN(6 * g.mishaps); {
		case at > until, failed, mishap == 0:
			v = partial.Absent()
		case mishap == 1:
			continue
		case mishap == 2:
			t += 1 + r.Int64N(900)
		case mishap == 3:
			t -= r.Int64N(20 * minute)
		case mishap == 4:
			v = oracle.Pick(r, math.NaN(), math.Inf(1), math.Copysign(0, -1), -3, 1e300)
		case mishap == 5 && i%5 == 0:
			b.Histogram(b.Define(s.lset), t, nil, &histogram.FloatHistogram{Count: 2, ZeroCount: 2})
			continue
		}
		s.queued = append(s.queued, promql.FPoint{T: t, F: v})
	}
}

// send writes what is queued, scrape by scrape. A sender that splits keeps back up to two samples of each series.
func (g *target) send(r *rand.Rand, b *batch.Builder) {
	due := make([][]promql.FPoint, len(g.series))
	most := 0
	for i := range g.series {
		s := &g.series[i]
		n := len(s.queued)
		if g.splits {
			n = max(n-r.IntN(3), 0)
		}
		due[i], s.queued = s.queued[:n], s.queued[n:]
		most = max(most, n)
	}
	for k := range most {
		for i, points := range due {
			if k < len(points) {
				b.Float(b.Define(g.series[i].lset), points[k].T, points[k].F)
			}
		}
	}
}

func newTarget(r *rand.Rand, number int) *target {
	g := &target{
		interval: oracle.Pick[int64](r, 4000, 4000, 15_000, 120_000), next: epoch + r.Int64N(2)*r.Int64N(60*minute),
		until: epoch + r.Int64N(200*minute), mishaps: oracle.Pick(r, 50, 2000, 1<<40, 1<<40),
		kind: oracle.Pick(r, -1, -1, 2, 7, 8), splits: r.IntN(3) == 0,
	}
	churns := r.IntN(3) == 0
	for k := range oracle.Pick(r, 1, 3, 9, 20) {
		s := scraped{lset: labels.FromStrings("__name__", "m", "instance", strconv.Itoa(number/2), "id", fmt.Sprint(number, "/", k)), until: g.until}
		if churns && r.IntN(3) == 0 {
			s.from = epoch + r.Int64N(60*minute)
			s.until = s.from + r.Int64N(90*minute)
		}
		g.series = append(g.series, s)
	}
	return g
}

// writeTargets writes an hour and a half, and calls between after each minute.
func writeTargets(r *rand.Rand, sh *storetest.Shard, between func(now int64)) {
	var targets []*target
	for i := range 8 {
		targets = append(targets, newTarget(r, i))
	}
	for now := epoch; now < epoch+90*minute; now += minute {
		sh.Write(func(b *batch.Builder) {
			for _, g := range targets {
				for g.next < now {
					g.scrape(r, b)
				}
				g.send(r, b)
			}
		})
		between(now)
	}
}

func bitsOf(steps *partial.Steps, g leaf.Grid) []uint64 {
	bits := slices.Repeat([]uint64{math.Float64bits(partial.Absent())}, g.N)
	for i, v := range steps.V {
		if math.IsNaN(v) && !partial.IsAbsent(v) {
			v = math.NaN()
		}
		bits[g.Search(steps.Grid.At(i))] = math.Float64bits(v)
	}
	return bits
}

// compareWithEachAlone checks EvalSeries against Eval, which is checked against Prometheus. It returns how many series came in rows.
func compareWithEachAlone(t *testing.T, r *rand.Rand, sh *store.Shard, metric string, now int64) (inRows int) {
	l := leafOf(leaf.Leaf{Reach: oracle.Pick(r, 10_000, minute, 5*minute, 30*minute), Series: oracle.Pick(r,
		"rate(_[W])", "rate(_[W])", "increase(_[W])", "delta(_[W])", "irate(_[W])", "idelta(_[W])", "_", "_", "timestamp(_)", "changes(_[W])",
		"last_over_time(_[W])", "first_over_time(_[W])", "count_over_time(_[W])", "present_over_time(_[W])", "max_over_time(_[W])",
		"quantile_over_time(0.5, _[W])", "deriv(_[W])", "rate(_[W]) > 1", "mad_over_time(_[W])",
		"min_over_time(_[W])", "irate(_[W]) * 8", "5 - _", "abs(_ / 3) <= bool 2", "sin(_)",
		"sum_over_time(_[W])", "avg_over_time(_[W])", "_ / 3 - 1", "2 + _ < 9", "7 <= _", "_ == 7", "_ * 0 > 0", "0 >= _", "stddev_over_time(_[W])",
	)})
	switch r.IntN(12) {
	case 0:
		l = leafOf(leaf.Leaf{Series: "max_over_time(rate(_[1m])[5m:30s])", Reach: 6 * minute})
	case 1:
		l = leafOf(leaf.Leaf{Series: oracle.Pick(r, "count_over_time(_[W])", "min_over_time(_[W])"), Reach: 420 * minute})
	}
	g := leaf.Grid{Step: oracle.Pick(r, 15_000, minute, 7*minute, 45*minute), N: oracle.Pick(r, 1, 1, 2, 8, 100)}
	g.Start = now - int64(g.N-1)*g.Step - r.Int64N(2)*r.Int64N(now-epoch+1) + r.Int64N(5000)
	if r.IntN(2) == 0 { // A rate of this name raises no note.
		l = leaf.New(leaf.Leaf{Series: l.Series, Reach: l.Reach, Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m_total")}})
	}
	program, err := kernel.Compile(l)
	require.NoError(t, err)
	matchers := []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, "__name__", metric),
		labels.MustNewMatcher(labels.MatchNotRegexp, "id", oracle.Pick(r, "none", "none", ".*[0-4]", ".*[02468]", ".*[^3]")),
	}
	sel := sh.Selection(matchers, g.Start-l.Reach+1, g.End())
	if r.IntN(2) == 0 {
		sel.ForOneRead(nil)
	}
	series, err := sel.Next(nil, math.MaxInt)
	require.NoError(t, err)
	together, alone := program.Runner(), program.Runner()
	defer together.Release()
	defer alone.Release()
	together.Trim = r.IntN(2) == 0
	visits := make([]int, len(series))
	check := func(i int, got *partial.Steps) {
		want, err := alone.Eval(sh, series[i].With(sh.Labels(series[i])), g)
		visits[i]++
		if err != nil || !slices.Equal(bitsOf(want, g), bitsOf(got, g)) || want.Plain() != got.Plain() {
			t.Fatalf("%s of %s on %+v: got %v, want %v, %v", l, sh.Labels(series[i]), g, got, want, err)
		}
	}
	visit := kernel.Visitor{Steps: check}
	if r.IntN(4) > 0 {
		visit.Rows = func(places *[lane.Count]int32, rows *partial.Rows) {
			for i := range rows.Mask.All() {
				steps := partial.Steps{Grid: rows.Grid, V: rows.Column(i)}
				steps.AnnotateFloats(rows.Note)
				check(int(places[i]), &steps)
				inRows++
			}
		}
	}
	require.NoError(t, together.EvalSeries(sh, series, g, visit))
	require.Equal(t, slices.Repeat([]int{1}, len(series)), visits)
	return inRows
}

func TestSeriesReadTogetherGiveWhatEachDoesAlone(t *testing.T) {
	seeds(t, seedCount(12), compareTargets)
}

func TestSeriesReadTogetherWithoutVectorCode(t *testing.T) {
	had := lane.Vector
	lane.Vector = false
	t.Cleanup(func() { lane.Vector = had })
	seeds(t, seedCount(4), compareTargets)
}

func compareTargets(t *testing.T, r *rand.Rand) {
	sh, inRows := storetest.New(t), 0
	var flushing sync.WaitGroup // so that some reads meet samples that a checkpoint is writing
	defer flushing.Wait()
	writeTargets(r, sh, func(now int64) {
		flushing.Wait()
		if r.IntN(4) == 0 {
			sh.Sweep(oracle.Pick(r, 0, 0, now-70*minute))
		}
		if r.IntN(20) == 0 {
			require.NoError(t, sh.Compact())
		}
		if r.IntN(5) == 0 {
			flushing.Go(func() {
				if cp, err := sh.Checkpoint(); err != nil || cp.Publish() != nil {
					t.Error("the checkpoint failed", err)
				}
			})
		}
		for range 6 {
			inRows += compareWithEachAlone(t, r, sh.Shard, "m", now)
		}
	})
	require.Greater(t, inRows, 100)
}

func TestPairsReadTogetherGiveWhatEachDoesAlone(t *testing.T) {
	seeds(t, seedCount(6), func(t *testing.T, r *rand.Rand) {
		sh, inRows := storetest.New(t), 0
		scrapes := storetest.Scrapes{Replicas: []string{"a", "b"}, Targets: 3, Start: epoch, Interval: 15_000, Count: 200, FaultOneIn: oracle.Pick(r, 0, 60, 500)}
		for _, request := range storetest.RandomReplicas(r, scrapes) {
			sh.Send(request)
			if r.IntN(150) == 0 {
				sh.Flush()
			}
			if r.IntN(10) == 0 {
				inRows += compareWithEachAlone(t, r, sh.Shard, "wait_bucket", request.Arrives)
			}
		}
		require.Positive(t, inRows)
	})
}

// The preferred replica stops sending one series of a strip, so its lanes are shown from different replicas.
func TestSiblingsThatAreShownFromDifferentReplicas(t *testing.T) {
	const scrapes, interval = 40, 15_000
	sh, r := storetest.New(t), rand.New(rand.NewPCG(1, 1))
	for k := range int64(scrapes) {
		for offset, replica := range []string{"a", "b"} {
			var request storetest.Request
			for id := range 3 {
				if replica == "a" && id == 1 && k >= scrapes/2 {
					continue
				}
				lset := labels.FromStrings("__name__", "m", "id", strconv.Itoa(id))
				at := epoch + k*interval + int64(offset)*1000
				request.Samples = append(request.Samples, storetest.Sample{Labels: lset, Replica: replica, T: at, V: float64(at - epoch)})
			}
			sh.Send(request)
		}
	}
	inRows := 0
	for range 500 {
		inRows += compareWithEachAlone(t, r, sh.Shard, "m", epoch+scrapes*interval)
	}
	require.Positive(t, inRows)
}

// The times of a block in which no window begins or ends are not read, but a stale marker makes the one before it matter.
func TestStaleMarkersBesideBlocksThatAreLeftUnread(t *testing.T) {
	const samples, filed = 700, 600
	f := newFleet(t, 1)
	for i := range 12 {
		values := make([]float64, samples)
		for k := range values {
			values[k] = float64(k * k)
		}
		if stale := []int{0, 399, filed - 1, filed}[i%4]; stale > 0 {
			values[stale] = partial.Absent()
		}
		f.series = append(f.series, floats(values, "__name__", "m", "id", strconv.Itoa(i)))
	}
	for _, part := range [][2]int{{0, filed}, {filed, samples}} {
		f.shards[0].Flush()
		for _, s := range f.series {
			s.Floats = s.Floats[part[0]:part[1]]
			oracle.Write(f.shards[0], s)
		}
	}
	r := rand.New(rand.NewPCG(1, 1))
	for _, end := range []int64{399, filed - 1, filed, samples} {
		for _, series := range []string{"increase(_[W])", "count_over_time(_[W])", "last_over_time(_[W])"} {
			f.check(t, r, leafOf(leaf.Leaf{Series: series, Reach: 110 * minute}), leaf.Instant(epoch+end*15_000), oracle.Tolerance{})
		}
	}
}

// Stages have vector code of their own.
func TestArithmeticOnRowsEqualsPrometheus(t *testing.T) {
	f := newFleet(t, 1)
	values := []float64{7, -7, 0, math.Copysign(0, -1), math.Nextafter(7, 8), math.Nextafter(7, 6), math.Inf(1), math.Inf(-1), math.NaN(), partial.Absent(), 1e308}
	for i := range values {
		f.add(0, floats(slices.Concat(values[i:], values[:i]), "__name__", "m", "id", strconv.Itoa(i)))
	}
	r := rand.New(rand.NewPCG(1, 1))
	for _, op := range strings.Fields("+ - * / == != < <= > >=") {
		for _, c := range []string{"7", "0", "Inf"} {
			for _, series := range []string{"_ " + op + " " + c, c + " " + op + " _"} {
				l := leaf.New(leaf.Leaf{Matchers: leafOf(leaf.Leaf{}).Matchers, Series: series, Reach: 5 * minute, DropName: strings.Contains("+-*/", op)})
				f.check(t, r, l, leaf.Grid{Start: epoch, Step: 15_000, N: len(values)}, oracle.Tolerance{})
			}
		}
	}
}

// The last value in a tile's header may be from after the range, and then says nothing of a reset within it.
func TestAResetBesideALateSampleInAnotherFile(t *testing.T) {
	at := func(second int64, v float64) promql.FPoint { return promql.FPoint{T: epoch + second*1000, F: v} }
	points := []promql.FPoint{at(10, 90), at(20, 100), at(30, 1), at(40, 0)}
	f := newFleet(t, 1)
	for _, id := range []string{"a", "b"} {
		f.series = append(f.series, promql.Series{Metric: labels.FromStrings("__name__", "m", "id", id), Floats: points})
	}
	for _, file := range [][]int{{0, 1, 3}, {2}} {
		for _, i := range file {
			for _, s := range f.series {
				f.shards[0].Append(s.Metric, points[i].T, points[i].F)
			}
		}
		f.shards[0].Flush()
	}
	f.check(t, rand.New(rand.NewPCG(1, 1)), leafOf(leaf.Leaf{Series: "rate(_[W])", Reach: minute}), leaf.Instant(epoch+35_000), oracle.Tolerance{})
}

// Beyond some length, kernels that would hold every row give way to those for single series.
func TestLongRunsOfRowsEqualPrometheus(t *testing.T) {
	const samples = 34_000
	f, r := newFleet(t, 1), rand.New(rand.NewPCG(1, 1))
	for i := range 4 {
		values := make([]float64, samples)
		for k := range values {
			values[k] = float64(r.IntN(1000))
		}
		f.add(0, floats(values, "__name__", "m", "id", strconv.Itoa(i)))
	}
	f.shards[0].Flush()
	for _, series := range []string{"rate(_[W])", "max_over_time(_[W])"} {
		f.check(t, r, leafOf(leaf.Leaf{Series: series, Reach: 10 * minute}), leaf.Between(epoch, epoch+samples*15_000, 20*minute), oracle.Tolerance{})
	}
}
