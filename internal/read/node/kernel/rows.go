package kernel

import (
	"harborline.example/tidemark/internal/lane"
)

// rowsKernel is a window function for all the lanes of a strip at once. Its results equal those of the kernel for one
// series, bit for bit. lanes.go drives it.
type rowsKernel interface {
	// cut does the work that depends only on the timestamps of a pass, such as finding windows. The pass has at least one
	// sample.
	cut(ps *pass)
	// values writes the lanes of m at each step that is not empty.
	values(e *lanes, ps *pass, out []lane.Row, m lane.Mask) error
}

// listEmpty lists the steps whose windows have fewer samples than they need.
func (ps *pass) listEmpty(atLeast int32) {
	los := ps.lo[:len(ps.hi)]
	for i, hi := range ps.hi {
		if hi-los[i] < atLeast {
			ps.empty = append(ps.empty, int32(i))
		}
	}
}

// lastOfRows is the selector and last_over_time.
type lastOfRows struct{}

func (lastOfRows) cut(ps *pass) {
	ps.cutEnds()
	ps.lasts = ps.rowsAt(ps.lasts, ps.hi, -1)
	t, oldest, step := ps.t, ps.grid.Start-ps.reach, ps.grid.Step
	for i, end := range ps.hi {
		if last := uint(end - 1); last >= uint(len(t)) || t[last] <= oldest {
			ps.empty = append(ps.empty, int32(i))
		}
		oldest += step
	}
}

func (lastOfRows) values(e *lanes, ps *pass, out []lane.Row, m lane.Mask) error {
	return e.in.Pick(out, ps.lasts, m)
}

// firstOfRows is first_over_time.
type firstOfRows struct{}

func (firstOfRows) cut(ps *pass) {
	ps.cutWindows()
	ps.firsts = ps.rowsAt(ps.firsts, ps.lo, 0)
	ps.listEmpty(1)
}

func (firstOfRows) values(e *lanes, ps *pass, out []lane.Row, m lane.Mask) error {
	return e.in.Pick(out, ps.firsts, m)
}

// countOfRows is count_over_time, or present_over_time if it counts to 1.
type countOfRows struct{ most int32 }

func (countOfRows) cut(ps *pass) {
	ps.cutWindows()
	ps.listEmpty(1)
}

func (c countOfRows) values(_ *lanes, ps *pass, out []lane.Row, m lane.Mask) error {
	for i := range out {
		count := float64(min(ps.hi[i]-ps.lo[i], c.most))
		for l := m.First(); l < m.End(); l++ {
			out[i][l] = count
		}
	}
	return nil
}

// instantRateOfRows is irate.
type instantRateOfRows struct{}

func (instantRateOfRows) cut(ps *pass) {
	ps.cutWindows()
	ps.firsts = ps.rowsAt(ps.firsts, ps.hi, -2)
	ps.lasts = ps.rowsAt(ps.lasts, ps.hi, -1)
	ps.windows = resize(ps.windows, ps.grid.N)
	for i, hi := range ps.hi {
		if hi-ps.lo[i] < 2 {
			ps.empty = append(ps.empty, int32(i))
			continue
		}
		ps.windows[i].between = seconds(ps.t[hi-1] - ps.t[hi-2])
	}
}

func (instantRateOfRows) values(e *lanes, ps *pass, out []lane.Row, m lane.Mask) error {
	if err := e.pickEnds(ps, out, m); err != nil {
		return err
	}
	instantRates(out, e.firsts, ps.windows, m)
	return nil
}

// pickEnds puts the first row of each step in e.firsts, and the last in lasts.
func (e *lanes) pickEnds(ps *pass, lasts []lane.Row, m lane.Mask) error {
	e.firsts = resize(e.firsts, len(lasts))
	if err := e.in.Pick(e.firsts, ps.firsts, m); err != nil {
		return err
	}
	return e.in.Pick(lasts, ps.lasts, m)
}

// instantRates turns the last value of each step into its rate since the one before.
func instantRates(lasts, befores []lane.Row, windows []rowWindow, m lane.Mask) {
	befores = befores[:len(lasts)]
	windows = windows[:len(lasts)]
	if lane.Vector {
		from, to := m.QuadRange()
		instantRatesVector(&lasts[0][from], &befores[0][from], &windows[0], len(lasts), to-from)
		return
	}
	for i := range lasts {
		for l := range m.All {
			lasts[i][l] = instantRateOf(befores[i][l], lasts[i][l], windows[i].between)
		}
	}
}
