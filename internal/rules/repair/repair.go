// Package repair keeps recorded samples equal to what their expressions give, when samples come after a rule has evaluated their time.
//
// Before each evaluation, the rule's owner looks at what its shards have written since the last look (watch.go). The times whose
// windows reach such a write become due. A pass evaluates those again, and writes a revision of each sample that differs (pass.go).
// These invariants hold:
//
//  1. A State's cursor has passed a write only if the times that missed it are due, barred or repaired. The caller saves the State
//     as one value, so any saved one is safe to go on from.
//  2. A time stays due until its stored result equals its expression. A refusal only puts it off.
//  3. A time is not repaired once a deletion or retention has taken a sample of its windows, or of its result.
//  4. A pass writes only revisions, and ends only series that the rule has written.
//
// All times are those of samples, in Unix milliseconds. So a query_offset changes none.
package repair

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// Reach is how old a time may be and still get a repair, in milliseconds.
const Reach = 24 * 3600_000

// Cluster is the shards, as repairs need them.
type Cluster interface {
	// Look returns the Changes of each watch.
	Look(ctx context.Context, tenant string, watches []Watch) []Changes
	// Streams returns the samples in a stretch that have no replica's name, and their revisions. Stale markers are included.
	// A pass that runs alone may read more.
	Streams(ctx context.Context, tenant string, selector []*labels.Matcher, in Stretch, alone bool) ([]Stream, error)
	// Reviser returns a function that stores revisions. It stores nothing in series that are deleted after Reviser has returned.
	// Its errors are those of an eval.Writer.
	Reviser(tenant string) func(context.Context, []Stream) error
}

// Stream is some samples of a series. At each time, queries show the one with the highest revision. Live evaluation writes revision 0.
type Stream struct {
	promql.Series
	Revision int
}

func (s Stream) times() (times Stretch) {
	if n := len(s.Floats); n > 0 {
		times = Stretch{s.Floats[0].T, s.Floats[n-1].T}
	}
	if n := len(s.Histograms); n > 0 {
		times = times.With(Stretch{s.Histograms[0].T, s.Histograms[n-1].T})
	}
	return times
}

// Watch asks what has happened to the series of some selectors since an earlier look.
type Watch struct {
	Selectors [][]*labels.Matcher
	Cursor    []byte // from that look's Changes. An empty one asks for all that has ever happened.
	Until     int64  // later samples are of no interest
}

// Changes answers a Watch. It may report more than has happened, and never less.
type Changes struct {
	Err    error // If set, nothing else is.
	Cursor []byte
	// Oldest has, for each selector, a time no later than any sample that it has got up to Watch.Until, or math.MaxInt64.
	Oldest  []int64
	Deleted []Deletion
	// Deleting says that a deletion is under way, which some queries may have seen already.
	Deleting bool
	Floor    int64 // earlier samples are past retention
}

// Deletion says that samples of a Watch's selector may have been removed from a stretch.
type Deletion struct {
	Selector int
	Stretch
}
