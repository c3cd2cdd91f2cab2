package demand

import (
	"slices"

	"harborline.example/tidemark/internal/wire"
)

const (
	// A gateway keeps the needs that it has sent for as long as they can count toward a summary, up to maxSentBytes.
	sentLife     = 5 * minute
	maxSentBytes = 8 << 20
	// recapBytes is about how much of them one digest repeats.
	recapBytes = 256 << 10
)

// Earlier is the needs of a digest that has been sent before.
type Earlier struct {
	At    int64 // as in that digest
	needs []byte
}

// Needs decodes them.
func (e Earlier) Needs() ([]*Need, error) {
	r := wire.NewReader(e.needs)
	needs := readNeeds(r)
	return needs, r.Done()
}

// sent is a table's latest digests. Only the leader adds up the misses of all gateways, so a new one has to hear them again.
type sent struct {
	last  int64     // the At of the newest digest
	all   []Earlier // oldest first
	bytes int
	owed  int // all[:owed] are to be repeated
}

// Recap has the next digests repeat those of the last five minutes, newest first.
func (t *Table) Recap() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sent.owed = len(t.sent.all)
}

// add dates a digest, gives it its share of what is owed, and remembers it.
func (s *sent) add(d *Digest, now int64) {
	s.last = max(s.last+1, now)
	d.At = s.last
	old := 0
	for ; old < len(s.all) && (s.bytes > maxSentBytes || d.At-s.all[old].At > sentLife); old++ {
		s.bytes -= len(s.all[old].needs)
	}
	s.all, s.owed = slices.Delete(s.all, 0, old), max(s.owed-old, 0)
	for size := 0; s.owed > 0 && size < recapBytes; s.owed-- {
		e := s.all[s.owed-1]
		d.Earlier, size = append(d.Earlier, e), size+len(e.needs)
	}
	if len(d.Needs) > 0 {
		e := Earlier{d.At, slices.Clone(appendNeeds(nil, d.Needs))}
		s.all, s.bytes = append(s.all, e), s.bytes+len(e.needs)
	}
}
