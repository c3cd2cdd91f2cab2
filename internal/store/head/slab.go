package head

import (
	"math/bits"
	"sync"
)

// Tables grow in step, by a row for each scrape. If each had memory of its own, they would leave the heap's spans half empty as they
// moved from size to size, and the rows of one entry would lie on as many pages. So neighbouring strips keep their first tables
// in one slab. A table that outgrows its part moves out, and once a few have, all move to a new slab.
const (
	slabStrips = 256 // which divides paged.PageLen
	// A slab is renewed when the memory that its tables have taken elsewhere is over one in slabShare of its size, and
	// over leastOutside.
	slabShare    = 16
	leastOutside = 2 << 10
	// A load of history makes tables grow one after another. It has this share, or it would copy a slab for every few of them.
	historyShare = 2
)

// slab is the memory of one. No reader keeps a pointer into it once the shard's lock is given up, so it can be used again.
type slab struct {
	pieces  []*[]byte
	size    int // of those
	outside int // bytes that its tables have taken elsewhere
}

// usualPiece is the size of all of a slab's pieces but the last, and those of large tables. So what one slab gives up suits the
// next to be renewed, although all are growing.
const usualPiece = 64 << 10

// sparePieces has a pool for each of slabClass' sizes.
var sparePieces [bits.UintSize * classesPerDoubling]sync.Pool

const classesPerDoubling = 16

// largestSpare keeps a table that grows alone from leaving a piece of every size behind.
const largestSpare = 16 * usualPiece

// slabClass rounds a size up by less than a sixteenth, and numbers the result.
func slabClass(size int) (class, rounded int) {
	shift := max(bits.Len(uint(size))-bits.Len(classesPerDoubling), 0)
	steps := (size + 1<<shift - 1) >> shift
	return shift*classesPerDoubling + steps, steps << shift
}

// addPiece returns at least so many bytes, which may hold anything.
func (s *slab) addPiece(size int) []byte {
	class, rounded := slabClass(size)
	piece, ok := sparePieces[class].Get().(*[]byte)
	if !ok {
		memory := make([]byte, rounded)
		piece = &memory
	}
	s.pieces = append(s.pieces, piece)
	s.size += rounded
	return *piece
}

func (s *slab) release() {
	for _, piece := range s.pieces {
		if class, size := slabClass(len(*piece)); size <= largestSpare {
			sparePieces[class].Put(piece)
		}
	}
}

// capacity is the bytes of data of a strip's first table, and of its others.
type capacity struct{ first, splits int }

func (a *Arena) capacityOf(strip uint32) capacity {
	t := a.firstTable(strip)
	c := capacity{first: len(t.data)}
	for t.next != 0 {
		t = &a.current.splits[t.next-1]
		c.splits += len(t.data)
	}
	return c
}

// noteChange follows appends to a strip that may have made its tables grow.
func (a *Arena) noteChange(strip uint32, before capacity, share int) {
	now := a.capacityOf(strip)
	a.current.bytes += now.splits - before.splits
	if now.first != before.first {
		a.noteGrowth(strip, share)
	}
}

// noteGrowth follows each move of a strip's first table to memory of its own.
func (a *Arena) noteGrowth(strip uint32, share int) {
	g := &a.current
	n := strip / slabStrips
	g.slabs = extend(g.slabs, int(n)+1)
	s := &g.slabs[n]
	before := s.size + s.outside
	s.outside += len(g.tables.At(strip).data)
	if s.outside > max(s.size/share, leastOutside) {
		old := *s
		*s = a.gather(n*slabStrips, min((n+1)*slabStrips, g.tables.Len(), a.all.Len()))
		old.release()
	}
	g.bytes += s.size + s.outside - before
}

// gather moves the first tables of the strips [from, to) to a new slab. Each gets room to grow,
// and one that has no track yet gets room to begin.
func (a *Arena) gather(from, to uint32) slab {
	var sizes [slabStrips]int
	tables := a.current.tables.Slice(from, to)
	for i := range tables {
		t, s := &tables[i], a.all.At(from+uint32(i))
		if lanes := t.lanes | s.live; lanes != 0 {
			size := t.ampleSize(lanes.Len()*trackSize, t.Len(), int(max(t.stride, s.stride)))
			sizes[i] = (size + 7) &^ 7 // which aligns the next one's tracks
		}
	}
	var (
		gathered slab
		memory   []byte
	)
	for i := range tables {
		t, size := &tables[i], sizes[i]
		if size == 0 {
			t.data = nil
			continue
		}
		if size > len(memory) {
			memory = gathered.addPiece(pieceFor(sizes[i:len(tables)]))
		}
		used := copy(memory, t.data[:t.rowAt(t.Len())])
		clear(memory[used:size])
		t.data = memory[:size:size]
		memory = memory[size:]
	}
	return gathered
}

// pieceFor returns the size of a piece for the leading tables of some sizes.
func pieceFor(sizes []int) int {
	total := sizes[0]
	for _, size := range sizes[1:] {
		if total+size > usualPiece {
			break
		}
		total += size
	}
	if total > usualPiece-usualPiece/8 {
		return max(total, usualPiece)
	}
	return total
}

// ampleSize returns the bytes for some rows and those of the next minutes. At a scrape every 30 s a generation has only 20 rows.
func (t *Table) ampleSize(start, rows, stride int) int {
	const ahead, fewRows, manyRows, share = 150_000, 4, 12, 10
	spare := fewRows
	if t.step > 0 {
		spare = min(max(ahead/int(t.step), fewRows), manyRows)
	}
	return start + (rows+max(spare, rows/share))*stride + padding
}
