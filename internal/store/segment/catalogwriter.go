package segment

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// A catalogSource is retired series in the order of a catalog: by metric, newest time and source.
type catalogSource struct {
	rows, pages int // at most
	// passes is how many times to go through them for the label index. Each pass holds its share of the labels' values in memory.
	passes int
	// Pages with a series that ended before this time are compressed.
	coldBefore int64
	// addTo adds them all. The texts must last until the file is finished.
	addTo func(*pageDraft) error
}

// sortInCatalog keeps the order of siblings that ended together.
func sortInCatalog(rows []Entry) {
	slices.SortStableFunc(rows, func(a, b Entry) int { return CompareInCatalog(a.Key, a.MaxT, b.Key, b.MaxT) })
}

// sortedSource takes series in any order, and reorders them.
func sortedSource(rows []Entry) catalogSource {
	sortInCatalog(rows)
	return sourceInOrder(len(rows), func(i int) Key { return rows[i].Key }, func(i int) Entry { return rows[i] })
}

// CompareInCatalog orders two series, with their newest times, as a catalog does.
func CompareInCatalog(a Key, aNewest int64, b Key, bNewest int64) int {
	switch {
	case a.Metric() != b.Metric():
		return cmp.Compare(a.Metric(), b.Metric())
	case aNewest != bNewest:
		return cmp.Compare(aNewest, bNewest)
	}
	return cmp.Compare(a.Source(), b.Source())
}

func sourceInOrder(rows int, keyAt func(int) Key, entryAt func(int) Entry) catalogSource {
	pages := rows / pageRows
	for i := range rows {
		if i == 0 || keyAt(i).Metric() != keyAt(i-1).Metric() {
			pages++
		}
	}
	return catalogSource{rows: rows, pages: pages, passes: 1, coldBefore: math.MinInt64, addTo: func(d *pageDraft) error {
		for i := range rows {
			d.addEntry(entryAt(i))
		}
		return nil
	}}
}

// pageDraft gathers rows into pages. It holds labels by column: each distinct value once, and a byte for each row.
type pageDraft struct {
	visit  func(*pageDraft) // gets each page
	serial int              // of the page in hand

	rows       int
	keys       [pageRows]Key
	mint, maxt block.Column
	columns    []*draftColumn // that the page has

	byName   map[string]*draftColumn // of all pages so far
	previous []*draftColumn          // by position in the last Entry's labels
}

type draftColumn struct {
	name   string
	serial int // of the page that the rest is about
	codes  [pageRows]byte
	values []hashedText             // by code, minus 1
	slots  [2 * (pageRows + 1)]byte // codes, by open addressing
}

func newPageDraft(visit func(*pageDraft)) *pageDraft {
	return &pageDraft{visit: visit, byName: map[string]*draftColumn{}}
}

// addRow returns the number of a new row, which has no labels yet. It may begin another page.
func (d *pageDraft) addRow(k Key, life Range, place Place) (row int) {
	if d.rows == pageRows || (d.rows > 0 && k.Metric() != d.keys[0].Metric()) {
		d.end()
	}
	if d.rows == 0 {
		d.column(placeColumn)
	}
	row = d.rows
	d.rows++
	d.keys[row] = k
	d.mint[row] = life.MinT
	d.maxt[row] = life.MaxT
	d.columns[0].codes[row] = byte(place)
	return row
}

// end gives up the page in hand, if it has a row.
func (d *pageDraft) end() {
	if d.rows == 0 {
		return
	}
	slices.SortFunc(d.columns, func(a, b *draftColumn) int { return strings.Compare(a.name, b.name) })
	d.visit(d)
	d.serial++
	d.rows = 0
	d.columns = d.columns[:0]
}

// column returns a column of the page in hand, which it adds if need be.
func (d *pageDraft) column(name string) *draftColumn {
	c := d.byName[name]
	if c == nil {
		const mostNames = 1 << 10 // A column takes a kilobyte, and each series may have a label's name of its own.
		if len(d.byName) >= mostNames+len(d.columns) {
			d.forgetOtherColumns()
		}
		c = &draftColumn{name: name, serial: -1}
		d.byName[name] = c
	}
	if c.serial != d.serial {
		*c = draftColumn{name: name, serial: d.serial, values: c.values[:0]}
		d.columns = append(d.columns, c)
	}
	return c
}

func (d *pageDraft) forgetOtherColumns() {
	clear(d.byName)
	for _, c := range d.columns {
		d.byName[c.name] = c
	}
}

// code returns that of a value, which it adds if need be.
func (c *draftColumn) code(value string) byte {
	hash := xxh3.HashString(value)
	for i := hash; ; i++ {
		slot := &c.slots[i%uint64(len(c.slots))]
		if *slot == 0 {
			c.values = append(c.values, hashedText{hash, value})
			*slot = byte(len(c.values))
		}
		if c.values[*slot-1].text == value {
			return *slot
		}
	}
}

// set is quickest if the row before has the same value, as a sibling mostly does.
func (c *draftColumn) set(row int, value string) {
	if row > 0 && c.codes[row-1] != 0 && c.values[c.codes[row-1]-1].text == value {
		c.codes[row] = c.codes[row-1]
	} else {
		c.codes[row] = c.code(value)
	}
}

func (d *pageDraft) addEntry(e Entry) {
	row, position := d.addRow(e.Key, e.Range, e.Place), 0
	e.Labels.Range(func(l labels.Label) {
		if position == len(d.previous) {
			d.previous = append(d.previous, d.column(l.Name))
		}
		if c := d.previous[position]; c.serial != d.serial || c.name != l.Name {
			d.previous[position] = d.column(l.Name)
		}
		d.previous[position].set(row, l.Value)
		position++
	})
	d.addNote(row, e.Note)
}

func (d *pageDraft) addNote(row int, note string) {
	if note != "" {
		d.column(noteColumn).set(row, note)
	}
}

// append encodes the page that is being visited.
func (d *pageDraft) append(dst []byte) []byte {
	dst = append(dst, byte(d.rows))
	for _, k := range d.keys[:d.rows] {
		dst = k.append(dst)
	}
	dst = block.AppendWholeColumn(dst, d.mint[:d.rows])
	dst = block.AppendWholeColumn(dst, d.maxt[:d.rows])
	var values []byte
	for _, c := range d.columns {
		dst = append(wire.AppendString(dst, c.name), c.codes[:d.rows]...)
		values = values[:0]
		for _, v := range c.values {
			values = wire.AppendString(values, v.text)
		}
		dst = wire.AppendBytes(dst, values)
	}
	return dst
}

// addCatalog writes the pages, their label index and their index of keys. It returns the sections that describe those.
func (w *Writer) addCatalog(source catalogSource) (sections []byte, _ error) {
	if source.rows == 0 {
		return nil, nil
	}
	var (
		body, compressed []byte
		anyCompressed    bool
		index            labelIndexWriter
		keys             = newKeyIndex(source.rows, source.pages)
	)
	addPage := func(d *pageDraft) {
		for row, k := range d.keys[:d.rows] {
			w.retired.widen(d.mint[row], d.maxt[row])
			keys.add(k, d.serial)
		}
		body = d.append(body[:0])
		stored, newest := body, d.maxt[d.rows-1]
		if d.maxt[0] < source.coldBefore {
			var isWorthIt bool
			if compressed, isWorthIt = compressPage(compressed[:0], body); isWorthIt {
				stored = compressed
				anyCompressed = true
			}
		}
		w.pages = w.addBody(w.pages, pageKey(d.keys[0].Metric(), newest, d.serial), stored)
	}
	for pass := range source.passes {
		values := newPresences(pass, source.passes)
		draft := newPageDraft(func(d *pageDraft) {
			if pass == 0 {
				addPage(d)
			}
			values.addPage(d)
		})
		if err := source.addTo(draft); err != nil {
			return nil, err
		}
		draft.end()
		index.add(w, values, draft.serial >= leastListedPages)
	}
	if len(w.pages) == 0 { // All had expired.
		return nil, nil
	}
	sections = compressedPagesField.AppendBool(nil, anyCompressed)
	sections = labelIndexField.AppendBytes(sections, index.finish(w))
	return keyIndexField.AppendBytes(sections, w.addKeyIndex(keys)), nil
}
