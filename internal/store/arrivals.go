package store

import (
	"time"

	"harborline.example/tidemark/internal/batch"
)

// arrivals remembers when this copy last heard of the series whose senders are behind. By the times of their samples they
// would seem to have ended. It is no part of the state.
type arrivals struct {
	now    int64    // of the entry that is being applied
	since  int64    // when this copy was opened, or last forgot
	heard  []uint32 // by slot: Unix seconds, rounded up, or 0
	paused bool     // the entries are read from the log again
	latest int64    // when heard last got a time
}

// note is told of a series' newest sample, and reports whether it has remembered that.
func (a *arrivals) note(slot uint32, t int64, gap int32) bool {
	return t < a.now-minSilence.Milliseconds()/2 && a.noteOld(slot, t, gap)
}

func (a *arrivals) noteOld(slot uint32, t int64, gap int32) bool {
	if a.paused || t < a.now-batch.HistoryAge.Milliseconds() || t >= a.now-silenceOf(gap).Milliseconds()/2 {
		return false
	}
	for len(a.heard) <= int(slot) {
		a.heard = appendTight(a.heard, 0)
	}
	a.latest = a.now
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

// expire gives up the memory once no count can depend on it. Every series of a load of recent history has been heard of.
func (a *arrivals) expire() {
	if a.now-a.latest > (retireAfter*MaxSweepEvery + time.Second).Milliseconds() {
		a.heard = nil
	}
}

func (a *arrivals) forget(slot uint32) {
	if int(slot) < len(a.heard) {
		a.heard[slot] = 0
	}
}

// ForgetArrivals says that the entries so far were not news, as when they are read from the log again.
func (sh *Shard) ForgetArrivals() {
	now := sh.Now()
	sh.mu.Lock()
	sh.arrivals.heard = nil
	sh.arrivals.since = now.UnixMilli()
	sh.mu.Unlock()
	sh.Review(now)
}
