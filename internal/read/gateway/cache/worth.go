package cache

import (
	"time"

	"harborline.example/tidemark/internal/plan/leaf"
)

const (
	// tripCells is about how many values the nodes read and send in the time of a round trip between gateways.
	tripCells = 10_000
	// exactCells is what one step of one series costs on the exact path, in those values.
	exactCells = 4
)

// Lacks returns how many of want's steps an entry on the grid have leaves to be read.
func Lacks(have, want leaf.Grid) int {
	if have.N == 0 || want.Start < have.Start {
		return want.N
	}
	return want.N - want.Search(have.End()+1)
}

// WorthMoving reports whether an entry like e should cross the network to spare the nodes so many steps. For a wide
// query with a small result a few are enough. It judges cost alone, so a wrong guess changes no answer.
func (e *Entry) WorthMoving(steps int) bool {
	return steps > e.Grid.N/2 || int64(steps)*StepCost(e.Sources) > tripCells+int64(len(e.columns)*e.Grid.N)/2
}

// StepCost returns what one more step of some leaves costs the nodes, in values that they read and send.
func StepCost(sources []Source) (values int64) {
	for _, s := range sources {
		if s.Summary == 0 {
			values += exactCells * s.Series
		} else {
			values += s.Values()
		}
	}
	return values
}

// Outranks reports whether e should stay in the place of a later entry: it is a live view, and that is a look at the
// past. e may be nil.
func (e *Entry) Outranks(later *Entry, now time.Time) bool {
	if e == nil || later.Grid.End() >= e.Grid.End() {
		return false
	}
	age := now.UnixMilli() - e.Grid.End()
	return age >= 0 && age < 2*max(e.Grid.Step, time.Minute.Milliseconds())
}
