package head

// Cut is the samples of a buffer's current run that one window has. Buffers with the same Times have the same.
type Cut struct {
	From, To    uint32 // indexes in the run
	First, Last int64  // their times, unless there are none
	// Covered says that the window wants no sample from before the run.
	Covered bool
}

// Times identifies the times of b's current run. It is zero if there is none.
func (b *Buffer) Times() Times {
	if b.n == 0 {
		return Times{}
	}
	return Times{b.line, b.n}
}

// WarmTimeline reads what Cut will need besides b.
func (a *Arena) WarmTimeline(b *Buffer) uint64 {
	if b.n > 1 {
		if gaps := a.lines.all[b.line-1].gaps; len(gaps) > 0 {
			return uint64(gaps[len(gaps)-1])
		}
	}
	return 0
}

// Behind returns a byte of the chunk before b's newest if so many of the newest values reach into that, and else one of b.
func (a *Arena) Behind(b *Buffer, values uint32) *byte {
	if count := uint32(b.open.count()); count < min(values, b.n) {
		return &chunkIn(a.pages, b.open.link())[countAt]
	}
	return &b.open[countAt]
}

// Rises reports whether b's current run has no stale marker, and no value below the one before, be that in the run or not.
func (b *Buffer) Rises() bool { return b.open[flagsAt] == 0 }

// At returns value i of b's current run.
func (a *Arena) At(b *Buffer, i uint32) float64 {
	c, start := &b.open, b.n-uint32(b.open.count())
	for start > i {
		c = chunkIn(a.pages, c.link())
		start -= uint32(c.count())
	}
	return c.at(uint(i - start))
}

// Begins returns the time of the first sample of b's current run, which must have one.
func (a *Arena) Begins(b *Buffer) int64 {
	l := &a.lines.all[b.line-1]
	for l.kept > 0 {
		l = &a.lines.all[l.parent-1]
	}
	return l.time
}

// Cut finds the samples in (after, until], or if tail is not 0, only so many of their newest. The run must not be empty.
func (a *Arena) Cut(b *Buffer, after, until int64, tail uint32) Cut {
	l, t, i := &a.lines.all[b.line-1], b.t, b.n-1 // t is time i
	for ; i > 0 && t > until; i-- {
		t -= l.gap(i - 1)
	}
	if t > until || t <= after {
		return Cut{Covered: t <= after}
	}
	c := Cut{To: i + 1, Last: t}
	if tail == 0 {
		c.First = a.Begins(b)
		if c.First > after {
			return c
		}
	}
	for ; i > 0 && c.To-i != tail && t-l.gap(i-1) > after; i-- {
		t -= l.gap(i - 1)
	}
	c.From = i
	c.First = t
	c.Covered = i > 0 || c.To == tail
	return c
}

// Ends returns the first and the last value of a cut that is not empty, and flags that hold for at least all of it.
func (a *Arena) Ends(b *Buffer, cut *Cut) (first, last float64, flags Flags) {
	c, start := &b.open, b.n-uint32(b.open.count())
	for start >= cut.To {
		c = chunkIn(a.pages, c.link())
		start -= uint32(c.count())
	}
	last, flags = c.at(uint(cut.To-1-start)), Flags(c[flagsAt])
	for start > cut.From {
		c = chunkIn(a.pages, c.link())
		start, flags = start-uint32(c.count()), flags|Flags(c[flagsAt])
	}
	return c.at(uint(cut.From - start)), last, flags &^ troubled
}
