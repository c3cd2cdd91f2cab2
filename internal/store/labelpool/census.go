package labelpool

// Kinds is how many kinds of series a Census tells apart.
const Kinds = 3

// Counts has a number of series for each kind.
type Counts [Kinds]int64

func (c *Counts) add(o *Counts) {
	for kind := range c {
		c[kind] += o[kind]
	}
}

// A Census counts the series that have each pair. It builds no labels and compares no text. Siblings are first counted
// together, so the 12 pairs that 30 buckets share are looked up once and not 30 times. The zero value is ready.
type Census struct {
	dictionaries []*dictionaryCounts // a node has two while it replaces one

	text     Text // of the series in bases and variants
	current  *dictionaryCounts
	bases    [1 << censusBits]pendingSet
	variants [1 << censusBits]pendingSet
	offsets  []int
}

const censusBits = 11

// A pendingSet is a base or a variant whose series have yet to be added to its pairs. It is flushed when another needs its place.
type pendingSet struct {
	at       uint32 // 1 more than its offset in Sets, or 0
	replaced uint64 // the positions that the variant replaces, or that the variants of the base's series do
	counts   Counts
}

// dictionaryCounts has the counts of one Dictionary's pairs.
type dictionaryCounts struct {
	text   Text
	places offsets // in counts
	counts []pairCounts
	// recent has the last pair in each position. Series mostly come target by target.
	recent [usualLabels]struct{ at, place int }
}

type pairCounts struct {
	at int
	Counts
}

func (d *dictionaryCounts) add(at, position int, counts *Counts) {
	recent := &d.recent[position%usualLabels]
	if recent.at != at+1 {
		place, known := d.places.cell(at)
		if !known {
			*place = len(d.counts)
			d.counts = append(d.counts, pairCounts{at: at})
		}
		recent.at, recent.place = at+1, *place
	}
	d.counts[recent.place].add(counts)
}

// Read says which Text the next series are of.
func (c *Census) Read(t Text) {
	if len(t.Sets) == 0 {
		return
	}
	if len(c.text.Sets) == 0 || &t.Sets[0] != &c.text.Sets[0] {
		c.flush()
	}
	c.text = t
	c.current = c.countsOf(t)
}

func (c *Census) countsOf(t Text) *dictionaryCounts {
	for _, d := range c.dictionaries {
		if d.text.token == t.token {
			if len(t.pairs) > len(d.text.pairs) {
				d.text.pairs = t.pairs
			}
			return d
		}
	}
	d := &dictionaryCounts{text: Text{pairs: t.pairs, token: t.token}}
	c.dictionaries = append(c.dictionaries, d)
	return d
}

func censusPlace(key uint64) uint64 { return key * 0x9e3779b97f4a7c15 >> (64 - censusBits) }

// Add counts a series.
func (c *Census) Add(r Ref, kind int) {
	var replaced uint64
	if r.Variant != 0 {
		v := &c.variants[censusPlace(uint64(r.Variant))]
		if v.at != r.Variant {
			positions, fit := c.text.positionsOf(r.Variant)
			if !fit {
				var one Counts
				one[kind] = 1
				c.addSet(r, 0, &one)
				return
			}
			c.flushVariant(v)
			*v = pendingSet{at: r.Variant, replaced: positions}
		}
		v.counts[kind]++
		replaced = v.replaced
	}
	b := &c.bases[censusPlace(uint64(r.Base)^(replaced<<32))]
	if b.at != r.Base+1 || b.replaced != replaced {
		c.flushBase(b)
		*b = pendingSet{at: r.Base + 1, replaced: replaced}
	}
	b.counts[kind]++
}

// positionsOf returns a bit for each position that a variant replaces, or false if one is past the 64th.
func (t *Text) positionsOf(variant uint32) (positions uint64, fit bool) {
	n, changes := uvarint(t.Sets[variant-1:])
	for range n {
		var position int
		position, changes = uvarint(changes)
		_, changes = uvarint(changes)
		if position >= 64 {
			return 0, false
		}
		positions |= 1 << position
	}
	return positions, true
}

func (c *Census) addSet(r Ref, skipped uint64, counts *Counts) {
	c.offsets = c.text.appendOffsets(c.offsets[:0], r)
	for position, at := range c.offsets {
		if skipped>>position&1 == 0 {
			c.current.add(at, position, counts)
		}
	}
}

func (c *Census) flushBase(b *pendingSet) {
	if b.at != 0 {
		c.addSet(Ref{Base: b.at - 1}, b.replaced, &b.counts)
		b.at = 0
	}
}

func (c *Census) flushVariant(v *pendingSet) {
	if v.at == 0 {
		return
	}
	n, changes := uvarint(c.text.Sets[v.at-1:])
	for range n {
		var position, at int
		position, changes = uvarint(changes)
		at, changes = uvarint(changes)
		c.current.add(at, position, &v.counts)
	}
	v.at = 0
}

func (c *Census) flush() {
	for i := range c.bases {
		c.flushBase(&c.bases[i])
		c.flushVariant(&c.variants[i])
	}
}

// Pairs returns about how many different pairs it has counted.
func (c *Census) Pairs() (n int) {
	for _, d := range c.dictionaries {
		n += len(d.counts)
	}
	return n
}

// Absorb adds the counts of o. It calls pause after each pair.
func (c *Census) Absorb(o *Census, pause func()) {
	o.flush()
	for _, from := range o.dictionaries {
		to := c.countsOf(from.text)
		for i := range from.counts {
			to.add(from.counts[i].at, 0, &from.counts[i].Counts)
			pause()
		}
	}
}

// Drain visits the pairs and forgets them. A pair that is in two dictionaries comes twice, and only its last visit can be final.
// A string that is kept keeps its Dictionary.
func (c *Census) Drain(visit func(name, value string, counts Counts, final bool)) {
	c.flush()
	for i, d := range c.dictionaries {
		for _, p := range d.counts {
			name, value, _ := split(d.text.pairs.from(p.at))
			visit(borrow(name), borrow(value), p.Counts, i == len(c.dictionaries)-1)
		}
	}
	c.dictionaries, c.current, c.text = nil, nil, Text{}
}
