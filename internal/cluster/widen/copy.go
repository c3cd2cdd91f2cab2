package widen

import "math"

// EndOfTime is the Before of a Cursor that has passed all history.
const EndOfTime = math.MaxInt64

// A Cursor says how much of one source a target has. The zero value covers nothing.
type Cursor struct {
	Index  uint64 // in the source's log, inclusive. It has committed.
	Epoch  uint32 // of that entry, by which a source can tell that it has lost it
	Before int64  // a sample time, exclusive
	// Part is random after a Load that brought only some of the next slice, and otherwise 0. So the Load that ends a slice
	// applies only after all the parts from its own sender.
	Part  uint64
	Final bool // the source was frozen at Index, and there is no more unless it thaws
	Try   int  // of that Freeze, if Final
}

// Whole returns the cursor as it was before any part of the next slice.
func (c Cursor) Whole() Cursor {
	c.Part = 0
	return c
}

// isFinalFor reports whether the target has all of a source, provided that a try of the switch is not postponed.
func (c Cursor) isFinalFor(try int) bool { return c.Final && c.Try >= try }

// Covers reports whether the target has a sample of time t that the source stored at an index of its log.
func (c Cursor) Covers(index uint64, t int64) bool { return index <= c.Index && t < c.Before }

// A Snapshot is a source as its primary reads it for a copy.
type Snapshot struct {
	State   State
	Index   uint64 // of the last entry applied
	Epoch   uint32
	Deleted uint64 // the index of the last deletion that may have selected the metric
}

// NextLoad completes the cursors of a Copy call's entry. The source chooses before, to bound the slice of history. The caller
// adds the Samples, and must not send the entry until all that it has read has committed: a failover could reuse the indexes.
//
// NextLoad returns false if the copy cannot go on. The call's Result is then the zero value.
func (s Snapshot) NextLoad(c Call, before int64) (Entry, bool) {
	load := c.Entry
	m := s.State.get(load.Metric)
	if c.Move.Salvages {
		load.To = Cursor{Index: s.Index, Epoch: s.Epoch, Before: before}
		return load, m.keeps && versionOf(m.grid) == load.Version
	}
	if !m.holds(c.Move.From) {
		return Entry{}, false
	}
	if load.From.Index > 0 && s.Deleted > load.From.Index { // The target may have samples that are now deleted.
		return Entry{}, false
	}
	isFrozen := leadsTo(m.move, load.Version)
	isComplete := isFrozen && load.From.isFinalFor(m.frozenTry)
	if s.Index < load.From.Index || isComplete { // A deposed primary, or a repeated call, has nothing to add.
		load.To = load.From
		return load, true
	}
	load.To = Cursor{Index: s.Index, Epoch: s.Epoch, Before: before}
	if load.From.Index > 0 {
		load.To.Before = max(before, load.From.Before)
	}
	if isFrozen && load.To.Before == EndOfTime {
		load.To.Final = true
		load.To.Try = m.frozenTry
	}
	return load, true
}
