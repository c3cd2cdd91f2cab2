package kernel

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

const hour = 3_600_000

func longQuantile(q float64, hours int64, op leaf.Op) *leaf.Leaf {
	return leaf.New(leaf.Leaf{Series: fmt.Sprintf("quantile_over_time(%v, _[%dh])", q, hours), Reach: hours * hour, Op: op, Param: 0.5})
}

// every returns a sample each interval in [from, to).
func every(from, to, interval int64, value func() float64) (ts []int64, vs []float64) {
	for ; from < to; from += interval {
		ts, vs = append(ts, from), append(vs, value())
	}
	return ts, vs
}

func finish(tb testing.TB, l *leaf.Leaf, p *Panes, sh *storetest.Shard, s store.Series, g leaf.Grid) (partial.Result, int64, error) {
	program, err := Compile(l)
	if err != nil {
		tb.Fatal(err)
	}
	r := program.Runner()
	defer r.Release()
	steps, err := r.EvalWith(p, sh.Shard, s, g)
	if err != nil {
		tb.Fatal(err)
	}
	table := partial.New(l, g)
	table.Add(table.Group(labels.EmptyLabels()), labels.EmptyLabels(), steps)
	table.Pack()
	res, err := table.Finish()
	return res, r.SamplesRead, err
}

func TestPanesStayExactThroughLateSamplesRetirementAndRetention(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 2))
			level := 1.0 // each burst of writes is at another, so a forgotten one shows
			value := func() float64 {
				if r.IntN(500) == 0 {
					return oracle.Pick(r, math.NaN(), math.Inf(1), 0, -1, partial.Absent())
				}
				return level * math.Pow(r.Float64(), -2)
			}
			now, lset := int64(7*hour), labels.FromStrings("__name__", "m")
			ts, vs := every(0, now, 4000, value)
			sh, s := oneSeries(t, ts, vs)
			l := longQuantile(oracle.Pick(r, 0.1, 0.5, 0.9, 0.99), 6, leaf.None)
			p, cheaper := NewPanes(l), 0
			for round := range int64(30) {
				level = math.Exp(r.NormFloat64() * 3)
				switch roll := r.IntN(20); {
				case round == 25: // from which on windows must be read whole
					sh.AppendHistogram(lset, now-hour+100, &histogram.Histogram{}, nil)
				case roll < 8:
					from := (now-r.Int64N(6*hour))/4000*4000 + round + 1
					ts, vs = every(from, min(now, from+hour/2), 4000, value)
					sh.AppendAll(lset, ts, vs)
				case roll < 10:
					sh.RetireAll()
				case roll < 11:
					sh.Sweep(now - 5*hour)
				default:
					ts, vs = every(now, now+hour/3, 4000, value)
					sh.AppendAll(lset, ts, vs)
					now += hour / 3
				}
				g := leaf.Grid{Start: now - r.Int64N(hour), Step: 400_000, N: 1 + r.IntN(6)}
				for range r.IntN(3) { // The first sets a band, and the second fills the panes.
					_, _, _ = finish(t, l, p, sh, s, leaf.Instant(g.Start-r.Int64N(60_000)))
				}
				got, read, err := finish(t, l, p, sh, s, g)
				want, whole, wantErr := finish(t, l, nil, sh, s, g)
				if err := errors.Join(err, wantErr, oracle.Diff(
					oracle.Answer{Matrix: got.Matrix, Notes: oracle.Texts(got.Notes, "")},
					oracle.Answer{Matrix: want.Matrix, Notes: oracle.Texts(want.Notes, "")}, oracle.Tolerance{},
				)); err != nil {
					t.Fatalf("round %d: %v", round, err)
				}
				if read < whole {
					cheaper++
				}
			}
			if cheaper == 0 || p.Bytes() == 0 {
				t.Errorf("%d answers were spared samples by %d bytes of panes", cheaper, p.Bytes())
			}
		})
	}
}

func TestPanesFollowARewriteThatNamesNoSeries(t *testing.T) {
	r, level := rand.New(rand.NewPCG(1, 2)), 1.0
	value := func() float64 { return level * r.Float64() }
	ts, vs := every(0, 7*hour, 4000, value)
	sh, s := oneSeries(t, ts, vs)
	l, g := longQuantile(0.5, 6, leaf.None), leaf.Instant(7*hour)
	p := NewPanes(l)
	for range 2 { // The first sets a band, and the second fills the panes.
		_, _, _ = finish(t, l, p, sh, s, g)
	}
	level = 1000
	ts, vs = every(3*hour+1, 3*hour+100_000, 4000, value)
	sh.AppendAll(labels.FromStrings("__name__", "m"), ts, vs)
	for i := range 1000 {
		sh.AppendAll(labels.FromStrings("__name__", "m", "other", fmt.Sprint(i)), []int64{2, 1}, []float64{1, 1})
	}
	got, _, err := finish(t, l, p, sh, s, g)
	want, _, wantErr := finish(t, l, nil, sh, s, g)
	if err := errors.Join(err, wantErr, oracle.Diff(oracle.Answer{Matrix: got.Matrix}, oracle.Answer{Matrix: want.Matrix}, oracle.Tolerance{})); err != nil {
		t.Fatal(err)
	}
}

func TestPanesReadOnlyTheEndsOfAWindow(t *testing.T) {
	ts, vs := every(0, 25*hour, 4000, rand.New(rand.NewPCG(1, 1)).ExpFloat64)
	sh, s := oneSeries(t, ts, vs)
	l := longQuantile(0.9, 24, leaf.Max)
	p := NewPanes(l)
	for round, most := range []int{len(ts), len(ts), 2 * len(ts) / panesPerWindow, 2 * len(ts) / panesPerWindow} {
		g := leaf.Instant(25*hour - 123_456 + 15_000*int64(round))
		got, read, err := finish(t, l, p, sh, s, g)
		want, _, _ := finish(t, l, nil, sh, s, g)
		if err != nil || got.Matrix[0].Floats[0] != want.Matrix[0].Floats[0] || read > int64(most) {
			t.Fatalf("round %d: read %d samples for %+v, %v, want %+v", round, read, got, err, want)
		}
	}
}

func TestPanesOfEqualValuesGiveThatValueAndKeepNone(t *testing.T) {
	ts, vs := every(0, 10*hour, 4000, func() float64 { return 99.95 })
	sh, s := oneSeries(t, ts, vs)
	l := leaf.New(leaf.Leaf{Series: "quantile_over_time(0.5, _[9h]) * 2", Reach: 9 * hour})
	p := NewPanes(l)
	res, read, err := finish(t, l, p, sh, s, leaf.Grid{Start: 9 * hour, Step: 60_000, N: 20})
	if err != nil || read > 4*int64(len(ts)) || p.Bytes() > 4<<10 {
		t.Fatalf("read %d samples into %d bytes: %v", read, p.Bytes(), err)
	}
	for _, got := range res.Matrix[0].Floats {
		if got.F != 2*99.95 {
			t.Errorf("got %v", got)
		}
	}
}

func BenchmarkQuantileOverADay(b *testing.B) {
	r, level := rand.New(rand.NewPCG(1, 1)), 0.0
	b.Run("steady", func(b *testing.B) { benchmarkADay(b, func() float64 { return math.Exp(r.NormFloat64()) }) })
	b.Run("rising", func(b *testing.B) { benchmarkADay(b, func() float64 { level += r.Float64(); return level }) })
}

func benchmarkADay(b *testing.B, value func() float64) {
	ts, vs := every(0, 25*hour, 4000, value)
	sh, s := oneSeries(b, ts, vs)
	sh.Flush()
	l := longQuantile(0.9, 24, leaf.None)
	for name, p := range map[string]*Panes{"whole": nil, "panes": NewPanes(l)} {
		b.Run(name, func(b *testing.B) {
			for at := int64(0); b.Loop(); at = (at + 15_000) % hour {
				if _, _, err := finish(b, l, p, sh, s, leaf.Instant(24*hour+at)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(p.Bytes()), "B/series")
		})
	}
}
