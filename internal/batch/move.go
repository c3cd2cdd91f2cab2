package batch

import (
	"slices"

	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/wire"
)

// This file has the parts of an entry that concern moving a metric to other shards (package widen). A step is one stage of a
// move. A grid is the set of shards that a moved metric has, and a pin names the version of the grid by which a gateway has
// routed the entry.

// kindStep is an entry that holds only one step of a metric's move. It passes any fence.
const kindStep = 20

// sectionPin says by which grid the gateway has placed one widened metric. It is repeated.
const sectionPin wire.Field = 24

// Step returns the entry that holds e. It is sent as any other entry, and Result.Step has the reply.
func Step(e widen.Entry) []byte {
	return wire.AppendBytes([]byte{version, kindStep}, e.Append(nil))
}

// IsStep reports whether entry, which has no stamp and need not be checked, is a step of a move.
func IsStep(entry []byte) bool { return len(entry) > 2 && entry[1] == kindStep }

// readStep returns a step that shares no memory with the entry.
func readStep(r *wire.Reader) *widen.Entry {
	in := wire.NewReader(r.Bytes())
	e := widen.ReadEntry(in)
	e.Samples = slices.Clone(e.Samples)
	if err := in.Done(); err != nil {
		r.Fail(err)
	}
	return &e
}

// Pin adds the pin of a series that the entry names by labels or key: in a define, an exemplar or a claim that ends it.
// An entry has one pin for a metric. Pin reports false, and adds nothing, if the entry has another version of that metric.
func (b *Builder) Pin(pin widen.Pin) bool {
	for _, p := range b.pins {
		if p.Metric == pin.Metric {
			return p == pin
		}
	}
	b.pins = append(b.pins, pin)
	b.sections = sectionPin.Append(b.sections, pin.Append)
	return true
}

// StepOf returns the step in an entry that has been checked, or the zero value. It shares memory with the entry.
func StepOf(entry []byte) widen.Entry {
	r := wire.NewReader(entry)
	if kind, _, _ := readKind(r); kind != kindStep {
		return widen.Entry{}
	}
	return widen.ReadEntry(wire.NewReader(r.Bytes()))
}

// IsSlowStep reports whether entry, which has been checked, is a step that may retire many series or rewrite files.
func IsSlowStep(entry []byte) bool {
	step := StepOf(entry).Step
	return step == widen.Begin || step == widen.Shed || step == widen.Adopt
}
