package repair

import (
	"cmp"
	"math"
	"slices"
)

// These bound a State. Beyond them the oldest times get no repair.
const maxEras, maxBarred = 32, 8

// State is what a Unit's next owner needs to go on repairing it. Its methods return a changed copy, since saved states are shared.
type State struct {
	Cursor []byte `json:"cursor,omitempty"`
	// Eras says which text has evaluated which times. The oldest comes first, and no earlier time is repaired.
	Eras []Era `json:"eras,omitempty"`
	// Due is the times that may have missed a sample.
	Due Stretch `json:"due,omitzero"`
	// Barred is the times that must stay as they are. The stretches ascend, and do not overlap.
	Barred []Stretch `json:"barred,omitempty"`
}

// An Era lasts until the next begins.
type Era struct {
	From int64  `json:"from"`
	Text uint64 `json:"text"` // a Unit's
}

// Evaluating notes that a unit evaluates the times after some time. It forgets what is out of Reach.
func (s State) Evaluating(u *Unit, after int64) State {
	kept := len(s.Eras)
	for kept > 0 && s.Eras[kept-1].From > after+1 { // The clock has gone back.
		kept--
	}
	s.Eras = slices.Clip(s.Eras[:kept])
	if kept == 0 || s.Eras[kept-1].Text != u.text {
		s.Eras = append(s.Eras, Era{From: after + 1, Text: u.text})
	}
	oldest := Stretch{after - Reach, after}.With(s.Due).From
	for len(s.Eras) > maxEras || (len(s.Eras) > 1 && s.Eras[1].From <= oldest) {
		s.Eras = s.Eras[1:]
	}
	for len(s.Barred) > 0 && s.Barred[0].To < oldest {
		s.Barred = s.Barred[1:]
	}
	return s
}

// timesOf returns the times of an era.
func (s State) timesOf(era int) Stretch {
	if era == len(s.Eras)-1 {
		return Stretch{s.Eras[era].From, math.MaxInt64}
	}
	return Stretch{s.Eras[era].From, s.Eras[era+1].From - 1}
}

// InLatestEra reports whether the unit still has the text that evaluated some times, which Next has given.
func (s State) InLatestEra(times Stretch) bool { return s.Eras[len(s.Eras)-1].From <= times.From }

// Bar keeps some times from being repaired.
func (s State) Bar(times Stretch) State {
	if times.IsEmpty() {
		return s
	}
	all := append(slices.Clone(s.Barred), times)
	slices.SortFunc(all, func(a, b Stretch) int { return cmp.Compare(a.From, b.From) })
	s.Barred = nil
	for _, next := range all {
		if last := len(s.Barred) - 1; last >= 0 && next.From <= s.Barred[last].To+1 {
			s.Barred[last] = s.Barred[last].With(next)
		} else {
			s.Barred = append(s.Barred, next)
		}
	}
	if len(s.Barred) > maxBarred {
		s.Barred[1].From = s.Barred[0].From
		s.Barred = s.Barred[1:]
	}
	return s
}

// Next returns the first stretch that is due, lies in one era and is not barred, and that era's text.
// It returns false if all that is due is barred.
func (s State) Next() (times Stretch, text uint64, ok bool) {
	for i, era := range s.Eras {
		times = s.Due.within(s.timesOf(i))
		for _, barred := range s.Barred {
			if barred.From > times.From {
				times.To = min(times.To, barred.From-1)
				break
			}
			times.From = max(times.From, barred.To+1)
		}
		if !times.IsEmpty() {
			return times, era.Text, true
		}
	}
	return Stretch{}, 0, false
}

// After takes in the outcome of a pass. late is what looks have made due since that pass began, which it may have missed.
func (s State) After(done Outcome, late Stretch) State {
	rest := Stretch{done.Until + 1, s.Due.To}
	s.Due = Stretch{}.With(rest).With(done.Also).With(late)
	return s
}
