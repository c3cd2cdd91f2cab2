package segment

import (
	"math/bits"
	"runtime/debug"

	"harborline.example/tidemark/internal/store/block"
)

// Finder opens record after record of a segment. It is quickest for keys that follow each other.
type Finder struct {
	Timeline block.Timeline // of the record that was opened last

	s        *Segment
	at, left int // the entries that a search has yet to rule out; after it, at is its result
	next     int // the entry to try first
	verified int // one more than the last entry that proved an absence
	warmed   byte
}

// Reset readies f for a segment and a range. With nil it lets go of the segment.
func (f *Finder) Reset(s *Segment, mint, maxt int64) {
	f.Timeline.Reset(mint, maxt)
	f.s, f.verified = s, 0
}

// Guarded calls read, which may use Finders and what they return. A Finder keeps its segment alive.
func Guarded(read func() error) (err error) {
	defer (*Segment)(nil).guard(debug.SetPanicOnFault(true), &err)
	return read()
}

// Seek moves several finders to a series, and starts to fetch its records. Each step of a search waits for memory, so
// the searches advance side by side, with no branch on what they read.
func Seek(finders []*Finder, k Key) {
	const near = 32
	most := 0
	for _, f := range finders {
		t := &f.s.records
		if f.at, f.left = f.next, 0; f.at < t.len() && t.key(f.at) == k {
			continue
		}
		lo, hi := 0, t.len()
		if from := f.next - near; from > 0 && from < hi && t.key(from).less(k) {
			lo = from + 1
		}
		if to := f.next + near; to < hi && !t.key(to).less(k) {
			hi = to
		}
		f.at, f.left, most = lo, hi-lo, max(most, hi-lo)
	}
	for ; most > 0; most /= 2 {
		for _, f := range finders {
			if n := f.left; n > 0 {
				half, entry := n/2, f.s.records.key(f.at+n/2)
				_, borrow := bits.Sub64(entry.Lo, k.Lo, 0)
				_, borrow = bits.Sub64(entry.Hi, k.Hi, borrow)
				less := -int(borrow)
				f.at, f.left = f.at+(half+1)&less, half+(n-2*half-1)&less
			}
		}
	}
	const line = 64
	for _, f := range finders {
		if t, data := &f.s.records, f.s.data; f.at < t.len() {
			at, last := t.offset(f.at), len(data)-1
			f.warmed = data[min(at, last)] + data[min(at+line, last)]
		}
	}
}

// Open appends the blocks in f's range of the series that Seek was given.
func (f *Finder) Open(dst []block.Body, k Key) (_ []block.Body, err error) {
	t, i := &f.s.records, f.at
	if i == t.len() || t.key(i) != k {
		if f.next = i; f.verified != i+1 {
			f.verified, err = i+1, t.verify(i-1, i)
		}
		return dst, err
	}
	f.next = i + 1
	return f.Timeline.Open(dst, f.s.data, t.offset(i), k.seed())
}
