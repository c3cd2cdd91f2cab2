// Package pulse times a process's periodic chores so that they share wake-ups. Waking an idle process costs far more than
// most chores do, and a fleet has a thousand such processes.
//
// Chores whose periods divide one another fall due at the same instants. Each process has its own phase, so that those of
// one machine do not all want its cores at once, nor a fleet the leading controller.
//
// Wake and Sleep are the two ways in which such a chore is otherwise made to run or to wait.
package pulse

import (
	"math/rand/v2"
	"time"
)

// phase is drawn at random, since processes in containers all have the same id.
var phase = rand.N(time.Hour)

// Until returns the time to the next instant of a period: at least an eighth of it, so that a timer which fires a moment
// early does not fire twice.
func Until(period time.Duration) time.Duration { return until(time.Now(), phase, period) }

func until(now time.Time, phase, period time.Duration) time.Duration {
	now = now.Add(phase + period/8)
	return period + period/8 - now.Sub(now.Truncate(period))
}

// Ticker is a time.Ticker whose ticks fall on those instants. Call Next after each.
type Ticker struct {
	*time.Timer
	period time.Duration
}

// NewTicker starts one.
func NewTicker(period time.Duration) Ticker { return Ticker{time.NewTimer(Until(period)), period} }

// Next asks for the next tick.
func (t Ticker) Next() { t.Reset(Until(t.period)) }
