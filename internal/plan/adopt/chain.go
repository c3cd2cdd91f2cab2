package adopt

import (
	"fmt"
	"slices"
	"sync"

	"harborline.example/tidemark/internal/plan"
)

// A chain keeps this much history. A member that is further behind gets a whole plan.
const (
	maxDeltas     = 64
	maxDeltaBytes = 2 << 20
)

// Update brings a member's plan up to date: an encoded whole plan, if its own is too old, and then encoded deltas.
type Update struct {
	Whole  []byte
	Deltas [][]byte
}

// Chain is a plan version with the deltas that led to it. It is immutable.
type Chain struct {
	Head *plan.Plan

	deltas [][]byte // of the versions up to Head, oldest first
	whole  func() []byte
}

// NewChain returns a chain with no history.
func NewChain(head *plan.Plan) Chain { return Chain{Head: head, whole: sync.OnceValue(head.Encode)} }

// Since returns what a member that has a version needs. It is empty if the member is not behind.
func (c Chain) Since(version uint64) Update {
	if version >= c.Head.Version {
		return Update{}
	}
	if behind := c.Head.Version - version; behind <= uint64(len(c.deltas)) {
		return Update{Deltas: c.deltas[len(c.deltas)-int(behind):]}
	}
	return c.Whole()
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
		d, err := plan.DecodeDelta(raw)
		if err != nil {
			return c, fmt.Errorf("decoding a plan delta: %w", err)
		}
		if d.Version <= head.Version {
			continue
		}
		if head, err = head.Apply(d); err != nil {
			return c, err
		}
		deltas = append(deltas, slices.Clone(raw))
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
