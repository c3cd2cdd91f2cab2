package cache

import (
	"context"
	"sync"
)

// Rounds lets concurrent callers with one key share one piece of work, which always begins after all of them arrived.
// Joining work that is already running would be cheaper, but it could miss a sample acknowledged since it began.
// The zero value is ready to use.
type Rounds[K comparable, V any] struct {
	mu    sync.Mutex
	lines map[K]*line[V]
}

// A line exists while any caller with its key is inside Do.
type line[V any] struct {
	turn    chan struct{} // holds a token while a round runs
	callers int
	next    *sharedCall[V] // has not begun; nil if nobody has arrived since the last one did
}

type sharedCall[V any] struct {
	done  chan struct{}
	ok    bool // false if the caller who ran it gave up
	value V
	err   error
}

// Do returns the result of one call of some caller's work. It reports whether that was another caller's.
func (r *Rounds[K, V]) Do(ctx context.Context, key K, work func(context.Context) (V, error)) (value V, shared bool, err error) {
	l, mine := r.join(key)
	defer r.leave(key, l)
	select {
	case <-ctx.Done():
		return value, false, ctx.Err()
	case <-mine.done:
	case l.turn <- struct{}{}:
		if r.begin(l, mine) {
			defer func() {
				close(mine.done)
				<-l.turn
			}()
			mine.value, mine.err = work(ctx)
			mine.ok = ctx.Err() == nil
			return mine.value, false, mine.err
		}
		<-l.turn // Another caller ran it and has finished, or we would not have got the turn.
	}
	if !mine.ok {
		return r.Do(ctx, key, work)
	}
	return mine.value, true, mine.err
}

func (r *Rounds[K, V]) join(key K) (*line[V], *sharedCall[V]) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.lines[key]
	if l == nil {
		if r.lines == nil {
			r.lines = map[K]*line[V]{}
		}
		l = &line[V]{turn: make(chan struct{}, 1)}
		r.lines[key] = l
	}
	l.callers++
	if l.next == nil {
		l.next = &sharedCall[V]{done: make(chan struct{})}
	}
	return l, l.next
}

// begin closes a round to newcomers. It reports false if that round had already begun.
func (r *Rounds[K, V]) begin(l *line[V], rd *sharedCall[V]) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l.next != rd {
		return false
	}
	l.next = nil
	return true
}

func (r *Rounds[K, V]) leave(key K, l *line[V]) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l.callers--
	if l.callers == 0 {
		delete(r.lines, key)
	}
}
