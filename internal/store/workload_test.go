package store_test

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"

	"harborline.example/tidemark/internal/batch"
)

const step = 4000

// workload makes log entries with everything in them: late, resent and conflicting samples, bulk history, odd values,
// histograms, series that pause and come back, and stale refs.
type workload struct {
	*rand.Rand
	now     int64
	sources []*source
	defined []*source // by the last entry
	// tame leaves out what Prometheus' TSDB treats otherwise: conflicts, sweeps and stale histograms.
	tame bool
	// leavesSlivers says that deletions often leave a remote life with no sample, which selections give and listings leave out.
	leavesSlivers bool
}

type source struct {
	id     int
	lset   labels.Labels
	ref    batch.Ref
	paused bool
}

func newWorkload(seed uint64) *workload {
	w := &workload{Rand: rand.New(rand.NewPCG(seed, 1)), now: 1_700_000_000_000}
	for id := range 90 {
		b := labels.NewBuilder(labels.FromStrings("__name__", fmt.Sprint("m", min(id%9, 3)), "pod", fmt.Sprint("p", id), "zone", fmt.Sprint("z", id%4)))
		if id%5 == 0 {
			b.Set("extra", fmt.Sprint("e", id%3))
		}
		w.sources = append(w.sources, &source{id: id, lset: b.Labels()})
	}
	return w
}

func (w *workload) entry() []byte {
	w.defined = nil
	if !w.tame && w.IntN(12) == 0 {
		for _, s := range w.sources {
			if w.IntN(5) == 0 {
				s.paused = !s.paused
			}
		}
		return batch.Sweep(w.now - int64(900+w.IntN(300))*step)
	}
	var b batch.Builder
	ticks := 1
	if w.IntN(20) == 0 {
		ticks = w.IntN(300)
	}
	for _, s := range w.sources {
		if s.paused || w.IntN(3) == 0 {
			continue
		}
		ref := s.ref
		if ref == 0 || w.IntN(4) == 0 {
			ref, w.defined = b.Define(s.lset), append(w.defined, s)
		}
		for i := range ticks {
			if i == 0 || s.id%3 == 0 {
				w.sample(&b, s, ref, w.now+int64(i)*step)
			}
		}
		for w.IntN(8) == 0 {
			w.sample(&b, s, ref, w.now-int64(w.IntN(1<<w.IntN(12)))*step)
		}
	}
	w.now += int64(ticks) * step
	return b.Append(nil)
}

func (w *workload) learn(res batch.Result) {
	for i, s := range w.defined {
		s.ref = res.Refs[i]
	}
}

// sample writes the same value for the same source and tick, unless it decides on a conflict.
func (w *workload) sample(b *batch.Builder, s *source, ref batch.Ref, t int64) {
	n := t / step % 100_000
	r := rand.New(rand.NewPCG(uint64(s.id), uint64(n)))
	t += int64(r.IntN(7) * (s.id % 2))
	if !w.tame && w.IntN(30) == 0 {
		n++
	}
	switch kind := s.id % 10; {
	case kind == 9 || (kind == 8 && n/20%2 == 0):
		w.histogram(b, ref, t, n, r, s.id)
	case r.IntN(400) == 0:
		odd := []float64{math.Float64frombits(value.StaleNaN), math.Inf(1), math.NaN(), math.Copysign(0, -1), 1e30, 5e-324}
		b.Float(ref, t, odd[r.IntN(len(odd))])
	default:
		b.Float(ref, t, []float64{
			1, float64(n % 500 * 37), float64(r.IntN(10000)-5000) / 100, r.NormFloat64(), float64(n) * 0.01,
			float64(n%97) * 4096, float64(n/40) / 8, float64(float32(r.Float64())), float64(1<<55 + n<<8),
		}[kind])
	}
}

func (w *workload) histogram(b *batch.Builder, ref batch.Ref, t, n int64, r *rand.Rand, id int) {
	h := tsdbutil.GenerateTestHistogram(n % 13)
	if id%4 == 1 {
		h = tsdbutil.GenerateTestCustomBucketsHistogram(n % 13)
	} else if r.IntN(4) == 0 {
		h.PositiveSpans = append(h.PositiveSpans, histogram.Span{Offset: int32(1 + r.IntN(3)), Length: 1})
		h.PositiveBuckets = append(h.PositiveBuckets, -(n%13 + 1))
	}
	// A sender's hint is about the sample that it sent before, which need not be the one before it in time.
	h.CounterResetHint = histogram.NotCounterReset
	if id%3 == 1 {
		h.CounterResetHint = histogram.GaugeType
	}
	switch {
	case !w.tame && r.IntN(50) == 0:
		b.Histogram(ref, t, &histogram.Histogram{Sum: math.Float64frombits(value.StaleNaN)}, nil)
	case id%20 == 9 && n/7%2 == 0:
		b.Histogram(ref, t, nil, h.ToFloat(nil).Mul(0.25))
	default:
		b.Histogram(ref, t, h, nil)
	}
}

func (w *workload) matchers() (ms []*labels.Matcher) {
	choices := [][]string{
		{"__name__", "m3", "m3", "m0", "m[12]", "m.*"},
		{"zone", "z1", "z0|z3|z0", "z[12]", "", "nowhere"},
		{"pod", "p12", "p1.*", "p4|p33|p70", ".+"},
		{"extra", "", "e1", "e.*", "|e2"},
	}
	for range w.IntN(4) {
		c := choices[w.IntN(len(choices))]
		ms = append(ms, labels.MustNewMatcher(labels.MatchType(w.IntN(4)), c[0], c[1+w.IntN(len(c)-1)]))
	}
	if w.IntN(2) == 0 {
		ms = append(ms, labels.MustNewMatcher(labels.MatchEqual, "__name__", "m3"))
	}
	return ms
}

func (w *workload) timeRange() (mint, maxt int64) {
	if w.IntN(4) == 0 {
		return math.MinInt64, math.MaxInt64
	}
	mint = w.now - int64(w.IntN(1<<w.IntN(12)))*step
	return mint, mint + int64(w.IntN(1<<w.IntN(12)))*step
}
