package index

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/store/head"
)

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
// It appends nothing once ts has work pending.
//
// Terms are resolved from the cheapest on, and each only if it has fewer values to look at than the narrowest so far has rows.
// So in {namespace="a", pod=~".*web.*"} the expression meets the pods of one namespace.
func (m *Metric) Select(dst []Hit, ms []*labels.Matcher, src Source, ts *Trials) (_ []Hit, series int, from Table) {
	if m.lags(src, ts, ms) {
		return dst, 0, Table{}
	}
	t := m.rows(src, ts)
	had := len(dst)
	dst = m.selectIn(t, dst, ms, src, ts)
	return dst, seriesIn(dst[had:]), Table{m, t}
}

func (m *Metric) selectIn(t *table, dst []Hit, ms []*labels.Matcher, src Source, ts *Trials) []Hit {
	had := len(dst)
	if len(m.Slots) <= scanLimit && t.affordsScan(ms, src, ts) {
		m.arrange(t)
		ts.count(len(t.rows))
		return t.scan(dst, ms, src)
	}
	terms := make([]term, 0, len(ms))
	var unindexed []*labels.Matcher
	for _, matcher := range ms {
		switch c := m.column(t, Key{Label: matcher.Name}, src, ts); {
		case c != nil:
			terms = append(terms, term{column: c, table: t, matcher: matcher, outline: pattern.OutlineOf(matcher)})
		case ts != nil:
			ts.cramp()
		default:
			unindexed = append(unindexed, matcher)
		}
	}
	lead := narrowest(terms, ts)
	switch {
	case ts.Pending():
		return dst
	case lead != nil && lead.reach <= t.fewRows():
		ts.count(lead.reach)
		dst = t.selectFew(dst, lead, terms)
	default:
		m.arrange(t)
		ts.count(len(t.rows))
		dst = t.selectMany(dst, terms)
	}
	hits := dst[had:]
	for k := range terms {
		if last := &terms[k]; !last.resolved {
			last.try(last.codesIn(hits), ts)
			if last.resolved {
				hits = last.sift(hits)
			}
		}
	}
	if ts.Pending() {
		return dst[:had]
	}
	if len(unindexed) > 0 {
		hits = t.siftByLabels(hits, unindexed, src)
	}
	return dst[:had+len(hits)]
}

func seriesIn(hits []Hit) (series int) {
	for k := range hits {
		series += hits[k].Lanes.Len()
	}
	return series
}

// narrowest resolves the terms that are worth it, and returns the one that reaches the fewest rows, or nil.
func narrowest(terms []term, ts *Trials) (best *term) {
	for k := range terms {
		terms[k].effort = terms[k].guessEffort()
	}
	slices.SortFunc(terms, func(a, b term) int { return a.effort - b.effort })
	for k := range terms {
		t := &terms[k]
		limit := math.MaxInt
		if best != nil {
			limit = best.reach + 1
			if len(t.replaced) > 0 {
				limit *= lane.Count
			}
		}
		t.narrow(limit, ts)
		if ts != nil && len(ts.unsorted) > 0 { // Once its values are sorted, this term may spare the others their work.
			return nil
		}
		if !t.resolved || t.inverted {
			continue
		}
		rows := len(t.table.rows)
		if best != nil {
			rows = best.reach
		}
		t.measure(rows)
		ts.count(t.reach)
		if best == nil || t.reach < best.reach {
			best = t
		}
	}
	return best
}

// fewRows are quicker to find by postings and to sort, than all rows are to test.
func (t *table) fewRows() int { return len(t.rows)/24 + 2 }

// affordsScan reports whether the regular expressions are quick on all the series of a small table.
func (t *table) affordsScan(ms []*labels.Matcher, src Source, ts *Trials) bool {
	for _, m := range ms {
		if !pattern.IsRegexp(m.Type) {
			continue
		}
		values, bytes := 0, 0
		for _, r := range t.rows {
			for at := range r.lanes.All() {
				values++
				bytes += len(src.Get(t.ref(r.base, r.pattern, at), m.Name))
			}
		}
		if !ts.spend(pattern.OutlineOf(m).Cost, values, bytes) {
			return false
		}
	}
	return true
}

// scan tries the matchers on each series.
func (t *table) scan(dst []Hit, ms []*labels.Matcher, src Source) []Hit {
	had := len(dst)
	for _, i := range t.order {
		dst = append(dst, t.hit(i, t.rows[i].lanes))
	}
	return dst[:had+len(t.siftByLabels(dst[had:], ms, src))]
}

// siftByLabels drops the lanes that some matchers refuse, and the hits that then have none. It needs no column.
func (t *table) siftByLabels(hits []Hit, ms []*labels.Matcher, src Source) []Hit {
	left := hits[:0]
	for _, h := range hits {
		for at := range h.Lanes.All() {
			if !MatchesRef(src, t.ref(h.Base, h.pattern, at), ms) {
				h.Lanes &^= lane.Only(at)
			}
		}
		if h.Lanes != 0 {
			left = append(left, h)
		}
	}
	return left
}

// selectFew tries the resolved terms on the rows that one of them names.
func (t *table) selectFew(dst []Hit, lead *term, terms []term) []Hit {
	var capacity [32]int32
	rows := capacity[:0]
	for _, code := range lead.codes {
		lead.holders(t, code, func(i int32, _ lane.Mask) bool {
			rows = append(rows, i)
			return true
		})
	}
	slices.SortFunc(rows, t.compare)
	had := len(dst)
	for _, i := range slices.Compact(rows) {
		dst = append(dst, t.hit(i, t.rows[i].lanes))
	}
	hits := dst[had:]
	for k := range terms {
		if terms[k].resolved {
			hits = terms[k].sift(hits)
		}
	}
	return dst[:had+len(hits)]
}

// selectMany tries the resolved terms on all rows.
func (t *table) selectMany(dst []Hit, terms []term) []Hit {
	masks := make([]lane.Mask, len(t.rows))
	for i := range masks {
		masks[i] = t.rows[i].lanes
	}
	for k := range terms {
		if terms[k].resolved {
			terms[k].filter(masks)
		}
	}
	hits := 0
	for _, lanes := range masks {
		hits += min(int(lanes), 1)
	}
	dst = slices.Grow(dst, hits)
	for _, i := range t.order {
		if masks[i] != 0 {
			dst = append(dst, t.hit(i, masks[i]))
		}
	}
	return dst
}

// Distinct offers matching series with their value of key, which lasts only for the call. Once offer has returned true for
// a value, it may skip the others that have it.
func (m *Metric) Distinct(key Key, ms []*labels.Matcher, src Source, ts *Trials, offer func(text string, strip head.StripID, lanes lane.Mask) bool) {
	if m.lags(src, ts, ms) || (len(ms) == 0 && m.lags(src, ts, nil, key)) {
		return
	}
	t := m.rows(src, ts)
	if len(ms) == 0 && len(m.Slots) > scanLimit {
		if c := m.column(t, key, src, ts); c != nil {
			for code := range int32(c.len()) {
				c.holders(t, code, func(i int32, lanes lane.Mask) bool { return !offer(c.text(code), t.rows[i].strip, lanes) })
			}
			return
		}
	}
	hits := m.selectIn(t, nil, ms, src, ts)
	var c *column
	if seriesIn(hits) > scanLimit {
		if m.lags(src, ts, nil, key) {
			return
		}
		c = m.column(t, key, src, ts)
		if c == nil && ts != nil {
			ts.cramp()
		}
	}
	if ts != nil && ts.cramped {
		return
	}
	if c == nil {
		var scratch []byte
		for _, h := range hits {
			for at := range h.Lanes.All() {
				offer(key.of(src, t.ref(h.Base, h.pattern, at), &scratch), h.Strip, lane.Only(at))
			}
		}
		return
	}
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
		for at := range own.All() {
			try(h, lane.Only(at))
		}
	}
}
