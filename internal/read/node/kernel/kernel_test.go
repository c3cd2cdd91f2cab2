package kernel

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// Package scan compares every kernel with Prometheus' engine.

func TestCompileRefusesWhatIsNotPerSeries(t *testing.T) {
	for _, text := range []string{
		"", "rate(", "1", "time()", "vector(1)", "other", `_{a="b"}`, "_ offset 1m", "_ @ 5", "_[1m]", "sum(_)", "_ + _", "_ and _",
		"absent(_)", "scalar(_)", "histogram_quantile(scalar(_), _)", "max_over_time(max_over_time(_[9s:1s])[9s:1s])", `label_replace(_, "a", "", "b", "")`, "rate(_[1m:5s])",
		"clamp_max(_, time())", "rate(_[2m])",
	} {
		if _, err := Compile(leaf.New(leaf.Leaf{Series: text, Reach: 60_000})); err == nil || fault.KindOf(err) != fault.KindOf(fault.Invalid("")) {
			t.Errorf("%q: got %v, want it called invalid", text, err)
		}
	}
}

func FuzzCompile(f *testing.F) {
	for _, text := range []string{"_", "(irate(_[1m]) * 8) > bool -1", "round(quantile_over_time(0.9, _[1m]), 2)", "timestamp(_)"} {
		f.Add(text)
	}
	sh, s := oneSeries(f, []int64{1000, 2000, 3000}, []float64{1, 3, 2})
	f.Fuzz(func(t *testing.T, text string) {
		p, err := Compile(leaf.New(leaf.Leaf{Series: text, Reach: 60_000}))
		if err != nil {
			return
		}
		r := p.Runner()
		defer r.Release()
		if steps, err := r.Eval(sh.Shard, s, leaf.Grid{Step: 1000, N: 4}); err == nil && len(steps.V) != 4 {
			t.Fatalf("got %d steps", len(steps.V))
		}
	})
}

func oneSeries(tb testing.TB, ts []int64, vs []float64) (*storetest.Shard, store.Series) {
	sh := storetest.New(tb)
	sh.AppendAll(labels.FromStrings("__name__", "m"), ts, vs)
	series, err := sh.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}, ts[0], ts[0])
	if err != nil || len(series) != 1 {
		tb.Fatalf("selected %v, %v", series, err)
	}
	return sh, series[0]
}

func TestEveryWayOfReadingGivesTheValues(t *testing.T) {
	sh, s := oneSeries(t, []int64{hour, 2 * hour, 9 * hour}, []float64{1, 2, 3})
	for _, c := range []struct {
		series string
		reach  int64
		grid   leaf.Grid
		stats  bool
		want   []float64
	}{
		{"_", hour, leaf.Instant(2*hour + 100_000), false, []float64{2}},
		{"_", 60_000, leaf.Grid{Start: hour, Step: hour, N: 2}, false, []float64{1, 2}},
		{"sum_over_time(_[5h])", 5 * hour, leaf.Instant(3 * hour), true, []float64{3}},
		{"_", hour, leaf.Grid{}, false, nil},
	} {
		p, err := Compile(leaf.New(leaf.Leaf{Series: c.series, Reach: c.reach}))
		if err != nil || (c.grid.N > 0 && p.prefersStats(c.grid) != c.stats) {
			t.Fatalf("%+v: %v, or the wrong way of reading", c, err)
		}
		r := p.Runner()
		steps, err := r.Eval(sh.Shard, s, c.grid)
		if err != nil || !slices.Equal(steps.V, c.want) {
			t.Errorf("%+v: got %v, %v", c, steps, err)
		}
		r.Release()
	}
}

func TestSlidingReducesEachSampleAtMostTwice(t *testing.T) {
	const samples, steps = 5000, 1000
	r := rand.New(rand.NewPCG(1, 1))
	lo, hi, out := make([]int32, steps), make([]int32, steps), make([]float64, steps)
	for i := range steps {
		lo[i] = r.Int32N(samples)
		hi[i] = min(samples, lo[i]+r.Int32N(2000))
	}
	slices.Sort(lo)
	slices.Sort(hi)
	var reduced int32
	for i := range out {
		out[i] = partial.Absent()
	}
	slide(lo, hi, new([][2]int32), slider[[2]int32]{
		reduce: func(s *[2]int32, lo, hi int32) {
			reduced += hi - lo
			*s = [2]int32{lo, hi}
		},
		extend: func(s, next *[2]int32) {
			if s[1] != next[0] {
				t.Fatalf("merged %v with %v", s, next)
			}
			s[1] = next[1]
		},
		emit: func(i int, s *[2]int32) {
			if *s != [2]int32{lo[i], hi[i]} {
				t.Fatalf("step %d saw %v, want [%d, %d)", i, s, lo[i], hi[i])
			}
			out[i] = 1
		},
	})
	for i, v := range out {
		if partial.IsAbsent(v) != (lo[i] == hi[i]) {
			t.Fatalf("step %d is %v", i, v)
		}
	}
	if reduced > 2*samples {
		t.Errorf("reduced %d samples of %d", reduced, samples)
	}
}

func TestSecondsIsADivisionByAThousand(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for i := range int64(2_000_000) {
		for _, millis := range []int64{i, r.Int64N(1 << 40)} {
			if got, want := seconds(millis), float64(millis)/1000; got != want {
				t.Fatalf("%d ms: got %v, want %v", millis, got, want)
			}
		}
	}
}
