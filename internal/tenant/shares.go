package tenant

import (
	"sync"
	"sync/atomic"
)

// Shares counts what each scope holds of one resource. The zero value is ready, and it is safe for concurrent use.
// The default tenant takes no lock.
type Shares struct {
	ofDefault atomic.Int64
	shared    atomic.Bool

	mu       sync.Mutex
	ofOthers map[Scope]int64
}

// Add takes a negative amount for what is given back.
func (s *Shares) Add(scope Scope, amount int64) {
	if scope == Default.Scope() {
		s.ofDefault.Add(amount)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ofOthers == nil {
		s.ofOthers = map[Scope]int64{}
		s.shared.Store(true)
	}
	s.ofOthers[scope] += amount
	if s.ofOthers[scope] == 0 {
		delete(s.ofOthers, scope)
	}
}

// Shared reports whether any but the default tenant has ever held some.
func (s *Shares) Shared() bool { return s.shared.Load() }

// A Share compares what one scope holds with the rest.
type Share struct{ Own, LargestOther, Total int64 }

// Of returns a scope's share.
func (s *Shares) Of(scope Scope) (share Share) {
	count := func(holder Scope, amount int64) {
		share.Total += amount
		if holder == scope {
			share.Own = amount
		} else {
			share.LargestOther = max(share.LargestOther, amount)
		}
	}
	count(Default.Scope(), s.ofDefault.Load())
	s.mu.Lock()
	defer s.mu.Unlock()
	for holder, amount := range s.ofOthers {
		count(holder, amount)
	}
	return share
}

// IsModest reports whether another holds over twice as much, and so should give way first.
func (s Share) IsModest() bool { return s.LargestOther > 2*s.Own }
