package head

import (
	"slices"

	"harborline.example/tidemark/internal/store/block"
)

// Range is the samples in [MinT, MaxT]. If Tail is not 0, only so many of those up to From are needed.
type Range struct {
	MinT, MaxT int64
	From       int64
	Tail       int
}

// Flags tell of some values.
type Flags byte

// The flags.
const (
	Falls Flags = 1 << iota // one may be below the one before
	Stale                   // one is a stale marker
)

// rowsIn returns the rows of a lane's span that a range needs. It reports whether no sample from before the table is needed.
func (t *Table) rowsIn(i int, in Range) (from, to int, covered bool) {
	first, end := t.Span(i)
	if first == end {
		return 0, 0, false
	}
	to = min(end, t.After(in.MaxT))
	if in.Tail > 0 {
		upToFrom := min(to, t.After(in.From))
		from = upToFrom - in.Tail
		if from >= first && t.Time(from) >= in.MinT && !t.Holes(from, upToFrom).Has(i) {
			return from, to, true
		}
	}
	if t.Time(first) >= in.MinT {
		return first, max(first, to), t.Time(first) == in.MinT
	}
	from = t.After(in.MinT - 1)
	return from, max(from, to), true
}

// appendLane appends the samples that a lane has in some rows of its span.
func (t *Table) appendLane(ts []int64, vs []float64, i, from, to int) ([]int64, []float64, Flags) {
	if from == to {
		return ts, vs, 0
	}
	ts = t.AppendTimes(ts, from, to)
	vs, flags := t.appendValues(vs, i, from, to)
	if !t.Holes(from, to).Has(i) {
		return ts, vs, flags
	}
	times := ts[len(ts)-(to-from):]
	values := vs[len(vs)-(to-from):]
	n := 0
	for k := range times {
		if !t.mask(from+k, t.holes).Has(i) {
			times[n] = times[k]
			values[n] = values[k]
			n++
		}
	}
	holes := len(times) - n
	return ts[:len(ts)-holes], vs[:len(vs)-holes], flags
}

// appendValues appends a value for each of some rows in a lane's span, holes included.
func (t *Table) appendValues(vs []float64, i, from, to int) ([]float64, Flags) {
	n := len(vs)
	vs = slices.Grow(vs, to-from)[:n+to-from]
	t.Column(vs[n:], i, from, to)
	return vs, t.flags(i, from, to)
}

func (t *Table) flags(i, from, to int) (flags Flags) {
	if int(t.track(i).fell) > from {
		flags |= Falls
	}
	if t.Stale(from, to).Has(i) {
		flags |= Stale
	}
	return flags
}

// appendSeries appends the samples that a place has in a range, in both generations. It reports whether no older ones are needed.
func (a *Arena) appendSeries(ts []int64, vs []float64, p Place, in Range) (_ []int64, _ []float64, flags Flags, covered bool) {
	i := int(p.Lane)
	current, _ := a.Current(p.Strip, p.mask())
	from, to, covered := current.rowsIn(i, in)
	start := len(vs)
	if !covered && a.frozen != nil {
		frozen, _ := a.Frozen(p.Strip, p.mask())
		var first, end int
		first, end, covered = frozen.rowsIn(i, in)
		ts, vs, flags = frozen.appendLane(ts, vs, i, first, end)
	}
	seam := len(vs)
	ts, vs, later := current.appendLane(ts, vs, i, from, to)
	if start < seam && seam < len(vs) && vs[seam] < vs[seam-1] {
		flags |= Falls
	}
	return ts, vs, flags | later, covered
}

// Load puts b's samples in [mint, maxt] into dst, which must be empty. It reports whether the arena has all that the series
// has from mint on.
func (a *Arena) Load(b *Buffer, mint, maxt int64, dst *block.Samples) (covered bool) {
	dst.T, dst.V, _, covered = a.appendSeries(dst.T, dst.V, b.Place(), Range{MinT: mint, MaxT: maxt})
	return covered
}

// Run is a copy of the samples that the arena has of one series in a range.
type Run struct {
	T       []int64
	V       []float64
	Flags   Flags
	Covered bool // the range needs no older samples
	// Times is equal only for runs of one Snapshot that agree on T and Covered. It is never 0.
	Times int32
}

// Snapshot holds runs, which can be read without a lock. The zero value is empty.
type Snapshot struct {
	runs   []Run
	times  []int64
	values []float64
	// The last run is the rows [from, to) of this table, with no holes, unless it is nil.
	table    *Table
	from, to int
}

// Reset empties v.
func (v *Snapshot) Reset() {
	const keptSamples = 1 << 18
	if cap(v.values) > keptSamples {
		*v = Snapshot{}
	}
	*v = Snapshot{runs: v.runs[:0], times: v.times[:0], values: v.values[:0]}
}

// Run returns what Add has numbered i.
func (v *Snapshot) Run(i int32) *Run { return &v.runs[i] }

// Add copies the samples of b that a range needs, and returns their number. Between two calls of Reset the arena must not change.
func (v *Snapshot) Add(a *Arena, b *Buffer, in Range) int32 {
	p, i := b.Place(), int(b.lane)
	t, _ := a.Current(p.Strip, p.mask())
	from, to, covered := t.rowsIn(i, in)
	n := len(v.runs)
	valuesAt := len(v.values)
	plain := from < to && (covered || a.frozen == nil) && !t.Holes(from, to).Has(i)
	run := Run{Covered: covered, Times: int32(n + 1)}
	switch {
	case plain && t == v.table && from == v.from && to == v.to: // a sibling
		run.T = v.runs[n-1].T
		v.values, run.Flags = t.appendValues(v.values, i, from, to)
	case plain:
		timesAt := len(v.times)
		v.times = t.AppendTimes(v.times, from, to)
		run.T = v.times[timesAt:]
		v.values, run.Flags = t.appendValues(v.values, i, from, to)
	default:
		timesAt := len(v.times)
		v.times, v.values, run.Flags, run.Covered = a.appendSeries(v.times, v.values, p, in)
		run.T = v.times[timesAt:]
		t = nil
	}
	run.V = v.values[valuesAt:]
	if n > 0 && run.Covered == v.runs[n-1].Covered && sameTimes(run.T, v.runs[n-1].T) {
		run.Times = v.runs[n-1].Times
	}
	v.table, v.from, v.to = t, from, to
	v.runs = append(v.runs, run)
	return int32(n)
}

func sameTimes(a, b []int64) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))
}

// WarmRange reads what reads of a range will touch. Each loop takes one step of the way, so that its cache misses overlap.
func (a *Arena) WarmRange(places []Place, in Range) (sum uint64) {
	for _, p := range places {
		_, head := a.Warm(p.Strip)
		sum += head
	}
	from := in.MinT
	if in.Tail > 0 {
		from = in.From
	}
	for _, p := range places {
		if t, _ := a.Warm(p.Strip); t.rows > 0 {
			sum += t.WarmTracks(p.mask()) + t.WarmRow(t.Guess(from)) + t.WarmRow(t.Guess(in.MaxT))
		}
	}
	return sum
}
