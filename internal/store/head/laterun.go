package head

import (
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/store/block"
)

// lateRuns has an Extra's late histograms, and its runs of floats that are no longer open.
type lateRuns struct {
	runs  []block.Samples // each in order; they may overlap
	loose block.Loose     // their histograms
}

// insert returns the bytes that the histogram takes.
func (l *lateRuns) insert(t int64, h *histogram.FloatHistogram) (size int) {
	v, standIn, size := l.loose.Add(t, h)
	if n := len(l.runs); n > 0 {
		run := &l.runs[n-1]
		if i := placeOf(run.T, t); len(run.T)-i <= maxShift {
			run.Insert(i, t, v, standIn)
			return size
		}
	}
	var run block.Samples
	run.Insert(0, t, v, standIn)
	l.add(run)
	return size
}

// add first joins the last runs of like length, so that they stay few and each sample moves a few times only.
func (l *lateRuns) add(run block.Samples) {
	for n := len(l.runs); n > 1 && len(l.runs[n-2].T) < 2*len(l.runs[n-1].T); n-- {
		joined := &l.runs[n-2]
		joined.Take(&l.runs[n-1])
		*joined = block.Samples{T: joined.T, V: joined.V, H: joined.H} // which drops the scratch of merging
		l.runs = slices.Delete(l.runs, n-1, n)
	}
	l.runs = append(l.runs, run)
}

func (l *lateRuns) bytes() int64 {
	bytes := int(unsafe.Sizeof(*l)) + cap(l.runs)*int(unsafe.Sizeof(block.Samples{})) + l.loose.Bytes()
	for i := range l.runs {
		run := &l.runs[i]
		bytes += 8 * (cap(run.T) + cap(run.V) + cap(run.H))
	}
	return int64(bytes)
}
