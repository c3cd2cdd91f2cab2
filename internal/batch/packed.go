package batch

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// Most entries hold one float of each of some series, and nothing else. From level.Grown on those have kinds of their own,
// whose records take a third less room. A record is a head, the fields that its form calls for, and the rest of the value.
const (
	kindFloats      = 24
	kindKeyedFloats = 25 // Its slots are short keys, so each takes four bytes.
)

// The forms of a record, in the top two bits of its head. Each has the fields of the one before too.
const (
	formNext = iota << 6 // The slot moves by the stride.
	formSlot             // how far the slot moves, which becomes the stride if it is at most maxStride
	formTime             // how far the time moves
	formGen              // the generation, XOR the last

	formMask  = 3 << 6
	maxStride = 63
	// maxRecord bounds what a record touches.
	maxRecord = 1 + 4*binary.MaxVarintLen64
)

// The other six bits are the value's code. Those below codeSame are whole numbers, whose high bits are in the code.
const (
	codeSame   = 55 + iota // as the last record's
	codeBits               // eight bytes
	codeScaled             // and the next three: a varint, to divide by one of scales

	maxWhole = 1 << 53
)

// scales is a constant. Exporters count in milliseconds, microseconds and nanoseconds, and report seconds.
var scales = [...]float64{1, 1e3, 1e6, 1e9}

// wholeCode is how a code for a whole number is read, or with first in place of high, how a number of some length is written.
type wholeCode struct {
	high   uint64
	first  uint8
	length uint8 // of the low bytes
}

// wholeByCode and wholeByBits are constants.
var wholeByCode, wholeByBits = func() (byCode [64]wholeCode, byBits [64]wholeCode) {
	code, nextBits := 0, 0
	for length, highBits := range [...]int{4, 4, 3, 3, 2, 0, 0, 0} {
		for ; nextBits <= 8*length+highBits; nextBits++ {
			byBits[nextBits] = wholeCode{first: uint8(code), length: uint8(length)}
		}
		for high := range uint64(1) << highBits {
			byCode[code] = wholeCode{high: high << (8 * length), length: uint8(length)}
			code++
		}
	}
	return byCode, byBits
}()

// Packer builds an entry of floats alone. It needs level.Grown. A Builder takes less room for many samples of one series.
type Packer struct {
	data   []byte
	keyed  bool
	ref    Ref
	stride int32
	t      int64
	bits   uint64
}

// Reset empties p and keeps its memory. keyed says that the refs will be KeyedRefs.
func (p *Packer) Reset(keyed bool) { *p = Packer{data: p.data[:0], keyed: keyed, stride: 1} }

// Float adds a sample, bit for bit. Its ref must not be provisional.
func (p *Packer) Float(ref Ref, t int64, v float64) {
	start := len(p.data)
	if cap(p.data)-start < maxRecord {
		p.data = slices.Grow(p.data, maxRecord)
	}
	rec, at := p.data[start:start+maxRecord], 1
	step, form := int32(ref.Slot()-p.ref.Slot()), byte(formNext)
	switch {
	case ref.Gen() != p.ref.Gen():
		form = formGen
	case t != p.t:
		form = formTime
	case step != p.stride && !p.keyed:
		form = formSlot
	}
	if p.keyed {
		binary.LittleEndian.PutUint32(rec[at:], ref.Slot())
		at += 4
	} else if form != formNext {
		at += binary.PutVarint(rec[at:], int64(step))
		p.stride = strideAfter(p.stride, step, form)
	}
	if form >= formTime {
		at += binary.PutVarint(rec[at:], t-p.t)
	}
	if form == formGen {
		at += binary.PutUvarint(rec[at:], uint64(ref.Gen()^p.ref.Gen()))
	}
	raw := math.Float64bits(v)
	code, length := byte(codeSame), 0
	if whole := uint64(int64(v)); raw == p.bits {
	} else if whole < maxWhole && math.Float64bits(float64(int64(whole))) == raw {
		c := &wholeByBits[bits.Len64(whole)&63]
		binary.LittleEndian.PutUint64(rec[at:], whole)
		code, length = c.first+byte(whole>>(8*c.length&63)), int(c.length)
	} else {
		code, length = putFraction(rec[at:], v)
	}
	rec[0] = form | code
	p.data = p.data[:start+at+length]
	p.ref = ref
	p.t = t
	p.bits = raw
}

func strideAfter(stride, step int32, form byte) int32 {
	if form == formSlot && uint32(step-1) < maxStride {
		return step
	}
	return stride
}

// putFraction writes any value that is not a small whole number.
func putFraction(dst []byte, v float64) (code byte, length int) {
	const maxScaled = 1 << 48 // takes seven bytes
	for i, scale := range scales {
		scaled := math.RoundToEven(v * scale)
		if !(math.Abs(scaled) < maxScaled) {
			break
		}
		if n := int64(scaled); math.Float64bits(float64(n)/scale) == math.Float64bits(v) {
			return codeScaled + byte(i), binary.PutVarint(dst, n)
		}
	}
	binary.LittleEndian.PutUint64(dst, math.Float64bits(v))
	return codeBits, 8
}

// Append appends the entry to dst.
func (p *Packer) Append(dst []byte) []byte {
	kind := byte(kindFloats)
	if p.keyed {
		kind = kindKeyedFloats
	}
	return wire.AppendBytes(append(dst, version, kind), p.data)
}

// readPacked appends the floats of a Packer's records to out.
func readPacked(out []Float, data []byte, keyed bool) ([]Float, error) {
	var (
		slot, gen uint32
		stride    = int32(1)
		t         int64
		v         float64
		tail      [maxRecord]byte
	)
	for len(data) > 0 {
		rec := &tail
		if len(data) >= maxRecord {
			rec = (*[maxRecord]byte)(data)
		} else {
			copy(tail[:], data)
		}
		form, code, at := rec[0]&formMask, rec[0]&^formMask, 1
		switch {
		case keyed:
			slot, at = binary.LittleEndian.Uint32(rec[1:]), 5
		case form == formNext:
			slot += uint32(stride)
		default:
			step := int32(unzigzag(uvarintAt(rec, &at)))
			slot += uint32(step)
			stride = strideAfter(stride, step, form)
		}
		if form >= formTime {
			t += unzigzag(uvarintAt(rec, &at))
		}
		if form == formGen {
			if gen ^= uint32(uvarintAt(rec, &at)); gen == ProvisionalGen {
				return nil, wire.ErrMalformed
			}
		}
		switch {
		case code < codeSame:
			c := &wholeByCode[code]
			v = float64(int64(c.high | binary.LittleEndian.Uint64(rec[at:])&lowBytes[c.length&15]))
			at += int(c.length)
		case code == codeSame:
		case code == codeBits:
			v = math.Float64frombits(binary.LittleEndian.Uint64(rec[at:]))
			at += 8
		case int(code-codeScaled) < len(scales):
			v = float64(unzigzag(uvarintAt(rec, &at))) / scales[code-codeScaled]
		default:
			return nil, wire.ErrMalformed
		}
		if at > len(data) {
			return nil, wire.ErrMalformed
		}
		data = data[at:]
		out = append(out, Float{MakeRef(slot, gen), t, v})
	}
	return out, nil
}

// uvarintAt reads ten bytes at most, whatever they are.
func uvarintAt(rec *[maxRecord]byte, at *int) (x uint64) {
	for shift := 0; shift < 64; shift += 7 {
		b := rec[*at]
		*at++
		x |= uint64(b&0x7f) << shift
		if b < 0x80 {
			break
		}
	}
	return x
}
