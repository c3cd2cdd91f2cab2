package member

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"harborline.example/tidemark/internal/pulse"
)

// signal wakes every goroutine that is waiting for it.
type signal struct {
	mu sync.Mutex
	ch chan struct{}
}

func (s *signal) wait() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch == nil {
		s.ch = make(chan struct{})
	}
	return s.ch
}

func (s *signal) fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch != nil {
		close(s.ch)
		s.ch = nil
	}
}

// kick wakes one loop, now or when it next waits.
type kick chan struct{}

func newKick() kick { return make(kick, 1) }

func (k kick) send() { pulse.Wake(k) }

// wait returns after a kick or about d, whichever is first, and reports whether ctx is still live. A d of 0 is for ever.
// The time is jittered, so that a fleet which fails together does not retry together.
func (k kick) wait(ctx context.Context, d time.Duration) bool {
	var timeout <-chan time.Time
	if d > 0 {
		timeout = time.After(jitter(d))
	}
	select {
	case <-k:
	case <-timeout:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func pause(ctx context.Context, d time.Duration) { kick(nil).wait(ctx, d) }

func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }
