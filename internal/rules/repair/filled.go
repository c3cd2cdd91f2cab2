package repair

import (
	"cmp"
	"math"
	"slices"
)

// noText is the Era.Text of times between backfilled ones, which something else may have evaluated.
const noText = 0

// Filled is the times whose first results a backfill has stored for a unit.
type Filled struct {
	Text   uint64    `json:"text"`
	Cursor []byte    `json:"cursor,omitempty"` // from before the backfill's first query
	Times  Stretches `json:"times"`
}

// Look returns the look that tells which of the times have missed a sample since. u is the unit with that Text.
func (f Filled) Look(u *Unit) Look {
	l := Look{Watch: Watch{Cursor: f.Cursor, Until: math.MinInt64}}
	l.add(u, f.Times.Hull())
	return l
}

// Adopting makes the backfilled times that have no text yet the unit's own. It takes what f.Look has found, as Noting does.
func (s State) Adopting(f Filled, l Look, c Changes, evaluated int64) (_ State, late Stretch) {
	adopted := f.Times.Without(s.withText())
	var eras []Era // Of two that begin together, the later one counts.
	for _, times := range adopted {
		eras = append(eras, Era{times.To + 1, noText})
	}
	eras = append(eras, s.Eras...)
	for _, times := range adopted {
		eras = append(eras, Era{times.From, f.Text})
	}
	slices.SortStableFunc(eras, func(a, b Era) int { return cmp.Compare(a.From, b.From) })
	s.Eras = nil
	for i, era := range eras {
		isReplaced := i+1 < len(eras) && eras[i+1].From == era.From
		isSame := len(s.Eras) > 0 && s.Eras[len(s.Eras)-1].Text == era.Text
		if !isReplaced && !isSame {
			s.Eras = append(s.Eras, era)
		}
	}
	c.Cursor = s.Cursor
	s, late, _ = s.Noting(l, c, evaluated)
	return s, late
}

// Covered returns the times that repairs keep equal to what a unit gives. It takes the last time that has been evaluated.
func (s State) Covered(u *Unit, evaluated int64) (covered Stretches) {
	for i, era := range s.Eras {
		if era.Text == u.text {
			covered = covered.With(s.timesOf(i).within(Stretch{evaluated - Reach, evaluated}))
		}
	}
	return covered.Without(s.Barred.With(s.GivenUp))
}

// withText returns the times that some text has evaluated, or will.
func (s State) withText() Stretches {
	var all []Stretch
	for i, era := range s.Eras {
		if era.Text != noText {
			all = append(all, s.timesOf(i))
		}
	}
	return Stretches{}.With(all...)
}
