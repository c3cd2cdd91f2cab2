package segment

import (
	"cmp"
	"math"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

// Cursor goes through the retired series of a segment that match and whose lives overlap a range, a page at a time.
type Cursor struct {
	s          *Segment
	ms         []*labels.Matcher
	mint, maxt int64
	runs       pageRuns // that are still to read
	left       int      // pages in runs
}

// Retirees returns a cursor before the first page.
func (s *Segment) Retirees(ms []*labels.Matcher, mint, maxt int64) (Cursor, error) {
	if name, ok := MetricOf(ms); ok {
		return s.retireesOf(MetricHash(name), ms, mint, maxt)
	}
	return s.newCursor(ms, mint, maxt, (*Cursor).pagesOfAny)
}

// retireesOf is Retirees for the metric with some hash.
func (s *Segment) retireesOf(metric uint32, ms []*labels.Matcher, mint, maxt int64) (Cursor, error) {
	return s.newCursor(ms, mint, maxt, func(c *Cursor) (runs pageRuns, _ error) {
		run, err := c.pagesOf(metric)
		runs.add(run)
		return runs, err
	})
}

func (s *Segment) newCursor(ms []*labels.Matcher, mint, maxt int64, findPages func(*Cursor) (pageRuns, error)) (_ Cursor, err error) {
	if !s.Retired.Overlaps(mint, maxt) {
		return Cursor{}, nil
	}
	defer s.guard(debug.SetPanicOnFault(true), &err)
	c := Cursor{s: s, ms: ms, mint: mint, maxt: maxt}
	runs, err := findPages(&c)
	if err != nil {
		return Cursor{}, err
	}
	c.setRuns(runs)
	err = c.narrowByLists()
	return c, err
}

func (c *Cursor) setRuns(runs pageRuns) {
	c.runs = runs
	c.left = runs.pages()
}

// pagesOfAny is for a selector that names no metric.
func (c *Cursor) pagesOfAny() (runs pageRuns, _ error) {
	if id, ok := tenant.Within(c.ms); ok && id != tenant.Default && c.s.labels.blocks.len() > 0 {
		return c.pagesByName()
	}
	lives, err := c.lives(c.s.pages.len())
	if lives.MinT <= lives.MaxT {
		runs.add(pageRun{0, c.s.pages.len()})
	}
	return runs, err
}

// pagesByName is for one that matches few metrics. It finds those in the label index.
func (c *Cursor) pagesByName() (runs pageRuns, _ error) {
	onName := slices.DeleteFunc(slices.Clone(c.ms), func(m *labels.Matcher) bool { return m.Name != NameLabel })
	var metrics []uint32
	if _, err := c.s.Values(NameLabel, onName, c.s.Retired, func(name string) { metrics = append(metrics, MetricHash(name)) }); err != nil {
		return nil, err
	}
	slices.Sort(metrics)
	for _, metric := range slices.Compact(metrics) {
		run, err := c.pagesOf(metric)
		if err != nil {
			return nil, err
		}
		runs.add(run)
	}
	return runs, nil
}

// pagesOf skips a metric's pages whose series ended when none that matches was alive, such as all but one for a pod.
func (c *Cursor) pagesOf(metric uint32) (pageRun, error) {
	run, err := c.s.pagesBetween(pageKey(metric, c.mint, 0), pageKey(metric, math.MaxInt64, -1))
	if err != nil {
		return pageRun{}, err
	}
	lives, err := c.lives(run.to - run.from)
	switch {
	case err != nil || lives.MinT > lives.MaxT:
		return pageRun{}, err
	case lives == AllTimes():
		return run, nil
	}
	alive, err := c.s.pagesBetween(pageKey(metric, lives.MinT, 0), pageKey(metric, lives.MaxT, -1))
	return pageRun{max(run.from, alive.from), min(run.to, alive.to+1)}, err // The next page's key is later, but not all its rows are.
}

func (s *Segment) pagesBetween(first, end Key) (pageRun, error) {
	r := pageRun{s.pages.search(first), s.pages.search(end)}
	return r, cmp.Or(s.pages.verify(r.from-1, r.from), s.pages.verify(r.to-1, r.to))
}

// lives returns a range that holds the life of every wanted series, as far as the label index can tell that more cheaply than
// so many pages are to read.
func (c *Cursor) lives(pages int) (Range, error) {
	lives := AllTimes()
	if pages < 2 || c.s.labels.blocks.len() == 0 {
		return lives, nil
	}
	for _, m := range c.ms {
		if m.Type == labels.MatchEqual && m.Name == NameLabel {
			continue
		}
		o := pattern.OutlineOf(m)
		if !o.Listed || o.Negated || len(o.Values) >= pages || slices.Contains(o.Values, "") {
			continue
		}
		hull := NoTimes()
		for _, value := range o.Values {
			r, err := c.s.livesOf(labels.Label{Name: m.Name, Value: value}, Range{c.mint, c.maxt})
			if err != nil {
				return lives, err
			}
			hull.widen(r.MinT, r.MaxT)
		}
		lives = Range{max(lives.MinT, hull.MinT), min(lives.MaxT, hull.MaxT)}
		if lives.MinT > lives.MaxT {
			break
		}
	}
	return lives, nil
}

// Left is the most series that are still to come.
func (c *Cursor) Left() int { return c.left * pageRows }

// Step reads the next page into p, of which there must be one, and calls visit if any of its series are wanted.
func (c *Cursor) Step(p *Page, visit func()) (err error) {
	s, i := c.s, c.runs[0].from
	c.runs[0].from++
	if c.runs[0].from == c.runs[0].to {
		c.runs = c.runs[1:]
	}
	c.left--
	defer s.guard(debug.SetPanicOnFault(true), &err)
	body, err := s.pageBody(i)
	if err != nil || !mayMatch(body, c.ms) {
		return err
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

// Keep drops the labels that are not needed, and returns how many columns are left.
func (p *Page) Keep(needed func(name string) bool) int {
	p.columns = slices.DeleteFunc(p.columns, func(c labelColumn) bool { return !needed(c.name) })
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
	p := NewPage()
	for err == nil && c.Left() > 0 {
		err = c.Step(p, func() { visit(p) })
	}
	p.Release()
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

// eachValue visits the values that a label has in the wanted rows, or with LabelNames the names of their labels.
func (p *Page) eachValue(label string, visit func(string)) {
	for i := range p.columns {
		c := &p.columns[i]
		if label == LabelNames && slices.ContainsFunc(p.rows, func(row byte) bool { return c.codes[row] != 0 }) {
			visit(c.name)
		}
		if label != c.name {
			continue
		}
		seen := [pageRows + 1]bool{0: true}
		for _, row := range p.rows {
			if !seen[c.codes[row]] {
				seen[c.codes[row]] = true
				visit(p.value(c, row))
			}
		}
	}
}
