package tile

import (
	"encoding/binary"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
)

// The rows of a tile are in groups of 32. In each group a packed lane has a line (a base and a rise) and a width in bits. A row
// holds each lane's distance above its line, at that width, lane after lane. So a counter that rises evenly takes few bits, and
// any row can be read alone.
//
// The widths, bases and rises of all groups are themselves bit-packed, in three tables. This file has the portable code that
// unpacks tables and rows. The assembly is its twin.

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
	// overrun is how far any of this code may read beyond a row's start, whatever the widths.
	overrun = 96
)

// wide says that the assembly may use AVX-512 too. Only tests change it after the start.
var wide bool

// ints has an integer for each lane.
type ints [lane.Count]int32

// The tables have a row for each group.
const (
	widthTable = iota
	baseTable
	riseTable
	tableCount
)

// tables has what the header says about the packing of the three tables, for each lane.
type tables struct {
	widths ints // as in the header: the center, and then a width for each table
	center ints // of the widths
	rise   ints // the usual one
	zero   ints
}

// table says how to unpack one of the three tables. A lane's entry for group g is add + step*g, plus a packed signed number.
type table struct {
	widths, add, step *ints
	shift             int // of its field in widths
}

func (t *tables) table(i int) table {
	add := [...]*ints{widthTable: &t.center, baseTable: &t.zero, riseTable: &t.rise}
	step := [...]*ints{widthTable: &t.zero, baseTable: &t.rise, riseTable: &t.zero}
	return table{&t.widths, add[i], step[i], (i + 1) * widthBits}
}

// group is 32 rows. A lane's integer in row j is base + rise*j>>groupShift, plus a number of that width.
type group struct {
	columns [tableCount]ints // widths, bases and rises
	at      int              // the byte at which the rows start
	pitch   int              // the bits of a row
}

// scaling turns integer y of a lane into its value, (y*factor + first) / scale. Only the division rounds.
type scaling struct{ factor, first, scale lane.Row }

// slope turns the change over some rows into the rise over a group's, without a division.
type slope int64

const slopeShift = 27

func slopeOf(rows int) slope { return slope(groupLen << slopeShift / int64(max(rows-1, 1))) }

func (s slope) riseOf(change int64) int32 { return int32(change * int64(s) >> slopeShift) }

// bias is what is added to a signed number of some width to make it unsigned.
func bias(width int32) int32 { return int32(uint32(1) << (width & widthMask) >> 1) }

// number returns the bits from an offset on that a mask keeps. They must begin within overrun-4 bytes of the data's end.
func number(data []byte, bit uint, mask uint32) int32 {
	word := (*[4]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(data)), bit/8))
	return int32(binary.LittleEndian.Uint32(word[:]) >> (bit % 8) & mask)
}

func maskOf(width int32) uint32 { return 1<<(width&widthMask) - 1 }

// unpackTablePortable sets one column of each group from the table's rows, which are pitch bits apart.
func unpackTablePortable(groups []group, column int, t *table, data []byte, pitch int) {
	offset := uint(0)
	for l, widths := range t.widths {
		width := widths >> t.shift & widthMask
		mask := maskOf(width)
		for g := range groups {
			groups[g].columns[column][l] = t.add[l] + t.step[l]*int32(g) - bias(width) + number(data, offset+uint(g*pitch), mask)
		}
		offset += uint(width)
	}
}

// pickLane sets out[k*stride] to a lane's value in row rows[k]-start of a group, while that is in the group. It returns how many
// rows it read.
func pickLane(out []float64, stride int, rows []int32, start int32, l int, g *group, s *scaling, data []byte) int {
	widths := &g.columns[widthTable]
	offset := uint(8 * g.at)
	for _, width := range widths[:l] {
		offset += uint(width & widthMask)
	}
	pitch, mask, base, rise := uint(g.pitch), maskOf(widths[l]), g.columns[baseTable][l], g.columns[riseTable][l]
	factor, first := s.factor[l], s.first[l]
	n := 0
	for ; n < len(rows) && uint32(rows[n]-start) < groupLen; n++ {
		row := rows[n] - start
		y := base + rise*row>>groupShift + number(data, offset+uint(row)*pitch, mask)
		out[n*stride] = float64(y)*factor + first
	}
	if scale := s.scale[l]; scale != 1 {
		for k := range n {
			out[k*stride] /= scale
		}
	}
	return n
}

// cellsOf returns the values of some rows as one list.
func cellsOf(rows []lane.Row) []float64 { return unsafe.Slice(&rows[0][0], len(rows)*lane.Count) }

// pickPortable is pickLane for some lanes, of which there must be one.
func pickPortable(out []lane.Row, rows []int32, start int32, lanes lane.Mask, g *group, s *scaling, data []byte) (n int) {
	for l := range lanes.All {
		n = pickLane(cellsOf(out)[l:], lane.Count, rows, start, l, g, s, data)
	}
	return n
}
