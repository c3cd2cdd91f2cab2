package head

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/prometheus/prometheus/model/value"
)

// A chunk is one cache line: the values as integers, each a signed distance from the first, and then a header.
type chunk [64]byte

const (
	dataSize = 48

	baseAt  = 48 // 8 bytes: the first integer, or in an empty chunk the last that its buffer had
	linkAt  = 56 // 4 bytes: the number of the chunk before, or 0, or see frozenLink
	countAt = 60
	widthAt = 61 // bytes of each distance
	kindAt  = 62 // the decimal places of the integers, or kindBits
	flagsAt = 63

	kindBits = 7 // the integers are the floats' bits
)

// Flags tell of some values.
type Flags byte

// The flags.
const (
	Falls Flags = 1 << iota // one may be below the one before
	Stale                   // one may be a stale marker

	// troubled says of a chunk that an earlier one of its run has a flag, or that the run may begin below the sample before it.
	troubled
)

// Constants: ten to the power of each number of places, and the values that a chunk holds at each width.
var (
	scales     = [8]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6}
	capacities = [16]byte{255, 48, 24, 16, 12, 9, 8, 6, 6}
)

func (c *chunk) base() int64         { return int64(binary.LittleEndian.Uint64(c[baseAt:])) }
func (c *chunk) setBase(x int64)     { binary.LittleEndian.PutUint64(c[baseAt:], uint64(x)) }
func (c *chunk) link() uint32        { return binary.LittleEndian.Uint32(c[linkAt:]) }
func (c *chunk) setLink(link uint32) { binary.LittleEndian.PutUint32(c[linkAt:], link) }
func (c *chunk) count() uint         { return uint(c[countAt]) }

// word returns the eight bytes from value i on, at some width.
func (c *chunk) word(i, width uint) *[8]byte { return (*[8]byte)(c[min(i*width, dataSize):]) }

// cut keeps the low bytes of x, as a signed number.
func cut(x int64, width uint) int64 {
	unused := -(8 * width) & 63
	return x << unused >> unused & (-int64(width) >> 63)
}

func (c *chunk) distance(i, width uint) int64 {
	return cut(int64(binary.LittleEndian.Uint64(c.word(i, width)[:])), width)
}

func (c *chunk) number(i uint) int64 { return c.base() + c.distance(i, uint(c[widthAt])) }

func (c *chunk) at(i uint) float64 { return toFloat(c.number(i), c[kindAt]) }

func (c *chunk) put(i, width uint, distance int64) {
	w, mask := c.word(i, width)[:], uint64(1)<<(8*width)-1
	binary.LittleEndian.PutUint64(w, binary.LittleEndian.Uint64(w)&^mask|uint64(distance)&mask)
}

func toFloat(x int64, kind byte) float64 {
	switch kind {
	case 0:
		return float64(x)
	case kindBits:
		return math.Float64frombits(uint64(x))
	}
	return float64(x) / scales[kind&7]
}

// toNumber returns v as an integer of some kind, if that is exact.
func toNumber(v float64, kind byte) (int64, bool) {
	raw := math.Float64bits(v)
	switch kind {
	case 0:
		return int64(v), math.Float64bits(float64(int64(v))) == raw
	case kindBits:
		return int64(raw), true
	}
	x := int64(math.RoundToEven(v * scales[kind&7]))
	return x, math.Float64bits(float64(x)/scales[kind&7]) == raw
}

// kindOf returns the first kind from least on that holds v.
func kindOf(v float64, least byte) byte {
	for ; ; least++ {
		if _, ok := toNumber(v, least); ok {
			return least
		}
	}
}

func flagsOf(before, v float64) (f Flags) {
	if v < before {
		f = Falls
	}
	if math.Float64bits(v) == value.StaleNaN {
		f = Stale
	}
	return f
}

// add appends v if the chunk is not empty and holds it as it is.
func (c *chunk) add(v float64) bool {
	n, width, kind := c.count(), uint(c[widthAt]), c[kindAt]
	x, ok := toNumber(v, kind)
	base := c.base()
	distance := x - base
	if !ok || n-1 >= uint(capacities[width&15])-1 || cut(distance, width) != distance {
		return false
	}
	// Integers are in the order of their values, but for the bits of negative floats.
	var flags Flags
	if x < base+c.distance(n-1, width) {
		flags = Falls
	}
	flags |= Flags(uint64(x)>>63) & Flags((kind+1)>>3)
	if math.Float64bits(v) == value.StaleNaN {
		flags = Stale
	}
	c.put(n, width, distance)
	c[flagsAt] |= byte(flags)
	c[countAt]++
	return true
}

// start makes v the chunk's only value. The kind is the first that suits from least on.
func (c *chunk) start(v float64, least, width byte, flags Flags) {
	kind := kindOf(v, least)
	x, _ := toNumber(v, kind)
	c.setBase(x)
	c.put(0, 8, 0)
	c[countAt], c[widthAt], c[kindAt], c[flagsAt] = 1, width, kind, byte(flags)
}

// addSlowly appends a value that add has refused. It widens the chunk if all its values then fit, and else starts another.
func (a *Arena) addSlowly(c *chunk, v float64) {
	n, kind := c.count(), c[kindAt]
	least := kind % kindBits // one odd value must not make bits of all that follow
	if n == 0 {
		c.start(v, least, 0, flagsOf(v, v)|Flags(c[flagsAt]))
		return
	}
	x, ok := toNumber(v, kind)
	distance := x - c.base()
	width := max(uint(bits.Len64(uint64(distance^distance>>63)))/8+1, uint(c[widthAt]))
	switch {
	case ok && n < uint(capacities[width]):
		for i := int(n) - 1; i >= 0; i-- {
			c.put(uint(i), width, c.number(uint(i))-c.base())
		}
		c[widthAt] = byte(width)
		c.add(v)
	case !ok && n < uint(capacities[8]):
		a.convert(c, v)
	default:
		flags, next := flagsOf(c.at(n-1), v), c[widthAt]
		if c[flagsAt] != 0 {
			flags |= troubled
		}
		c.setLink(a.seal(c))
		c.start(v, least, next, flags)
		if c[kindAt] != kind {
			c[widthAt] = 0
		}
	}
}

// convert appends v to a chunk of a few values that needs another kind for it.
func (a *Arena) convert(c *chunk, v float64) {
	old := *c
	c.start(old.at(0), kindOf(v, old[kindAt]+1), 0, Flags(old[flagsAt]))
	for i := uint(1); i <= old.count(); i++ {
		next := v
		if i < old.count() {
			next = old.at(i)
		}
		if !c.add(next) {
			a.addSlowly(c, next)
		}
	}
}
