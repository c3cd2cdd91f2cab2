// Package plan defines plan versions: numbered, immutable sets of summaries, each made from its parent by a Delta.
// It has no I/O. The folders below it follow a summary's life: demand counts misses on gateways, planner writes the next
// version, adopt moves each member to it, and summary keeps it warm on the nodes.
package plan

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"harborline.example/tidemark/internal/read/leaf"
)

// ID names a summary. It is never reused, and 0 is no summary.
type ID uint64

// State is a summary's state in the plan.
type State uint8

// A draining summary is still kept and still answers. A later version deletes it or makes it active again.
const (
	Active State = iota
	Draining
)

func (s State) String() string { return [...]string{"active", "draining"}[s] }

// Summary is a leaf that the shards evaluate ahead. It is immutable, and only State, Changed and Pinned differ between
// versions.
type Summary struct {
	ID      ID
	Leaf    *leaf.Leaf
	Window  Window
	Since   uint64 // the version that added it
	State   State
	Changed uint64 // the version that last set State
	Pinned  bool
}

// Hash identifies a version together with all its ancestors.
type Hash [sha256.Size]byte

// Policy is the part of a plan that says why it might not follow demand.
type Policy struct {
	Frozen     bool         // by an operator
	BudgetFull bool         // some repeated shapes have no summary for lack of room
	Forbidden  []*leaf.Leaf // by an operator
}

// Forbids reports whether an operator has ruled out a summary of l.
func (p Policy) Forbids(l *leaf.Leaf) bool {
	return slices.ContainsFunc(p.Forbidden, func(f *leaf.Leaf) bool { return f.Key() == l.Key() })
}

// Plan is one version. It is immutable and safe for concurrent use.
type Plan struct {
	Version uint64
	NextID  ID // above every ID that this version or an ancestor has held
	Policy  Policy
	History []Event // the latest versions, oldest first

	hash      Hash
	summaries []*Summary // by ID

	indexOnce sync.Once
	index     Index
	searched  atomic.Bool
}

// Empty returns version 0.
func Empty() *Plan { return &Plan{NextID: 1} }

// Hash returns what a child of this version names as its Parent.
func (p *Plan) Hash() Hash { return p.hash }

// All returns the summaries in order of ID. The caller must not change the slice.
func (p *Plan) All() []*Summary { return p.summaries }

// Get returns a summary, or nil.
func (p *Plan) Get(id ID) *Summary {
	if i, ok := find(p.summaries, id); ok {
		return p.summaries[i]
	}
	return nil
}

func find(ss []*Summary, id ID) (int, bool) {
	return slices.BinarySearchFunc(ss, id, func(s *Summary, id ID) int { return cmp.Compare(s.ID, id) })
}

// Errors of Apply.
var (
	ErrOrder = errors.New("not the next plan version")
	ErrFork  = errors.New("the plan version has another parent")
)

// Apply returns the next version. It refuses a delta that skips a version, forks, reuses an ID, or deletes a summary
// that was not draining in this version.
func (p *Plan) Apply(d Delta) (*Plan, error) {
	switch {
	case d.Version != p.Version+1:
		return nil, fmt.Errorf("%w: %d after %d", ErrOrder, d.Version, p.Version)
	case d.Parent != p.hash:
		return nil, fmt.Errorf("%w: version %d", ErrFork, d.Version)
	}
	next := &Plan{Version: d.Version, NextID: p.NextID, Policy: d.Policy, hash: sha256.Sum256(d.Encode()), summaries: slices.Clone(p.summaries)}
	deleted := map[ID]bool{}
	for _, c := range d.Changes {
		if err := next.change(c, deleted); err != nil {
			return nil, fmt.Errorf("plan version %d: %s of summary %d: %w", d.Version, c.Kind, c.ID, err)
		}
	}
	next.History = append(slices.Clone(p.History[max(len(p.History)-maxHistory+1, 0):]), next.event(d))
	next.summaries = slices.DeleteFunc(next.summaries, func(s *Summary) bool { return deleted[s.ID] })
	if p.searched.Load() { // so that no query has to wait for it
		next.indexOnce.Do(next.buildIndex)
	}
	return next, nil
}

// change applies c to a version that is still being built.
func (p *Plan) change(c Change, deleted map[ID]bool) error {
	if c.Kind == Add {
		if c.ID < p.NextID || c.Leaf == nil {
			return errors.New("it needs a leaf and an unused id")
		}
		p.summaries = append(p.summaries, &Summary{ID: c.ID, Leaf: c.Leaf, Window: c.Window, Since: p.Version, Changed: p.Version})
		p.NextID = c.ID + 1
		return nil
	}
	i, ok := find(p.summaries, c.ID)
	if !ok || deleted[c.ID] {
		return errors.New("no such summary")
	}
	s := *p.summaries[i]
	switch c.Kind {
	case Drain:
		s.State, s.Changed, s.Pinned = Draining, p.Version, false
	case Revive:
		s.State, s.Changed = Active, p.Version
	case Pin, Unpin:
		s.Pinned = c.Kind == Pin
	case Delete:
		if s.State != Draining || s.Changed == p.Version {
			return errors.New("an earlier version must drain it")
		}
		deleted[c.ID] = true
	}
	p.summaries[i] = &s
	return nil
}
