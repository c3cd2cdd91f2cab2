package segment

import (
	"runtime/debug"

	"harborline.example/tidemark/internal/store/block"
)

// Finder opens record after record of a segment. It is quickest for keys that follow each other. The zero value is ready.
type Finder struct {
	Timeline block.Timeline // of the record that was opened last
	next     int            // the entry to try first
	verified int            // one more than the last entry that proved an absence
}

// Reset readies f for another segment or range.
func (f *Finder) Reset(mint, maxt int64) {
	f.Timeline.Reset(mint, maxt)
	f.verified = 0
}

// Guarded calls read, which may use Finders and what they return. It must keep their segments alive.
func Guarded(read func() error) (err error) {
	defer (*Segment)(nil).guard(debug.SetPanicOnFault(true), &err)
	return read()
}

// Open appends a series' blocks in f's range. jump is how far from the last series this one lay in another segment, and
// Open updates it. Neighbouring segments have nearly the same series, so that mostly spares all but the first a search.
func (f *Finder) Open(dst []block.Body, s *Segment, k Key, jump *int) (_ []block.Body, err error) {
	t, i := &s.records, f.next+*jump
	if uint(i) >= uint(t.len()) || t.key(i) != k {
		if i = t.searchNear(k, f.next); i == t.len() || t.key(i) != k {
			if f.next = i; f.verified != i+1 {
				f.verified, err = i+1, t.verify(i-1, i)
			}
			return dst, err
		}
	}
	f.next, *jump = i+1, i-f.next
	return f.Timeline.Open(dst, s.data, t.offset(i), k.seed())
}

// searchNear is search for a key that is probably near an entry.
func (t *table) searchNear(k Key, near int) int {
	const reach = 32
	lo, hi := 0, t.len()
	if near < hi && t.key(near) == k {
		return near
	}
	if from := near - reach; from > 0 && from < hi && t.key(from).less(k) {
		lo = from + 1
	}
	if to := near + reach; to < hi && !t.key(to).less(k) {
		hi = to
	}
	return t.searchIn(k, lo, hi-lo)
}
