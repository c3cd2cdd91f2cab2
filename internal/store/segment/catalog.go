package segment

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// pageRows lets one byte name any value of a page's column, or none.
const pageRows = 255

// Entry is a retired series. Its range holds all the samples that it had then, in whichever files they are.
type Entry struct {
	Key Key
	Range
	Labels labels.Labels
	// Note is any further bytes. Of two listings of one series, Merge keeps the greater.
	Note  string
	Place Place
}

// Absorb joins another listing of the series to e.
func (e *Entry) Absorb(life Range, note string) {
	e.widen(life.MinT, life.MaxT)
	e.Note = max(e.Note, note)
}

// Place tells where the files are likely to have a retired series, so that a reader can line it up with its siblings. It is
// a lane, and a few bits that tell the strip from its neighbours. The zero value is not known.
type Place uint8

// PlaceOf returns the Place of a lane in the strip with some serial number.
func PlaceOf(serial uint32, l int) Place { return Place((1+serial%15)*lane.Count + uint32(l)) }

// Known reports whether Lane means anything.
func (p Place) Known() bool { return p != 0 }

// Lane returns the lane.
func (p Place) Lane() int { return int(p % lane.Count) }

// Strip is equal for the series of one strip.
func (p Place) Strip() uint8 { return uint8(p / lane.Count) }

// These columns of a page hold its places and its notes. No label has such a name, since it is not UTF-8.
const placeColumn, noteColumn = "\xfe", "\xff"

// pageKey orders pages by metric, then by the newest time in them.
func pageKey(metric uint32, maxt int64, serial int) Key {
	t := uint64(maxt) ^ 1<<63
	return Key{uint64(metric)<<32 | t>>32, t<<32 | uint64(uint32(serial))}
}

// addBody writes some bytes with their checksum, and appends their entry to those of a table.
func (w *Writer) addBody(entries []byte, k Key, body []byte) []byte {
	entries = w.appendOffset(k.append(entries), w.size())
	w.writeBody(k, body)
	return entries
}

func (w *Writer) writeBody(k Key, body []byte) {
	w.buf = wire.AppendBytes(binary.LittleEndian.AppendUint32(w.buf, wire.Checksum(body)^k.seed()), body)
	if len(w.buf) >= flushSize {
		w.flush()
	}
}

// body returns what addBody wrote for entry i of a table.
func (s *Segment) body(t *table, i int) ([]byte, error) {
	in := block.NewInput(s.data[min(t.offset(i), len(s.data)):])
	checksum := in.Uint32()
	body := in.Bytes()
	if wire.Checksum(body)^t.key(i).seed() != checksum {
		return nil, block.ErrCorrupt
	}
	return body, nil
}

// Page is a decoded page of a catalog. It points into the mapping, so it may be read only while it is being visited.
type Page struct {
	builder    labels.ScratchBuilder
	keys       []byte
	mint, maxt block.Column
	columns    []labelColumn
	notes      labelColumn // without codes if no row has one
	places     []byte      // nil in a page of 0.3.0
	rows       []byte      // those that are selected
	texts      []string    // backs the columns' values
}

var sparePages = sync.Pool{New: func() any { return new(Page) }}

// NewPage returns a page for Cursor.Step.
func NewPage() *Page { return sparePages.Get().(*Page) }

// Release lets another caller have p.
func (p *Page) Release() {
	clear(p.columns[:cap(p.columns)]) // They would keep a segment in memory alive.
	clear(p.texts[:cap(p.texts)])
	p.builder = labels.ScratchBuilder{}
	p.keys = nil
	p.places = nil
	p.notes = labelColumn{}
	sparePages.Put(p)
}

type labelColumn struct {
	name          string
	codes, packed []byte
	values        []string // by code, once Page.values has unpacked them
}

func borrow(p []byte) string { return unsafe.String(unsafe.SliceData(p), len(p)) }

// read decodes a page and selects the rows that overlap [mint, maxt].
func (p *Page) read(body []byte, mint, maxt int64) error {
	in := block.NewInput(body)
	n := int(in.Byte())
	p.keys, p.columns, p.rows, p.texts = in.Take(n*keySize), p.columns[:0], p.rows[:0], p.texts[:0]
	p.mint.ReadWhole(&in, n)
	p.maxt.ReadWhole(&in, n)
	for in.Len() > 0 {
		p.columns = append(p.columns, labelColumn{name: borrow(in.Bytes()), codes: in.Take(n), packed: in.Bytes()})
	}
	p.notes = p.cutLast(noteColumn)
	p.places = p.cutLast(placeColumn).codes
	for i := range n {
		if p.mint[i] <= maxt && p.maxt[i] >= mint {
			p.rows = append(p.rows, byte(i))
		}
	}
	return in.Err()
}

// cutLast takes the last column away and returns it, if it has some name.
func (p *Page) cutLast(name string) (c labelColumn) {
	if last := len(p.columns) - 1; last >= 0 && p.columns[last].name == name {
		c = p.columns[last]
		p.columns = p.columns[:last]
	}
	return c
}

func (p *Page) values(c *labelColumn) []string {
	if c.values == nil {
		start := len(p.texts)
		p.texts = append(p.texts, "")
		for in := block.NewInput(c.packed); in.Len() > 0 && len(p.texts)-start <= pageRows; {
			p.texts = append(p.texts, borrow(in.Bytes()))
		}
		c.values = p.texts[start:]
	}
	return c.values
}

func (p *Page) value(c *labelColumn, row byte) string {
	if values := p.values(c); int(c.codes[row]) < len(values) {
		return values[c.codes[row]]
	}
	return ""
}

// filter keeps the selected rows that m matches, testing each distinct value once.
func (p *Page) filter(m *labels.Matcher) {
	i := slices.IndexFunc(p.columns, func(c labelColumn) bool { return c.name == m.Name })
	if i < 0 {
		if !m.Matches("") {
			p.rows = p.rows[:0]
		}
		return
	}
	c, keep := &p.columns[i], [pageRows + 1]byte{}
	if m.Matches("") {
		keep[0] = 1
	}
	matches := m.Matches
	if pattern.IsRegexp(m.Type) {
		o := pattern.OutlineOf(m)
		matches = func(value string) bool { return o.Matches(m, value) }
	}
	for code, in := 1, block.NewInput(c.packed); in.Len() > 0 && code <= pageRows; code++ {
		if matches(borrow(in.Bytes())) {
			keep[code] = 1
		}
	}
	rows, n := p.rows, 0
	for _, row := range rows {
		rows[n] = row
		n += int(keep[c.codes[row]])
	}
	p.rows = rows[:n]
}

// mayMatch rules out, by one search of its bytes, a page that lacks a value which a matcher demands.
func mayMatch(body []byte, ms []*labels.Matcher) bool {
	return !slices.ContainsFunc(ms, func(m *labels.Matcher) bool {
		return m.Type == labels.MatchEqual && !strings.Contains(borrow(body), m.Value)
	})
}

// MetricOf returns the metric name that the matchers fix, if they do.
func MetricOf(ms []*labels.Matcher) (string, bool) {
	for _, m := range ms {
		if m.Name == NameLabel && m.Type == labels.MatchEqual {
			return m.Value, true
		}
	}
	return "", false
}
