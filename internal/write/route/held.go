package route

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A sender that has been held up backs off for about as long as it has been failing. Prometheus waits up to 5 s, and vmagent a minute.
const minBackOff, maxBackOff = 10 * time.Second, 70 * time.Second

// recentSender is how long a sender is expected to write again.
const recentSender = 2 * time.Minute

// heldSenders is the latest stretch in which shards have held up senders' writes.
type heldSenders struct {
	mu           sync.Mutex
	since, until time.Time // until includes the back-off

	waiting   map[*writeBatch]time.Time // when the slow rounds that have senders began
	lastWrite atomic.Pointer[time.Time]
}

// wait notes a slow round, or with the zero time that it has ended.
func (h *heldSenders) wait(r *writeBatch, began time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if began.IsZero() {
		delete(h.waiting, r)
		return
	}
	if h.waiting == nil {
		h.waiting = map[*writeBatch]time.Time{}
	}
	h.waiting[r] = began
}

// Senders reports whether any has written lately, and for how long the oldest write of one has been waiting for shards.
// A wait counts from checkPeriod on.
func (w *Writer) Senders() (recent bool, waited time.Duration) {
	h := &w.heldSenders
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, began := range h.waiting {
		waited = max(waited, time.Since(began))
	}
	last := h.lastWrite.Load()
	return last != nil && time.Since(*last) < recentSender, waited
}

func (h *heldSenders) note(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now.After(h.until) {
		h.since = now
	}
	h.until = now.Add(min(max(now.Sub(h.since), minBackOff), maxBackOff))
}

func (h *heldSenders) mayWait(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return now.Before(h.until)
}

// HoldsSenders reports whether a shard holds up a sender's write, or did so lately enough that the sender may yet repeat it here.
func (w *Writer) HoldsSenders() bool { return w.heldSenders.mayWait(time.Now()) }

// hasSender is false of a round that has only probes, registers, imports and the results of rules.
func (r *writeBatch) hasSender() bool {
	return slices.ContainsFunc(r.parts, func(p part) bool {
		if p.Request == nil || p.body == nil {
			return false
		}
		_, isComputed := p.body.(computed)
		return !isComputed && !p.history
	})
}
