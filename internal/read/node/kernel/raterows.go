package kernel

import (
	"harborline.example/tidemark/internal/lane"
)

// This file is rate, increase and delta (see rate.go) for all lanes of a strip at once. Most windows need only their first
// and last rows. The store lists the rows in which a counter may have reset, and only windows that hold a reset are
// corrected lane by lane.

// drop says that in some lanes a sample is below the one before.
type drop struct {
	at     int32 // among the leader's samples
	mask   lane.Mask
	before lane.Row
}

func (x extrapolation) cut(ps *pass) {
	ps.cutWindows()
	ps.firsts = ps.rowsAt(ps.firsts, ps.lo, 0)
	ps.lasts = ps.rowsAt(ps.lasts, ps.hi, -1)
	ps.windows = resize(ps.windows, ps.grid.N)
	x.measureAll(ps.windows, &ps.frame)
	ps.listEmpty(2)
}

func (x extrapolation) values(e *lanes, ps *pass, out []lane.Row, m lane.Mask) error {
	if err := e.findDrops(ps, m); err != nil {
		return err
	}
	if err := e.pickEnds(ps, out, m); err != nil {
		return err
	}
	done := 0 // steps
	for drops := e.drops; len(drops) > 0 && done < len(out); {
		i := done
		for i < len(out) && ps.hi[i] <= drops[0].at {
			i++
		}
		x.ofRows(out[done:i], e.firsts[done:], ps.windows[done:], m)
		for ; i < len(out) && ps.lo[i] < drops[0].at; i++ {
			x.withDrops(&out[i], &e.firsts[i], &ps.windows[i], drops, ps.hi[i], m)
		}
		done = i
		drops = drops[1:]
	}
	x.ofRows(out[done:], e.firsts[done:], ps.windows[done:], m)
	return nil
}

// ofRows turns the last value of each step into its result. No window may have a drop.
func (x extrapolation) ofRows(lasts, firsts []lane.Row, windows []rowWindow, m lane.Mask) {
	firsts = firsts[:len(lasts)]
	windows = windows[:len(lasts)]
	if lane.Vector && len(lasts) > 0 {
		from, to := m.QuadRange()
		extrapolateVector(&lasts[0][from], &firsts[0][from], &windows[0], len(lasts), to-from, x.per, x.counter)
		return
	}
	for i := range lasts {
		for l := range m.All {
			lasts[i][l] = x.scale(&windows[i], lasts[i][l]-firsts[i][l], firsts[i][l])
		}
	}
}

// withDrops is ofRows for a step whose window has those of drops that come before the sample end.
func (x extrapolation) withDrops(last, first *lane.Row, w *rowWindow, drops []drop, end int32, m lane.Mask) {
	for l := range m.All {
		change := last[l] - first[l]
		for k := 0; k < len(drops) && drops[k].at < end; k++ { // in Prometheus' order
			if drops[k].mask.Has(l) {
				change += drops[k].before[l]
			}
		}
		last[l] = x.scale(w, change, first[l])
	}
}

// findDrops sets e.drops. It reads only the rows in which the store says that a value may fall.
func (e *lanes) findDrops(ps *pass, m lane.Mask) error {
	e.drops = e.drops[:0]
	if e.window.counter == nil {
		return nil
	}
	falls, err := e.in.Falls()
	if err != nil {
		return err
	}
	for _, fall := range falls {
		suspects := fall.Mask & m
		from := max(ps.sampleFrom(fall.From)-1, ps.lo[0])
		to := min(ps.sampleFrom(fall.To), ps.hi[len(ps.hi)-1])
		if suspects == 0 || to-from < 2 {
			continue
		}
		rows, err := e.pickAll(ps, from, to, suspects)
		if err != nil {
			return err
		}
		for k := 1; k < len(rows); k++ {
			var fell lane.Mask
			lanes := suspects
			if suspects.Len() > 2 {
				lanes &= lane.NotAtLeast(&rows[k], &rows[k-1])
			}
			for l := range lanes.All {
				if rows[k][l] < rows[k-1][l] {
					fell |= lane.Only(l)
				}
			}
			if fell != 0 {
				e.drops = append(e.drops, drop{from + int32(k), fell, rows[k-1]})
			}
		}
	}
	return nil
}

// pickAll returns the leader's samples [from, to), until the next call.
func (e *lanes) pickAll(ps *pass, from, to int32, m lane.Mask) ([]lane.Row, error) {
	ps.marks = resize(ps.marks, int(to-from))
	for k := range ps.marks {
		ps.marks[k] = ps.row(from + int32(k))
	}
	e.between = resize(e.between, len(ps.marks))
	return e.between, e.in.Pick(e.between, ps.marks, m)
}
