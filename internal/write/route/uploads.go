package route

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
)

// A request takes its share of the Writer's memory only once its body is whole. Until then the body is in the upload queue, in
// chunks. From half of the upload queue's room on, the slowest bodies move to files (spool.go). If the room fills all the same,
// because the disk is full, hung or too slow, the slowest are refused. So:
//
//  1. No body waits for another's sender. It may wait for the disk, for diskTimeout in all.
//  2. While the disk keeps up no body is refused, however slow it is.
//  3. The chunks in memory are at most the room and the largest body. Each body also has the chunk that it is filling.
//  4. The largest body can always grow, so one that is larger than the room needs no disk.

const (
	chunkBytes = 16 << 10
	// A body is slow once its reads have waited for slowTime in all.
	slowTime = 500 * time.Millisecond
	// stallCheck is how often a upload queue that is short of room looks for bodies that have stalled.
	stallCheck = 100 * time.Millisecond
)

var errCrowdedOut = fault.Refused("the body came too slowly while others needed its room")

type chunk [chunkBytes]byte

type uploadQueue struct {
	capacity int64
	chunks   sync.Pool
	pool     *memory.Pool // follows used

	mu      sync.Mutex
	bodies  map[*arrival]bool // those that have filled a chunk
	used    int64
	largest *arrival // nil only if there are no bodies
	checked time.Time
	spool   spool
}

// arrival is a body in the upload queue: what its file has, then its chunks.
type arrival struct {
	*Watched
	uploadQueue *uploadQueue
	timeout     time.Duration // what is left of diskTimeout

	// Under the upload queue's lock, while it is among the bodies.
	chunks []*chunk
	file   spoolFile
	filed  int64
	err    error // why it was put out
}

func (a *arrival) held() int64 { return int64(len(a.chunks)) * chunkBytes }

// Receive reads src to its end or to limit bytes, waits for a share of at least size, and appends the bytes to dst.
// The request must have begun with no share. The time that src takes is no part of its timeout.
func (r *Request) Receive(ctx context.Context, dst []byte, src io.Reader, limit, size int64) ([]byte, error) {
	l := &r.w.uploadQueue
	a := &arrival{Watched: Watch(src), uploadQueue: l, timeout: diskTimeout}
	defer a.leave()
	last, n, err := a.readAll(limit)
	defer l.chunks.Put(last)
	if err != nil {
		return dst, err
	}
	r.arriving, r.deadline = a.inAll, r.deadline.Add(a.inAll)
	if err := r.await(ctx, max(size, min(2*a.got, r.w.MaxRequest()))); err != nil {
		return dst, err
	}
	dst, err = a.appendTo(slices.Grow(dst, int(a.got)))
	return append(dst, last[:n]...), err
}

// readAll leaves all but the last n bytes in the upload queue.
func (a *arrival) readAll(limit int64) (last *chunk, n int, _ error) {
	for last = a.uploadQueue.newChunk(); a.got < limit; {
		if n == chunkBytes {
			if err := a.keep(last); err != nil {
				return last, 0, err
			}
			last = a.uploadQueue.newChunk()
			n = 0
		}
		more, err := a.Read(last[n:min(chunkBytes, int64(n)+limit-a.got)])
		n += more
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return last, 0, fault.Refused("reading the body: %w", err)
		}
	}
	return last, n, nil
}

func (l *uploadQueue) newChunk() *chunk {
	if c, ok := l.chunks.Get().(*chunk); ok {
		return c
	}
	return new(chunk)
}

// keep adds a full chunk to the body.
func (a *arrival) keep(c *chunk) error {
	l := a.uploadQueue
	l.mu.Lock()
	defer l.mu.Unlock()
	if a.err == nil {
		l.bodies[a], l.largest = true, cmp.Or(l.largest, a)
	}
	for a.err == nil && a.held() < l.largest.held() && l.countedLocked()+chunkBytes > l.capacity {
		if !a.awaitDiskLocked() && !l.cutStalledLocked() {
			l.putOutLocked(l.slowestLocked(-1, func(b *arrival) bool { return b == a || (b != l.largest && b.held() > 0) }), errCrowdedOut)
		}
	}
	if a.err != nil {
		return a.err
	}
	a.chunks = append(a.chunks, c)
	l.countLocked(chunkBytes)
	if a.held() > l.largest.held() {
		l.largest = a
	}
	l.spoolLocked()
	return nil
}

func (l *uploadQueue) countLocked(bytes int64) {
	l.used += bytes
	l.pool.Set(l.used)
}

// countedLocked is how much of the room is taken.
func (l *uploadQueue) countedLocked() int64 {
	if l.largest == nil {
		return 0
	}
	return l.used - l.largest.held()
}

// slowestLocked returns the eligible body that has waited longest for its sender. Of several that are slow it returns the
// largest, or the smallest if bySize is -1.
func (l *uploadQueue) slowestLocked(bySize int64, eligible func(*arrival) bool) (slowest *arrival) {
	var longest time.Duration
	now := time.Now()
	for a := range l.bodies {
		if !eligible(a) {
			continue
		}
		waited := min(a.waitedInAll(now), slowTime)
		if slowest == nil || waited > longest || (waited == longest && bySize*(a.held()-slowest.held()) > 0) {
			slowest, longest = a, waited
		}
	}
	return slowest
}

// cutStalledLocked puts out the bodies that have stalled, and reports whether there were any.
func (l *uploadQueue) cutStalledLocked() (found bool) {
	if time.Since(l.checked) < stallCheck {
		return false
	}
	l.checked = time.Now()
	for a := range l.bodies {
		if a.CutIfStalled() {
			l.putOutLocked(a, errStalled)
			found = true
		}
	}
	return found
}

// putOutLocked frees what a body holds at once, whenever its request may learn of that.
func (l *uploadQueue) putOutLocked(a *arrival, why error) {
	delete(l.bodies, a)
	a.err = why
	l.freeLocked(a, len(a.chunks))
	l.spool.discard(a)
}

// freeLocked frees a body's first n chunks.
func (l *uploadQueue) freeLocked(a *arrival, n int) {
	for _, c := range a.chunks[:n] {
		l.chunks.Put(c)
	}
	a.chunks = slices.Delete(a.chunks, 0, n)
	l.countLocked(-int64(n) * chunkBytes)
	if a == l.largest {
		l.findLargestLocked()
	}
}

func (l *uploadQueue) findLargestLocked() {
	l.largest = nil
	for a := range l.bodies {
		if l.largest == nil || a.held() > l.largest.held() {
			l.largest = a
		}
	}
}

// appendTo takes the body out of the upload queue, since its share now counts it.
func (a *arrival) appendTo(dst []byte) ([]byte, error) {
	if a.got < chunkBytes {
		return dst, nil
	}
	l := a.uploadQueue
	l.mu.Lock()
	chunks, err := a.chunks, a.err
	delete(l.bodies, a)
	l.countLocked(-a.held())
	a.chunks = nil
	l.freeLocked(a, 0)
	l.mu.Unlock()
	if err == nil && a.filed > 0 {
		dst, err = l.spool.appendFile(dst, a.file, a.filed)
	}
	for _, c := range chunks {
		dst = append(dst, c[:]...)
		l.chunks.Put(c)
	}
	return dst, err
}

func (a *arrival) leave() {
	if a.got >= chunkBytes {
		a.uploadQueue.mu.Lock()
		defer a.uploadQueue.mu.Unlock()
		a.uploadQueue.putOutLocked(a, nil)
	}
}
