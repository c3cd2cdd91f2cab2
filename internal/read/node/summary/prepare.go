package summary

import (
	"math/bits"
	"slices"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// A step is final only once a series' next sample has come, a whole scrape interval later, and a dashboard asks for it at once.
// But a series' interval tells which of its samples is the last before the step. So a wide part that is being read marks its
// members' cells in the step's column as pending, and upkeep fills each as soon as that sample is there. A wrong guess
// costs only a second evaluation.
const (
	// lead is how long before its time a step is prepared.
	lead = 3_000
	// linger is how long after its time that goes on.
	linger = 6_000
)

// preparesLocked reports whether an eager part's values are worth evaluating ahead.
func (p *part) preparesLocked(now int64) bool { return p.summary.shares && !p.private }

// want marks some series' cells in a summary's column for the time given.
func (r *roster) want(s *summary, numbers []int32, at int64, sc *scratch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sc.columns = r.columnsLocked(sc.columns[:0], s.expression, leaf.Instant(at), true)
	c := sc.columns[0]
	c.wantedBy = s
	for _, n := range numbers {
		if p := c.ensure(n); p.pending&bitOf(n) == 0 && !p.cell(n).known() {
			p.pending |= bitOf(n)
		}
	}
}

// preparing returns the columns that are being prepared, each with the summary to do it by.
func (r *roster) preparing() (columns []*stepValues, by []*summary, series int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.columns {
		if c.wantedBy != nil {
			columns, by = append(columns, c), append(by, c.wantedBy)
		}
	}
	return columns, by, len(r.ids)
}

// prepare fills the pending cells whose time has come, and reports whether any column is being prepared. It takes a
// batch of series through all the columns, while their samples are in the processor's cache.
func (r *roster) prepare(sc *scratch) (busy bool, err error) {
	columns, by, series := r.preparing()
	for first := 0; first < series && len(columns) > 0; first += prepareBatch {
		pages := span{int64(first / pageLen), int64((first + prepareBatch) / pageLen)}
		r.observeExpected(columns, pages, sc)
		for i, c := range columns {
			if err := r.prepareSome(c, by[i], pages, sc); err != nil {
				return false, err
			}
		}
		sc.pause()
	}
	return len(columns) > 0, nil
}

const prepareBatch = 8 * pageLen

// observeExpected observes the series in some pages of the columns that should have a new sample by now.
func (r *roster) observeExpected(columns []*stepValues, pages span, sc *scratch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sc.numbers = sc.numbers[:0]
	for page := int(pages.from); page < int(pages.to); page++ {
		i := slices.IndexFunc(columns, func(c *stepValues) bool { return page < len(c.pages) && c.pages[page] != nil })
		for n := page * pageLen; i >= 0 && n < min((page+1)*pageLen, len(r.entries)); n++ {
			if e := &r.entries[n]; e.seen < columns[i].at && e.expected(soonest(columns, e.seen), sc.now) {
				sc.numbers = append(sc.numbers, int32(n))
			}
		}
	}
	r.observeLocked(sc.numbers, forever, sc)
}

// soonest returns the time of the first of some columns that is after t. There must be one.
func soonest(columns []*stepValues, t int64) int64 {
	i := len(columns) - 1
	for columns[i].at <= t {
		i--
	}
	return columns[i].at
}

// expected reports whether the next sample that matters to a step should have arrived: its last, or else the one after.
func (e *entry) expected(step, now int64) bool {
	const usualDelay = 500
	next, interval := e.seen+int64(e.interval), int64(e.interval)
	if next+interval <= step && interval > 0 {
		next += (step - next) / interval * interval
	}
	return next+usualDelay <= now || (next <= step && step <= now) // Reads are waiting for that one.
}

func (r *roster) prepareSome(c *stepValues, s *summary, pages span, sc *scratch) error {
	version := r.pickPending(c, s, pages, sc)
	if len(sc.missing) == 0 {
		return nil
	}
	values, err := sc.evalMissing(s, nil, leaf.Instant(c.at), nil, func(i int, steps *partial.Steps) { sc.missing[i].noteOdd(steps, true) })
	if err == nil {
		r.remember(sc.missing, []*stepValues{c}, values, version)
	}
	return err
}

// pickPending lists in sc.missing the pending series that are not expected to get another sample up to the column's time.
func (r *roster) pickPending(c *stepValues, s *summary, pages span, sc *scratch) (version uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sc.missing = sc.missing[:0]
	sc.missingIDs = sc.missingIDs[:0]
	for page := int(pages.from); page < min(int(pages.to), len(c.pages)); page++ {
		if c.pages[page] == nil {
			continue
		}
		for left := c.pages[page].pending; left != 0; left &= left - 1 {
			switch n := int32(page*pageLen + bits.TrailingZeros64(left)); {
			case int(n) >= len(r.entries):
			case r.entries[n].is(ended) && r.entries[n].seen+s.leaf.Reach <= c.at:
				c.put(n, partial.Absent(), nil, true)
			case r.entries[n].is(ended), r.entries[n].seen+max(int64(r.entries[n].interval), 1) > c.at:
				sc.missing, sc.missingIDs = append(sc.missing, missing{number: n, seen: r.entries[n].seen}), append(sc.missingIDs, r.ids[n])
			}
		}
	}
	return r.version
}
