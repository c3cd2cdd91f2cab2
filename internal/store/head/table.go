package head

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
)

// Table is the samples that some lanes of a strip have in one generation. It takes one cache line, and the zero value is empty.
//
// Its data is a track for each lane, and then rows of equal size in the order of their times. Every row has a sample of some
// lane. A row is made of columns, each as wide as its largest cell has needed so far:
//
//	time    the distance from a line through the first time; 0 bytes if scrapes are exactly regular
//	holes   the lanes that have missed this row, but have an earlier and a later one
//	stales  the lanes whose sample is a stale marker
//	values  one for each lane: how far it is above its track's base; 0 bytes for a constant
//
// The columns are in that order, and the values in the order of their lanes. A cell that holds no value is zero, as are
// all bytes after the last row.
type Table struct {
	data   []byte // its length is its capacity, and it has padding after the last row
	origin int64  // the line gives origin + step*row
	newest int64  // the time of the last row
	step   uint32
	rows   uint32
	next   uint32    // the strip's next table: 1 more than an index in generation.splits, or 0
	lanes  lane.Mask // those with a track
	start  uint16    // of the rows in data
	stride uint8     // the size of a row
	strain uint8     // see leapCost

	time, holes, stales column
}

// column is the same bytes of every row.
type column struct {
	offset uint8
	shape  uint8 // the width in the low half. The high half has a track's kind
}

func (c column) width() uint8 { return c.shape & 15 }

// bits returns the mask of a cell in the eight bytes from its start.
func (c column) bits() uint64 { return lowBytes[c.width()] }

// lowBytes is a constant: the mask of so many bytes.
var lowBytes = func() (masks [16]uint64) {
	for n := range masks {
		masks[n] = 1<<(8*n) - 1
	}
	return masks
}()

// track describes one lane of a table. The lane has the rows [from, to), but for holes. It always has the first and the last.
type track struct {
	base int64
	to   uint32
	column
	from uint8 // A lane that would begin after row maxNoted goes to another table.
	fell uint8 // see lastFall; maxNoted stands for any later row too
}

// maxNoted is the last row that a track's small fields can name. A table seldom has more between two checkpoints.
const maxNoted = math.MaxUint8

func (tr *track) kind() kind     { return kind(tr.shape >> 4) }
func (tr *track) setKind(k kind) { tr.shape = uint8(k)<<4 | tr.width() }

// lastFall returns a row after which no value is below the one before, or NaN. It is 0 if none is.
func (tr *track) lastFall() int {
	if tr.fell == maxNoted {
		return int(tr.to)
	}
	return int(tr.fell)
}

const (
	trackSize = int(unsafe.Sizeof(track{}))
	// padding lets any cell be accessed as 16 bytes.
	padding = 16
)

// track returns the track of a lane in t.lanes. It is valid until t changes.
func (t *Table) track(i int) *track {
	rank := (t.lanes & (lane.Only(i) - 1)).Len()
	return (*track)(unsafe.Pointer(&t.data[rank*trackSize]))
}

// tracks returns those of t.lanes, lowest first.
func (t *Table) tracks() []track {
	return unsafe.Slice((*track)(unsafe.Pointer(unsafe.SliceData(t.data))), t.lanes.Len())
}

// rowAt returns the place of a row in data.
func (t *Table) rowAt(row int) int { return int(t.start) + row*int(t.stride) }

func (t *Table) cell(row int, c column) int64 { return t.cellAt(t.rowAt(row)+int(c.offset), c.width()) }

// cellAt reads an unsigned number. Only those of the times have a sign, which cut restores.
func (t *Table) cellAt(at int, width uint8) int64 {
	return int64(binary.LittleEndian.Uint64(t.data[at:]) & lowBytes[width&15])
}

func (t *Table) setCell(row int, c column, x int64) {
	word := t.data[t.rowAt(row)+int(c.offset):]
	mask := c.bits()
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)&^mask|uint64(x)&mask)
}

// mask reads a cell of the holes or the stales.
func (t *Table) mask(row int, c column) lane.Mask { return lane.Mask(t.cell(row, c)) }

// mark adds a lane to a cell of the holes or the stales.
func (t *Table) mark(row int, c *column, i int) {
	t.widen(c, uint8(i/8+1))
	t.setCell(row, *c, int64(t.mask(row, *c)|lane.Only(i)))
}

// reserve makes room for rows of some size that begin at start.
func (t *Table) reserve(start, rows, stride int) {
	if start+rows*stride+padding <= len(t.data) {
		return
	}
	larger := slices.Grow([]byte(nil), t.ampleSize(start, rows, stride))
	larger = larger[:cap(larger)]
	copy(larger, t.data)
	t.data = larger
}

// addTracks gives a track to each of some lanes that has none.
func (t *Table) addTracks(lanes lane.Mask) {
	lanes &^= t.lanes
	t.reserve(int(t.start)+lanes.Len()*trackSize, int(t.rows), int(t.stride))
	for i := range lanes.All() {
		at := (t.lanes & (lane.Only(i) - 1)).Len() * trackSize
		copy(t.data[at+trackSize:], t.data[at:t.rowAt(int(t.rows))])
		t.lanes |= lane.Only(i)
		t.start += uint16(trackSize)
		*t.track(i) = track{}
	}
	t.lineUp()
}

// widen makes a column at least so wide, with zeros for its new bytes. Tracks may move, and c with them.
func (t *Table) widen(c *column, width uint8) {
	if width <= c.width() {
		return
	}
	gap, extra := c.offset+c.width(), width-c.width()
	c.shape += extra
	t.lineUp()
	t.spread(int(gap), int(extra))
}

// lineUp derives the columns' offsets from their widths.
func (t *Table) lineUp() {
	t.holes.offset = t.time.width()
	t.stales.offset = t.holes.offset + t.holes.width()
	offset := t.stales.offset + t.stales.width()
	tracks := t.tracks()
	for k := range tracks {
		tracks[k].offset = offset
		offset += tracks[k].width()
	}
}

// spread opens so many bytes at the same place in every row.
func (t *Table) spread(gap, extra int) {
	narrow, wide := int(t.stride), int(t.stride)+extra
	t.reserve(int(t.start), int(t.rows), wide)
	rows := t.data[t.start:]
	end := int(t.rows) * narrow
	for row := int(t.rows) - 1; row >= 0; row-- {
		from, to := row*narrow+gap, row*wide+gap
		copy(rows[to+extra:], rows[from:end])
		rows[to] = 0
		if extra > 1 {
			clear(rows[to : to+extra])
		}
		end = from
	}
	t.stride = uint8(wide)
}
