// Package pairs keeps what a series shows when several replicas write it, as the two halves of a Prometheus pair do.
//
// Such a series has a stream for each replica. An entry defines a stream as the series' labels plus batch.StreamLabel. A stream
// has a slot, a key and samples like any series, so conflicts, checkpoints, merges, copies and retention treat it as one. But no
// index or catalog lists it: readers find only the series. The samples under the series' own key are one more stream, that of
// turn.Unnamed.
//
// These hold for such a series:
//
//   - Its oldest and newest times span all its streams and delayed markers, and it is live while any of them is.
//   - Reads give what dedup.Choose shows of its streams. The series' turns are a cache of that.
//   - Readers are told only of what is shown. A sample that stays hidden is news to no reader, unless its choice is
//     postponed (postpone.go).
//
// choice.go keeps the turns of live series, rechoose.go changes them, and read.go fills in those that are not known.
// kin.go follows the series that replace each other.
//
// The package holds no samples, and sees the shard only through the interface Shard. The caller of a method holds the shard's
// lock, for writing if the method changes anything, unless its comment says otherwise.
package pairs

import (
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// Series is a live series or stream, at one instant.
type Series struct {
	Key    segment.Key
	Oldest int64 // over all its lives, or math.MaxInt64
	Newest int64 // likewise, or segment.NoSamples
	Gap    int32 // how far its last append moved Newest, or 0 if that is not known
}

// Retiree is a series that has retired, and is in no file's catalog yet.
type Retiree struct {
	Key    segment.Key
	Labels labels.Labels
	Life   segment.Range
	Choice *Choice // nil if it has no replicas
}

// Live is a shard's live series and streams, by slot. It is all that reading a checkpoint needs.
type Live interface {
	At(slot uint32) Series
	Labels(slot uint32) labels.Labels
	Value(slot uint32, label string) string
	Find(key segment.Key) (slot uint32, live bool)
	// IsPlain reports whether a slot, which may be free, holds a series that is no stream and has none.
	IsPlain(slot uint32) bool
	// MarkReplicated makes the shard pass a series' samples to Note, and read the series by its Choice.
	MarkReplicated(slot uint32)
	// RetiredUntil is the newest sample that any series had when it retired.
	RetiredUntil() int64
}

// Shard is what a Chooser sees of its shard. Every method but Load needs the shard's lock.
type Shard interface {
	Live

	// InMemory reports whether a series or stream is live, or a Retiree.
	InMemory(key segment.Key) bool
	// InLimbo returns the zero value unless the series is a Retiree.
	InLimbo(key segment.Key) Retiree
	// SelectLimbo returns the matching retirees that have replicas, and may have a sample in a range.
	SelectLimbo(ms []*labels.Matcher, in segment.Range) []Retiree
	// Files may be read after the lock is released.
	Files() []*shardfile.File
	// Generation changes whenever samples leave memory, or are deleted.
	Generation() uint64

	// Load replaces dst with the samples under a key that are in a range, and not below the floor.
	Load(key segment.Key, in segment.Range, dst *block.Samples) error
	// LoadLocked is Load for a caller that holds the lock. It fails with segment.ErrRemote rather than wait for the bucket.
	LoadLocked(key segment.Key, in segment.Range, dst *block.Samples) error
	// Span returns the times of the samples under a key, in memory and in files.
	Span(key segment.Key) segment.Range
	// EndsWithValue reports whether the newest sample of a live stream is at hand, and is no stale marker.
	EndsWithValue(slot uint32) bool

	// SetNewest lengthens the life of a series to a marker that no stream has at that time.
	SetNewest(slot uint32, t int64)
	// TellAppend tells readers that a series shows new samples after its newest, from t on.
	TellAppend(slot uint32, t int64)
	// TellChange tells readers that a series has changed in a range. With rewrite, they may have read that range already.
	TellChange(slot uint32, changed segment.Range, rewrite bool)
	// TellRetired is TellChange for a retired series. sibling is the slot of a live series of its metric.
	TellRetired(key segment.Key, sibling uint32, changed segment.Range)

	// Fail stops the shard, unless err is nil. Err returns the first such error.
	Fail(err error)
	Err() error
}

// Chooser keeps the State of an open shard up to date. No checkpoint has its other fields.
type Chooser struct {
	*State
	shard  Shard
	shared sync.Locker // the shard's lock, for reading
	floor  *int64      // the shard's. Each sample needs it, so it is no method of Shard

	revision    uint64 // changes whenever turns may
	turnChanges turnChanges
	chosen      chosenParts
	handovers   handoverCache

	// These are of the entry being applied.
	unchosen  []unchosen
	kinWrites []kinWrite
	kinWork   int
}

// NewChooser takes a shard's state, its lock for reading, and the place of its floor, which the Chooser only reads.
func NewChooser(st *State, shard Shard, shared sync.Locker, floor *int64) Chooser {
	return Chooser{State: st, shard: shard, shared: shared, floor: floor}
}

func (ch *Chooser) reading(look func()) {
	ch.shared.Lock()
	defer ch.shared.Unlock()
	look()
}
