package head

// Tables grow in step, by a row for each scrape. If each had memory of its own, they would leave the heap's spans half empty as they
// moved from size to size, and the rows of one entry would lie on as many pages. So neighbouring strips keep their first tables
// in one slab. A table that outgrows its part moves out, and once a few have, all move to a new slab.
const (
	slabStrips = 256
	// A slab is renewed when the memory that its tables have taken elsewhere is over one in slabShare of its size, and
	// over leastOutside.
	slabShare    = 16
	leastOutside = 2 << 10
)

// slab counts the bytes of one.
type slab struct{ size, outside int }

// noteGrowth follows each move of a strip's first table to memory of its own.
func (a *Arena) noteGrowth(strip uint32) {
	g := &a.current
	n := int(strip / slabStrips)
	g.slabs = extend(g.slabs, n+1)
	s := &g.slabs[n]
	s.outside += len(g.tables[strip].data)
	if s.outside > max(s.size/slabShare, leastOutside) {
		*s = slab{size: a.gather(n*slabStrips, min((n+1)*slabStrips, len(g.tables), len(a.all)))}
	}
}

// gather moves the first tables of the strips [from, to) to one new piece of memory, and returns its size. Each gets room to grow,
// and one that has no track yet gets room to begin.
func (a *Arena) gather(from, to int) (total int) {
	var sizes [slabStrips]int
	tables := a.current.tables[from:to]
	for i := range tables {
		t, s := &tables[i], &a.all[from+i]
		if lanes := t.lanes | s.live; lanes != 0 {
			size := ampleSize(lanes.Len()*trackSize, t.Len(), int(max(t.stride, s.stride)))
			sizes[i] = (size + 7) &^ 7 // which aligns the next one's tracks
			total += sizes[i]
		}
	}
	memory := make([]byte, total)
	for i := range tables {
		t, size := &tables[i], sizes[i]
		if size > 0 {
			copy(memory, t.data[:t.rowAt(t.Len())])
			t.data = memory[:size:size]
			memory = memory[size:]
		}
	}
	return total
}

// ampleSize returns the bytes for some rows and those of the next minutes.
func ampleSize(start, rows, stride int) int {
	const leastRows, share = 20, 6
	return start + (rows+max(leastRows, rows/share))*stride + padding
}
