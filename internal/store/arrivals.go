package store

import (
	"time"

	"harborline.example/tidemark/internal/batch"
)

// arrivals remembers when this node last received a sample of each series whose sender is behind.
//
// A Prometheus that works off a ten-minute backlog sends samples that are ten minutes old. Judged by their timestamps its series
// have ended, although they are still being written (see Vitals.Behind). Arrival times come from the local clock, so they are not
// part of the replicated state.
type arrivals struct {
	now   int64    // of the entry that is being applied
	since int64    // when this copy was opened, or last forgot
	heard []uint32 // by slot: Unix seconds, rounded up, or 0
	// replaying says that entries come from the log on disk, and so have not just arrived. Remembering their series would also turn
	// off the fast path by which siblings share an append.
	replaying bool
}

// note takes the time and the gap of a series' newest sample. If the sender is behind, it records the arrival and returns true.
func (a *arrivals) note(slot uint32, t int64, gap int32) bool {
	return t < a.now-minSilence.Milliseconds()/2 && !a.replaying && a.noteOld(slot, t, gap)
}

func (a *arrivals) noteOld(slot uint32, t int64, gap int32) bool {
	if t < a.now-batch.HistoryAge.Milliseconds() || t >= a.now-silenceOf(gap).Milliseconds()/2 {
		return false
	}
	if more := int(slot) + 1 - len(a.heard); more > 0 {
		a.heard = append(a.heard, make([]uint32, more)...)
	}
	a.heard[slot] = uint32(a.now/1000 + 1)
	return true
}

// of returns the time for Vitals.Heard.
func (a *arrivals) of(slot uint32) int64 {
	if int(slot) >= len(a.heard) {
		return 0
	}
	return int64(a.heard[slot]) * time.Second.Milliseconds()
}

func (a *arrivals) forget(slot uint32) {
	if int(slot) < len(a.heard) {
		a.heard[slot] = 0
	}
}

// BeginReplay says that the entries until ForgetArrivals are read from the log again.
func (sh *Shard) BeginReplay() {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.arrivals.replaying = true
}

// ForgetArrivals discards the arrival times so far, and ends BeginReplay.
func (sh *Shard) ForgetArrivals() {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.arrivals = arrivals{since: time.Now().UnixMilli()}
}
