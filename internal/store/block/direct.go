package block

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"
)

// A direct column holds integers so that any one can be read without the others, which suits a query that needs few samples of
// each window. Each group of 32 integers has a line of its own. An integer is stored as its distance above that line, in as many
// bits as the group's largest distance needs.
//
// For example, the counter 100, 111, 120, 130 lies on or above the line 100 + 10*i. Its distances 0, 1, 0 and 0 take one bit
// each.

const (
	// A column's header has one byte with two sizes: the bytes of each group's base, and of its rise. That byte is constantSizes if
	// all the numbers are equal.
	constantSizes = 0xff
	// noFactor is added to that byte if the common factor is 1 and the sum stays below constantSizes. The factor is then left out.
	noFactor = 9 << 4
)

// lineOf is one group. Number i of it is base + rise*i/groupLen, plus the bits from at + i*width on.
type lineOf struct {
	base, rise int64
	width, at  uint
	mask       uint64
}

type lines [MaxSamples / groupLen]lineOf

const groupShift = 5

// fit finds the line of a group. If level is set, it tries a level line too.
func (g *lineOf) fit(group []int64, level bool) {
	g.rise = 0
	if n := len(group); n == groupLen {
		g.rise = (group[groupLen-1] - group[0]) << groupShift / (groupLen - 1)
	} else if n > 1 {
		g.rise = (group[n-1] - group[0]) << groupShift / int64(n-1)
	}
	least, most := Spread(group, g.rise)
	if level && g.rise != 0 {
		if lo, hi := Spread(group, 0); bits.Len64(uint64(hi-lo)) <= bits.Len64(uint64(most-least)) {
			g.rise = 0
			least = lo
			most = hi
		}
	}
	g.base, g.width = least, uint(bits.Len64(uint64(most-least)))
	if g.width > maxPacked {
		g.width = 64
	}
}

// Spread returns how far below and above a line some integers reach. The line starts at 0, and gains rise in 32 steps.
func Spread(group []int64, rise int64) (least, most int64) {
	least, most = math.MaxInt64, math.MinInt64
	var climbed int64
	for _, x := range group {
		x -= climbed >> groupShift
		least, most, climbed = min(least, x), max(most, x), climbed+rise
	}
	return least, most
}

// SignedLen is how many bytes hold x.
func SignedLen(x int64) int {
	if x == 0 {
		return 0
	}
	return bits.Len64(uint64(x^x>>63))/8 + 1
}

// AppendSigned appends the low bytes of x.
func AppendSigned(dst []byte, x int64, size int) []byte {
	return binary.LittleEndian.AppendUint64(dst, uint64(x))[:len(dst)+size]
}

// appendDirect appends 1 to MaxSamples integers. All arithmetic wraps, so any come back. rises says that none is below
// the one before.
func (p *packer) appendDirect(dst []byte, xs []int64, rises bool) []byte {
	dst = binary.AppendVarint(dst, xs[0])
	if rises && xs[0] == xs[len(xs)-1] {
		return append(dst, constantSizes)
	}
	origin, factor := xs[0], CommonFactor(xs)
	if factor > 1 {
		for i, x := range xs {
			p.plain.rest[i] = (x - origin) / factor
		}
		xs, origin = p.plain.rest[:len(xs)], 0
	}
	var all lines
	groups := all[:(len(xs)+groupLen-1)/groupLen]
	for i := range groups {
		groups[i].fit(xs[i*groupLen:min(i*groupLen+groupLen, len(xs))], !rises)
	}
	baseSize, riseSize := 0, 0
	base, rise := origin, groups[0].rise
	for _, g := range groups {
		baseSize, riseSize = max(baseSize, SignedLen(g.base-base)), max(riseSize, SignedLen(g.rise-rise))
		base, rise = g.base+g.rise, g.rise
	}
	if sizes := baseSize<<4 | riseSize; factor == 1 && sizes+noFactor < constantSizes {
		dst = append(dst, byte(sizes+noFactor))
	} else {
		dst = binary.AppendUvarint(append(dst, byte(sizes)), uint64(factor))
	}
	base, rise = origin, groups[0].rise
	dst = binary.AppendVarint(dst, rise)
	for _, g := range groups {
		dst = AppendSigned(AppendSigned(append(dst, byte(g.width)), g.base-base, baseSize), g.rise-rise, riseSize)
		base, rise = g.base+g.rise, g.rise
	}
	for i := range groups {
		dst = groups[i].append(dst, xs[i*groupLen:min(i*groupLen+groupLen, len(xs))])
	}
	return dst
}

func (g *lineOf) append(dst []byte, group []int64) []byte {
	if g.width == 0 {
		return dst
	}
	var word uint64
	var held uint
	base, rise, width, climbed := g.base, g.rise, g.width, int64(0)
	for _, x := range group {
		u := uint64(x - base - climbed>>groupShift)
		word, climbed = word|u<<(held&63), climbed+rise
		held += width
		if held >= 64 {
			dst = binary.LittleEndian.AppendUint64(dst, word)
			held -= 64
			word = u >> (width - held)
		}
	}
	return binary.LittleEndian.AppendUint64(dst, word)[:len(dst)+int(held+7)/8]
}

// direct is a column that has been opened.
type direct struct {
	origin, factor int64 // a number is origin + factor times what its group gives; the groups do not count if factor is 0
	table          groupTable
	groups         lines
	data           source
	padded         []byte // for a column that ends too near the end of its memory
}

// signed reads numbers of some bytes.
type signed struct{ mask, sign uint64 }

func signedOf(size uint) signed {
	mask := uint64(1)<<(8*size) - 1
	return signed{mask, mask ^ mask>>1}
}

func (s signed) of(word uint64) int64 { return int64((word&s.mask ^ s.sign) - s.sign) }

// groupTable is the form of a column's table, which its data begins with.
type groupTable struct {
	rise           int64 // of the group before the first
	bases, rises   signed
	riseAt, stride uint // bytes of an entry before its rise, and in all
	size           uint
	bits           uint // of the data
}

// masks is a constant: so many low bits.
var masks = func() (all [256]uint64) {
	for width := range all {
		all[width] = 1<<width - 1
	}
	return all
}()

// read moves g on to an entry. Its base must be where its line has ended.
func (t *groupTable) read(g *lineOf, data source, entry uint) {
	g.width = uint(data.bytes(entry) & 0xff)
	g.mask = masks[byte(g.width)]
	g.base += t.bases.of(data.bytes(entry + 1))
	g.rise += t.rises.of(data.bytes(entry + t.riseAt))
}

// number returns number i of a group.
func (g *lineOf) number(data source, i uint) int64 {
	return g.base + g.rise*int64(i)>>groupShift + int64(data.word(g.at+i*g.width)&g.mask)
}

// open readies the numbers before index to, of a column of n, and checks that they lie within body.
func (d *direct) open(body []byte, n, to int) bool {
	return d.openTable(body, n) && (d.factor == 0 || d.openGroups(to))
}

// openTable is the first half of open, after which origin is the first number.
func (d *direct) openTable(body []byte, n int) bool {
	const overrun = groupLen*8 + 8
	if cap(body)-len(body) < overrun {
		d.padded = append(append(d.padded[:0], body...), make([]byte, overrun)...)
		body = d.padded[:len(body)]
	}
	in, t := NewInput(body), &d.table
	d.origin = in.Varint()
	d.factor = 0
	sizes := in.Byte()
	if sizes == constantSizes {
		return true
	}
	d.factor = 1
	if sizes >= noFactor {
		sizes -= noFactor
	} else {
		d.factor = int64(in.Uvarint())
	}
	baseSize, riseSize := uint(sizes>>4), uint(sizes&15)
	t.rise = in.Varint()
	t.bases, t.rises, t.riseAt, t.stride = signedOf(baseSize), signedOf(riseSize), 1+baseSize, 1+baseSize+riseSize
	t.size, t.bits = uint(n+groupLen-1)/groupLen*t.stride, 8*uint(in.Len())
	d.data = source{unsafe.Pointer(unsafe.SliceData(in.rest))}
	return !in.failed && 8*t.size <= t.bits && max(baseSize, riseSize) <= 8
}

// openGroups is the second half.
func (d *direct) openGroups(to int) bool {
	t, data := &d.table, d.data
	base, rise, at := int64(0), t.rise, 8*t.size
	if d.factor == 1 {
		base = d.origin
		d.origin = 0
	}
	groups := d.groups[:(to+groupLen-1)/groupLen]
	for i := range groups {
		g := &groups[i]
		g.base = base
		g.rise = rise
		g.at = at
		t.read(g, data, uint(i)*t.stride)
		base, rise, at = g.base+g.rise, g.rise, at+g.width*groupLen
	}
	last := &groups[len(groups)-1]
	return last.at+last.width*uint((to-1)%groupLen+1) <= t.bits
}

// at returns number i.
func (d *direct) at(i uint) int64 {
	return d.origin + d.factor*d.groups[i/groupLen%uint(len(d.groups))].number(d.data, i%groupLen)
}

// readDirect sets out to the numbers from index from on.
func readDirect[N number](d *direct, out []N, from int) {
	for len(out) > 0 {
		g, i := &d.groups[from/groupLen], uint(from%groupLen)
		part := out[:min(len(out), int(groupLen-i))]
		done := 0
		if i == 0 {
			done = unpackEights(part, g, d.data)
		}
		unpackDirect(part[done:], g, d.data, i+uint(done))
		out, from = out[len(part):], from+len(part)
	}
}

func unpackDirect[N number](out []N, g *lineOf, src source, first uint) {
	base, rise, width, mask := g.base, g.rise, g.width, g.mask
	climbed, bit := rise*int64(first), g.at+first*width
	for i := range out {
		out[i] = N(base + climbed>>groupShift + int64(src.word(bit)&mask))
		climbed, bit = climbed+rise, bit+width
	}
}

// unpackEights unpacks a narrow group from its start, eight numbers at a time, and returns how many. It works in units of
// 1/groupLen, as the line does.
func unpackEights[N number](out []N, g *lineOf, src source) int {
	const limit, widest = 1 << (61 - groupShift), 16
	if g.width > widest || uint64(g.base+limit)|uint64(g.rise+limit) >= 2*limit {
		return 0
	}
	line, rise, mask, width := g.base<<groupShift, g.rise, g.mask<<groupShift, int(g.width)
	for i, at := 0, g.at/8; i+8 <= len(out); i, at = i+8, at+uint(width) {
		o := (*[8]N)(unsafe.Pointer(&out[i]))
		x := bits.RotateLeft64(src.bytes(at), groupShift)
		y := bits.RotateLeft64(src.bytes(at+uint(width)/2), groupShift-width&1*4)
		o[0] = N((line + int64(x&mask)) >> groupShift)
		x, line = bits.RotateLeft64(x, -width), line+rise
		o[1] = N((line + int64(x&mask)) >> groupShift)
		x, line = bits.RotateLeft64(x, -width), line+rise
		o[2] = N((line + int64(x&mask)) >> groupShift)
		x, line = bits.RotateLeft64(x, -width), line+rise
		o[3] = N((line + int64(x&mask)) >> groupShift)
		line += rise
		o[4] = N((line + int64(y&mask)) >> groupShift)
		y, line = bits.RotateLeft64(y, -width), line+rise
		o[5] = N((line + int64(y&mask)) >> groupShift)
		y, line = bits.RotateLeft64(y, -width), line+rise
		o[6] = N((line + int64(y&mask)) >> groupShift)
		y, line = bits.RotateLeft64(y, -width), line+rise
		o[7] = N((line + int64(y&mask)) >> groupShift)
		line += rise
	}
	return len(out) &^ 7
}

// toFloat returns the value that an integer stands for in a block of some kind.
func toFloat(x int64, kind byte) float64 {
	switch kind {
	case 0:
		return float64(x)
	case kindBits:
		return math.Float64frombits(uint64(x))
	}
	return float64(x) / scales[kind%kindBits]
}

// scales is a constant: ten to the power of each number of places.
var scales = [kindBits]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// floats sets out to the values from index from on.
func (d *direct) floats(out []float64, from int, kind byte) {
	switch {
	case d.factor == 0:
		fill(out, toFloat(d.origin, kind))
	case d.factor == 1 && kind == 0:
		d.unpackFloats(out, from)
	default:
		ints := unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(out))), len(out))
		readDirect(d, ints, from)
		origin, factor, scale := d.origin, d.factor, scales[kind%kindBits]
		switch kind {
		case 0:
			for i, x := range ints {
				out[i] = float64(origin + factor*x)
			}
		case kindBits:
			for i, x := range ints {
				ints[i] = origin + factor*x
			}
		default:
			for i, x := range ints {
				out[i] = float64(origin+factor*x) / scale
			}
		}
	}
}

func fill[T any](out []T, x T) {
	for i := range out {
		out[i] = x
	}
}
