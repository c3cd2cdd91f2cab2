// Package cache keeps the final results of range queries, so that a refresh evaluates only the steps that are new or
// have changed.
//
// An Entry is never served on trust. Each use needs a fresh Tail, whose shards say what has been written since the
// entry's log positions, and Check says from that which cached steps still hold. The package has no I/O. Entries are
// immutable. Callers must use it only for queries whose steps are independent (split.Query.Stepwise).
package cache

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// MinSteps is the shortest range that is worth an entry.
	MinSteps = 8
	// HeadSteps is how many steps an entry keeps before its range, for viewers whose clocks are a little behind.
	HeadSteps = 4
)

// Key is what requests must share to share an entry.
type Key struct {
	Cluster, Query        string
	Tenants               tenant.Scope
	Step, Phase, Lookback int64
	// Size is the magnitude of the number of steps, so that a five-minute view does not cut short an hour's entry.
	Size int
	// Mode tells apart the ways to split one text, which have different leaves.
	Mode uint8
	// Route is of all the leaves, and of the releases and the feature level that compute them.
	// Positions, windows and marks hold only while their metrics stay where they are.
	Route cluster.RouteStamp
}

// KeyOf returns the key of a query on a grid.
func KeyOf(cluster, query string, g leaf.Grid, lookback int64) Key {
	return Key{Cluster: cluster, Query: query, Step: g.Step, Phase: leaf.Mod(g.Start, g.Step), Lookback: lookback, Size: bits.Len(uint(g.N))}
}

// Source is where one leaf of a result came from.
type Source struct {
	Summary   plan.ID            // 0 for the exact path
	Positions []cluster.Position // of each shard, taken before it was read
	Mark      any                // of the shared round that gave it, for the reader to hand back
	FloorSum  int64              // differs if any shard's retention floor does
	// Series and Groups are the leaf's size over the whole range, which a tail understates.
	Series, Groups int64
	// What makes the next refresh cheaper, on this gateway. Either may be nil.
	Window *partial.Window
	Bands  *partial.Bands
}

// Values returns about how many the shards send for one step. Three shards of a bundle share a reply.
func (s Source) Values() int64 { return min(s.Series, s.Groups*int64((len(s.Positions)+2)/3)) }

// Tail is a query freshly evaluated on the last steps of a range, or on all or none of them.
type Tail struct {
	Read       time.Time // about when; for Lateness only
	Began      time.Time // by this process' monotonic clock, before any position was taken
	Grid       leaf.Grid
	Matrix     promql.Matrix // sorted by labels
	Sources    []Source
	ErrorBound float64

	// Notes are the annotations that read the same whichever steps raised them. Those that count or name their steps
	// are left out, and TimedFrom is no later than the first step that raised one, or MaxInt64.
	Notes     []string
	TimedFrom int64

	// Changed is no later than the first step that the writes since the entry's positions can touch.
	Changed int64
	// NearFloor is set if the range, with HeadSteps more, reads anything that a shard's retention floor can change.
	NearFloor bool
}

// Entry is a result on Grid, right as of its Sources' positions.
type Entry struct {
	Read       time.Time
	Began      time.Time
	Grid       leaf.Grid
	Sources    []Source
	ErrorBound float64
	// Shared is the grid of the last ancestor that came from another gateway or went to one, if any did.
	Shared leaf.Grid

	tailFrom  int64          // the first step that its windows serve
	columns   []cachedSeries // sorted by labels
	notes     []string       // includes those of every step
	timedFrom int64
}

// New returns the entry for a tail that is a whole range.
func New(t *Tail) *Entry { return new(Entry).splice(t.Grid, t) }

// Guess returns how many of want's first steps a refresh should hope to take from e, if it expects the steps from a
// given time on to have changed, and must read so many more before them.
func (e *Entry) Guess(want leaf.Grid, changed int64, overlap int) int {
	if want.Start < e.Grid.Start {
		return 0
	}
	if e.HasWindow(want) { // The guess has margins, which are not worth losing the window for.
		changed = max(changed, e.tailFrom+int64(overlap)*want.Step)
	}
	return min(want.Search(min(e.Grid.End()+1, changed, e.timedFrom)), want.N-e.FreshSteps()) - overlap
}

// FreshSteps returns how many of its last steps a refresh must evaluate, even if nothing has changed. It has to raise e's notes
// and its error bound again, and some need two steps.
func (e *Entry) FreshSteps() int {
	if len(e.notes) > 0 || e.ErrorBound > 0 {
		return 2
	}
	return 0
}

// Check returns how many of want's first steps may be taken from e. If they reach up to the tail, which must have been
// read with e's positions, the two together are the answer. Otherwise a longer tail is needed.
func (e *Entry) Check(want leaf.Grid, t *Tail) int {
	if !e.Fits(t) {
		return 0
	}
	return min(want.Search(t.Changed), want.N-t.Grid.N)
}

// Fits reports whether the values of e that no write has touched, those in its windows too, may stand beside a tail's.
func (e *Entry) Fits(t *Tail) bool {
	for i, old := range e.Sources {
		// A summary that attests the whole range may take over. A sketch's steps go with it, and an exact answer has
		// no step from a summary.
		if now := t.Sources[i]; (now.Summary != old.Summary && old.Summary != 0 && (now.Summary == 0 || e.ErrorBound > 0)) || (t.NearFloor && now.FloorSum != old.FloorSum) {
			return false
		}
	}
	// We do not know which steps raised a note or were sketched, so what the tail lacks may or may not still be due.
	if e.ErrorBound > 0 && t.ErrorBound == 0 {
		return false
	}
	for _, note := range e.notes {
		if !slices.Contains(t.Notes, note) {
			return false
		}
	}
	return true
}

// Extend returns the entry that has e's steps before a tail that passed Check, and then the tail's.
func (e *Entry) Extend(want leaf.Grid, t *Tail) *Entry {
	start := max(e.Grid.Start, want.Start-HeadSteps*want.Step)
	out := e.splice(leaf.Between(start, want.End(), want.Step), t)
	out.ErrorBound = max(e.ErrorBound, t.ErrorBound)
	out.Shared = e.Shared
	for i, old := range e.Sources {
		s := &out.Sources[i]
		s.Series = max(s.Series, old.Series)
		s.Groups = max(s.Groups, old.Groups)
	}
	return out
}

func (e *Entry) splice(g leaf.Grid, t *Tail) *Entry {
	until := int64(math.MaxInt64)
	if t.Grid.N > 0 {
		until = t.Grid.Start - 1
	}
	return &Entry{
		Read: t.Read, Began: t.Began, Grid: g, Sources: slices.Clone(t.Sources), ErrorBound: t.ErrorBound, tailFrom: t.Grid.Start, notes: t.Notes, timedFrom: t.TimedFrom,
		columns: splice(e.columns, g.Within(g.Start, until), t.Matrix),
	}
}

// HasWindow reports whether any of e's leaves has one that reaches so near to the end of want that few steps lie beyond it.
func (e *Entry) HasWindow(want leaf.Grid) bool {
	return slices.ContainsFunc(e.Sources, func(s Source) bool { return s.Window != nil && Lacks(e.Grid, want) < 2*s.Window.Grid.N })
}

// Shorten drops from e's windows the steps before a time, which the next refresh is not expected to read. e must not have been shared yet.
func (e *Entry) Shorten(from int64) {
	by := (min(from, e.Grid.End()) - e.tailFrom) / e.Grid.Step * e.Grid.Step
	if by <= 0 || e.windowBytes() == 0 {
		return
	}
	e.tailFrom += by
	for i := range e.Sources {
		e.Sources[i].Window = e.Sources[i].Window.Without(by)
	}
}

// ReadBy keeps another gateway's clock from making writes look late. It returns e, which must not have been shared yet.
func (e *Entry) ReadBy(now time.Time) *Entry {
	if e.Read.After(now) {
		e.Read = now
	}
	return e
}

func (e *Entry) withoutWindows() *Entry {
	plain := *e
	plain.Sources = slices.Clone(e.Sources)
	for i := range plain.Sources {
		plain.Sources[i].Window = nil
		plain.Sources[i].Bands = nil
	}
	return &plain
}

func (e *Entry) windowBytes() (n int64) {
	for _, s := range e.Sources {
		n += int64(s.Window.Bytes() + s.Bands.Bytes())
	}
	return n
}

// SentBytes estimates the memory that e holds, without the windows and bands, which are not encoded.
func (e *Entry) SentBytes() int64 {
	n := 256
	for _, s := range e.Sources {
		n += 64 + 16*len(s.Positions)
	}
	for i := range e.columns {
		n += e.columns[i].bytes()
	}
	return int64(n)
}
