package legacy

import "harborline.example/tidemark/internal/batch"

// This file replays what 0.3.0 did when an OTLP sender's instrumentation library changed its version.
//
// The version is part of a sender's identity, since one process can run two versions of a library. But an upgrade from v1 to v2
// must not rename the series. So v2 inherits the series from v1, and becomes its writer. If the two turn out to run side by side,
// one is refused for good, and its samples go to another series.

// versions is what a series knows of the senders that differ from its writer only in the library's version.
type versions struct {
	kin     batch.Kin // the writer's identity without the version
	refused uint32    // the last such sender that was turned away
	former  uint32    // the sender from which the writer has inherited the series
}

// mayInherit reports whether sample s, from a sender other than the writer, can belong in the series. newest is the series' newest sample.
func (ls *lives) mayInherit(from batch.Sender, s, newest Sample) bool {
	switch {
	case from.Kin == 0, from.Kin != ls.kin, from.Replica == ls.refused: // The sender is unrelated, or was refused before.
		return false
	case from.Kin.Interchangeable(): // The version says nothing about the data.
		return true
	case ls.parted: // Among several processes, the writer may still be running.
		return false
	case s.T <= ls.taken: // The sample is late, from before the writer's time.
		return true
	case s.T <= newest.T, s.stale(): // The sample overlaps the writer's, or only ends a series.
		return false
	case newest.stale(): // The writer has ended.
		return true
	case from.Start > 0 && millis(from.Start) < s.T-1: // Some senders give a point's own time as its start.
		return millis(from.Start) >= newest.T // The sender began after the writer's last sample.
	}
	// With no start time, assume an upgrade. But just after one, only the former writer may take the series back.
	return !ls.inheritedAt(newest) || from.Replica == ls.former
}

// inheritedAt reports whether s is the sample with which the writer inherited the series.
func (ls *lives) inheritedAt(s Sample) bool { return ls.former != 0 && s.T-1 == ls.taken }

// inherit makes sender the writer, from its sample s on. If sender lost the series only one sample ago, the two versions run side
// by side, and the present writer is refused from now on.
func (p *Series) inherit(sender uint32, s Sample) {
	ls := &p.lives
	if sender == ls.former && ls.inheritedAt(p.newest) && !ls.kin.Interchangeable() {
		ls.refused = p.writer
	}
	ls.former = p.writer
	p.writer = sender
	ls.taken = s.T - 1
}

// refuse turns a sender away. Another version of the writer is remembered, so that it cannot inherit the series later.
func (ls *lives) refuse(from batch.Sender) batch.Cause {
	if from.Kin != 0 && from.Kin == ls.kin {
		ls.refused = from.Replica
	}
	return batch.Taken
}
