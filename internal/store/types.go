package store

import (
	"errors"
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/segment"
)

var (
	// ErrClosed means that the shard was closed, dropped or opened again.
	ErrClosed = errors.New("shard is closed")
	// ErrCorrupt means that this copy of the shard is damaged and must be replaced from a peer.
	ErrCorrupt = block.ErrCorrupt
)

const (
	// Retired is what Newest gives for a series that is not live.
	Retired = math.MinInt64
	// noSamples is what Newest gives for a live series that has none.
	noSamples = segment.NoSamples
)

// Series is a handle. It stays usable across checkpoints, compaction and retirement. The handles of a live series are
// equal; one that retires and comes back gets a new handle, and both load all of its samples.
type Series struct {
	ID
	lset labels.Labels

	// These are zero except after Selection.ForOneRead.
	class uint32
	life  coarseRange
	filed bool          // all its samples are in files
	place segment.Place // if it has retired
	turns *catalogTurns // if it is filed and has replicas
}

// Labels is Shard.Labels.
func (s *Series) Labels() labels.Labels { return s.lset }

// Bounds returns times that the series has no sample before or after. They are the extremes except after ForOneRead.
func (s *Series) Bounds() (mint, maxt int64) { return s.life.clip(math.MinInt64, math.MaxInt64) }

// Class is 0, or else equal only for series of one Selection that agree on the labels given to ForOneRead.
func (s *Series) Class() uint32 { return s.class }

// ID is a handle without its labels. It has no pointers, so it costs the collector nothing and keeps nothing alive.
type ID struct {
	key segment.Key
	ref batch.Ref
}

// With makes a handle for which Shard.Labels gives lset. Reading samples needs no labels.
func (id ID) With(lset labels.Labels) Series { return Series{ID: id, lset: lset} }

// WithLabels returns s with other labels.
func (s Series) WithLabels(lset labels.Labels) Series {
	s.lset = lset
	return s
}

// Key is equal for the handles of one series, in whichever of its lives.
type Key = segment.Key

// Key returns that of the series.
func (id ID) Key() Key { return id.key }

// Same reports whether two handles are of one series, in whichever of its lives.
func (id ID) Same(o ID) bool { return id.key == o.key }

// Hash is equal for handles that are Same.
func (id ID) Hash() uint64 { return id.key.Lo }

// Ref identifies a live series within its shard, and is a cheaper map key than the handle. It is 0 if the series was
// not live when the handle was made.
func (id ID) Ref() batch.Ref { return id.ref }

type (
	// Samples receives one series' samples. Reuse it, so that Load need not allocate. Its contents are copies.
	Samples = block.Samples
	// Memo, in a Samples, saves decoding the times that a series shares with the one loaded before it.
	Memo = block.Memo
	// Spare, in a Samples, lends the histograms that Load decodes.
	Spare = block.Spare
	// Loader can give a long range of histograms in slices.
	Loader = block.Loader
	// Stats describes the float samples in a range, leaving out stale markers.
	Stats = block.Stats
	// Want names the parts of Stats that can take decoding to get.
	Want = block.Want
)

// The parts that can be wanted.
const (
	WantSum   = block.WantSum
	WantDrops = block.WantDrops
)

// WeightBytes of labels weigh as much as a series.
const WeightBytes = 512

// Weight is the memory of a live series, in ordinary series.
func Weight(lset labels.Labels) int64 { return 1 + int64(lset.ByteSize())/WeightBytes }

// SliceBytes is how much of one series' histograms is worth decoding at once.
const SliceBytes = block.SliceBytes

// WithoutBuckets returns Samples for a caller that needs nothing of histograms but their times.
func WithoutBuckets() Samples { return Samples{Reduce: block.Ignore} }

// Usage is the size of a shard or of all open shards.
type Usage struct {
	Series    int64 // live
	Streams   int64 // live: one for each replica of each series that has any
	Weight    int64 // of the live series
	Files     int64
	Bytes     int64 // in files
	Samples   int64 // in files
	Unflushed int64 // bytes of samples that are in no file yet
	Retired   int64 // bytes of the series that have retired and are in no file yet
}
