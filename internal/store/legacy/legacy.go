// Package legacy is all that a shard needs to open what releases up to 0.3.0 stored. Those chose one writer for each series as
// samples arrived, by the frozen rule in internal/rule.
//
// Three things are left of them:
//
//   - Their log entries, which Entry.Replay applies with the results that they first had.
//   - The State of their checkpoints. A pair's ends with the first newer entry, and an OTLP owner's with the series' next point.
//   - Records beside a series, under the keys SourcesOf, LoadsOf and WithdrawalsOf. These last until retention, and only
//     restores, imports, moves and deletions touch them.
//
// A live write or read asks only State.IsEmpty or State.MayHold. The package sees the shard through the interface Shard, and the
// caller holds the shard's lock.
package legacy

import (
	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/segment"
)

// Shard is what one entry sees of its shard. A read that fails stops the shard, and returns false.
type Shard interface {
	IsLive(ref batch.Ref) bool
	Find(key segment.Key) (slot uint32, live bool)
	Ref(slot uint32) batch.Ref
	Key(slot uint32) segment.Key
	Newest(slot uint32) int64
	Value(slot uint32, label string) string
	IsStream(slot uint32) bool
	// SeriesOf returns the slot of the series that a stream is of.
	SeriesOf(stream uint32) uint32

	// Floor is the oldest time that is kept. Samples before Horizon may be only in the bucket.
	Floor() int64
	Horizon() int64

	// Read replaces dst with a series' stored samples in [mint, maxt] that are not below the floor.
	Read(slot uint32, mint, maxt int64, dst *block.Samples) bool
	// LoadLocked is Read for any key. It leaves a failure to the caller.
	LoadLocked(key segment.Key, in segment.Range, dst *block.Samples) error
	// ReadLocal returns the samples under a key in [mint, maxt] that are not before Floor or Horizon.
	ReadLocal(key segment.Key, mint, maxt int64) *block.Samples
	// HasLocal reports whether memory or a local file has that very sample of a series. h is nil for a float.
	HasLocal(slot uint32, t int64, v float64, h *histogram.FloatHistogram) bool

	// Put stores a sample, or says why not.
	Put(ref batch.Ref, t int64, v float64, h *histogram.FloatHistogram) batch.Cause
	// Stream returns a live series' stream of some name. If that must be made live, t is the time of its next sample.
	Stream(slot uint32, name string, t int64) batch.Ref

	// ReadRecord is ReadLocal for a key that is no series'. Record adds a float to such a key, which has none at that time.
	ReadRecord(key segment.Key, mint, maxt int64, dst *block.Samples) bool
	Record(key segment.Key, t int64, v float64)

	// Show tells readers of a tentative sample. It returns false if the series cannot have one at t.
	Show(slot uint32, t int64) bool
	// Hide tells readers that a tentative sample has gone.
	Hide(slot uint32, t int64)
	// Keep stores a tentative sample, of which readers know.
	Keep(slot uint32, t int64, v float64, h *histogram.FloatHistogram) batch.Cause
	// Tighten takes the times of hidden samples out of the bounds of a series that is about to retire.
	Tighten(slot uint32)

	// KeepLive counts as a write to a series, so that sweeps do not retire it.
	KeepLive(slot uint32)
	// RetiresAtSweep reports whether the sweep that is being applied would retire a series. After SpareOneSweep the next does.
	RetiresAtSweep(slot uint32) bool
	SpareOneSweep(slot uint32)

	// Fail stops the shard, unless err is nil. Err returns the first such error.
	Fail(err error)
	Err() error
}

// Entry carries out the part of one log entry that concerns the earlier releases.
type Entry struct {
	state *State
	sh    Shard
	ref   batch.Ref // the series that the rule is asked about
	// released says that 0.2.0 wrote the entry.
	released  bool
	unsourced unsourced
	buffer    block.Samples
}

// Begin returns the Entry for a shard that has st.
func (st *State) Begin(sh Shard) Entry { return Entry{state: st, sh: sh} }

// Replay stores the samples of a Legacy entry that names senders. Its defines have got their refs in res.
func (to *Entry) Replay(b *batch.Batch, res *batch.Result) { to.target().replay(b, res) }

// pairTarget is an Entry as a rule.Store, for the series of its ref.
type pairTarget Entry

func (to *Entry) target() *pairTarget { return (*pairTarget)(to) }
