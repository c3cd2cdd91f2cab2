package ruler

import (
	"math"
	"sync"
	"time"

	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// reportFor is how long a gateway's word about its senders counts. After that it is silent.
	reportFor = 4 * schedule.Tick
	// senderBackOff is how long a sender may wait before it repeats a write that has failed.
	senderBackOff = 10 * time.Second
	// maxSilence is how long a silent gateway may hold up a sender that has another. Prometheus gives a request up after 30 s.
	maxSilence = time.Minute
)

// SenderReport is what a gateway knows of its own senders.
type SenderReport struct {
	Any bool `json:"any,omitempty"` // some have written lately
	// Waited is for how long its oldest write of a sender has been waiting for shards.
	Waited time.Duration `json:"waited,omitempty"`
	// Running is for how long its process has run. Only its replies to others have it.
	Running time.Duration `json:"running,omitempty"`
}

// heldSenders knows when gateways may be holding up senders, before that counts as an outage, or without one.
// A gateway that is silent says nothing of its senders, so they are in doubt. Times are readings of Ruler.elapsed.
type heldSenders struct {
	mu         sync.Mutex
	reports    map[string]heardReport // by gateway, with this one
	doubtUntil time.Duration          // because of gateways that are heard again
	// toldUntil is the doubt of other gateways, which may have seen this one silent before it started. It is not passed on,
	// since each hop would prolong it.
	toldUntil time.Duration
}

type heardReport struct {
	SenderReport
	at time.Duration
}

// doubtUntil returns when the senders of a gateway that has been silent until now will have tried again, or 0.
func (r heardReport) doubtUntil(now time.Duration) time.Duration {
	if !r.Any || now-r.at <= reportFor {
		return 0
	}
	return min(now+senderBackOff, r.at+maxSilence)
}

func (h *heldSenders) heard(now time.Duration, gateway string, report SenderReport) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := h.reports[gateway]
	until := last.doubtUntil(now)
	// A restart has failed their writes, and vmagent backs off for about as long as it has been failing.
	if silence := now - last.at; until > now && 0 < report.Running && report.Running < silence {
		until = now + silence + senderBackOff
	}
	h.doubtUntil = max(h.doubtUntil, until)
	h.reports[gateway] = heardReport{report, now}
}

// told takes in for how much longer another gateway doubts some senders.
func (h *heldSenders) told(now, doubt time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if doubt > 0 {
		h.toldUntil = max(h.toldUntil, now+doubt)
	}
}

// doubtOfOthers returns what is left of that.
func (h *heldSenders) doubtOfOthers(now time.Duration) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(h.toldUntil-now, 0)
}

// look returns for how long the oldest write of a sender has been waiting, and for how much longer some senders are in doubt.
func (h *heldSenders) look(now time.Duration) (waited, doubt time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	until := h.doubtUntil
	for gateway, r := range h.reports {
		until = max(until, r.doubtUntil(now))
		switch age := now - r.at; {
		case age > maxSilence:
			delete(h.reports, gateway)
		case age <= reportFor && r.Waited > 0:
			waited = max(waited, r.Waited+age)
		}
	}
	return waited, max(until-now, 0)
}

// noteHeldSenders sets what a round knows of them.
func (r *round) noteHeldSenders() {
	waited, doubt := r.held.look(r.elapsed())
	doubt = max(doubt, r.held.doubtOfOthers(r.elapsed()))
	r.storedUntil = math.MaxInt64
	if waited > 0 {
		r.storedUntil = r.now - waited.Milliseconds() - 1
	}
	if doubt > 0 {
		r.doubtUntil = r.now + doubt.Milliseconds()
	}
}
