package sched

import (
	"sync"
	"time"
)

// A Link is the network into a gateway, for replies that are large enough to queue there. It puts them in order as Cores does
// jobs, with a byte for a nanosecond of work. The zero value is ready, and safe for concurrent use.
type Link struct {
	mu     sync.Mutex
	queues [2]queue // of rules and established queries, and of fresh ones
}

// linkPace is the bytes a nanosecond that an idle link is expected to carry. It is measured once the link is busy.
const linkPace = 1

// A Rank is a reply's place on a Link. Among fresh replies, and among the others, the lowest End goes first.
type Rank struct {
	Fresh bool
	End   int64
}

// A Transfer is the large replies of one round of reads. They share a rank, since none is of use without the rest.
type Transfer struct {
	link        *Link
	class       Class
	start, left time.Duration
}

// Begin returns a Transfer with no replies yet. Its holder must call End.
func (l *Link) Begin(class Class) Transfer { return Transfer{link: l, class: class} }

func (l *Link) queueLocked(class Class) *queue {
	q := &l.queues[class/Fresh]
	q.note(time.Now(), linkPace)
	return q
}

// Add counts a reply and returns its rank, given a guess at the size of the whole transfer.
func (t *Transfer) Add(bytes, whole int) Rank {
	t.count(time.Duration(bytes), 0)
	return Rank{t.class == Fresh, int64(t.start) + int64(whole)}
}

// Arrived counts a reply that was added as done.
func (t *Transfer) Arrived(bytes int) { t.count(-time.Duration(bytes), time.Duration(bytes)) }

// End gives up the replies that have not arrived.
func (t *Transfer) End() { t.count(-t.left, 0) }

func (t *Transfer) count(more, done time.Duration) {
	if more == 0 {
		return
	}
	t.link.mu.Lock()
	defer t.link.mu.Unlock()
	q := t.link.queueLocked(t.class)
	if t.left == 0 {
		q.jobs = q.jobs + 1
		t.start = q.served
	}
	q.served, q.done = q.served+done/time.Duration(q.jobs), q.done+done.Seconds()
	q.left, t.left = q.left+more, t.left+more
	if t.left == 0 {
		q.jobs--
	}
}

// Delay returns how long so many bytes of replies would be held up.
func (l *Link) Delay(class Class, bytes int64) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := l.queueLocked(class)
	if q.jobs < 2 { // One alone may be waiting for a frozen node, which says nothing of the link.
		return 0
	}
	return q.pressure(q.slowness()).Delay(time.Duration(bytes))
}
