// Package plan defines plan versions: numbered, immutable sets of summaries, each made from its parent by a Delta.
// It has no I/O. The folders below it follow a summary's life: demand counts misses on gateways, planner writes the next
// version, adopt moves each member to it, and summary keeps it warm on the nodes.
//
// Words used here:
//   - A leaf is the part of a query that a shard can evaluate alone, such as sum by (job) (rate(x[1m])). See package leaf.
//   - A summary is a leaf that the shards evaluate ahead of time. Its Window says for which times.
//   - A summary serves a leaf if that leaf can be answered from the summary's results.
//   - A miss is a request that no summary could answer, and that read raw samples instead.
//   - A summary is warm on a node once the node has computed its whole window.
//
// Begin with plan.go, window.go and delta.go. choose.go picks a query's summaries. page.go and draft.go are the storage.
package plan

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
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

// Summary is a leaf that the shards evaluate ahead. It is immutable, and only State, Changed and its pins differ between
// versions.
type Summary struct {
	ID       ID
	Leaf     *leaf.Leaf
	Window   Window
	Since    uint64 // the version that added it
	State    State
	Changed  uint64 // the version that last set State
	Pinned   bool
	PinnedBy Owners

	unknown wire.Unknown
}

// Hash identifies a version together with all its ancestors.
type Hash [sha256.Size]byte

// Plan is one version. It is immutable and safe for concurrent use.
type Plan struct {
	Version uint64
	NextID  ID // above every ID that this version or an ancestor has held
	Policy  Policy
	History []Event // the latest versions, oldest first

	hash    Hash
	pages   []*page      // by ID
	unknown wire.Unknown // they describe this version, so the next has none

	allOnce sync.Once
	all     []*Summary
	listed  atomic.Bool // All was called, so it will be on the next version too

	indexOnce sync.Once
	index     layers
	searched  atomic.Bool
}

// Empty returns version 0.
func Empty() *Plan { return &Plan{NextID: 1} }

// Hash returns what a child of this version names as its Parent.
func (p *Plan) Hash() Hash { return p.hash }

// All returns the summaries in order of ID. The caller must not change the slice. All and Get decode summaries for
// good, so a node uses Has and a Subset instead.
func (p *Plan) All() []*Summary {
	p.allOnce.Do(func() {
		p.listed.Store(true)
		for _, pg := range p.pages {
			p.all = append(p.all, pg.open()...)
		}
	})
	return p.all
}

// Len returns the number of summaries.
func (p *Plan) Len() (n int) {
	for _, pg := range p.pages {
		n += len(pg.ids)
	}
	return n
}

// Get returns a summary, or nil.
func (p *Plan) Get(id ID) *Summary {
	if n, i, ok := locate(p.pages, id); ok {
		return p.pages[n].open()[i]
	}
	return nil
}

// Has reports whether the version holds a summary.
func (p *Plan) Has(id ID) bool {
	_, _, ok := locate(p.pages, id)
	return ok
}

// Extends checks that p, which arrived whole and so has no parent hash to compare, can descend from old. It finds every fork that
// could change an answer, which is one where an id would name two different summaries.
func (p *Plan) Extends(old *Plan) error {
	if p.NextID < old.NextID {
		return fmt.Errorf("%w: version %d would reuse ids of version %d", ErrFork, p.Version, old.Version)
	}
	earlier := cursor{pages: old.pages}
	for _, pg := range p.pages {
		for _, s := range pg.records() {
			if s.ID >= old.NextID && s.Since > old.Version {
				continue
			}
			if was := earlier.find(s.ID); was == nil || was.Since != s.Since || was.Window != s.Window || was.key != s.key {
				return fmt.Errorf("%w: versions %d and %d disagree on summary %d", ErrFork, old.Version, p.Version, s.ID)
			}
		}
	}
	return nil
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
	next := &Plan{Version: d.Version, NextID: p.NextID, Policy: d.Policy, hash: d.hash()}
	content := newDraft(p.pages)
	content.added = make([]record, 0, d.adds())
	for _, c := range d.Changes {
		if err := next.change(c, content); err != nil {
			return nil, fmt.Errorf("plan version %d: %s of summary %d: %w", d.Version, c.Kind, c.ID, err)
		}
	}
	next.History = append(slices.Clone(p.History[max(len(p.History)-maxHistory+1, 0):]), eventOf(d, content))
	next.pages = content.finish(p.listed.Load())
	next.listed.Store(p.listed.Load())
	if p.searched.Load() { // so that no query has to wait for it
		next.indexOnce.Do(func() { next.buildIndex(p.indexed()) })
		next.searched.Store(true)
	}
	return next, nil
}

// change applies c to a version that is still being built.
func (p *Plan) change(c Change, content *draft) error {
	if c.Kind == Add {
		if c.ID < p.NextID || !c.hasLeaf() {
			return errors.New("it needs a leaf and an unused id")
		}
		content.added = append(content.added, c.record(p.Version))
		p.NextID = c.ID + 1
		return nil
	}
	m, ok := content.touch(c.ID)
	if !ok {
		return errors.New("no such summary")
	}
	switch c.Kind {
	case Drain:
		m.state = Draining
		m.changed = p.Version
		m.pinned = false
		m.pinnedBy = ""
	case Revive:
		m.state = Active
		m.changed = p.Version
	case Pin, Unpin:
		m.pinned = c.Kind == Pin || c.PinnedBy != ""
		m.pinnedBy = c.PinnedBy
	case Delete:
		if m.state != Draining || m.changed == p.Version {
			return errors.New("an earlier version must drain it")
		}
		content.deleted[c.ID] = true
	}
	content.marks[c.ID] = m
	return nil
}
