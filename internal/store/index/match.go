package index

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
)

// This file evaluates a selector on a Metric. Each matcher becomes a term on its label's column. A term is resolved once the
// codes of all values that it accepts are known. Select then takes one of three ways:
//   - scan tests each series, if the metric has very few.
//   - selectFew follows the postings of the narrowest term, if that reaches few rows, as pod="a" does.
//   - selectMany filters a mask of lanes for every row, term by term.

// Hit is some series of one strip that have one base.
type Hit struct {
	Strip head.StripID
	Base  uint32
	Lanes lane.Mask
	// Scrape is that of their Members.
	Scrape uint16

	pattern uint32
	row     int32
}

func (t *table) hit(i int32, lanes lane.Mask) Hit {
	r := &t.rows[i]
	return Hit{Strip: r.strip, Base: r.base, Lanes: lanes, Scrape: r.scrape, pattern: r.pattern, row: i}
}

// Select appends the series that match, by their Scrape and then by their strip's Serial, and returns how many they are.
func (m *Metric) Select(dst []Hit, ms []*labels.Matcher, src Source) (_ []Hit, series int) {
	t := m.rows(src)
	if len(m.Slots) <= scanLimit {
		m.arrange(t)
		return t.scan(dst, ms, src)
	}
	terms := make([]term, len(ms))
	for k, matcher := range ms {
		terms[k] = term{column: m.column(t, Key{Label: matcher.Name}, src), table: t, matcher: matcher}
		terms[k].lookUp()
	}
	if lead := narrowest(terms, len(t.rows)); lead != nil && lead.reach <= t.fewRows() {
		return t.selectFew(dst, lead, terms)
	}
	m.arrange(t)
	return t.selectMany(dst, terms)
}

// fewRows are quicker to find by postings and to sort, than all rows are to test.
func (t *table) fewRows() int { return len(t.rows)/24 + 2 }

// scan tries the matchers on each series.
func (t *table) scan(dst []Hit, ms []*labels.Matcher, src Source) (_ []Hit, series int) {
	for _, i := range t.order {
		r := &t.rows[i]
		lanes := r.lanes
		for at := range r.lanes.All {
			if !MatchesRef(src, t.ref(r.base, r.pattern, at), ms) {
				lanes &^= lane.Only(at)
			}
		}
		if lanes != 0 {
			dst = append(dst, t.hit(i, lanes))
			series += lanes.Len()
		}
	}
	return dst, series
}

// selectFew tries the terms on the rows that one of them names.
func (t *table) selectFew(dst []Hit, lead *term, terms []term) (_ []Hit, series int) {
	var capacity [32]int32
	rows := capacity[:0]
	for _, code := range lead.accepted {
		lead.holders(t, code, func(i int32, _ lane.Mask) bool {
			rows = append(rows, i)
			return true
		})
	}
	slices.SortFunc(rows, t.compare)
	for _, i := range slices.Compact(rows) {
		lanes := t.rows[i].lanes
		for k := 0; k < len(terms) && lanes != 0; k++ {
			lanes &= terms[k].lanesOf(i)
		}
		if lanes != 0 {
			dst = append(dst, t.hit(i, lanes))
			series += lanes.Len()
		}
	}
	return dst, series
}

// selectMany tries the terms on all rows.
func (t *table) selectMany(dst []Hit, terms []term) (_ []Hit, series int) {
	masks := make([]lane.Mask, len(t.rows))
	for i := range masks {
		masks[i] = t.rows[i].lanes
	}
	// A term that is not resolved must meet only the rows that the narrowest one leaves.
	for _, resolved := range []bool{true, false} {
		for k := range terms {
			if terms[k].resolved == resolved {
				terms[k].filter(masks)
			}
		}
	}
	hits := 0
	for _, lanes := range masks {
		series += lanes.Len()
		hits += min(int(lanes), 1)
	}
	dst = slices.Grow(dst, hits)
	for _, i := range t.order {
		if masks[i] != 0 {
			dst = append(dst, t.hit(i, masks[i]))
		}
	}
	return dst, series
}

// term is one matcher on its column.
type term struct {
	*column
	table   *table
	matcher *labels.Matcher

	resolved bool
	accepted []int32  // codes, if resolved
	reach    int      // at least the rows with those codes, or as many as the table has
	bitmap   []uint64 // of accepted, once it is needed
}

func (t *term) accept(code int32) {
	t.accepted = append(t.accepted, code)
	rows := len(t.table.rows)
	if t.reach < rows {
		t.reach = min(t.reach+t.column.reach(t.table, code, rows), rows)
	}
}

// lookUp resolves a matcher that lists its values.
func (t *term) lookUp() {
	texts := []string{t.matcher.Value}
	switch t.matcher.Type {
	case labels.MatchEqual:
	case labels.MatchRegexp:
		texts = t.matcher.SetMatches() // a copy
		slices.Sort(texts)
		texts = slices.Compact(texts)
	default:
		return
	}
	t.resolved = len(texts) > 0
	for _, text := range texts {
		if code := *t.probe(text) - 1; code >= 0 {
			t.accept(code)
		}
	}
}

// test resolves any matcher, by trying every value.
func (t *term) test() {
	t.resolved = true
	start := 0
	for code, end := range t.ends {
		if t.matcher.Matches(borrow(t.texts[start:end])) {
			t.accept(int32(code))
		}
		start = end
	}
}

// narrowest returns the resolved term that reaches the fewest rows, or nil if there are no terms. It resolves a term only if
// that takes no more tests than filtering the best candidates so far might.
func narrowest(terms []term, rows int) (best *term) {
	consider := func(t *term) {
		if t.resolved && t.reach <= rows {
			best = t
			rows = t.reach
		}
	}
	for k := range terms {
		consider(&terms[k])
	}
	for k := range terms {
		t := &terms[k]
		tests := rows
		if len(t.replaced) > 0 {
			tests *= lane.Count
		}
		if !t.resolved && (best == nil || t.len() <= tests) {
			t.test()
			consider(t)
		}
	}
	return best
}

func (t *term) accepts(code int32) bool {
	switch {
	case t.bitmap != nil:
	case !t.resolved:
		return t.matcher.Matches(t.text(code))
	case len(t.accepted) <= 4:
		return slices.Contains(t.accepted, code)
	default:
		t.makeBitmap()
	}
	return t.bitmap[code>>6]>>(code&63)&1 != 0
}

func (t *term) makeBitmap() {
	t.bitmap = make([]uint64, t.len()/64+1)
	for _, code := range t.accepted {
		t.bitmap[code>>6] |= 1 << (code & 63)
	}
}

// lanesOf returns the lanes of a row that the matcher accepts. It may add lanes that the row lacks.
func (t *term) lanesOf(i int32) lane.Mask {
	pattern := t.table.rows[i].pattern
	lanes := t.acceptedIn(pattern)
	if t.accepts(t.bases.items[i].code) {
		lanes |= ^t.replacedIn(pattern)
	}
	return lanes
}

// acceptedIn returns the lanes of a pattern whose variants give the label a value that the matcher accepts.
func (t *term) acceptedIn(pattern uint32) (lanes lane.Mask) {
	for at := range t.replacedIn(pattern).All {
		if t.accepts(t.lanes.items[int(t.table.starts[pattern])+at].code) {
			lanes |= lane.Only(at)
		}
	}
	return lanes
}

// filter clears the lanes that the matcher refuses. masks is parallel to the rows.
func (t *term) filter(masks []lane.Mask) {
	switch {
	case !t.resolved:
		for i := range masks {
			if masks[i] != 0 {
				masks[i] &= t.lanesOf(int32(i))
			}
		}
	case len(t.accepted) == t.len():
	case len(t.replaced) == 0:
		t.makeBitmap()
		for i, base := range t.bases.items {
			masks[i] &= t.allOrNone(base.code)
		}
	default:
		t.makeBitmap()
		t.filterLanes(masks)
	}
}

// allOrNone is accepts with no branch. It needs the bitmap.
func (t *term) allOrNone(code int32) lane.Mask {
	return -lane.Mask(t.bitmap[code>>6] >> (code & 63) & 1)
}

// filterLanes is filter for a label that differs between lanes. It tries a pattern that is common only once.
func (t *term) filterLanes(masks []lane.Mask) {
	var recent [128]struct {
		pattern uint32
		lanes   lane.Mask
	}
	for i, base := range t.bases.items {
		if masks[i] == 0 {
			continue
		}
		pattern := t.table.rows[i].pattern
		known := &recent[pattern%uint32(len(recent))]
		if known.pattern != pattern {
			known.pattern = pattern
			known.lanes = t.acceptedIn(pattern)
		}
		masks[i] &= known.lanes | (t.allOrNone(base.code) &^ t.replaced[pattern])
	}
}

// Distinct offers matching series with their value of key, which lasts only for the call. Once offer has returned true for
// a value, it may skip the others that have it.
func (m *Metric) Distinct(key Key, ms []*labels.Matcher, src Source, offer func(text string, strip head.StripID, lanes lane.Mask) bool) {
	t := m.rows(src)
	if len(ms) == 0 && len(m.Slots) > scanLimit {
		c := m.column(t, key, src)
		for code := range int32(c.len()) {
			c.holders(t, code, func(i int32, lanes lane.Mask) bool { return !offer(c.text(code), t.rows[i].strip, lanes) })
		}
		return
	}
	hits, series := m.Select(nil, ms, src)
	if series <= scanLimit {
		var scratch []byte
		for _, h := range hits {
			for at := range h.Lanes.All {
				offer(key.of(src, t.ref(h.Base, h.pattern, at), &scratch), h.Strip, lane.Only(at))
			}
		}
		return
	}
	c := m.column(t, key, src)
	settled := make([]bool, c.len())
	try := func(h *Hit, lanes lane.Mask) {
		if code := c.code(t, h.row, lanes.First()); !settled[code] {
			settled[code] = offer(c.text(code), h.Strip, lanes)
		}
	}
	for k := range hits {
		h := &hits[k]
		own := h.Lanes & c.replacedIn(h.pattern)
		if own != h.Lanes {
			try(h, h.Lanes&^own)
		}
		for at := range own.All {
			try(h, lane.Only(at))
		}
	}
}
