package summary

import (
	"cmp"
	"math"
	"slices"
	"unique"
	"unsafe"

	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
)

// A series is a member of many summaries that differ only in filters, grouping, aggregation, step and span. Whoever first
// needs its value at a recent step, be it upkeep or a read, leaves that in a column, and the others only add it to their groups.
//
// A value in a column reflects at least the samples up to its entry's seen. It is forgotten when a later sample that it
// may lack is observed, and when the feed hears of a rewrite or of a new floor. The feed forgets before it tells the parts,
// so a part that took an outdated value has yet to absorb the news that makes it dirty.

const (
	// maxColumnSteps is the longest grid that uses columns. Upkeep folds more only for a series that arrives with its history.
	maxColumnSteps = 64
	pageLen        = 64
)

// expression is all that decides a series' value at a time, among the summaries of one metric.
type expression struct {
	series string
	reach  int64
}

// column is one expression's values at one time, by number. Only the pages that have any exist.
type column struct {
	expression unique.Handle[expression]
	at         int64
	pages      []*[pageLen]cell
	made       int      // pages
	wantedBy   *summary // if not nil, the wanted cells are being prepared with its program
}

// cell is a float, with its bits changed so that the first two values are signalling NaNs. A sample with just those bits is
// evaluated each time.
type cell uint64

const (
	unknown cell = iota
	wanted       // unknown, and to be prepared

	cellMask = 0x7ff0_7469_6465_0000
)

func cellOf(v float64) cell   { return cell(math.Float64bits(v) ^ cellMask) }
func (c cell) known() bool    { return c > wanted }
func (c cell) value() float64 { return math.Float64frombits(uint64(c) ^ cellMask) }

// find returns nil if the cell's page does not exist.
func (c *column) find(n int32) *cell {
	if i := uint32(n) / pageLen; i < uint32(len(c.pages)) && c.pages[i] != nil {
		return &c.pages[i][uint32(n)%pageLen]
	}
	return nil
}

func (c *column) ensure(n int32) *cell {
	if at := c.find(n); at != nil {
		return at
	}
	i := int(n / pageLen)
	if i >= len(c.pages) {
		c.pages = slices.Grow(c.pages, i+1-len(c.pages))[:i+1]
	}
	c.pages[i], c.made = new([pageLen]cell), c.made+1
	return &c.pages[i][n%pageLen]
}

func (c *column) bytes() int {
	return int(unsafe.Sizeof(*c)) + sizeOf(c.pages) + c.made*int(unsafe.Sizeof([pageLen]cell{}))
}

// forgetLocked drops a series' values from the time given on.
func (r *roster) forgetLocked(n int32, from int64) {
	for _, c := range r.columns {
		if c.at < from {
			return
		}
		if at := c.find(n); at != nil && at.known() {
			*at = wanted
		}
	}
}

// columnsLocked appends the column of each step of g. One that does not exist is nil, unless create is set.
func (r *roster) columnsLocked(dst []*column, e unique.Handle[expression], g leaf.Grid, create bool) []*column {
	for j := range g.N {
		at := g.At(j)
		i, _ := slices.BinarySearchFunc(r.columns, at, func(c *column, at int64) int { return cmp.Compare(at, c.at) })
		for i < len(r.columns) && r.columns[i].at == at && r.columns[i].expression != e {
			i++
		}
		switch {
		case i < len(r.columns) && r.columns[i].at == at:
		case create:
			r.columns = slices.Insert(r.columns, i, &column{expression: e, at: at})
		default:
			dst = append(dst, nil)
			continue
		}
		dst = append(dst, r.columns[i])
	}
	return dst
}

// dropColumns forgets the columns for which drop, which is called under the roster's lock, is true.
func (r *roster) dropColumns(drop func(*column) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.columns = slices.DeleteFunc(r.columns, drop); len(r.columns) == 0 {
		r.columns = nil
	}
	r.accountLocked()
}

// lookUp fills sc.values with what is known of some series on g, and sc.missing with the rest. It returns the steps
// that any of those lacks, and the version to give to remember.
func (r *roster) lookUp(s *summary, numbers []int32, g leaf.Grid, create bool, sc *scratch) (lo, hi int, version uint64) {
	sc.values, sc.missing, sc.columns = resize(sc.values, len(numbers)*g.N), sc.missing[:0], sc.columns[:0]
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.shares && g.N <= maxColumnSteps {
		sc.columns = r.columnsLocked(sc.columns, s.expression, g, create)
	}
	if slices.ContainsFunc(sc.columns, func(c *column) bool { return c != nil }) {
		r.observeLocked(numbers, g.End(), sc)
	} else {
		sc.columns = sc.columns[:0]
	}
	lo = g.N
	for k, n := range numbers {
		e, out := &r.entries[n], sc.values[k*g.N:][:g.N]
		if e.is(ended) {
			reached := g.Search(e.seen + s.leaf.Reach)
			for j := reached; j < g.N; j++ {
				out[j] = partial.Absent()
			}
			out = out[:reached]
		}
		if from, to := sc.fromColumns(out, n); from < to {
			lo, hi = min(lo, from), max(hi, to)
			sc.missing = append(sc.missing, missing{place: int32(k), number: n, id: r.ids[n], seen: e.seen})
		}
	}
	return lo, hi, r.version
}

// missing is a series that must be evaluated.
type missing struct {
	place, number int32
	seen          int64
	id            store.ID
	odd           bool // it has histograms, which are on loan from the runner, or notes, which may quote its labels
}

// fromColumns copies a series' known values to out, and returns the smallest range that holds the others.
func (sc *scratch) fromColumns(out []float64, n int32) (from, to int) {
	if len(sc.columns) == 0 {
		return 0, len(out)
	}
	from = len(out)
	for j, c := range sc.columns[:len(out)] {
		if c != nil {
			if at := c.find(n); at != nil && at.known() {
				out[j] = at.value()
				continue
			}
		}
		from, to = min(from, j), j+1
	}
	return from, to
}

// remember stores the values of the missing series, each at the steps of the columns given, unless they may be outdated.
func (r *roster) remember(series []missing, columns []*column, values []float64, version uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if version != r.version {
		return
	}
	for j, c := range columns {
		if c == nil {
			continue
		}
		for i := range series {
			switch m := &series[i]; {
			case m.odd:
				if at := c.find(m.number); at != nil {
					*at = unknown
				}
			case r.entries[m.number].seen == m.seen:
				*c.ensure(m.number) = cellOf(values[i*len(columns)+j])
			}
		}
	}
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
