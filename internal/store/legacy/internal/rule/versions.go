package rule

import "harborline.example/tidemark/internal/batch"

// A stream's identity has its scope's version, since one process can run two. But an upgrade must not rename a series. So another
// version of the writer's stream inherits the series, unless the two run side by side or it has been set apart before.

// versions is what a series knows of its writer's other versions.
type versions struct {
	kin     batch.Kin
	refused uint32 // the last of them that was turned away
	former  uint32 // the one that the writer has inherited from
}

// mayInherit reports whether a sample of a sender that is not the writer can belong in the series. newest is the series' own.
func (ls *lives) mayInherit(from batch.Sender, s, newest Sample) bool {
	switch {
	case from.Kin == 0, from.Kin != ls.kin, from.Replica == ls.refused:
		return false
	case from.Kin.Interchangeable():
		return true
	case ls.parted: // Among several processes, the writer may still be running.
		return false
	case s.T <= ls.taken: // It is late, from before the writer's time.
		return true
	case s.T <= newest.T, s.stale():
		return false
	case newest.stale():
		return true
	case from.Start > 0 && millis(from.Start) < s.T-1: // Some give a point's own time as its start.
		return millis(from.Start) >= newest.T
	}
	return !ls.inheritedAt(newest) || from.Replica == ls.former
}

// inheritedAt reports whether the writer has inherited the series with that sample.
func (ls *lives) inheritedAt(s Sample) bool { return ls.former != 0 && s.T-1 == ls.taken }

// inherit makes a sender the writer, from its sample s on. If it had the series until one sample ago, the other has run beside it.
func (p *Series) inherit(sender uint32, s Sample) {
	ls := &p.lives
	if sender == ls.former && ls.inheritedAt(p.newest) && !ls.kin.Interchangeable() {
		ls.refused = p.writer
	}
	p.writer, ls.former, ls.taken = sender, p.writer, s.T-1
}

// refuse turns a stream away, for good if it is a version of the writer's.
func (ls *lives) refuse(from batch.Sender) batch.Cause {
	if from.Kin != 0 && from.Kin == ls.kin {
		ls.refused = from.Replica
	}
	return batch.Taken
}
