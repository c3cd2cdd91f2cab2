package spare

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

// A Door's queue stands while someone has waited for longer than standingWait.
const standingWait = time.Second

// ErrCrowded means that a Door under lasting overload had no room in time.
var ErrCrowded = errors.New("no room in time")

// A Door bounds how many goroutines do one kind of work, by what a Brake allows. It is safe for concurrent use.
type Door struct {
	brake   *Brake
	perCore float64

	mu       sync.Mutex
	inside   int
	waiting  [2]list.List // of visitor: the urgent, and the rest
	overload Overload
}

type visitor struct {
	granted chan struct{}
	came    time.Time
}

// NewDoor returns a Door with room for so many for each core that b allows, and for one at least.
func NewDoor(b *Brake, perCore float64) *Door { return &Door{brake: b, perCore: perCore} }

// Enter waits for room, the urgent first and then in order. It gives up only under lasting overload, and then after its patience.
// A patience of 0 has no end. Unless it fails, the caller must call Leave.
func (d *Door) Enter(ctx context.Context, urgent bool, patience time.Duration) error {
	queue, v := &d.waiting[1], visitor{granted: make(chan struct{}), came: time.Now()}
	if urgent {
		queue = &d.waiting[0]
	}
	d.mu.Lock()
	place := queue.PushBack(v)
	d.dispatchLocked()
	d.mu.Unlock()

	for {
		var expired <-chan time.Time
		if patience > 0 {
			expired = time.After(patience)
		}
		select {
		case <-v.granted:
			return nil
		case <-expired:
		case <-ctx.Done():
		}
		if err := d.giveUp(queue, place, ctx.Err()); err != nil {
			return err
		}
	}
}

// giveUp takes a visitor off its queue and says why, if it still waits and is either cancelled or waiting in vain.
func (d *Door) giveUp(queue *list.List, place *list.Element, cancelled error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dispatchLocked() // The brake may have eased while nobody came or went.
	select {
	case <-place.Value.(visitor).granted:
		return nil
	default:
	}
	if cancelled == nil && !d.overload.Lasting() {
		return nil
	}
	queue.Remove(place)
	d.dispatchLocked()
	return cmp.Or(cancelled, ErrCrowded)
}

// Leave makes room for the next.
func (d *Door) Leave() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.inside--
	d.dispatchLocked()
}

func (d *Door) dispatchLocked() {
	room, stands := d.perCore*d.brake.Allowed(), false
	for i := range d.waiting {
		for queue := &d.waiting[i]; queue.Len() > 0 && float64(d.inside) < room; d.inside++ {
			close(queue.Remove(queue.Front()).(visitor).granted)
		}
		first := d.waiting[i].Front()
		stands = stands || first != nil && time.Since(first.Value.(visitor).came) > standingWait
	}
	d.overload.Note(stands, d.waiting[0].Len()+d.waiting[1].Len())
}
