package batch

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// Most entries hold one float of each of some series, and nothing else. From level.Grown on those have a kind of their own.
// It has a head for each float, and then columns of scrapes, slots and values. Each field's width follows from its head
// and the entry's header, so a reader takes no branch that depends on the data.
const kindFloats = 24

// The forms of a float, in the top two bits of its head.
const (
	formNext   = iota // The slot moves by the stride.
	formNear          // The slot moves by a new stride.
	formFar           // It has its whole slot.
	formScrape        // It has its whole slot, and the next of the entry's scrapes.

	formShift  = 6
	strideBits = 6
	// maxTimeBits hold 24 days. An entry whose times differ by more is of the Builder's kind.
	maxTimeBits = 31
)

// scrape is what the floats of one source in an entry mostly share.
type scrape struct {
	t   int64
	gen uint32
}

// packedHeader gives the widths of an entry's fields in bits, and what they are relative to.
type packedHeader struct {
	floats, scrapes             int
	slotBits, timeBits, genBits uint
	first                       scrape // the least time, and the first generation
}

func (h *packedHeader) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(h.floats))
	dst = binary.AppendUvarint(dst, uint64(h.scrapes))
	dst = binary.LittleEndian.AppendUint16(dst, uint16((h.slotBits-1)|h.timeBits<<5|h.genBits<<10))
	dst = binary.AppendVarint(dst, h.first.t)
	return binary.AppendUvarint(dst, uint64(h.first.gen))
}

func (h *packedHeader) read(in *wire.Reader) {
	h.floats = in.Count()
	h.scrapes = in.Count()
	widths := uint(in.Byte())
	widths |= uint(in.Byte()) << 8
	h.slotBits = 1 + widths&31
	h.timeBits = widths >> 5 & 31
	h.genBits = widths >> 10
	h.first.t = in.Varint()
	h.first.gen = uint32(in.Uvarint())
	if h.genBits > 32 {
		in.Fail(wire.ErrMalformed)
	}
}

// slotWidths returns the bits that each form has in the column of slots.
func (h *packedHeader) slotWidths() [4]uint { return [4]uint{0, strideBits, h.slotBits, h.slotBits} }

// Packer builds an entry of floats alone. It needs level.Grown. A Builder takes less room for many samples of one series.
// The zero value is ready.
type Packer struct {
	floats  []Float
	scrapes []scrape
	fields  []uint32 // each float's in the column of slots
	heads   []byte
	values  []byte
	body    []byte
}

// Reset empties p and keeps its memory.
func (p *Packer) Reset() { p.floats = p.floats[:0] }

// Float adds a sample, bit for bit. Its ref must not be provisional.
func (p *Packer) Float(ref Ref, t int64, v float64) { p.floats = append(p.floats, Float{ref, t, v}) }

// Floats adds some samples.
func (p *Packer) Floats(floats []Float) { p.floats = append(p.floats, floats...) }

// sized returns a slice of some length, in the memory of s if that is enough.
func sized[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }

// Append appends the entry to dst.
func (p *Packer) Append(dst []byte) []byte {
	n := len(p.floats)
	if n == 0 {
		return p.appendUnpacked(dst)
	}
	p.heads = sized(p.heads, n)
	p.values = sized(p.values, 8*n)
	values := p.values[:packValues(p.heads, p.values, p.floats)]
	h := p.chooseForms()
	if h.timeBits > maxTimeBits {
		return p.appendUnpacked(dst)
	}
	p.body = append(h.append(p.body[:0]), p.heads...)
	p.body = p.appendRefs(p.body, &h)
	dst = binary.AppendUvarint(append(dst, version, kindFloats), uint64(len(p.body)+len(values)))
	return append(append(dst, p.body...), values...)
}

func (p *Packer) appendUnpacked(dst []byte) []byte {
	var b Builder
	b.Floats(p.floats)
	return b.Append(dst)
}

// isNonZero returns 1 or 0, where a comparison would become a branch.
func isNonZero(x uint64) uint32 { return uint32((x | -x) >> 63) }

// chooseForms adds the forms to the heads, and sets fields and scrapes.
func (p *Packer) chooseForms() packedHeader {
	floats := p.floats
	p.fields = sized(p.fields, len(floats))
	p.scrapes = sized(p.scrapes, len(floats)+1)
	heads, fields, scrapes := p.heads[:len(floats)], p.fields[:len(floats)], p.scrapes
	last := Float{Ref: MakeRef(0, ^floats[0].Ref.Gen())}
	stride, allSlots, count := uint32(1), uint32(1), uint32(0)
	for i, f := range floats {
		step := f.Ref.Slot() - last.Ref.Slot()
		isScrape := isNonZero(uint64(f.T^last.T) | uint64(f.Ref.Gen()^last.Ref.Gen()))
		isFar := isNonZero(uint64(step>>strideBits)) | isScrape
		hasField := isNonZero(uint64(step^stride)) | isScrape
		heads[i] |= byte(hasField+isFar+isScrape) << formShift
		fields[i] = (step ^ (step^f.Ref.Slot())&-isFar) & -hasField
		stride = step ^ (step^stride)&-isFar
		allSlots |= f.Ref.Slot()
		scrapes[count] = scrape{f.T, f.Ref.Gen()}
		count += isScrape
		last = f
	}
	p.scrapes = scrapes[:count]

	h := packedHeader{floats: len(floats), scrapes: len(p.scrapes), slotBits: uint(bits.Len32(allSlots)), first: scrapes[0]}
	newest, allGens := int64(math.MinInt64), uint32(0)
	for _, s := range p.scrapes {
		h.first.t = min(h.first.t, s.t)
		newest = max(newest, s.t)
		allGens |= s.gen ^ h.first.gen
	}
	h.timeBits = uint(bits.Len64(uint64(newest - h.first.t)))
	h.genBits = uint(bits.Len32(allGens))
	return h
}

// bitWriter writes fields of up to 32 bits, from the low bits of each byte up.
type bitWriter struct {
	at      uint // the byte that is not full
	pending uint64
	used    uint // of the bits of pending
}

func (w bitWriter) put(dst []byte, field uint32, width uint) bitWriter {
	w.pending |= uint64(field) << (w.used & 7)
	w.used += width
	binary.LittleEndian.PutUint64(dst[w.at:], w.pending)
	return bitWriter{w.at + w.used/8, w.pending >> (w.used & 56), w.used % 8}
}

// appendRefs appends the columns of scrapes and slots.
func (p *Packer) appendRefs(dst []byte, h *packedHeader) []byte {
	w := bitWriter{at: uint(len(dst))}
	dst = slices.Grow(dst, 8*len(p.scrapes)+4*len(p.fields)+8)
	dst = dst[:cap(dst)]
	for _, s := range p.scrapes {
		w = w.put(dst, uint32(s.t-h.first.t), h.timeBits)
		w = w.put(dst, s.gen^h.first.gen, h.genBits)
	}
	widths, heads := h.slotWidths(), p.heads[:len(p.fields)]
	for i, field := range p.fields {
		w = w.put(dst, field, widths[heads[i]>>formShift])
	}
	return dst[:w.at+(w.used+7)/8]
}

// unpacker keeps its memory for the next entry.
type unpacker struct {
	padded  []byte // the columns, with room to read eight bytes from their end
	scrapes []scrape
}

// appendFloats appends those of a Packer's entry to out.
func (u *unpacker) appendFloats(out []Float, data []byte) ([]Float, error) {
	in := wire.NewReader(data)
	var h packedHeader
	h.read(in)
	rest := in.Rest()
	if in.Err() != nil || h.floats == 0 || h.floats > len(rest) || rest[0]>>formShift != formScrape {
		return nil, wire.ErrMalformed
	}
	heads := rest[:h.floats]
	u.padded = append(append(u.padded[:0], rest[h.floats:]...), 0, 0, 0, 0, 0, 0, 0, 0)
	at, ok := u.readScrapes(&h)
	if !ok {
		return nil, wire.ErrMalformed
	}
	out = slices.Grow(out, h.floats)[:len(out)+h.floats]
	floats := out[len(out)-h.floats:]
	if at, ok = u.readRefs(floats, heads, h.slotWidths(), at); !ok {
		return nil, wire.ErrMalformed
	}
	values := u.padded[(at+7)/8:]
	if unpackValues(floats, heads, values) != len(values)-8 {
		return nil, wire.ErrMalformed
	}
	return out, nil
}

func bitsAt(data []byte, at, width uint) uint32 {
	return uint32(binary.LittleEndian.Uint64(data[at/8:]) >> (at % 8) & (1<<(width&63) - 1))
}

// readScrapes returns the bit at which their column ends.
func (u *unpacker) readScrapes(h *packedHeader) (at uint, ok bool) {
	if uint(h.scrapes)*(h.timeBits+h.genBits) > 8*uint(len(u.padded)-8) {
		return 0, false
	}
	u.scrapes = sized(u.scrapes, h.scrapes)
	for i := range u.scrapes {
		s := scrape{h.first.t + int64(bitsAt(u.padded, at, h.timeBits)), h.first.gen ^ bitsAt(u.padded, at+h.timeBits, h.genBits)}
		if s.gen == ProvisionalGen {
			return 0, false
		}
		u.scrapes[i] = s
		at += h.timeBits + h.genBits
	}
	return at, true
}

// readRefs sets the refs and times of some floats, from the column of slots at some bit. It returns where that ends.
func (u *unpacker) readRefs(floats []Float, heads []byte, widths [4]uint, at uint) (end uint, ok bool) {
	data, scrapes := u.padded, u.scrapes
	slot, stride, current := uint32(0), uint32(1), -1
	heads = heads[:len(floats)]
	for i := range floats {
		form := uint32(heads[i] >> formShift)
		current += int(form+1) >> 2 // by one for formScrape
		if current >= len(scrapes) || at/8 > uint(len(data)-8) {
			return 0, false
		}
		field := bitsAt(data, at, widths[form])
		at += widths[form]
		if form == formNear {
			stride = field
		}
		slot += stride
		if form >= formFar {
			slot = field
		}
		s := scrapes[current]
		floats[i].Ref = MakeRef(slot, s.gen)
		floats[i].T = s.t
	}
	return at, at <= 8*uint(len(data)-8)
}
