package head

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/store/block"
)

// maxShift bounds the samples that one insertion moves, so that a long history sent backwards takes linear time.
const maxShift = 4096

// Extra holds the samples of one series that a Buffer cannot. The zero value is empty.
//
// One late scrape gives every series an Extra, so all but a single run of floats is behind pointers.
type Extra struct {
	// The open run of late floats, in order of time.
	times  []int64
	values []float64

	histograms *block.Histograms // those that arrive in order
	closed     *lateRuns

	// The series has no sample, here or elsewhere, in (last, until]. last is the time of the last Insert.
	last, until int64
}

// HasLate reports whether Insert has been called.
func (e *Extra) HasLate() bool { return len(e.times) > 0 || e.closed != nil }

// Follows reports whether t is later than the sample that was inserted last.
func (e *Extra) Follows(t int64) bool { return e.HasLate() && t > e.last }

// Vacant reports whether the series is known to have no sample at t.
func (e *Extra) Vacant(t int64) bool { return e.Follows(t) && t <= e.until }

// SetVacant says that the series has no sample from after the one inserted last up to a time, and can get none there
// except by Insert.
func (e *Extra) SetVacant(until int64) { e.until = until }

// Append adds a histogram that is later than all the series' samples. It returns about how many bytes that takes in a file.
func (e *Extra) Append(t int64, h *histogram.FloatHistogram) (size int) {
	if e.histograms == nil {
		e.histograms = new(block.Histograms)
	}
	return e.histograms.Append(t, h)
}

// Insert adds a sample at any time that the series does not have yet. h is nil for a float. It returns the bytes
// that a histogram takes.
func (e *Extra) Insert(t int64, v float64, h *histogram.FloatHistogram) (size int) {
	e.advance(t)
	if h != nil {
		return e.ensureClosed().insert(t, h)
	}
	i := placeOf(e.times, t)
	if len(e.times)-i > maxShift {
		e.closeRun()
		i = 0
	}
	e.times = slices.Insert(e.times, i, t)
	e.values = slices.Insert(e.values, i, v)
	return 0
}

// Extend is Insert for n floats that ascend from after the sample that was inserted last, up to the time last. The series must have
// no sample between those two times. The caller fills in what Extend returns.
func (e *Extra) Extend(n int, last int64) (times []int64, values []float64) {
	if n == 0 {
		return nil, nil
	}
	if len(e.times) > 0 && e.times[len(e.times)-1] != e.last {
		e.closeRun()
	}
	e.advance(last)
	had := len(e.times)
	e.times = slices.Grow(e.times, n)[:had+n]
	e.values = slices.Grow(e.values, n)[:had+n]
	return e.times[had:], e.values[had:]
}

// advance makes t the time of the last Insert.
func (e *Extra) advance(t int64) {
	if !e.Vacant(t) {
		e.until = t
	}
	e.last = t
}

// placeOf returns the index at which t belongs in a run. That is mostly the end.
func placeOf(times []int64, t int64) int {
	i := len(times)
	if i > 0 && t < times[i-1] {
		i, _ = slices.BinarySearch(times, t)
	}
	return i
}

func (e *Extra) ensureClosed() *lateRuns {
	if e.closed == nil {
		e.closed = new(lateRuns)
	}
	return e.closed
}

func (e *Extra) closeRun() {
	e.ensureClosed().add(block.Samples{T: e.times, V: e.values})
	e.times = nil
	e.values = nil
}

// Load merges the samples in [mint, maxt] into dst. A nil Extra has none.
func (e *Extra) Load(mint, maxt int64, dst *block.Samples) error {
	if e == nil {
		return nil
	}
	if from, to := block.Within(e.times, mint, maxt); dst.MayGrow(to - from) {
		dst.MergeFloats(e.times[from:to], e.values[from:to], false)
	}
	if l := e.closed; l != nil {
		for i := range l.runs {
			if err := l.loose.Merge(&l.runs[i], mint, maxt, dst); err != nil {
				return err
			}
		}
	}
	if e.histograms == nil {
		return nil
	}
	return e.histograms.Load(mint, maxt, dst)
}

// Bytes returns the memory that e points to.
func (e *Extra) Bytes() int64 {
	bytes := 8 * int64(cap(e.times)+cap(e.values))
	if e.histograms != nil {
		bytes += e.histograms.Bytes()
	}
	if e.closed != nil {
		bytes += e.closed.bytes()
	}
	return bytes
}
