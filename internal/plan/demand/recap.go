package demand

import (
	"encoding/binary"
	"math"
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// Only the leading controller adds up the misses of all gateways, and it keeps the counts in memory. So that an election does not
// reset them, a gateway keeps its recent digests, and repeats them to a new leader a few at a time: the recap. Save and Load
// carry them across the gateway's own restart.

const (
	// A gateway keeps the needs that it has sent for as long as they can count toward a summary, up to maxSentBytes.
	sentLife     = 5 * minute
	maxSentBytes = 8 << 20
	// recapBytes is about how much of them one digest repeats.
	recapBytes = 256 << 10
)

// Earlier is the needs and glimpses of a digest that has been sent before.
type Earlier struct {
	At    int64 // as in that digest
	needs []byte
}

// Misses decodes the needs and the glimpses.
func (e Earlier) Misses() ([]*Need, []Glimpse, error) {
	r := wire.NewReader(e.needs)
	needs := readNeeds(r)
	glimpses := readGlimpses(r)
	return needs, glimpses, r.Done()
}

// sent has a table's latest digests.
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

// Save returns what a later table needs to repeat this one's digests, and the needs that no digest has had yet. Call it only at
// shutdown, since it takes those needs out of the table.
func (t *Table) Save() []byte {
	t.Digest()
	saved, _ := t.SaveAfter(math.MinInt64)
	return saved
}

// SaveAfter is Save without the unsent needs, and may be called at any time. Pass it the mark that the last call returned. It
// returns nil if no digest with misses has been made since.
func (t *Table) SaveAfter(mark int64) (saved []byte, next int64) {
	t.mu.Lock()
	all := slices.Clone(t.sent.all)
	t.mu.Unlock()
	if len(all) > 0 {
		next = all[len(all)-1].At
	}
	if next == mark {
		return nil, mark
	}
	return appendEarlier(nil, all), next
}

// Load takes what Save returned. It must come before the first digest.
func (t *Table) Load(saved []byte) error {
	r := wire.NewReader(saved)
	all := readEarlier(r)
	if err := r.Done(); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range all {
		t.sent.all = append(t.sent.all, e)
		t.sent.bytes = t.sent.bytes + len(e.needs)
		t.sent.last = e.At
	}
	return nil
}

func appendEarlier(b []byte, all []Earlier) []byte {
	size := binary.MaxVarintLen64
	for _, e := range all {
		size += len(e.needs) + 2*binary.MaxVarintLen64
	}
	b = binary.AppendUvarint(slices.Grow(b, size), uint64(len(all)))
	for _, e := range all {
		b = wire.AppendBytes(binary.AppendVarint(b, e.At), e.needs)
	}
	return b
}

func readEarlier(r *wire.Reader) (all []Earlier) {
	for i := r.Count(); i > 0 && r.Err() == nil; i-- {
		all = append(all, Earlier{r.Varint(), r.Bytes()})
	}
	return all
}

// add dates a digest, gives it its share of what is owed, and remembers it.
func (s *sent) add(d *Digest, now int64) {
	if now < s.last-minute { // The clock has gone back, so their ages are not known.
		*s = sent{}
	}
	s.last = max(s.last+1, now)
	d.At = s.last
	old := 0
	for ; old < len(s.all) && (s.bytes > maxSentBytes || d.At-s.all[old].At > sentLife); old++ {
		s.bytes -= len(s.all[old].needs)
	}
	s.all, s.owed = slices.Delete(s.all, 0, old), max(s.owed-old, 0)
	for size := 0; s.owed > 0 && size < recapBytes; s.owed-- {
		e := s.all[s.owed-1]
		d.Earlier = append(d.Earlier, e)
		size = size + len(e.needs)
	}
	if d.hasMisses() {
		e := Earlier{d.At, slices.Clone(d.appendMisses(nil))}
		s.all = append(s.all, e)
		s.bytes = s.bytes + len(e.needs)
	}
}
