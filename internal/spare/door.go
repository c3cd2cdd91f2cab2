package spare

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

// ErrCrowded means that a Door had no room in time.
var ErrCrowded = errors.New("no room in time")

// A Door bounds how many goroutines do one kind of work, by what a Brake allows. It is safe for concurrent use.
type Door struct {
	brake   *Brake
	perCore float64

	mu      sync.Mutex
	inside  int
	waiting [2]list.List // of chan struct{}: the urgent, and the rest
}

// NewDoor returns a Door with room for so many for each core that b allows, and for one at least.
func NewDoor(b *Brake, perCore float64) *Door { return &Door{brake: b, perCore: perCore} }

// Enter waits for room, the urgent first and then in order. A patience of 0 has no end. Unless it fails, the caller must call Leave.
func (d *Door) Enter(ctx context.Context, urgent bool, patience time.Duration) error {
	queue, granted := &d.waiting[1], make(chan struct{})
	if urgent {
		queue = &d.waiting[0]
	}
	d.mu.Lock()
	place := queue.PushBack(granted)
	d.dispatchLocked()
	d.mu.Unlock()

	var expired <-chan time.Time
	if patience > 0 {
		expired = time.After(patience)
	}
	err := ErrCrowded
	select {
	case <-granted:
		return nil
	case <-expired:
	case <-ctx.Done():
		err = ctx.Err()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dispatchLocked() // The brake may have eased while nobody came or went.
	select {
	case <-granted:
		return nil
	default:
		queue.Remove(place)
		return err
	}
}

// Leave makes room for the next.
func (d *Door) Leave() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.inside--
	d.dispatchLocked()
}

func (d *Door) dispatchLocked() {
	room := d.perCore * d.brake.Allowed()
	for i := range d.waiting {
		for queue := &d.waiting[i]; queue.Len() > 0 && float64(d.inside) < room; d.inside++ {
			close(queue.Remove(queue.Front()).(chan struct{}))
		}
	}
}
