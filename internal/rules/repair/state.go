package repair

import (
	"math"
	"slices"
)

// These bound a State. Beyond maxEras the oldest times get no repair. Beyond the others, the nearest stretches are joined.
const maxEras, maxDue, maxBarred = 256, 64, 1024

// State is what a Unit's next owner needs to go on repairing it. Its methods return a changed copy, since saved states are shared.
type State struct {
	// InOrder says that the unit was an OrderedLoop when times last fell due. Its readers wait for those.
	InOrder bool   `json:"in_order,omitempty"`
	Cursor  []byte `json:"cursor,omitempty"`
	// Eras says which text has evaluated which times. The oldest comes first, and no earlier time is repaired.
	Eras []Era `json:"eras,omitempty"`
	// DueHull holds the times that may have missed a sample. NotDue is the gaps between those. An owner that runs 0.6.0 drops it,
	// which only makes more times due.
	DueHull Stretch   `json:"due,omitzero"`
	NotDue  Stretches `json:"not_due,omitempty"`
	// Refused is the times whose query or write the cluster has refused, and Refusal is the latest reason. They are tried again.
	Refused Stretches `json:"refused,omitempty"`
	Refusal string    `json:"refusal,omitempty"`
	// Barred is the times that must stay as they are.
	Barred Stretches `json:"barred,omitempty"`
	// GivenUp holds the times that were due, and will get no repair. It is only shown.
	GivenUp Stretch `json:"given_up,omitzero"`
	// Backfill is the number of the latest backfill whose times the Eras have.
	Backfill int64 `json:"backfill,omitempty"`
}

// An Era lasts until the next begins.
type Era struct {
	From int64  `json:"from"`
	Text uint64 `json:"text"` // a Unit's
}

// Evaluating notes that a unit evaluates the times after some time. It forgets what is out of Reach.
func (s State) Evaluating(u *Unit, after int64) State {
	kept := len(s.Eras)
	for kept > 0 && s.Eras[kept-1].From > after { // That era has had no time yet, or the clock has gone back.
		kept--
	}
	s.Eras = slices.Clip(s.Eras[:kept])
	if kept == 0 || s.Eras[kept-1].Text != u.text {
		s.Eras = append(s.Eras, Era{From: after + 1, Text: u.text})
	}
	if s.GivenUp.To < after-2*Reach {
		s.GivenUp = Stretch{}
	}
	if old := s.Refused.Within(Stretch{math.MinInt64, after - Reach}); len(old) > 0 {
		s.GivenUp = s.GivenUp.With(old.Hull())
		s = s.withRefused(s.Refused.Without(old))
	}
	oldest := Stretch{after - Reach, after}.With(s.DueHull).From
	for len(s.Eras) > maxEras || (len(s.Eras) > 1 && s.Eras[1].From <= oldest) {
		s.Eras = s.Eras[1:]
	}
	for len(s.Barred) > 0 && s.Barred[0].To < oldest {
		s.Barred = s.Barred[1:]
	}
	return s
}

// Passing notes that a rule has come to the text of a unit after some time, though it may evaluate nothing by that text.
// If its interval goes from 15 s to 1m and back between two evaluations, the times in between were none of its own.
func (s State) Passing(u *Unit, after int64) State {
	if u == nil || len(s.Eras) == 0 || s.Eras[len(s.Eras)-1].Text == u.text {
		return s
	}
	return s.Evaluating(u, after)
}

// timesOf returns the times of an era.
func (s State) timesOf(era int) Stretch {
	if era == len(s.Eras)-1 {
		return Stretch{s.Eras[era].From, math.MaxInt64}
	}
	return Stretch{s.Eras[era].From, s.Eras[era+1].From - 1}
}

// Due returns the times that may have missed a sample, and may be repaired.
func (s State) Due() Stretches { return s.repairable(Stretches{}.With(s.DueHull).Without(s.NotDue)) }

func (s State) repairable(times Stretches) Stretches {
	if len(times) == 0 {
		return nil
	}
	return times.Intersection(s.withText()).Without(s.Barred)
}

func (s State) withDue(due Stretches) State {
	due = s.repairable(due).bounded(maxDue)
	s.DueHull = due.Hull()
	s.NotDue = Stretches{}.With(s.DueHull).Without(due)
	return s
}

func (s State) withRefused(refused Stretches) State {
	s.Refused = s.repairable(refused.bounded(maxDue))
	if len(s.Refused) == 0 {
		s.Refusal = ""
	}
	return s
}

// Owing makes some times due.
func (s State) Owing(times Stretch) State {
	s.GivenUp = s.GivenUp.With(s.Barred.Within(times).Hull())
	return s.withDue(s.Due().With(times))
}

// Refusing notes that the cluster has refused the query or the write of some times.
func (s State) Refusing(times Stretches, why string) State {
	if len(times) == 0 {
		return s
	}
	s.Refusal = why
	return s.withRefused(s.Refused.With(times...))
}

// GiveUp leaves some times as they are, though they may be due.
func (s State) GiveUp(times Stretch) State {
	s.GivenUp = s.GivenUp.With(s.Due().With(s.Refused...).Within(times).Hull())
	return s.Done(times)
}

// Done notes that some times need no repair.
func (s State) Done(times Stretch) State {
	done := Stretches{}.With(times)
	return s.withDue(s.Due().Without(done)).withRefused(s.Refused.Without(done))
}

// Bar keeps some times from being repaired.
func (s State) Bar(times Stretch) State {
	if times.IsEmpty() {
		return s
	}
	s = s.GiveUp(times)
	s.Barred = s.Barred.With(times).bounded(maxBarred)
	return s.withRefused(s.Refused)
}

// First returns the first stretch of some times that lies in one era, and that era's text. It returns false if there is none.
func (s State) First(times Stretches) (first Stretch, text uint64, ok bool) {
	for i, era := range s.Eras {
		if parts := times.Within(s.timesOf(i)); len(parts) > 0 {
			return parts[0], era.Text, true
		}
	}
	return Stretch{}, 0, false
}

// After takes in the outcome of a pass. late is what looks have made due since that pass began, which it may have missed.
func (s State) After(o Outcome, late Stretch) State {
	s = s.Bar(o.Expired).Done(o.Done)
	return s.Owing(o.Also).Owing(late).Refusing(o.Refused, o.Refusal)
}
