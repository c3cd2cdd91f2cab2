// Package schedule decides when a rule is evaluated, and by which gateway. It has no I/O and reads no clock.
// Times are Unix milliseconds.
//
// A rule's progress is one time, up to which every evaluation is done. Its owner evaluates the times after that, in order.
// So making up for a failure is the same step as keeping up, and no time is left out or counted twice.
//
// grid.go has a group's times, and pace.go how many of them to evaluate at once. fleet.go picks the gateway, and uptime.go
// records the outages that rules must wait out.
package schedule

// Grid is the times of a group's evaluations: those that are Phase past a multiple of Interval.
type Grid struct{ Interval, Phase int64 }

// After returns the first time of the grid that is later than t.
func (g Grid) After(t int64) int64 { return g.Latest(t) + g.Interval }

// Latest returns the last time of the grid that is not later than t.
func (g Grid) Latest(t int64) int64 {
	past := (t - g.Phase) % g.Interval
	if past < 0 {
		past += g.Interval
	}
	return t - past
}

// Span returns the first times of the grid in (after, until], at most limit of them.
func (g Grid) Span(after, until int64, limit int) Span {
	s := Span{First: g.After(after), Step: g.Interval}
	if until >= s.First {
		s.N = int(min((until-s.First)/s.Step+1, int64(limit)))
	}
	return s
}

// Span is N consecutive times of a grid.
type Span struct {
	First, Step int64
	N           int
}

// At returns the span's time number i, from 0.
func (s Span) At(i int) int64 { return s.First + int64(i)*s.Step }

// Last returns the span's last time.
func (s Span) Last() int64 { return s.At(s.N - 1) }

// Halves splits a span of two times or more.
func (s Span) Halves() (early, late Span) {
	n := s.N / 2
	return Span{s.First, s.Step, n}, Span{s.At(n), s.Step, s.N - n}
}
