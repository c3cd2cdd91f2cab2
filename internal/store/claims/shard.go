// Package claims applies the samples that carry a batch.Claim, which is what a gateway says about an OTLP point and its sender.
//
// claims.go carries out each act, and asks package writers where an offered point belongs. guesses.go ends the series that a
// sender has given up, and takes that back. old.go does the same from an entry's evidence, where the samples may be in the bucket.
//
// The package holds no samples, and sees the shard only through the interface Shard. Its results follow from the log, so no rule
// for a released kind of claim may change. The caller holds the shard's lock.
package claims

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/segment"
)

// Series is what an offer needs to know of a live series.
type Series struct {
	Key            segment.Key
	Newest         int64
	HasStreams     bool // as it does once an end has been guessed
	HasFormerOwner bool // its last OTLP sample came through a release up to 0.3.0
}

// Live is a shard's live series, by slot. It is all that gathering evidence needs.
type Live interface {
	IsLive(ref batch.Ref) bool
	Find(key segment.Key) (slot uint32, live bool)
	Ref(slot uint32) batch.Ref
	Key(slot uint32) segment.Key
	Newest(slot uint32) int64
	HasStreams(slot uint32) bool
	Labels(slot uint32) labels.Labels
	Value(slot uint32, label string) string
	// LatestFirst returns the slots of a metric's series that match, by their newest samples.
	LatestFirst(metric string, ms []*labels.Matcher) []uint32
}

// Shard is what the claims of one entry see of their shard. A read that fails stops the shard, and finds nothing.
type Shard interface {
	Live
	// Describe fills dst in one call, since each point needs it. It returns false unless the series is live.
	Describe(ref batch.Ref, dst *Series) bool

	// Floor is the oldest time that is kept. Samples before Horizon may be only in the bucket.
	Floor() int64
	Horizon() int64
	// AgreedFrom returns the time from which all copies of the shard agree on a series' newest.
	AgreedFrom(slot uint32) int64

	// Span returns the times of the samples under a key, live or not. Its MaxT is segment.NoSamples if there are none.
	Span(key segment.Key) segment.Range
	// ReadLocal returns the samples under a key in [mint, maxt] that are not before Floor or Horizon, with counts for histograms.
	ReadLocal(key segment.Key, mint, maxt int64) *block.Samples
	// Has reports whether a series has that very sample. h is nil for a float.
	Has(slot uint32, t int64, v float64, h *histogram.FloatHistogram) bool

	// Put stores a sample of the entry, or says why not.
	Put(ref batch.Ref, t int64, v float64, h *histogram.FloatHistogram) batch.Cause
	// PutMarker stores a stale marker that the entry does not spell out.
	PutMarker(ref batch.Ref, t int64)
	// Stream returns a live series' stream of some name. If that must be made live, t is the time of its next sample.
	Stream(slot uint32, name string, t int64) batch.Ref
	// KeepLive counts as a write to a series, as Put does, so that sweeps do not retire it.
	KeepLive(slot uint32)
	// Suspect records that a series may have had a second writer at t.
	Suspect(slot uint32, t int64)

	// FormerOwner returns the process that owned a series under a release up to 0.3.0. start is 0 if that is not known.
	FormerOwner(slot uint32) (start int64, hasRivals, found bool)
	DropFormerOwner(slot uint32)
	// NoteSource carries out batch.NoteSource.
	NoteSource(ref batch.Ref, t int64, source float64) batch.Cause
}
