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
	in := block.NewInput(data)
	header := in.Bytes()
	t.body = in.Take(in.Len())
	in = block.NewInput(header)
	t.ready = false
	t.Rows = int(in.Byte()) + 1
	t.Used = readMask(&in)
	t.checksum = in.Uint32()
	t.readHoles(&in)
	if in.Err() != nil || !t.readLanes(in.Take(in.Len()), want) {
		t.Used, t.Rows = 0, 0
		return block.ErrCorrupt
	}
	return nil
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

// readLanes reads the rest of the header, and reports whether it makes sense.
func (t *Tile) readLanes(header []byte, want lane.Mask) bool {
	t.columns, t.raw = 0, 0
	t.tables.widths = ints{}
	t.tables.center = ints{}
	var rises, packed, decimal uint
	slope := slopeOf(t.Rows)
	at := uint(0)
	for m := t.Used; m != 0; m &= m - 1 {
		if at >= uint(len(header)) {
			return false
		}
		l := m.First()
		p := (*[maxLaneSize]byte)(header[at : at+maxLaneSize]) // which may reach into the capacity
		head, sizes := uint(p[0]), uint(p[1])
		rises |= ((head & risesFlag) / risesFlag) << l
		if head&formColumn != 0 { // or formRaw
			at += t.readOther(header[at:], l)
			continue
		}

		// A constant is read as a packed lane with no widths and no change. A branch here would often be mispredicted.
		isPacked := (head & formPacked) / formPacked
		packed |= isPacked << l
		widths := binary.LittleEndian.Uint32(p[2:]) & -uint32(isPacked)
		factorSize := uint(widths >> factorSizeAt & 15)
		firstAt := 2 + 3*isPacked
		changeAt := firstAt + sizes&15
		factorAt := changeAt + sizes>>4
		at += factorAt + factorSize
		t.tables.widths[l] = int32(widths)
		t.tables.center[l] = int32(widths & widthMask)
		decimal |= min(head&placesMask, 1) << l
		if !want.Has(l) {
			continue
		}

		first, change, factor := signedAt(p, firstAt, sizes), signedAt(p, changeAt, sizes>>4), int64(1)
		if factorSize > 0 {
			factor += signedAt(p, factorAt, factorSize)
		}
		places := byte(head & placesMask)
		scale := block.Scale(places)
		t.tables.rise[l] = slope.riseOf(change)
		t.places[l] = places
		t.scaling.factor[l] = float64(factor)
		t.scaling.first[l] = float64(first)
		t.scaling.scale[l] = scale
		t.First[l], t.Last[l] = float64(first), float64(first+factor*change)
		if places > 0 {
			t.First[l] /= scale
			t.Last[l] /= scale
		}
	}
	t.Rises, t.packed, t.decimal = lane.Mask(rises), lane.Mask(packed), lane.Mask(decimal)
	t.Used &= want
	t.stats = header[min(at, uint(len(header))):]
	return at <= uint(len(header))
}

// signedAt reads a number of as many bytes as the low four bits of size say.
func signedAt(p *[maxLaneSize]byte, at, size uint) int64 {
	word := int64(binary.LittleEndian.Uint64(p[at%(maxLaneSize-8):]))
	unused := -(8 * size) & 63
	return word << unused >> unused & (-int64(size&15) >> 63)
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
