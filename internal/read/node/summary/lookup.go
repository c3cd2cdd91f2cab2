package summary

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// wish is what a fold asks of the roster.
type wish struct {
	// keep says that others will want the same values, so that columns are worth making.
	keep bool
	// finalOnly leaves out the series whose values are not all final.
	finalOnly bool
}

// missing is a series that must be evaluated.
type missing struct {
	place, number int32
	seen          int64
	odd           bool // it is not all floats
	// private says that columns cannot hold it, as with notes, which may quote its labels.
	private    bool
	histograms []*histogram.FloatHistogram // by step; copies for the columns
}

// noteOdd records steps that are not plain floats.
func (m *missing) noteOdd(steps *partial.Steps, keep bool) {
	m.odd, m.private = true, !steps.OnlyValues()
	if m.private || !keep {
		return
	}
	m.histograms = make([]*histogram.FloatHistogram, len(steps.H))
	for j, h := range steps.H {
		if h != nil {
			m.histograms[j] = h.Copy()
		}
	}
}

// knownHistogram is a value from a column that is no float.
type knownHistogram struct {
	place, step int32
	*histogram.FloatHistogram
}

// lookUp fills sc.values with what is known of some series on g. It lists the others in sc.missing, and the places of those
// that are left out in sc.unready. It returns the steps that any missing one lacks, and the version to give to remember.
func (r *roster) lookUp(s *summary, numbers []int32, g leaf.Grid, w wish, sc *scratch) (lo, hi int, version uint64) {
	sc.values, sc.columns = resize(sc.values, len(numbers)*g.N), sc.columns[:0]
	sc.missing = sc.missing[:0]
	sc.missingIDs = sc.missingIDs[:0]
	sc.unready = sc.unready[:0]
	sc.histograms = sc.histograms[:0]
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.shares && g.N <= maxColumnSteps {
		sc.columns = r.columnsLocked(sc.columns, s.expression, g, w.keep)
	}
	if !slices.ContainsFunc(sc.columns, func(c *stepValues) bool { return c != nil }) {
		sc.columns = sc.columns[:0]
	}
	sc.takeFinal(numbers)
	r.warmLocked(sc.rest)
	if len(sc.columns) > 0 || w.finalOnly {
		r.observeLocked(sc.rest, g.End(), sc)
	}
	lo = g.N
	for i, n := range sc.rest {
		k, e := sc.places[i], &r.entries[n]
		out, reached := sc.values[int(k)*g.N:][:g.N], g.N
		if e.is(ended) {
			reached = g.Search(e.seen + s.leaf.Reach)
		} else if w.finalOnly && e.seen < g.End() {
			sc.unready = append(sc.unready, k)
			reached = 0
		}
		for j := reached; j < g.N; j++ {
			out[j] = partial.Absent()
			if e.is(ended) && j < len(sc.columns) && sc.columns[j].find(n) != nil {
				sc.columns[j].put(n, out[j], nil, true)
			}
		}
		if from, to := sc.takeKnown(out[:reached], k, n, e); from < to {
			lo, hi = min(lo, from), max(hi, to)
			sc.missing = append(sc.missing, missing{place: k, number: n, seen: e.seen})
			sc.missingIDs = append(sc.missingIDs, r.ids[n])
		}
	}
	return lo, hi, r.version
}

// takeFinal copies the values of the series that are final in all of sc.columns. It lists the others in sc.rest, and their
// places in sc.places. This is all that most members cost, so it looks at a page once for each run of them.
func (sc *scratch) takeFinal(numbers []int32) {
	rest, places, steps := sc.rest[:0], sc.places[:0], len(sc.columns)
	var (
		capacity [maxColumnSteps]*page
		final    uint64
	)
	pages, current := capacity[:steps], int32(-1)
	for k, n := range numbers {
		if n/pageLen != current && steps > 0 {
			current, final = n/pageLen, ^uint64(0)
			for j, c := range sc.columns {
				pages[j] = c.find(n)
				if pages[j] == nil {
					final = 0
					break
				}
				final &= pages[j].final
			}
		}
		if final&bitOf(n) == 0 {
			rest, places = append(rest, n), append(places, int32(k))
			continue
		}
		out := sc.values[k*steps:][:steps]
		for j, p := range pages {
			out[j] = p.cell(n).value()
		}
	}
	sc.rest = rest
	sc.places = places
}

// takeKnown copies a series' known floats to out, lists its known histograms, and returns the smallest range that holds the others.
func (sc *scratch) takeKnown(out []float64, place, n int32, e *entry) (from, to int) {
	if len(sc.columns) == 0 {
		return 0, len(out)
	}
	from = len(out)
	for j, c := range sc.columns[:len(out)] {
		if p := c.find(n); p == nil || !p.cell(n).known() {
			from, to = min(from, j), j+1
		} else if h := p.histogram(n); h != nil {
			out[j], sc.histograms = partial.Absent(), append(sc.histograms, knownHistogram{place, int32(j), h})
		} else {
			out[j] = p.cell(n).value()
			if e.finalAt(c.at) {
				p.final |= bitOf(n)
			}
		}
	}
	return from, to
}

func (e *entry) finalAt(t int64) bool { return e.seen >= t || e.is(ended) }

// remember stores the values of the missing series, each at the steps of the columns given, unless they may be outdated.
func (r *roster) remember(series []missing, columns []*stepValues, values []float64, version uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if version != r.version {
		return
	}
	for j, c := range columns {
		for i := 0; c != nil && i < len(series); i++ {
			m := &series[i]
			if e := &r.entries[m.number]; !m.private && e.seen == m.seen {
				var h *histogram.FloatHistogram
				if m.odd {
					h = m.histograms[j]
				}
				c.put(m.number, values[i*len(columns)+j], h, e.finalAt(c.at))
			} else if p := c.find(m.number); m.private && p != nil {
				p.pending &^= bitOf(m.number)
			}
		}
	}
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
