package store

import "harborline.example/tidemark/internal/store/segment"

// Life describes a live series.
type Life struct {
	Series Series // with its labels
	First  int64  // the time of its oldest sample in any life, or math.MaxInt64
	// Returned says that it has come back from retirement since the shard was opened. Its earlier lives then ended with a
	// sample at Before.
	Returned bool
	Before   int64
}

// Life returns false if the life that id names has ended.
func (sh *Shard) Life(id ID) (l Life, ok bool) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if sh.live.byHandle(&id) == nil {
		return l, false
	}
	slot := id.ref.Slot()
	l.Series, l.First = sh.live.handle(slot), sh.live.at(slot).oldest
	l.Before, l.Returned = sh.earlier[id.key]
	return l, true
}

// Watch makes the next append to a live series change Woken. It reports whether the series' newest sample is still the one at
// the time given. Watching is no part of the shard's state.
func (sh *Shard) Watch(id ID, newest int64) bool {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	s := sh.live.byHandle(&id)
	if s != nil {
		s.traits |= isWatched
	}
	return s != nil && sh.shownNewest(s, id.ref.Slot()) <= newest
}

// Woken counts the appends to watched series.
func (sh *Shard) Woken() uint64 { return sh.woken.Load() }

// earlierLives holds Life.Before.
type earlierLives map[segment.Key]int64

func (e *earlierLives) note(key segment.Key, newest int64) {
	if *e == nil {
		*e = earlierLives{}
	}
	(*e)[key] = newest
}
