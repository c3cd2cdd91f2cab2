package kernel

import (
	"cmp"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/store"
)

// capacity accounts for what a Runner holds of one series: native histograms, each of which may take megabytes, and long runs of floats.
type capacity struct {
	charge  func(more int64) error // or nil
	charged int64

	loaded, steps, besides int64 // bytes of the last load, of the results, and of the caller
	samples                int   // of the last load, that are in loaded
	halves, thins          bool  // how the load may be given up for smaller ones
	err                    error // stops the load or the evaluation at hand
}

// errDivide says that a load has more samples than are worth holding at once.
var errDivide = errors.New("the load must be divided")

// Charge makes r ask for the memory of native histograms and of many samples as it needs it, and fail with the error of a refusal. r never
// gives any back, and reuses it from series to series. charge must not block.
func (r *Runner) Charge(charge func(more int64) error) { r.capacity = capacity{charge: charge} }

// ChargeBesides makes r charge also for bytes that the caller holds, from the next series on.
func (r *Runner) ChargeBesides(bytes int64) { r.capacity.besides = bytes }

// add counts bytes toward one of m's sums, and reports whether there is room.
func (m *capacity) add(to *int64, bytes int) bool {
	const grain = 32 << 10
	*to += int64(bytes)
	if m.err != nil || m.charge == nil {
		return m.err == nil
	}
	if short := m.loaded + m.steps + m.besides - m.charged; short > 0 {
		m.err = m.charge(short + grain)
		if m.err == nil {
			m.charged += short + grain
		}
	}
	return m.err == nil
}

// admit is a Samples.Admit.
func (m *capacity) admit(bytes int) bool {
	if m.err == nil && (m.halves || m.thins) && m.loaded-int64(m.samples)*floatBytes > store.SliceBytes {
		m.err = errDivide
	}
	return m.add(&m.loaded, bytes)
}

const (
	// floatBytes allow for the growth of a load's slices, and for a function's scratch.
	floatBytes = 32
	// mostFloatsAtOnce are loaded for a grid that can be divided.
	mostFloatsAtOnce = 1 << 18
)

// admitLen is a Samples.AdmitLen.
func (m *capacity) admitLen(samples int) bool {
	if m.err == nil && m.halves && samples > mostFloatsAtOnce {
		m.err = errDivide
	}
	more := max(samples-m.samples, 0)
	m.samples += more
	return m.add(&m.loaded, more*floatBytes)
}

// addStep counts a histogram in the results twice, since a stage or the caller's table will copy it.
func (m *capacity) addStep(h *histogram.FloatHistogram) bool {
	return h == nil || m.add(&m.steps, 2*h.Size())
}

// beginSeries gives up all that the last series had.
func (r *Runner) beginSeries(g leaf.Grid) {
	r.steps.Resize(g)
	r.spare.Reclaim()
	r.capacity.loaded = 0
	r.capacity.steps = 0
	r.capacity.err = nil
}

// read replaces r.samples with those in [mint, maxt]. It may fail with errDivide if the caller can halve its grid, or thin histograms.
func (r *Runner) read(sh *store.Shard, s store.Series, mint, maxt int64, halves, thins bool) error {
	m := &r.capacity
	m.loaded, m.samples = 0, 0
	m.halves, m.thins = halves, thins
	return m.takeErr(sh.Load(s, r.retained(mint), maxt, &r.samples))
}

// takeErr returns the error that ends a piece of work, which is own unless that is nil.
func (m *capacity) takeErr(own error) error {
	err := cmp.Or(own, m.err)
	m.err = nil
	return err
}

// thins reports whether the window function has no use for most of the histograms of a counter.
func (w *window) thins() bool { return w.counter != nil || (w.needs == needsTimes && w.tail == 0) }

// loadThinned is load for a window that thins. Where a counter has only risen, it keeps the histograms at the ends of g's
// windows, and lets the one before stand in for each of the others. That changes neither the ends nor the resets.
func (r *Runner) loadThinned(sh *store.Shard, s store.Series, g leaf.Grid) error {
	const sampleBytes = 48 // in r.samples and in r.stock
	m, all, reach := &r.capacity, &r.samples, r.program.reach
	all.Reset()
	m.loaded, m.samples = 0, 0
	rose := func(h *histogram.FloatHistogram) bool {
		return h != nil && h.CounterResetHint == histogram.NotCounterReset
	}
	// endsIn reports whether a window begins or ends after one sample, and before another.
	endsIn := func(from, to int64) bool { return g.Within(from, to-1).N+g.Within(from+reach, to-1+reach).N > 0 }
	load := store.Loader(func(mint, maxt int64, dst *store.Samples) error {
		return m.takeErr(sh.Load(s, r.retained(mint), maxt, dst))
	})
	return load.InSlices(g.Start-reach+1, g.End(), &store.Samples{AdmitLen: m.admitLen}, func(some *store.Samples) error {
		n := len(some.T)
		r.SamplesRead = r.SamplesRead + int64(n)
		all.T, all.V, all.H = append(all.T, some.T...), append(all.V, some.V...), slices.Grow(all.H, n)
		m.add(&m.loaded, n*sampleBytes)
		for i := range n {
			switch h := some.Histogram(i); {
			case h == nil:
				all.H = append(all.H, nil)
			case i > 0 && i+1 < n && rose(h) && rose(some.H[i+1]) && !endsIn(some.T[i-1], some.T[i+1]):
				all.H = append(all.H, all.H[len(all.H)-1])
			default:
				all.H = append(all.H, h.Copy())
				m.add(&m.loaded, h.Size())
			}
		}
		r.frame.spend(n)
		return m.takeErr(r.frame.err)
	})
}
