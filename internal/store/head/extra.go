package head

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/store/block"
)

// maxShift bounds the samples that one insertion moves, so that a long history sent backwards takes linear time.
const maxShift = 4096

// Extra holds the samples of one series that a Buffer cannot. The zero value is empty.
type Extra struct {
	// Histograms takes the native histograms that arrive in order.
	Histograms block.Histograms
	late       []block.Samples // ordered runs, which may overlap
	loose      block.Loose     // their histograms

	// The series has no sample, here or elsewhere, in (last, until]. last is the time of the last Insert.
	last, until int64
}

// HasLate reports whether Insert has been called.
func (e *Extra) HasLate() bool { return len(e.late) > 0 }

// Follows reports whether t is later than the sample that was inserted last.
func (e *Extra) Follows(t int64) bool { return len(e.late) > 0 && t > e.last }

// Vacant reports whether the series is known to have no sample at t.
func (e *Extra) Vacant(t int64) bool { return e.Follows(t) && t <= e.until }

// SetVacant says that the series has no sample from after the one inserted last up to a time, and can get none there
// except by Insert.
func (e *Extra) SetVacant(until int64) { e.until = until }

// Insert adds a sample at any time that the series does not have yet. h is nil for a float. It returns the bytes
// that a histogram takes.
func (e *Extra) Insert(t int64, v float64, h *histogram.FloatHistogram) (size int) {
	if h != nil {
		v, h, size = e.loose.Add(t, h)
	}
	if !e.Vacant(t) {
		e.until = t
	}
	e.last = t
	if n := len(e.late); n > 0 {
		run := &e.late[n-1]
		i := len(run.T)
		if t < run.T[i-1] {
			i, _ = slices.BinarySearch(run.T, t)
		}
		if len(run.T)-i <= maxShift {
			run.Insert(i, t, v, h)
			return size
		}
	}
	e.joinRuns()
	e.late = append(e.late, block.Samples{})
	e.late[len(e.late)-1].Insert(0, t, v, h)
	return size
}

// Load merges the samples in [mint, maxt] into dst. A nil Extra has none.
func (e *Extra) Load(mint, maxt int64, dst *block.Samples) error {
	if e == nil {
		return nil
	}
	for i := range e.late {
		if err := e.loose.Merge(&e.late[i], mint, maxt, dst); err != nil {
			return err
		}
	}
	return e.Histograms.Load(mint, maxt, dst)
}
