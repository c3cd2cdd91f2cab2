package contain

import (
	"sync"
	"sync/atomic"
)

// Mutex is a lock that tells when a panic has left what it guards half changed. A deferred Unlock sets Spoiled before it
// lets go, so whoever has seen such a state finds Spoiled set afterwards.
type Mutex struct {
	sync.Mutex
	Spoiled *atomic.Bool // may be nil
}

// Unlock unlocks m.
func (m *Mutex) Unlock() { unlock(&m.Mutex, m.Spoiled, recover()) }

// Hold runs f with m locked.
func (m *Mutex) Hold(f func()) {
	m.Lock()
	defer m.Unlock()
	f()
}

// RWMutex is to sync.RWMutex what Mutex is to sync.Mutex. Readers spoil nothing.
type RWMutex struct {
	sync.RWMutex
	Spoiled *atomic.Bool // may be nil
}

// Unlock unlocks m for writing.
func (m *RWMutex) Unlock() { unlock(&m.RWMutex, m.Spoiled, recover()) }

// Hold runs f with m locked for writing.
func (m *RWMutex) Hold(f func()) {
	m.Lock()
	defer m.Unlock()
	f()
}

// HoldShared runs f with m locked for reading.
func (m *RWMutex) HoldShared(f func()) {
	m.RLock()
	defer m.RUnlock()
	f()
}

// Without runs f with m unlocked, for a caller that has it locked for writing.
func (m *RWMutex) Without(f func()) {
	m.RWMutex.Unlock()
	defer m.Lock()
	f()
}

func unlock(l sync.Locker, spoiled *atomic.Bool, panicked any) {
	if panicked != nil && spoiled != nil {
		spoiled.Store(true)
	}
	l.Unlock()
	if panicked != nil {
		panic(panicked)
	}
}
