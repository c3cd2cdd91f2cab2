package store

import (
	"math"
	"time"

	"harborline.example/tidemark/internal/batch"
)

// A finding is what the counts make of a series' Vitals at some time.
type finding struct {
	standing          standing
	isHistory, isLate bool
	endsAt, retiresAt int64 // as in Late
}

// A judge remembers its last finding. After an outage every series of a node needs one, and siblings have the same Vitals.
type judge struct {
	now    time.Time
	vitals Vitals
	last   finding
}

// of returns a finding that holds until the next call. v has no labels.
func (j *judge) of(v Vitals) *finding {
	if j.last.standing == 0 || v != j.vitals {
		j.vitals = v
		j.last = finding{standing: v.standing(j.now), isHistory: v.isHistory(j.now)}
		j.last.setLate(v, j.now)
	}
	return &j.last
}

func (found *finding) setLate(v Vitals, now time.Time) {
	if v.Oldest > v.Newest || !v.Ended(now) {
		return
	}
	nowMillis := now.UnixMilli()
	found.endsAt = math.MaxInt64
	found.retiresAt = math.MaxInt64
	if endsAt := v.Newest + maxSilence.Milliseconds(); endsAt < nowMillis && found.standing&isCounted != 0 {
		found.endsAt = endsAt
	}
	// A series is an excuse only for as long as retiring takes. History always is, since no more gets in while room is short.
	for _, stay := range v.stays() {
		if found.isHistory || max(v.Heard, v.Opened) >= nowMillis-stay.Milliseconds() {
			found.retiresAt = v.Newest + stay.Milliseconds()
			break
		}
	}
	found.isLate = min(found.endsAt, found.retiresAt) < nowMillis
}

func (v Vitals) standing(now time.Time) standing {
	nowMillis := now.UnixMilli()
	silentSince := nowMillis - maxSilence.Milliseconds()
	s := isResident
	if !v.Stale && max(v.Newest, v.Heard) >= silentSince {
		s |= isCounted
		if v.Oldest == v.Newest {
			s |= isNewborn
		}
		if v.Newest < silentSince {
			s |= isOverdue
		}
	}
	if v.Loaded {
		return s
	}
	if v.isActive(now) {
		s |= isActive
		if v.Newest < silentSince {
			s |= isBehind
		}
	}
	if v.Newest < nowMillis-(retireAfter*MaxSweepEvery).Milliseconds() {
		s |= isOld
	}
	return s | isLive
}

func (v Vitals) isActive(now time.Time) bool { return !v.Ended(now) || v.Behind(now) }

func (v Vitals) isHistory(now time.Time) bool {
	return v.Oldest <= v.Newest && batch.Span{Newest: v.Newest, Loaded: v.Loaded}.Historical(now)
}
