package tile

import (
	"encoding/binary"
	"math"

	"harborline.example/tidemark/internal/lane"
)

// The rows of a tile are in groups of 32. In each group a packed lane has a line and a width, and a row holds each lane's distance
// above its line, at that width, lane after lane. This file has the portable code that unpacks them. The assembly is its twin.

const (
	groupShift = 5
	groupLen   = 1 << groupShift
	maxGroups  = MaxRows / groupLen

	// maxWidth is the widest number that a 32-bit load holds at any bit of a byte.
	maxWidth = 25
	// maxLooseWidth is the widest that it holds if the row too may start at any bit.
	maxLooseWidth = 18
	// A width is stored in widthBits.
	widthBits = 5
	widthMask = 1<<widthBits - 1
	// maxRise keeps a line within 32 bits.
	maxRise = 1 << (31 - groupShift)
	// overrun is how far the assembly may read beyond a row's start, whatever the widths.
	overrun = 96
)

// ints has an integer for each lane.
type ints [lane.Count]int32

// The tables have a row for each group.
const (
	widthTable = iota
	baseTable
	riseTable
	tableCount
)

// table is how one of them is packed. A lane's entry for group g is add + step*g, plus a number of that width.
type table struct{ width, add, step ints }

// group is 32 rows. A lane's integer in row j is base + rise*j>>groupShift, plus a number of that width.
type group struct {
	columns [tableCount]ints // widths, bases and rises
	at      int              // the byte at which the rows start
	pitch   int              // the bits of a row
}

// scaling turns integer y of a lane into its value, (y*factor + first) / scale. Only the division rounds.
type scaling struct{ factor, first, scale lane.Row }

// riseOf returns the average rise of a group, in a lane that changes by so much from its first row to its last.
func riseOf(change int64, rows int) int32 {
	return int32(change << groupShift / int64(max(rows-1, 1)))
}

// bias is what is added to a signed number of some width to make it unsigned.
func bias(width int32) int32 { return int32(uint32(1) << (width & widthMask) >> 1) }

// pitchOf returns the bits of a row with those widths. Rows with a wide number start on a byte.
func pitchOf(widths *ints, lanes lane.Mask) int {
	var sum, widest int32
	for ; lanes != 0; lanes &= lanes - 1 {
		sum += widths[lanes.First()]
		widest = max(widest, widths[lanes.First()])
	}
	if widest > maxLooseWidth {
		return int(sum+7) &^ 7
	}
	return int(sum)
}

// number returns the bits from an offset on that a mask keeps. Beyond the data they are 0.
func number(data []byte, bit uint, mask uint32) int32 {
	if at := bit / 8; at+4 <= uint(len(data)) {
		return int32(binary.LittleEndian.Uint32(data[at:]) >> (bit % 8) & mask)
	}
	return numberAtEnd(data, bit, mask)
}

func numberAtEnd(data []byte, bit uint, mask uint32) int32 {
	var word [4]byte
	copy(word[:], data[min(bit/8, uint(len(data))):])
	return int32(binary.LittleEndian.Uint32(word[:]) >> (bit % 8) & mask)
}

func maskOf(width int32) uint32 { return 1<<(width&widthMask) - 1 }

// unpackTablePortable sets one column of each group from the table's rows, which are pitch bits apart.
func unpackTablePortable(groups []group, column int, t *table, data []byte, pitch int) {
	offset := uint(0)
	for l, width := range &t.width {
		mask := maskOf(width)
		for g := range groups {
			groups[g].columns[column][l] = t.add[l] + t.step[l]*int32(g) + number(data, offset+uint(g*pitch), mask)
		}
		offset += uint(width & widthMask)
	}
}

// laneOf is one lane of one group.
type laneOf struct {
	data          []byte
	offset, pitch uint
	mask          uint32
	base, rise    int32
}

func (g *group) lane(data []byte, l int) laneOf {
	widths := &g.columns[widthTable]
	offset := uint(0)
	for _, width := range widths[:l] {
		offset += uint(width & widthMask)
	}
	return laneOf{data[g.at:], offset, uint(g.pitch), maskOf(widths[l]), g.columns[baseTable][l], g.columns[riseTable][l]}
}

// at returns the integer of a row.
func (l *laneOf) at(row int32) int32 {
	return l.base + l.rise*row>>groupShift + number(l.data, l.offset+uint(row)*l.pitch, l.mask)
}

// value is the arithmetic of scaling for one lane.
func (s *scaling) value(l int, y int32) float64 {
	v := float64(float64(y)*s.factor[l]) + s.first[l]
	if math.Float64bits(s.scale[l]) == math.Float64bits(1) {
		return v
	}
	return v / s.scale[l]
}

// pickPortable sets some lanes of out[k] to row rows[k]-start of a group, while that is in the group. It returns how many rows it read.
func pickPortable(out []lane.Row, rows []int32, start int32, lanes lane.Mask, g *group, s *scaling, data []byte) int {
	n := 0
	for n < len(rows) && uint32(rows[n]-start) < groupLen {
		n++
	}
	for l := range lanes.All() {
		source := g.lane(data, l)
		for k, row := range rows[:n] {
			out[k][l] = s.value(l, source.at(row-start))
		}
	}
	return n
}
