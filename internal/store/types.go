package store

import (
	"errors"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/write/batch"
)

var (
	// ErrClosed means that the shard was closed, dropped or opened again.
	ErrClosed = errors.New("shard is closed")
	// ErrCorrupt means that this copy of the shard is damaged and must be replaced from a peer.
	ErrCorrupt = errors.New("damaged data")
)

// Retired is what Newest gives for a series that is not live. A live series without samples gives Retired+1.
const Retired = math.MinInt64

// Series is a handle. It stays usable across checkpoints, compaction and retirement. The handles of a live series are
// equal; one that retires and comes back gets a new handle, and both load all of its samples.
type Series struct {
	lset labels.Labels
	ref  batch.Ref // 0 if the series was not live when the handle was made
}

// Ref identifies a live series within its shard, and is a cheaper map key than the handle. It is 0 if the series was
// not live when the handle was made.
func (s Series) Ref() batch.Ref { return s.ref }

// Samples receives one series' samples, in time order. Reuse it, so that Load need not allocate.
type Samples struct {
	T []int64
	V []float64
	// H is empty, or parallel to T with nil for floats. The histograms belong to the caller.
	H []*histogram.FloatHistogram
	// Newest is what Shard.Newest gave at the instant of the read.
	Newest int64
}

// Stats describes the float samples in a range, leaving out stale markers.
type Stats struct {
	Count         int
	FirstT, LastT int64
	First, Last   float64
	Min, Max, Sum float64
	Resets        float64 // sum of the values before each drop
}

// Rewrite says that a series got samples in [MinT, MaxT] other than by an append.
type Rewrite struct {
	Series     Series
	MinT, MaxT int64
}

// File is one file of an exported checkpoint.
type File struct {
	Name string
	Size int64
}
