package process

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// logPatience is how long a line waits to be written, if none is ahead of it. So a crash loses no line of a log that keeps up.
	logPatience   = 10 * time.Millisecond
	flushPatience = 2 * time.Second
	maxLogBacklog = 1 << 20
)

// LogQueue keeps a log whose reader or disk stalls from holding up the member. It drops the lines that it has no room for, and
// later says how many. It is safe for concurrent use.
type LogQueue struct {
	out io.Writer

	mu      sync.Mutex
	backlog []byte
	dropped int
	drained chan struct{} // closed once all is written; nil while nothing is being written
}

// NewLogQueue returns a queue in front of out.
func NewLogQueue(out io.Writer) *LogQueue { return &LogQueue{out: out} }

// Write takes one line, and never fails.
func (q *LogQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	if len(q.backlog) < maxLogBacklog {
		q.backlog = append(q.backlog, line...)
	} else {
		q.dropped++
	}
	isFirst := q.drained == nil
	if isFirst {
		q.drained = make(chan struct{})
		go q.drain()
	}
	q.mu.Unlock()
	if isFirst {
		q.await(logPatience)
	}
	return len(line), nil
}

// Flush gives the last lines of a process a little time to be written.
func (q *LogQueue) Flush() { q.await(flushPatience) }

func (q *LogQueue) await(patience time.Duration) {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(patience):
	}
}

func (q *LogQueue) drain() {
	for lines := q.take(); len(lines) > 0; lines = q.take() {
		_, _ = q.out.Write(lines) // There is nowhere to report it.
	}
}

// take empties the backlog. If it was empty, the caller must end.
func (q *LogQueue) take() []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines := q.backlog
	if q.dropped > 0 {
		const notice = "time=%s level=WARN msg=\"dropped lines of the log, whose reader had stalled\" count=%d\n"
		lines = fmt.Appendf(lines, notice, time.Now().Format(time.RFC3339), q.dropped)
	}
	q.backlog = nil
	q.dropped = 0
	if len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines
}
