package segment

import (
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/tile"
)

// Rows is floats of up to 16 series that have one Key.Source, row by row in time order.
type Rows struct {
	Keys [lane.Count]Key
	Used lane.Mask
	T    []int64
	V    []lane.Row
	// Absent gives the lanes that have no sample in each row. A caller of AddRows may leave it empty.
	Absent []lane.Mask
}

// resize changes the number of rows. New ones hold anything.
func (r *Rows) resize(n int) {
	r.T = resized(r.T, n)
	r.V = resized(r.V, n)
	r.Absent = resized(r.Absent, n)
}

func resized[T any](list []T, n int) []T { return slices.Grow(list, max(n-len(list), 0))[:n] }

func (r *Rows) move(to, from int) {
	r.T[to] = r.T[from]
	r.V[to] = r.V[from]
	r.Absent[to] = r.Absent[from]
}

// keep drops all but the rows [from, to).
func (r *Rows) keep(from, to int) {
	if from > 0 {
		copy(r.T, r.T[from:to])
		copy(r.V, r.V[from:to])
		copy(r.Absent, r.Absent[from:to])
	}
	r.resize(to - from)
}

// count returns the lanes that have a sample in the rows [from, to), and how many samples they have.
func (r *Rows) count(from, to int) (present lane.Mask, samples int) {
	for rest := r.Absent[from:to]; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n] == rest[0] {
			n++
		}
		present |= r.Used &^ rest[0]
		samples += n * (r.Used &^ rest[0]).Len()
		rest = rest[n:]
	}
	return present, samples
}

// dropEmpty drops the rows that no lane has.
func (r *Rows) dropEmpty() {
	if used := r.Used; !slices.ContainsFunc(r.Absent, func(absent lane.Mask) bool { return used&^absent == 0 }) {
		return
	}
	n := 0
	for j, absent := range r.Absent {
		if r.Used&^absent == 0 {
			continue
		}
		if n < j {
			r.move(n, j)
		}
		n++
	}
	r.resize(n)
}

// removeAt removes a lane's samples at some times, which ascend.
func (r *Rows) removeAt(l int, times []int64) {
	for j, t := range r.T {
		for len(times) > 0 && times[0] < t {
			times = times[1:]
		}
		if len(times) > 0 && times[0] == t {
			r.Absent[j] |= lane.Only(l)
		}
	}
}

// load replaces the rows with some lanes of tile k of a strip, which it opens in t.
func (r *Rows) load(s *Strip, k int, t *tile.Tile, lanes lane.Mask) error {
	r.resize(0)
	return r.appendTile(s, k, t, lanes)
}

// appendTile is load for a tile that follows the rows.
func (r *Rows) appendTile(s *Strip, k int, t *tile.Tile, lanes lane.Mask) (err error) {
	if err := s.Open(k, t, lanes); err != nil {
		return err
	}
	first := len(r.T)
	if r.T, err = s.timeline.AppendTimesOf(r.T, k); err != nil {
		return err
	}
	r.resize(first + t.Rows)
	absent := r.Absent[first:]
	for j := range absent {
		absent[j] = ^(t.Used & lanes)
	}
	for _, h := range t.Holes {
		for j := h.From; j < h.To; j++ {
			absent[j] |= h.Absent
		}
	}
	return t.Read(r.V[first:], 0, lanes)
}

// laneMap says which lanes of some rows go to which lanes of others.
type laneMap struct {
	from  lane.Mask
	to    [lane.Count]uint8
	moves bool // some lane changes its number
}

func (m *laneMap) add(from, to int) {
	m.from |= lane.Only(from)
	m.to[from] = uint8(to)
	m.moves = m.moves || from != to
}

// overlay adds samples from other rows. A time that both have stays one row.
func (r *Rows) overlay(o *Rows, m *laneMap) {
	if len(o.T) == 0 {
		return
	}
	if !m.moves && (len(r.T) == 0 || r.T[len(r.T)-1] < o.T[0]) {
		r.T = append(r.T, o.T...)
		r.V = append(r.V, o.V...)
		r.Absent = append(r.Absent, o.Absent...)
		return
	}
	at := r.insertTimes(o.T)
	for j, t := range o.T {
		for r.T[at] < t {
			at++
		}
		for from := range (m.from &^ o.Absent[j]).All() {
			to := int(m.to[from])
			r.V[at][to] = o.V[j][from]
			r.Absent[at] &^= lane.Only(to)
		}
	}
}

// insertTimes adds an empty row for each of some ascending times that has none, and returns the row of the first.
func (r *Rows) insertTimes(ts []int64) int {
	first, _ := slices.BinarySearch(r.T, ts[0])
	old := len(r.T) - 1
	r.resize(len(r.T) + countMissing(ts, r.T[first:]))
	for j, to := len(ts)-1, len(r.T)-1; to > old; to-- {
		if old < first || r.T[old] < ts[j] {
			r.T[to] = ts[j]
			r.Absent[to] = lane.Full
			j--
			continue
		}
		if r.T[old] == ts[j] {
			j--
		}
		r.move(to, old)
		old--
	}
	return first
}

// countMissing returns how many of ts are not among others. Both ascend.
func countMissing(ts, others []int64) (missing int) {
	for _, t := range ts {
		for len(others) > 0 && others[0] < t {
			others = others[1:]
		}
		if len(others) == 0 || others[0] != t {
			missing++
		}
	}
	return missing
}
