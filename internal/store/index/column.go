package index

import (
	"hash/maphash"
	"slices"
	"strings"
	"unsafe"
)

// labelIndex indexes one label of the series Slots[:len(rows)]. A series without the label has the value "". Most values
// belong to a series or two, so each must be small, and give the collector no pointer to follow.
type labelIndex struct {
	key    Key
	seed   maphash.Seed
	codes  []int32   // open addressing by value; holds code+1; at most three quarters full
	texts  []byte    // the values, end to end; only appended to
	values []posting // by code
	rows   []row     // parallel to Slots
	idle   int       // removals since a query last used it
}

// posting lists the rows with one value, as a chain from the last to the first.
type posting struct {
	end         int // of its text
	last, count int32
}

type row struct{ code, previous int32 }

// Key is what a column tells series apart by: the value of one label, or else the names of all.
type Key struct {
	Label string
	Names bool
}

// of returns the key's value for a series. It may be in scratch.
func (k Key) of(src Source, slot uint32, scratch *[]byte) string {
	if !k.Names {
		return src.Value(slot, k.Label)
	}
	b := src.AppendNames((*scratch)[:0], slot)
	*scratch = b
	return unsafe.String(unsafe.SliceData(b), len(b))
}

func newColumn(key Key) *labelIndex {
	key.Label = strings.Clone(key.Label)
	return &labelIndex{key: key, seed: maphash.MakeSeed(), codes: make([]int32, 2)}
}

func (c *labelIndex) text(code int32) string {
	start := 0
	if code > 0 {
		start = c.values[code-1].end
	}
	p := c.texts[start:c.values[code].end]
	return unsafe.String(unsafe.SliceData(p), len(p))
}

// probe returns the place in codes that holds a value, or else would.
func (c *labelIndex) probe(text string) *int32 {
	for i := maphash.String(c.seed, text); ; i++ {
		if p := &c.codes[i&uint64(len(c.codes)-1)]; *p == 0 || c.text(*p-1) == text {
			return p
		}
	}
}

// extend adds the rows that c lacks. It writes nothing if there are none.
func (c *labelIndex) extend(slots []uint32, src Source) {
	have := len(c.rows)
	if have == len(slots) {
		return
	}
	if len(slots) > cap(c.rows) {
		c.rows = append(make([]row, 0, len(slots)+have/8), c.rows...)
	}
	var scratch []byte
	for i := have; i < len(slots); i++ {
		c.add(c.intern(c.key.of(src, slots[i], &scratch)))
	}
	if have == 0 { // most columns never grow again
		c.texts, c.values = slices.Clone(c.texts), slices.Clone(c.values)
	}
}

func (c *labelIndex) add(code int32) {
	p := &c.values[code]
	c.rows = append(c.rows, row{code, p.last})
	p.last = int32(len(c.rows) - 1)
	p.count = p.count + 1
}

// thin drops the rows whose new number is negative. It returns false for a column that is no longer worth keeping,
// because no query uses it or a third of its values are gone.
func (c *labelIndex) thin(moved []int32) bool {
	c.idle++
	if c.idle > 1 {
		return false
	}
	for code := range c.values {
		c.values[code].last = -1
		c.values[code].count = 0
	}
	old, used := c.rows, 0
	c.rows = old[:0]
	for i, r := range old {
		if moved[i] >= 0 {
			c.add(r.code)
			if c.values[r.code].count == 1 {
				used++
			}
		}
	}
	return 3*used >= 2*len(c.values) && 2*len(c.rows) >= cap(c.rows)
}

func (c *labelIndex) intern(text string) (code int32) {
	p := c.probe(text)
	if *p != 0 {
		return *p - 1
	}
	code = int32(len(c.values))
	c.texts = append(c.texts, text...)
	*p, c.values = code+1, append(c.values, posting{end: len(c.texts), last: -1})
	if 4*len(c.values) > 3*len(c.codes) {
		c.codes = make([]int32, 2*len(c.codes))
		for old := range code + 1 {
			*c.probe(c.text(old)) = old + 1
		}
	}
	return code
}
