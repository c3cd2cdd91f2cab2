package pair

import "harborline.example/tidemark/internal/write/batch"

// A stream's identity has its scope's version, since one process can run two. But an upgrade must not rename a series. So another
// version of the writer's stream inherits the series, unless the two run side by side or it has been set apart before.

// versions is what a series knows of its writer's other versions.
type versions struct {
	kin     batch.Kin
	refused uint32 // the last of them that was turned away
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
	case from.Start > 0:
		return millis(from.Start) >= newest.T
	}
	// Only times tell. If the writer has had just one sample since it inherited the series, the two are taking turns.
	return newest.T-1 != ls.taken
}

// refuse turns a stream away, for good if it is a version of the writer's.
func (ls *lives) refuse(from batch.Sender) batch.Cause {
	if from.Kin != 0 && from.Kin == ls.kin {
		ls.refused = from.Replica
	}
	return batch.Taken
}
