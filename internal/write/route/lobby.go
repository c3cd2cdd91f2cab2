package route

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"
)

// A request takes its share of the Writer's memory only once its body is whole. Until then it is in the lobby, and holds room
// for what has come, whatever size it claims. So a sender that stalls holds no share and stands in no queue for one. If the
// lobby is full:
//
//  1. A body that needs more room is not read, which pushes back through TCP.
//  2. Those that have stalled are cut off.
//  3. The newest that waits goes first, or it would wait while each of the older ones is read and found to stall.
//  4. One body may pass the limit, so that those which are half read cannot deadlock.
//  5. Small bodies have further room, and a large one that waits gives way to them.

const (
	// freeBytes of a body are not counted, as a connection's buffers are not.
	freeBytes = 16 << 10
	// stallCheck is how often a full lobby looks for bodies that have stalled.
	stallCheck = 100 * time.Millisecond
)

type lobby struct {
	room, further int64

	mu      sync.Mutex
	used    int64 // by all but over
	over    *arrival
	holders map[*arrival]bool
	waiting []*arrival // oldest first
	checked time.Time
}

// arrival is a body in the lobby.
type arrival struct {
	*Watched
	ctx     context.Context
	lobby   *lobby
	limit   time.Time // its request's deadline
	smallTo int64     // it is small while it wants no more
	got     int64
	allowed int64 // bytes that may be read

	// Under the lobby's lock.
	held, wanted int64
	answer       chan error
}

// Receive calls read, which must keep no more than it takes from the reader that it is given. That reader gives the bytes of
// src. Then it waits for a share of at least size. The request must have begun with none. The time that src takes is
// no part of its patience.
func (r *Request) Receive(ctx context.Context, src io.Reader, size int64, read func(io.Reader) error) error {
	a := &arrival{Watched: Watch(src), ctx: ctx, lobby: &r.w.lobby, limit: r.deadline, allowed: freeBytes}
	if size <= r.w.smallShare() {
		a.smallTo = r.w.smallShare()
	}
	defer a.leave()
	if err := read(a); err != nil {
		return err
	}
	r.arriving, r.deadline = a.inAll, r.deadline.Add(a.inAll)
	return r.await(ctx, max(size, min(2*a.got, r.w.MaxRequest())))
}

func (a *arrival) Read(p []byte) (int, error) {
	if a.got == a.allowed {
		more := a.got + max(freeBytes, a.got/8)
		if err := a.take(2 * more); err != nil { // buffers grow by doubling
			return 0, err
		}
		a.allowed = more
	}
	n, err := a.Watched.Read(p[:min(int64(len(p)), a.allowed-a.got)])
	a.got += int64(n)
	return n, err
}

func (a *arrival) small() bool { return a.wanted <= a.smallTo }

// take waits until the body holds so much room.
func (a *arrival) take(size int64) error {
	l := a.lobby
	l.mu.Lock()
	if a.wanted = size; l.grantLocked(a) {
		l.mu.Unlock()
		return nil
	}
	a.answer = make(chan error, 1)
	at, _ := slices.BinarySearchFunc(l.waiting, a, func(x, y *arrival) int { return cmp.Or(x.limit.Compare(y.limit), -1) })
	l.waiting = slices.Insert(l.waiting, at, a)
	l.mu.Unlock()

	ctx, cancel := context.WithDeadline(a.ctx, a.limit.Add(a.inAll))
	defer cancel()
	tick := time.NewTicker(stallCheck)
	defer tick.Stop()
	for {
		l.makeRoom()
		select {
		case err := <-a.answer:
			return err
		case <-ctx.Done():
			return errNoMemory
		case <-tick.C:
		}
	}
}

func (l *lobby) grantLocked(a *arrival) bool {
	room := l.room
	if a.small() {
		room += l.further
	}
	switch more := a.wanted - a.held; {
	case a == l.over:
	case l.used+more <= room:
		l.used += more
	case l.over == nil:
		l.over, l.used = a, l.used-a.held
	default:
		return false
	}
	a.held, l.holders[a] = a.wanted, true
	return true
}

// makeRoom ends the bodies that must give way. Their room is free once they have left.
func (l *lobby) makeRoom() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.checked) < stallCheck {
		return
	}
	l.checked = time.Now()
	var lacking int64 // for the small ones
	for a := range l.holders {
		if a.CutIfStalled() {
			lacking -= a.held
		}
	}
	for _, a := range l.waiting {
		if a.small() {
			lacking += a.wanted - a.held
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(a *arrival) bool {
		yields := lacking > 0 && a.held > 0 && !a.small()
		if yields {
			lacking -= a.held
			a.answer <- errNoMemory
		}
		return yields
	})
}

func (a *arrival) leave() {
	if a.got < freeBytes {
		return
	}
	l := a.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if delete(l.holders, a); a == l.over {
		l.over = nil
	} else {
		l.used -= a.held
	}
	for i, next := range slices.Backward(l.waiting) {
		if next == a {
			l.waiting[i] = nil
		} else if l.grantLocked(next) {
			l.waiting[i] = nil
			next.answer <- nil
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(a *arrival) bool { return a == nil })
}
