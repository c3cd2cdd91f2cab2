package segment

import (
	"math"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// Cursor goes through the retired series of a segment that match and whose lives overlap a range, a page at a time.
type Cursor struct {
	s          *Segment
	ms         []*labels.Matcher
	mint, maxt int64
	at, end    int // pages
}

// Retirees returns a cursor before the first page.
func (s *Segment) Retirees(ms []*labels.Matcher, mint, maxt int64) (Cursor, error) {
	if name, ok := MetricOf(ms); ok {
		return s.retireesOf(MetricHash(name), ms, mint, maxt)
	}
	return s.retireesBetween(Key{}, Key{math.MaxUint64, math.MaxUint64}, ms, mint, maxt)
}

func (s *Segment) retireesOf(metric uint32, ms []*labels.Matcher, mint, maxt int64) (Cursor, error) {
	return s.retireesBetween(pageKey(metric, mint, 0), pageKey(metric, math.MaxInt64, -1), ms, mint, maxt)
}

func (s *Segment) retireesBetween(firstPage, endPage Key, ms []*labels.Matcher, mint, maxt int64) (c Cursor, err error) {
	if !s.Retired.Overlaps(mint, maxt) {
		return c, nil
	}
	defer s.guard(debug.SetPanicOnFault(true), &err)
	c = Cursor{s, ms, mint, maxt, s.pages.search(firstPage), s.pages.search(endPage)}
	return c, s.pages.verify(min(c.at, c.end)-1, max(c.at, c.end))
}

// Left is the most series that are still to come.
func (c *Cursor) Left() int { return max(c.end-c.at, 0) * pageRows }

// Step reads the next page into p, of which there must be one, and calls visit if any of its series are wanted.
func (c *Cursor) Step(p *Page, visit func()) (err error) {
	s, i := c.s, c.at
	c.at++
	defer s.guard(debug.SetPanicOnFault(true), &err)
	in := block.NewInput(s.data[min(s.pages.offset(i), len(s.data)):])
	checksum := in.Uint32()
	body := in.Bytes()
	if wire.Checksum(body)^s.pages.key(i).seed() != checksum {
		return block.ErrCorrupt
	}
	if !mayMatch(body, c.ms) {
		return nil
	}
	if err := p.read(body, c.mint, c.maxt); err != nil {
		return err
	}
	for j := 0; j < len(c.ms) && len(p.rows) > 0; j++ {
		p.filter(c.ms[j])
	}
	if len(p.rows) > 0 {
		visit()
	}
	return nil
}

// Rows lists the series of p that are wanted.
func (p *Page) Rows() []byte { return p.rows }

// Life returns a row's key and the range of its samples.
func (p *Page) Life(row byte) (Key, Range) {
	return readKey(p.keys[int(row)*keySize:]), Range{p.mint[row], p.maxt[row]}
}

// Note returns a row's Entry.Note, which may not be kept.
func (p *Page) Note(row byte) string {
	if p.notes.codes == nil {
		return ""
	}
	return p.value(&p.notes, row)
}

// Place returns a row's Entry.Place.
func (p *Page) Place(row byte) Place {
	if len(p.places) == 0 {
		return 0
	}
	return Place(p.places[row])
}

func (p *Page) entry(row byte) Entry {
	key, life := p.Life(row)
	return Entry{key, life, p.Labels(row), strings.Clone(p.Note(row)), p.Place(row)}
}

// Keep drops the labels that are not named, and returns how many columns are left.
func (p *Page) Keep(names []string) int {
	p.columns = slices.DeleteFunc(p.columns, func(c labelColumn) bool { return !slices.Contains(names, c.name) })
	return len(p.columns)
}

// Codes is equal for the rows of a page that have the same labels, if it has eight columns at most.
func (p *Page) Codes(row byte) (codes uint64) {
	for i := range p.columns {
		codes = codes<<8 | uint64(p.columns[i].codes[row])
	}
	return codes
}

// AppendLabels appends bytes that are equal for the rows of any pages that have the same labels.
func (p *Page) AppendLabels(dst []byte, row byte) []byte {
	for i := range p.columns {
		if c := &p.columns[i]; c.codes[row] != 0 {
			dst = wire.AppendString(wire.AppendString(dst, c.name), p.value(c, row))
		}
	}
	return dst
}

// Labels returns a row's labels, which may be kept.
func (p *Page) Labels(row byte) labels.Labels {
	p.builder.Reset()
	for i := range p.columns {
		if c := &p.columns[i]; c.codes[row] != 0 {
			p.builder.Add(c.name, p.value(c, row))
		}
	}
	lset := p.builder.Labels()
	if labels.ImplementationName != "stringlabels" { // which has copied them out of the mapping
		lset = wire.NewReader(wire.AppendLabels(nil, lset)).Labels()
	}
	return lset
}

// scan visits each page that has a row which matches and overlaps [mint, maxt].
func (s *Segment) scan(ms []*labels.Matcher, mint, maxt int64, visit func(*Page)) error {
	c, err := s.Retirees(ms, mint, maxt)
	if c.Left() == 0 {
		return err
	}
	for p := new(Page); err == nil && c.Left() > 0; {
		err = c.Step(p, func() { visit(p) })
	}
	return err
}

// Select visits the retired series that match and whose lives overlap [mint, maxt].
func (s *Segment) Select(ms []*labels.Matcher, mint, maxt int64, visit func(Entry)) error {
	return s.scan(ms, mint, maxt, func(p *Page) {
		for _, row := range p.rows {
			visit(p.entry(row))
		}
	})
}

// Pairs visits the labels of the series that Select would, with few repeats. visit must copy what it keeps.
func (s *Segment) Pairs(ms []*labels.Matcher, mint, maxt int64, visit func(labels.Label)) error {
	return s.scan(ms, mint, maxt, func(p *Page) {
		for i := range p.columns {
			c, seen := &p.columns[i], [pageRows + 1]bool{0: true}
			for _, row := range p.rows {
				if !seen[c.codes[row]] {
					seen[c.codes[row]] = true
					visit(labels.Label{Name: c.name, Value: p.value(c, row)})
				}
			}
		}
	})
}
