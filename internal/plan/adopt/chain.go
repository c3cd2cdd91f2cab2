package adopt

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"harborline.example/tidemark/internal/plan"
)

// A chain keeps this much history, compressed. A member that is further behind gets a whole plan.
const (
	maxDeltas     = 64
	maxDeltaBytes = 4 << 20
)

// Update brings a member's plan up to date: an encoded whole plan, if its own is too old, and then encoded deltas.
type Update struct {
	Whole  []byte
	Deltas [][]byte
}

// Chain is a plan version with the deltas that led to it. It is immutable.
type Chain struct {
	Head *plan.Plan

	deltas [][]byte // compressed; of the versions up to Head, oldest first
	whole  func() []byte
}

// NewChain returns a chain with no history.
func NewChain(head *plan.Plan) Chain { return Chain{Head: head, whole: sync.OnceValue(head.Encode)} }

// Since returns what a member that has a version needs. It is empty if the member is not behind.
func (c Chain) Since(version uint64) Update {
	packed, kept := c.after(version)
	if !kept {
		return c.Whole()
	}
	var u Update
	for _, b := range packed {
		raw, _ := s2.Decode(nil, b) // Apply has encoded it.
		u.Deltas = append(u.Deltas, raw)
	}
	return u
}

// Reaches reports whether the history goes back to a version, so that Since needs no whole plan.
func (c Chain) Reaches(version uint64) bool {
	_, kept := c.after(version)
	return kept
}

// Exceeds reports whether Since would surely return more than so many bytes. It encodes nothing.
func (c Chain) Exceeds(version uint64, bytes int) bool {
	const leastPerSummary = 16
	packed, kept := c.after(version)
	if !kept {
		return c.Head.Len()*leastPerSummary > bytes
	}
	for _, b := range packed {
		size, _ := s2.DecodedLen(b) // Apply has encoded it.
		bytes -= size
	}
	return bytes < 0
}

// after returns the compressed deltas that follow a version, if all of them are kept.
func (c Chain) after(version uint64) (packed [][]byte, kept bool) {
	behind := c.Head.Version - min(version, c.Head.Version)
	if behind > uint64(len(c.deltas)) {
		return nil, false
	}
	return c.deltas[len(c.deltas)-int(behind):], true
}

// Whole returns what a member needs whatever it has.
func (c Chain) Whole() Update { return Update{Whole: c.whole()} }

// Apply returns the chain after u. It passes over versions that it already has, so updates may repeat or overtake each
// other. It fails with plan.ErrOrder on a gap and plan.ErrFork on another history, and then returns c.
func (c Chain) Apply(u Update) (Chain, error) {
	head, deltas := c.Head, slices.Clip(c.deltas)
	if len(u.Whole) > 0 {
		p, err := plan.Decode(u.Whole)
		if err != nil {
			return c, fmt.Errorf("decoding a plan: %w", err)
		}
		if p.Version > head.Version {
			if err := p.Extends(head); err != nil {
				return c, err
			}
			head, deltas = p, nil
		}
	}
	for _, raw := range u.Deltas {
		d, err := plan.SkimDelta(raw)
		if err != nil {
			return c, fmt.Errorf("decoding a plan delta: %w", err)
		}
		if d.Version <= head.Version {
			continue
		}
		if head, err = head.Apply(d); err != nil {
			return c, err
		}
		deltas = append(deltas, slices.Clone(s2.Encode(nil, raw)))
	}
	if head == c.Head {
		return c, nil
	}
	next := NewChain(head)
	next.deltas = Newest(deltas, maxDeltas, maxDeltaBytes, func(d []byte) int { return len(d) })
	return next, nil
}

// Newest returns a copy of the longest tail of a history that is within both limits, and at least its last item.
func Newest[T any](history []T, maxItems, maxBytes int, size func(T) int) []T {
	from, bytes := len(history), 0
	for ; from > 0 && len(history)-from < maxItems; from-- {
		bytes += size(history[from-1])
		if bytes > maxBytes && from < len(history) {
			break
		}
	}
	return slices.Clone(history[from:])
}
