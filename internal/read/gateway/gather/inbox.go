package gather

import (
	"sync"

	"harborline.example/tidemark/internal/pulse"
)

// largeReply is about the size, in bytes, from which merging a reply while others are due is worth a wake-up.
const largeReply = 4 << 10

// An inbox collects a round's calls as they return. Waking the round costs more than merging a small reply, so at first
// it is woken only by the last reply, a large one or an error. Once it has ticked, every reply wakes it.
type inbox struct {
	ready chan struct{} // has room for one signal

	mu       sync.Mutex
	returned []*call
	due      int
	prompt   bool
}

func (in *inbox) expect(calls int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.due += calls
}

// put never blocks.
func (in *inbox) put(c *call) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.returned = append(in.returned, c)
	in.due--
	if in.due == 0 || in.prompt || c.err != nil || len(c.reply) >= largeReply {
		pulse.Wake(in.ready)
	}
}

func (in *inbox) take(ticked bool) (returned []*call) {
	in.mu.Lock()
	defer in.mu.Unlock()
	returned, in.returned, in.prompt = in.returned, nil, in.prompt || ticked
	return returned
}
