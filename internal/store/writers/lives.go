package writers

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
)

const (
	// A series keeps maxLives, or fewLives if its sender has an id, so that they serve only a suspicion.
	maxLives, fewLives = 16, 4
	// longestInterval is the most milliseconds that are expected between a sender's points.
	longestInterval = 15 * 60_000
)

// life is what a series has had from one writer: one start time with one variant.
type life struct {
	start       int64   // as in batch.Claim
	first, last int64   // the times of its samples in this series, stale markers aside; None if it has had none
	level       float64 // at last
	heard       int64   // the time of its newest point that a Mended claim has set apart, or 0
	variant     uint32
	turns       uint8 // how many of its latest samples in a row had another writer's just before them
	proven      bool  // another process has been set apart from it, so its start is a process's
	apart       bool  // its samples outside [first, last] go to a series of its own
}

func millis(nanos int64) int64 { return nanos / int64(time.Millisecond) }

func (l *life) isOf(c *batch.Claim) bool {
	if l.variant != c.Variant {
		return false
	}
	if c.Has(batch.Anonymous) {
		return l.start == c.Start
	}
	return distance(l.start, c.Start) <= int64(time.Millisecond) // A sender may round its start anew for each export.
}

// differsFrom reports whether a life that is not the claim's own is known to be another writer's. A missing start or
// variant tells nothing.
func (l *life) differsFrom(c *batch.Claim) bool {
	if l.variant != c.Variant {
		return l.variant != 0
	}
	return l.start != 0 && c.Start != 0
}

// spans reports whether t is within the life's samples. l may be nil.
func (l *life) spans(t int64) bool { return l != nil && l.first <= t && t <= l.last }

// comesBetween reports whether l has had the series between t and the samples of another life, or at t. other is nil
// for a writer that has no samples yet, and otherwise does not span t.
func (l *life) comesBetween(other *life, t int64) bool {
	switch {
	case other == nil:
		return l.spans(t)
	case t > other.last:
		return l.first <= t && l.last > other.last
	default:
		return l.last >= t && l.first < other.first
	}
}

func (s *Series) lifeOf(c *batch.Claim) *life {
	for i := range s.lives {
		if s.lives[i].isOf(c) {
			return &s.lives[i]
		}
	}
	return nil
}

// FirstAfter returns when the earliest process that began after t did so, and the time of its first sample.
func (s *Series) FirstAfter(t int64) (began, first int64, found bool) {
	for _, l := range s.lives {
		isAfter := millis(l.start) > t && l.first > t
		if isAfter && (!found || l.first < first) {
			began, first, found = millis(l.start), l.first, true
		}
	}
	return began, first, found
}

// extend records a sample that has been stored, and returns its writer's life. own is nil for a new writer.
func (s *Series) extend(own *life, c *batch.Claim, p Point) *life {
	if own == nil {
		s.add(life{start: c.Start, variant: c.Variant, first: p.T, last: p.T, level: p.Level}, c)
		return s.lifeOf(c)
	}
	own.first = min(own.first, p.T)
	if p.T > own.last {
		own.last = p.T
		own.level = p.Level
	}
	return own
}

// add appends a life, and forgets one if there are too many. Pointers into s.lives are invalid afterwards.
func (s *Series) add(l life, c *batch.Claim) {
	s.lives = append(s.lives, l)
	capacity := fewLives
	if c.Has(batch.Anonymous) {
		capacity = maxLives
	}
	if len(s.lives) <= capacity {
		return
	}
	// Those with no samples come first, the earliest in front. Their own series stand for them.
	slices.SortStableFunc(s.lives[:len(s.lives)-1], func(a, b life) int { return cmp.Compare(a.last, b.last) })
	gone := 0
	if oldest := s.lives[0].last; oldest != None && oldest >= l.last-longestInterval {
		gone = 1 // The oldest stays for a while, so that one of many writers is known when it is heard again.
	}
	s.horizon = max(s.horizon, s.lives[gone].last)
	s.lives = slices.Delete(s.lives, gone, gone+1)
}
