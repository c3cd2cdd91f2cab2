package gather

import (
	"sync/atomic"
	"time"
)

const (
	// Reads quicker than minUsual are left to the average of all. maxUsual bounds what one slow node can teach.
	minUsual = 10 * time.Millisecond
	maxUsual = 250 * time.Millisecond
)

// usualTimes remembers, by query, how long its slowest small call last took. Some queries always take many times the
// average, and a hedge would only repeat their work on a replica that is less prepared. A slot holds the high 48 bits of the
// query's hash, and milliseconds in the low 16.
type usualTimes [1 << 12]atomic.Uint64

const millisMask = 1<<16 - 1

func (u *usualTimes) of(query uint64) time.Duration {
	if v := u[query%uint64(len(u))].Load(); v&^millisMask == query&^millisMask {
		return time.Duration(v&millisMask) * time.Millisecond
	}
	return 0
}

func (u *usualTimes) note(query uint64, took time.Duration) {
	if took >= minUsual || u.of(query) > 0 {
		u[query%uint64(len(u))].Store(query&^millisMask | uint64(min(took, maxUsual).Milliseconds()))
	}
}
