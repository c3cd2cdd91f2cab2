package store

import "fmt"

// Every copy applies the same entries, so an entry that panics would end all of a shard's nodes, and again at each start.
// It costs the shard's copy instead, which then fails as a damaged one does.

// applyContained runs apply, which has a scratch to itself. After a panic no other shard gets that scratch.
func (sh *Shard) applyContained(apply func(*scratch) error) (err error) {
	x := sh.store.scratch.Get().(*scratch)
	panicked := sh.store.guard.Run(sh.store.log, func() { err = apply(x) })
	if panicked == nil {
		sh.store.scratch.Put(x)
		return err
	}
	sh.mu.Lock()
	defer sh.mu.RWMutex.Unlock() // The headline stays as it was.
	sh.spoil(panicked)
	return sh.wrap(sh.err)
}

// spoil keeps a half-changed shard from being read or checkpointed. The caller holds mu.
func (sh *Shard) spoil(panicked any) {
	sh.err = fmt.Errorf("%w: a change has failed midway: %v", ErrCorrupt, panicked)
}
