package demand

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/wire"
)

// Repeats is how many requests within five minutes earn a summary.
const Repeats = 3

// maxGlimpses bounds the glimpses in one digest.
const maxGlimpses = 16_384

// A Glimpse stands for a gateway's first request of a shape, where the digest has no room for its Need. Most such shapes never
// come again. The planner asks for the Need if the request is the shape's third on all gateways together.
type Glimpse uint64

// GlimpseOf returns the glimpse of a Need's Key.
func GlimpseOf(key string) Glimpse { return Glimpse(xxhash.Sum64String(key)) }

// The fields of the planner's question to a gateway.
const inquiryGlimpses wire.Field = 1

// Inquiry returns the question that Table.Answer takes, or nil if there are no glimpses.
func Inquiry(glimpses []Glimpse) []byte {
	return inquiryGlimpses.AppendBytes(nil, appendGlimpses(nil, glimpses))
}

// Answer puts into the next digest the needs behind some glimpses of the last.
func (t *Table) Answer(inquiry []byte) {
	var asked []Glimpse
	r := wire.NewReader(inquiry)
	for f := range r.Fields() {
		if f == inquiryGlimpses {
			asked = readGlimpses(r)
		} else {
			r.Skip(f)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, g := range asked {
		p := t.glimpsed[g]
		delete(t.glimpsed, g)
		if p == nil {
			continue
		}
		p.Seen = Repeats // so that it is enough for the next leader too, in whatever order that hears of the others
		if queued := t.pending[p.Key]; queued != nil {
			queued.Add(&p.Need)
		} else {
			t.enqueue(p)
		}
	}
}

func appendGlimpses(b []byte, glimpses []Glimpse) []byte {
	for _, g := range glimpses {
		b = binary.LittleEndian.AppendUint64(b, uint64(g))
	}
	return b
}

// readGlimpses takes all that r has left.
func readGlimpses(r *wire.Reader) (glimpses []Glimpse) {
	const size = 8
	b := r.Rest()
	for ; len(b) >= size; b = b[size:] {
		glimpses = append(glimpses, Glimpse(binary.LittleEndian.Uint64(b)))
	}
	if len(b) > 0 {
		r.Failf("a glimpse of %d bytes", len(b))
	}
	return glimpses
}
