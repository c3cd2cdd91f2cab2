package head

import (
	"math/bits"
	"sync"
)

// Tables grow in step, by a row for each scrape. If each had memory of its own, they would leave the heap's spans half empty as they
// moved from size to size, and the rows of one entry would lie on as many pages. So neighbouring strips keep their first tables
// in one slab. A table that outgrows its part moves out, and once a few have, all move to a new slab.
const (
	slabStrips = 256
	// A slab is renewed when the memory that its tables have taken elsewhere is over one in slabShare of its size, and
	// over leastOutside.
	slabShare    = 16
	leastOutside = 2 << 10
	// A load of history makes tables grow one after another. It has this share, or it would copy a slab for every few of them.
	historyShare = 2
)

// slab is the memory of one. No reader keeps a pointer into it once the shard's lock is given up, so it can be used again.
type slab struct {
	memory  *[]byte
	outside int // bytes that its tables have taken elsewhere
}

// spareSlabs has a pool for each of slabClass' sizes. Shards checkpoint at different times, so one's slab soon suits another.
var spareSlabs [bits.UintSize * classesPerDoubling]sync.Pool

const classesPerDoubling = 16

// slabClass rounds a size up by less than a sixteenth, and numbers the result.
func slabClass(size int) (class, rounded int) {
	shift := max(bits.Len(uint(size))-bits.Len(classesPerDoubling), 0)
	steps := (size + 1<<shift - 1) >> shift
	return shift*classesPerDoubling + steps, steps << shift
}

// newSlab returns one that has at least so many zeros.
func newSlab(size int) slab {
	class, rounded := slabClass(size)
	if memory, ok := spareSlabs[class].Get().(*[]byte); ok {
		clear(*memory)
		return slab{memory: memory}
	}
	memory := make([]byte, rounded)
	return slab{memory: &memory}
}

func (s slab) size() int {
	if s.memory == nil {
		return 0
	}
	return len(*s.memory)
}

func (s slab) release() {
	if s.memory != nil {
		class, _ := slabClass(s.size())
		spareSlabs[class].Put(s.memory)
	}
}

// noteGrowth follows each move of a strip's first table to memory of its own.
func (a *Arena) noteGrowth(strip uint32, share int) {
	g := &a.current
	n := int(strip / slabStrips)
	g.slabs = extend(g.slabs, n+1)
	s := &g.slabs[n]
	s.outside += len(g.tables[strip].data)
	if s.outside > max(s.size()/share, leastOutside) {
		old := *s
		*s = a.gather(n*slabStrips, min((n+1)*slabStrips, len(g.tables), len(a.all)))
		old.release()
	}
}

// gather moves the first tables of the strips [from, to) to a new slab. Each gets room to grow,
// and one that has no track yet gets room to begin.
func (a *Arena) gather(from, to int) slab {
	var sizes [slabStrips]int
	total := 0
	tables := a.current.tables[from:to]
	for i := range tables {
		t, s := &tables[i], &a.all[from+i]
		if lanes := t.lanes | s.live; lanes != 0 {
			size := ampleSize(lanes.Len()*trackSize, t.Len(), int(max(t.stride, s.stride)))
			sizes[i] = (size + 7) &^ 7 // which aligns the next one's tracks
			total += sizes[i]
		}
	}
	gathered := newSlab(total)
	memory := *gathered.memory
	for i := range tables {
		t, size := &tables[i], sizes[i]
		if size == 0 {
			t.data = nil
			continue
		}
		copy(memory, t.data[:t.rowAt(t.Len())])
		t.data = memory[:size:size]
		memory = memory[size:]
	}
	return gathered
}

// ampleSize returns the bytes for some rows and those of the next minutes.
func ampleSize(start, rows, stride int) int {
	const leastRows, share = 20, 6
	return start + (rows+max(leastRows, rows/share))*stride + padding
}
