// Package tile packs the values of up to 16 sibling series side by side, so that vector instructions unpack a whole scrape at once.
//
// A tile has 1 to MaxRows rows, and a lane for each series. It holds no times and no keys. Callers give and get rows of floats,
// which come back bit for bit. Inside, each lane is a constant, or packed with the others at its own bit width, or a column of its own
// as in a record. docs/internals/formats/tile.md gives the layout.
package tile

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/zeebo/xxh3"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
)

// MaxRows is the most that a tile holds.
const MaxRows = block.MaxSamples

// A lane's first byte in the header is its decimal places, its form and a flag.
const (
	placesMask = 0x0f

	formMask     = 0x30
	formConstant = 0x00
	formPacked   = 0x10
	formColumn   = 0x20
	formRaw      = 0x30 // a constant that is no decimal

	risesFlag = 0x40
)

const (
	// A packed lane has four widths in three bytes, and after them the size of its factor.
	factorSizeAt = 4 * widthBits
	// maxLaneSize is more than a constant or a packed lane takes of the header.
	maxLaneSize = 32 + 8
)

// Hole says that in the rows [From, To) the lanes in Absent have no sample, and that those in Stale have a stale marker.
type Hole struct {
	From, To      int32
	Absent, Stale lane.Mask
}

// Tile is an opened tile. It points into the tile's bytes, and can be opened again and again.
type Tile struct {
	Rows int
	// Used is the wanted lanes that have a sample or a stale marker here. Any other is absent from every row. The masks below may
	// have lanes that were not wanted.
	Used lane.Mask
	// Rises is the lanes whose values, holes aside, are finite and never below the one before.
	Rises lane.Mask
	// Holes ascend, and do not overlap. Holed is all their lanes.
	Holes []Hole
	Holed lane.Mask
	// First and Last are each lane's first and last value, holes aside. A lane with nothing but holes has the stale marker.
	First, Last lane.Row

	packed, columns, raw lane.Mask // the lanes of each form; the rest of Used are constants
	decimal              lane.Mask // the lanes that have places
	places               [lane.Count]byte
	scaling              scaling
	tables               tables
	column               [lane.Count]column
	fields               fields // scratch

	stats    []byte
	body     []byte
	checksum uint32 // of body
	padded   []byte // a copy of the tile, if that needed more capacity

	// The first read fills these.
	ready   bool
	groups  [maxGroups]group
	bits    []byte // of the groups, with room to read beyond their end
	decoder *block.Decoder
}

// column is a lane that has a body of its own.
type column struct {
	block.Floats
	size    int
	summary []byte
}

func staleMarker() float64 { return math.Float64frombits(value.StaleNaN) }

// checksum is 32 bits of XXH3, which takes a third of the time that CRC-32C does for the size of a tile.
func checksum(data []byte) uint32 { return uint32(xxh3.Hash(data)) }

// Checksum covers the part of a tile that Open reads. That part has the checksum of the rest, so a file need keep only this one.
func Checksum(data []byte) uint32 { return checksum(headerOf(data)) }

func headerOf(data []byte) []byte {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil
	}
	return data[:n+int(size)]
}

// Open reads the header of a tile that is the whole of data, for reading some lanes. It copies data unless that has capacity for 96
// further bytes.
func (t *Tile) Open(data []byte, want lane.Mask) error {
	if cap(data)-len(data) < overrun {
		t.padded = append(slices.Grow(t.padded[:0], len(data)+overrun), data...)
		data = t.padded
	}
	t.ready = false
	if !t.readHeader(data, want) {
		t.Used, t.Rows = 0, 0
		return block.ErrCorrupt
	}
	return nil
}

// readHeader reports whether the header makes sense.
func (t *Tile) readHeader(data []byte, want lane.Mask) bool {
	const fixedSize = 1 + 2 + 4
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) || size <= fixedSize {
		return false
	}
	header := data[n : n+int(size)]
	t.body = data[n+int(size):]
	t.Rows = int(header[0]) + 1
	t.Used = lane.Mask(binary.LittleEndian.Uint16(header[1:]))
	t.checksum = binary.LittleEndian.Uint32(header[3:])
	in := block.NewInput(header[fixedSize:])
	t.readHoles(&in)
	return in.Err() == nil && t.readLanes(in.Take(in.Len()), want)
}

func readMask(in *block.Input) lane.Mask { return lane.Mask(in.Byte()) | lane.Mask(in.Byte())<<8 }

func (t *Tile) readHoles(in *block.Input) {
	t.Holes = t.Holes[:0]
	t.Holed = 0
	end := int32(0)
	for n := in.Uvarint(); n > 0 && in.Err() == nil; n-- {
		h := Hole{From: end + int32(in.Byte())}
		h.To = h.From + int32(in.Byte()) + 1
		h.Absent = readMask(in)
		h.Stale = readMask(in)
		if int(h.To) > t.Rows {
			in.Fail()
		}
		t.Holes = append(t.Holes, h)
		t.Holed |= h.Absent | h.Stale
		end = h.To
	}
}

// readOther reads a column or a raw constant, and returns its size. That is beyond the header if the lane is cut short.
func (t *Tile) readOther(header []byte, l int) uint {
	in := block.NewInput(header)
	if in.Byte()&formMask == formColumn {
		t.columns |= lane.Only(l)
		t.readColumn(&in, l)
	} else {
		t.raw |= lane.Only(l)
		t.First[l] = math.Float64frombits(in.Uint64())
		t.Last[l] = t.First[l]
	}
	if in.Err() != nil {
		return uint(len(header)) + 1
	}
	return uint(len(header) - in.Len())
}

func (t *Tile) readColumn(in *block.Input, l int) {
	c := &t.column[l]
	c.Form = block.Form(in.Byte())
	c.Count = t.Rows
	c.size = int(in.Uvarint())
	c.summary = in.Bytes()
	if len(c.summary) == 0 {
		t.First[l] = math.Float64frombits(in.Uint64())
		t.Last[l] = math.Float64frombits(in.Uint64())
		return
	}
	st, _ := block.ReadSummary(c.summary, c.Form, t.Rows, 0)
	t.First[l], t.Last[l] = st.First, st.Last
}

// Absent returns the lanes that have no sample in a row. It includes those that are not Used.
func (t *Tile) Absent(row int) lane.Mask {
	for _, h := range t.Holes {
		if int(h.From) <= row && row < int(h.To) {
			return h.Absent | ^t.Used
		}
	}
	return ^t.Used
}

// Samples returns the first and the last of the rows [from, to) in which a lane has no hole, and how many such rows there are.
func (t *Tile) Samples(l int, from, to int32) (first, last int32, count int) {
	next := from // the first row that no hole so far rules out
	take := func(end int32) {
		if next >= end {
			return
		}
		if count == 0 {
			first = next
		}
		last = end - 1
		count += int(end - next)
	}
	for _, h := range t.Holes {
		if (h.Absent | h.Stale).Has(l) {
			take(min(h.From, to))
			next = max(next, h.To)
		}
	}
	take(to)
	return first, last, count
}
