package planner

import (
	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/wire"
)

// A sliding window serves only the requests whose times have its fraction of a second. A client that sends its clock's
// milliseconds has a new fraction each time, so no summary is of use to it, even where three of its requests happen to agree.

// askedWindow returns the window in a need's key. That has the requests' step, and of a sliding phase only the fraction of a second.
func askedWindow(n *demand.Need) plan.Window {
	return plan.ReadWindow(wire.NewReader([]byte(n.Key[n.Leaf:])))
}

// oddFraction returns the milliseconds of a sliding need's phase, or 0 if they are among the few that whole seconds give at its step.
func oddFraction(n *demand.Need) int16 {
	w := askedWindow(n)
	if w.Until != 0 || w.Step == 0 {
		return 0
	}
	if demand.SamePhase(w.Phase, 0, w.Step) {
		return 0
	}
	return int16(w.Phase)
}

// fractions is the odd fractions of the latest requests for one leaf and step, newest first.
type fractions [32]int16

// recurs notes a need's odd fraction, and reports whether some client keeps to it.
func (ws *wants) recurs(n *demand.Need, fraction int16) bool {
	key := xxhash.Sum64String(n.Key[:n.Leaf]) + uint64(askedWindow(n).Step)
	latest, _ := ws.fractions.Get(key)
	for range min(n.Requests, repeats) {
		copy(latest[1:], latest[:])
		latest[0] = fraction
	}
	ws.fractions.Add(key, latest)
	times := 0
	for _, f := range latest {
		if f == fraction {
			times++
		}
	}
	return times >= repeats
}
