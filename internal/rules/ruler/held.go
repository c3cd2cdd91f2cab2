package ruler

import (
	"math"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// reportFor is how long a gateway's word about its senders counts. After that it is silent.
	reportFor = 4 * schedule.Tick
	// maxSilence is when a silent gateway is given up.
	maxSilence = time.Duration(schedule.MaxSilence) * time.Millisecond
	// sendersReturnWithin is how long after a restart a gateway is taken to have the senders that it had before.
	sendersReturnWithin = 2 * time.Minute
	// maxSilences is how many a gateway remembers, for rules that have not run since.
	maxSilences = 8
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
// A gateway that is silent says nothing of its senders, so they are in doubt. Times are readings of Ruler.elapsed, which
// a schedule.Silence has in milliseconds.
type heldSenders struct {
	mu      sync.Mutex
	reports map[string]heardReport // by gateway, with this one
	ended   []schedule.Silence     // of gateways that are heard again, or given up
	// told is what other gateways have seen, which includes this one's silence before it started. It is not passed on,
	// since each hop would prolong it.
	told map[string][]schedule.Silence
}

type heardReport struct {
	SenderReport
	at time.Duration
}

// silence returns that of a gateway which has not been heard again until now.
func (r heardReport) silence(now time.Duration) (_ schedule.Silence, ok bool) {
	until := min(now.Milliseconds()+schedule.SenderBackOff, (r.at + maxSilence).Milliseconds())
	return schedule.Silence{Since: r.at.Milliseconds(), Until: until}, r.Any && now-r.at > reportFor
}

func (h *heldSenders) heard(now time.Duration, gateway string, report SenderReport) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := h.reports[gateway]
	// A new process has had no sender yet, but those of the last one may still be backing off when it is killed too.
	report.Any = report.Any || (last.Any && 0 < report.Running && report.Running < sendersReturnWithin)
	h.reports[gateway] = heardReport{report, now}
	silence, ok := last.silence(now)
	hasRestarted := last.Any && 0 < report.Running && report.Running < now-last.at
	switch {
	case !ok && !hasRestarted:
		return
	case now-last.at > maxSilence: // It has been given up.
	case hasRestarted:
		silence = schedule.FailedWrites(silence.Since, now.Milliseconds())
	default:
		silence.Until = now.Milliseconds() + schedule.SenderBackOff
	}
	h.endLocked(silence)
}

func (h *heldSenders) endLocked(silence schedule.Silence) {
	if i := slices.IndexFunc(h.ended, silence.Resembles); i >= 0 {
		h.ended[i].Until = max(h.ended[i].Until, silence.Until)
		return
	}
	h.ended = append(h.ended[max(len(h.ended)+1-maxSilences, 0):], silence)
}

// tell takes in what another gateway has seen.
func (h *heldSenders) tell(gateway string, silences []schedule.Silence) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.told[gateway] = silences
}

func (h *heldSenders) seenByOthers() (silences []schedule.Silence) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, told := range h.told {
		silences = append(silences, told...)
	}
	return silences
}

// look returns for how long the oldest write of a sender has been waiting, and the silences that this gateway has seen.
func (h *heldSenders) look(now time.Duration) (waited time.Duration, silences []schedule.Silence) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for gateway, r := range h.reports {
		silence, isSilent := r.silence(now)
		switch age := now - r.at; {
		case age > maxSilence:
			delete(h.reports, gateway)
			if isSilent {
				h.endLocked(silence)
			}
		case isSilent:
			silences = append(silences, silence)
		case age <= reportFor && r.Waited > 0:
			waited = max(waited, r.Waited+age)
		}
	}
	h.ended = slices.DeleteFunc(h.ended, func(s schedule.Silence) bool { return now.Milliseconds()-s.Since > schedule.MaxBuffered })
	return waited, append(silences, h.ended...)
}

func shifted(silences []schedule.Silence, by int64) (moved []schedule.Silence) {
	for _, s := range silences {
		moved = append(moved, s.Shift(by))
	}
	return moved
}

// noteHeldSenders sets what a round knows of them.
func (r *round) noteHeldSenders() {
	elapsed := r.elapsed()
	waited, seen := r.held.look(elapsed)
	r.storedUntil = math.MaxInt64
	if waited > 0 {
		r.storedUntil = r.now - waited.Milliseconds() - 1
	}
	startedAt := r.now - elapsed.Milliseconds()
	r.silences = shifted(append(seen, r.held.seenByOthers()...), startedAt)
	if r.state.Gateway == r.cfg.Self && r.group.Since < startedAt && r.state.LastEvaluation < startedAt {
		r.followsRestart = true
	}
	if r.followsRestart { // There may be no other gateway to see that, and it may have been too quick for an outage.
		r.silences = append(r.silences, schedule.FailedWrites(startedAt-schedule.MinOutage, startedAt))
	}
}
