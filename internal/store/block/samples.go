// Package block packs one series' samples into a record: a directory of block headers, then the blocks.
//
// Floats come back bit for bit. The directory and each block have a checksum, which is checked on every read, so a
// damaged byte gives ErrCorrupt and never a wrong sample. docs/internals/formats/record.md gives the layout.
package block

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
)

// ErrCorrupt is the cause of every decoding error.
var ErrCorrupt = errors.New("damaged data")

// Samples holds one series' samples, in time order.
type Samples struct {
	T []int64
	V []float64
	// H is empty, or parallel to T with nil for floats. Histograms are in the normal form of package native. A hint says
	// NotCounterReset only if that is so of the sample before it here.
	H []*histogram.FloatHistogram
	// Newest is the time of the series' newest sample at the instant of the read. This package does not use it.
	Newest int64
	// Rising is a number of leading samples that are known to be finite floats, none below the one before.
	Rising int
	// Memo may be set by a caller that loads series after series.
	Memo *Memo
	// Spare, if set, lends the histograms that are decoded.
	Spare *Spare
	// Reduce, if set, is for a caller that needs one number of each histogram, which it then finds in V. H says only
	// which samples are histograms, so they take no more memory than floats.
	Reduce func(*histogram.FloatHistogram) float64
	// Admit, if set, is asked for the bytes of each histogram that is decoded, and now and then for none. It may be
	// called under a lock. After a refusal samples are missing, and no error says so.
	Admit func(bytes int) bool
	// AdmitLen, if set, is told about how many samples there will be before more are loaded, once they are many. A refusal acts as Admit's.
	AdmitLen func(samples int) bool

	decoder *Decoder
	moved   *Samples // scratch
}

// MayGrow reports whether s may take so many more samples, and a block.
func (s *Samples) MayGrow(more int) bool {
	const many = 8192
	n := len(s.T) + more
	return n < many || s.AdmitLen == nil || s.AdmitLen(n)
}

// Reset empties s and keeps its memory.
func (s *Samples) Reset() {
	s.T = s.T[:0]
	s.V = s.V[:0]
	s.H = s.H[:0]
	s.Rising = 0
	s.Memo.rewind()
}

func (s *Samples) ensureDecoder() *Decoder {
	if s.decoder == nil {
		s.decoder = new(Decoder)
	}
	return s.decoder
}

// Histogram returns sample i if it is a histogram, or else nil.
func (s *Samples) Histogram(i int) *histogram.FloatHistogram {
	if i < len(s.H) {
		return s.H[i]
	}
	return nil
}

// Insert puts a sample at index i. h is nil for a float.
func (s *Samples) Insert(i int, t int64, v float64, h *histogram.FloatHistogram) {
	if h != nil && s.Reduce != nil {
		v = s.Reduce(h)
		h = reduced
	}
	if h != nil || len(s.H) > 0 {
		s.padH()
		s.H = slices.Insert(s.H, i, h)
	}
	s.T, s.V, s.Rising = slices.Insert(s.T, i, t), slices.Insert(s.V, i, v), min(s.Rising, i)
}

func (s *Samples) padH() {
	s.H = append(s.H, make([]*histogram.FloatHistogram, len(s.T)-len(s.H))...)
}

// Merge adds the samples of o in [mint, maxt], none of whose times may be in s. It copies the histograms.
func (s *Samples) Merge(o *Samples, mint, maxt int64) {
	from, to := Within(o.T, mint, maxt)
	s.merge(o, from, to, true)
}

// Take is Merge of all of o, whose histograms become s's own.
func (s *Samples) Take(o *Samples) { s.merge(o, 0, len(o.T), false) }

// TakeWithin is Take of the samples in [mint, maxt].
func (s *Samples) TakeWithin(o *Samples, mint, maxt int64) {
	from, to := Within(o.T, mint, maxt)
	s.merge(o, from, to, false)
}

func (s *Samples) merge(o *Samples, from, to int, copied bool) {
	if from >= to {
		return
	}
	split := len(s.T)
	if len(o.H) > 0 && slices.ContainsFunc(o.H[from:to], func(h *histogram.FloatHistogram) bool { return h != nil }) {
		x := unpackers.Get().(*unpacker)
		defer unpackers.Put(x)
		s.padH()
		for i := from; i < to; i++ {
			if h := o.H[i]; h != nil && copied {
				if s.admits(0) {
					s.appendHistogram(o.T[i], h, false, x)
				}
			} else {
				s.T, s.V, s.H = append(s.T, o.T[i]), append(s.V, o.V[i]), append(s.H, h)
			}
		}
	} else {
		s.T, s.V = append(s.T, o.T[from:to]...), append(s.V, o.V[from:to]...)
	}
	s.settle(split)
}

// MergeFloats adds floats that are in time order, none of whose times may be in s. rises says that they are known to be finite
// and never to fall.
func (s *Samples) MergeFloats(ts []int64, vs []float64, rises bool) {
	if len(ts) == 0 {
		return
	}
	split := len(s.T)
	if rises && s.Rising == split && (split == 0 || s.V[split-1] <= vs[0]) {
		s.Rising += len(ts)
	}
	s.T = append(s.T, ts...)
	s.V = append(s.V, vs...)
	s.settle(split)
}

// settle restores the invariants after an ordered run was appended at split.
func (s *Samples) settle(split int) {
	if len(s.H) > 0 {
		s.padH()
		doubtHint(s.Histogram(split))
	}
	if split > 0 && split < len(s.T) && s.T[split-1] > s.T[split] {
		s.interleave(split)
	}
}

// interleave merges the ordered runs before and after split, from the back. It moves only the samples where they overlap.
func (s *Samples) interleave(split int) {
	if s.moved == nil {
		s.moved = new(Samples)
	}
	n, _ := slices.BinarySearch(s.T[split:], s.T[split-1])
	run, end := s.moved, split+n
	run.T, run.V = append(run.T[:0], s.T[split:end]...), append(run.V[:0], s.V[split:end]...)
	if len(s.H) == 0 {
		s.interleaveFloats(split, run)
		return
	}
	run.H = slices.Clone(s.H[split:end])
	i, j := split-1, n-1
	var last *Samples
	for to := end - 1; j >= 0; to-- {
		src, at := run, &j
		if i >= 0 && s.T[i] > run.T[j] {
			src, at = s, &i
		}
		s.T[to], s.V[to], s.H[to] = src.T[*at], src.V[*at], src.H[*at]
		if src != last {
			doubtHint(s.Histogram(to + 1))
		}
		last = src
		*at--
	}
	s.Rising = min(s.Rising, i+1)
	run.H = nil
}

// interleaveFloats is the rest of interleave for floats alone.
func (s *Samples) interleaveFloats(split int, run *Samples) {
	t, v, end := s.T, s.V, split
	for j := len(run.T) - 1; j >= 0; j-- {
		at := end
		for at > 0 && t[at-1] > run.T[j] {
			at--
			t[at+j+1], v[at+j+1] = t[at], v[at]
		}
		t[at+j], v[at+j], end = run.T[j], run.V[j], at
	}
	s.Rising = min(s.Rising, end)
}

// doubtHint is for a histogram whose predecessor has changed. Prometheus' engine then looks for a reset by itself.
func doubtHint(h *histogram.FloatHistogram) {
	if h != nil && h.CounterResetHint != histogram.GaugeType {
		h.CounterResetHint = histogram.UnknownCounterReset
	}
}

// Within returns the half-open range of the ordered ts that lies in [mint, maxt].
func Within(ts []int64, mint, maxt int64) (from, to int) {
	to = len(ts)
	if to > 0 && ts[0] < mint {
		from, _ = slices.BinarySearch(ts, mint)
	}
	if to > 0 && ts[to-1] > maxt {
		to, _ = slices.BinarySearch(ts, maxt+1)
	}
	return from, to
}
