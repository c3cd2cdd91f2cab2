package index

import (
	"hash/maphash"
	"iter"
	"slices"
	"strings"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/kept"
	"harborline.example/tidemark/internal/store/labelpool"
)

// Key is what a column tells series apart by: the value of one label, or else the names of all.
type Key struct {
	Label string
	Names bool
}

// of returns the key's value for some labels. It may be in scratch.
func (k Key) of(src Source, r labelpool.Ref, scratch *[]byte) string {
	if !k.Names {
		return src.Get(r, k.Label)
	}
	*scratch = src.AppendNames((*scratch)[:0], r.Base)
	return borrow(*scratch)
}

// NamesIn gives the names in the value of a Key that is for Names, and then "".
func NamesIn(text string) iter.Seq[string] { return strings.SplitSeq(text, "\xff") }

func borrow(p []byte) string { return unsafe.String(unsafe.SliceData(p), len(p)) }

// column indexes one label. A series without the label has the value "". Most values belong to a row or two, so each must
// be small.
type column struct {
	dictionary
	key   Key
	idle  int // sweeps since a query last used it
	order sortedCodes

	item      *kept.Item
	refusedAt int64 // if it is positive the column is empty, since there was no room for so many bytes

	bases postings // parallel to the table's rows
	// Unless replaced is empty, it has the lanes of each pattern whose variants give the label a value, and lanes is parallel
	// to the table's variants. Both are only appended to.
	replaced []lane.Mask
	lanes    postings
	patterns int // that have been looked at
	wasWhole bool
}

// postings has a code for each item of a list, and the items with each code as a chain from the last to the first.
type postings struct {
	items  []item
	chains []chain // by code; those that are missing are empty
}

type item struct{ code, previous int32 }

type chain struct{ last, count int32 }

func (p *postings) add(code int32) {
	for int(code) >= len(p.chains) {
		p.chains = append(grow(p.chains, 1), chain{last: -1})
	}
	c := &p.chains[code]
	p.items = append(p.items, item{code, c.last})
	c.last = int32(len(p.items) - 1)
	c.count++
}

func (p *postings) chain(code int32) chain {
	if int(code) >= len(p.chains) {
		return chain{last: -1}
	}
	return p.chains[code]
}

func newColumn(key Key) *column {
	key.Label = strings.Clone(key.Label)
	return &column{key: key, dictionary: dictionary{seed: maphash.MakeSeed(), codes: make([]int32, 2), copies: key.Names}}
}

func (c *column) isWhole(t *table) bool {
	return len(c.bases.items) == len(t.rows) && c.patterns == t.count()
}

// extend adds up to so many of the rows and patterns that c lacks.
func (c *column) extend(t *table, src Source, most int) {
	had := len(c.bases.items)
	c.bases.items = grow(c.bases.items, len(t.rows)-had)
	var scratch []byte
	for _, r := range t.rows[had:][:min(most, len(t.rows)-had)] {
		c.bases.add(c.intern(c.key.of(src, labelpool.Ref{Base: r.base}, &scratch)))
	}
	end := c.patterns + min(most, t.count()-c.patterns)
	if !c.key.Names { // A variant has the names of its base.
		c.addPatterns(t, src, end)
	}
	c.patterns = end
	if c.isWhole(t) && !c.wasWhole { // Most columns hardly grow again.
		c.wasWhole = true
		c.values = slices.Clone(c.values)
	}
}

// inherited is the code of a variant that leaves the value of its base.
const inherited = -1

func (c *column) addPatterns(t *table, src Source, end int) {
	type known struct {
		variant uint32
		code    int32
	}
	var recent [256]known
	for pattern := uint32(c.patterns); int(pattern) < end; pattern++ {
		var (
			codes    [lane.Count]int32
			replaced lane.Mask
		)
		variants := t.of(pattern)
		for i, variant := range variants {
			if variant == 0 {
				continue
			}
			k := &recent[variant*0x9e3779b1>>24]
			if k.variant != variant {
				*k = known{variant, inherited}
				if text, ok := src.Replacement(variant, c.key.Label); ok {
					k.code = c.intern(text)
				}
			}
			if k.code != inherited {
				codes[i] = k.code
				replaced |= lane.Only(i)
			}
		}
		if replaced != 0 || len(c.replaced) > 0 {
			c.addPattern(t, pattern, replaced, codes[:len(variants)])
		}
	}
}

func (c *column) addPattern(t *table, pattern uint32, replaced lane.Mask, codes []int32) {
	c.replaced = grow(c.replaced, t.count()-len(c.replaced))[:pattern]
	c.replaced = append(c.replaced, replaced)
	c.lanes.items = grow(c.lanes.items, len(t.variants)-len(c.lanes.items))[:t.starts[pattern]]
	for i, code := range codes {
		if replaced.Has(i) {
			c.lanes.add(code)
		} else {
			c.lanes.items = append(c.lanes.items, item{})
		}
	}
}

// replacedIn returns the lanes of a pattern that do not have their base's value.
func (c *column) replacedIn(pattern uint32) lane.Mask {
	if len(c.replaced) == 0 {
		return 0
	}
	return c.replaced[pattern]
}

// code returns the code of a lane's value.
func (c *column) code(t *table, i int32, at int) int32 {
	if pattern := t.rows[i].pattern; c.replacedIn(pattern).Has(at) {
		return c.lanes.items[int(t.starts[pattern])+at].code
	}
	return c.bases.items[i].code
}

// holders visits lanes that together are all that have a value, until visit returns false. A row may come more than once.
func (c *column) holders(t *table, code int32, visit func(i int32, lanes lane.Mask) bool) {
	for i := c.bases.chain(code).last; i >= 0; i = c.bases.items[i].previous {
		r := &t.rows[i]
		if lanes := r.lanes &^ c.replacedIn(r.pattern); lanes != 0 && !visit(i, lanes) {
			return
		}
	}
	for pattern, replaced := range c.patternsWith(t, code) {
		for at := t.users[pattern].last; at >= 0; at = t.uses[at].previous {
			i := t.uses[at].row
			r := &t.rows[i]
			if lanes := r.lanes & replaced; r.pattern == pattern && lanes != 0 && !visit(i, lanes) {
				return
			}
		}
	}
}

// patternsWith gives each pattern whose variants have a value, and those lanes.
func (c *column) patternsWith(t *table, code int32) iter.Seq2[uint32, lane.Mask] {
	return func(yield func(uint32, lane.Mask) bool) {
		for place := c.lanes.chain(code).last; place >= 0; {
			pattern := t.at(place)
			first := int32(t.starts[pattern])
			var lanes lane.Mask
			for ; place >= first; place = c.lanes.items[place].previous {
				lanes |= lane.Only(int(place - first))
			}
			if !yield(pattern, lanes) {
				return
			}
		}
	}
}

// reach returns how many rows holders looks at. It stops counting at limit.
func (c *column) reach(t *table, code int32, limit int) int {
	n := int(c.bases.chain(code).count)
	for pattern := range c.patternsWith(t, code) {
		if n >= limit {
			break
		}
		n += int(t.users[pattern].count)
	}
	return n
}

// texts is a list that is only appended to, so a copy can be read with no lock.
type texts struct {
	values []string // by code
	length int      // of them all
}

func (t *texts) len() int { return len(t.values) }

func (t *texts) text(code int32) string { return t.values[code] }

func (t *texts) bytesOf(codes codeSet) (n int) {
	if int(codes.to-codes.from) == t.len() {
		n = t.length
	} else {
		for _, text := range t.values[codes.from:codes.to] {
			n += len(text)
		}
	}
	for _, code := range codes.more {
		n += len(t.text(code))
	}
	return n
}

// dictionary numbers texts in the order that they come.
type dictionary struct {
	texts
	seed   maphash.Seed
	codes  []int32 // open addressing by text; holds code+1; at most three quarters full
	copies bool    // it is given texts that do not last
}

// probe returns the place in codes that holds a text, or else would.
func (d *dictionary) probe(text string) *int32 {
	for i := maphash.String(d.seed, text); ; i++ {
		if p := &d.codes[i&uint64(len(d.codes)-1)]; *p == 0 || d.text(*p-1) == text {
			return p
		}
	}
}

func (d *dictionary) intern(text string) (code int32) {
	p := d.probe(text)
	if *p != 0 {
		return *p - 1
	}
	code = int32(d.len())
	*p = code + 1
	if d.copies {
		text = strings.Clone(text)
	}
	d.values = append(grow(d.values, 1), text)
	d.length += len(text)
	if 4*d.len() > 3*len(d.codes) {
		d.rehash()
	}
	return code
}

// rehash doubles codes. The texts differ, so it compares none.
func (d *dictionary) rehash() {
	d.codes = make([]int32, 2*len(d.codes))
	mask := uint64(len(d.codes) - 1)
	for code := range int32(d.len()) {
		i := maphash.String(d.seed, d.text(code))
		for d.codes[i&mask] != 0 {
			i++
		}
		d.codes[i&mask] = code + 1
	}
}
