// Package tile packs the values of up to 16 sibling series side by side, so that vector instructions unpack a whole scrape at once.
//
// A tile has 1 to MaxRows rows, and a lane for each series. It holds no times and no keys. Callers give and get rows of floats,
// which come back bit for bit. Inside, each lane is a constant, or packed with the others at its own bit width, or a column of its own
// as in a record. docs/internals/formats/tile.md gives the layout.
package tile

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
)

// MaxRows is the most that a tile holds.
const MaxRows = block.MaxSamples

// A lane's first byte in the header is its decimal places, its form and these flags.
const (
	placesMask = 0x0f

	formMask     = 0x30
	formConstant = 0x00
	formPacked   = 0x10
	formColumn   = 0x20
	formRaw      = 0x30 // a constant that is no decimal

	hasFactor = 0x40
	risesFlag = 0x80
)

// Hole says that in the rows [From, To) the lanes in Absent have no sample, and that those in Stale have a stale marker.
type Hole struct {
	From, To      int32
	Absent, Stale lane.Mask
}

// Tile is an opened tile. It points into the tile's bytes, and can be opened again and again.
type Tile struct {
	Rows int
	// Used is the lanes that have a sample or a stale marker here. Any other lane is absent from every row.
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
	tables               [tableCount]table
	column               [lane.Count]column

	stats    []byte
	body     []byte
	checksum uint32 // of body

	// The first read fills these.
	ready   bool
	groups  [maxGroups]group
	bits    []byte // of the groups, with room to read beyond their end
	padded  []byte
	decoder *block.Decoder
}

// column is a lane that has a body of its own.
type column struct {
	block.Floats
	size    int
	summary []byte
}

func staleMarker() float64 { return math.Float64frombits(value.StaleNaN) }

// Header returns the part of a tile that Open reads. It includes the checksum of the rest, so a file need only check this part.
func Header(data []byte) []byte {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil
	}
	return data[:n+int(size)]
}

// Open reads the header of a tile that is the whole of data. Reading is quickest if data has capacity for 96 further bytes.
func (t *Tile) Open(data []byte) error {
	in := block.NewInput(data)
	header := in.Bytes()
	t.body = in.Take(in.Len())
	in = block.NewInput(header)
	t.ready = false
	t.Rows = int(in.Byte()) + 1
	t.Used = readMask(&in)
	t.checksum = in.Uint32()
	t.readHoles(&in)

	t.Rises, t.packed, t.columns, t.raw, t.decimal = 0, 0, 0, 0, 0
	t.tables = [tableCount]table{}
	for m := t.Used; m != 0; m &= m - 1 {
		t.readLane(&in, m.First())
	}
	t.stats = in.Take(in.Len())
	if in.Err() != nil {
		t.Used, t.Rows = 0, 0
	}
	return in.Err()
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

func (t *Tile) readLane(in *block.Input, l int) {
	head, bit := in.Byte(), lane.Only(l)
	if head&risesFlag != 0 {
		t.Rises |= bit
	}
	switch head & formMask {
	case formRaw:
		t.raw |= bit
		t.First[l] = math.Float64frombits(in.Uint64())
		t.Last[l] = t.First[l]
		return
	case formColumn:
		t.columns |= bit
		t.readColumn(in, l)
		return
	}

	first, factor := in.Varint(), int64(1)
	last := first
	if head&formMask == formPacked {
		t.packed |= bit
		if head&hasFactor != 0 {
			factor = int64(in.Uvarint())
		}
		change := in.Varint()
		last += factor * change
		t.readWidths(in, l, riseOf(change, t.Rows))
	}
	places := head & placesMask
	scale := block.Scale(places)
	t.places[l] = places
	t.scaling.factor[l] = float64(factor)
	t.scaling.first[l] = float64(first)
	t.scaling.scale[l] = scale
	t.First[l], t.Last[l] = float64(first), float64(last)
	if places > 0 {
		t.decimal |= bit
		t.First[l] /= scale
		t.Last[l] /= scale
	}
}

// readWidths reads how a packed lane lies in the tables. rise is that of its average group.
func (t *Tile) readWidths(in *block.Input, l int, rise int32) {
	widths := uint32(in.Byte()) | uint32(in.Byte())<<8 | uint32(in.Byte())<<16
	ofWidths, ofBases, ofRises := &t.tables[widthTable], &t.tables[baseTable], &t.tables[riseTable]
	ofWidths.add[l] = int32(widths & widthMask)
	ofWidths.width[l] = int32(widths >> widthBits & widthMask)
	ofBases.width[l] = int32(widths >> (2 * widthBits) & widthMask)
	ofBases.add[l] = -bias(ofBases.width[l])
	ofBases.step[l] = rise
	ofRises.width[l] = int32(widths >> (3 * widthBits) & widthMask)
	ofRises.add[l] = rise - bias(ofRises.width[l])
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
