package partial

// Without an aggregation a group is one output series. Stored series that differ only in a
// dropped name share a group, which is an error at the steps where two of them have a value.

func overlay(rows, v []float64) {
	for i, x := range v {
		if !IsAbsent(x) {
			rows[i] = x
		}
	}
}

func (c *cells) noteCollisions(o overlap, v span[float64]) {
	if len(c.rows.v) == 0 && len(c.objects.v) == 0 {
		return
	}
	eachValue(o, v, func(step int, _ float64) { c.noteCollision(step) })
}

// noteCollision is called before a series writes its value at a step.
func (c *cells) noteCollision(step int) {
	if c.rowAt(step, 1) != nil || c.histogramAt(step) != nil {
		c.notes.add(noteCollision, step, step+1)
	}
}

// rowAt returns the row of a step, or nil if it is absent.
func (c *cells) rowAt(step, w int) []float64 {
	i := (step - c.rows.lo) * w
	if i < 0 || i >= len(c.rows.v) || IsAbsent(c.rows.v[i]) {
		return nil
	}
	return c.rows.v[i : i+w]
}
