package fan

import (
	"context"

	"harborline.example/tidemark/internal/sched"
)

// Serial is long work that one goroutine does in chunks of its own, and that takes turns on the process' cores. The zero value
// is at rest. A nil Serial does nothing.
type Serial struct {
	// Class is sched.Established by default, as for every loop: its query holds memory, so it is best finished soon.
	Class  sched.Class
	worker *sched.Worker
}

// Work begins a chunk, perhaps after a pause. The caller must call Rest before it blocks, and when it is done.
func (s *Serial) Work() {
	switch {
	case s == nil:
	case s.worker == nil:
		s.worker = sched.Process().Begin(s.Class)
	default:
		_ = s.worker.Pause(context.Background()) // It fails only with its context.
	}
}

// Rest gives back the core, if s has one.
func (s *Serial) Rest() {
	if s != nil && s.worker != nil {
		s.worker.End()
	}
}
