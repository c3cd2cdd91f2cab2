// Package writers tracks who writes one OTLP series. It makes one decision, and raises suspicions.
//
// The decision (apart.go) concerns only anonymous senders: processes with equal resources that run side by side get a
// series each. These hold whatever the order of the requests, and the model in package write/otlp checks them:
//
//  1. Apart: no series has samples by turns from two processes whose start times differ.
//  2. Together: processes that never ran side by side share a series.
//  3. Sending a point again changes nothing.
//  4. A process that was set apart stays so. Its own series is the record of that, so a restore keeps it too.
//
// A suspicion (suspicion.go) only leads to a warning. It never changes where a sample goes, or whether it is stored.
//
// The state follows from the log, with no clock, so all copies of a shard agree.
package writers

import (
	"math"
	"unsafe"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
)

// None is the time of a point that does not exist. All other times must be within ±2^61 milliseconds.
const None = math.MinInt64 / 2

// Point is a sample's time in milliseconds and its level: a float's value, or a native histogram's count.
type Point struct {
	T     int64
	Level float64
}

func (p Point) isMarker() bool { return value.IsStaleNaN(p.Level) }

// Store is the shard, as one offered sample sees it.
type Store interface {
	// Put stores the sample, or says why not.
	Put() batch.Cause
	// Has reports whether the series already has that very sample.
	Has() bool
	// Apart looks at the series that batch.ProcessLabel names for the sample's start. It reports whether that series
	// has any samples, and one at the sample's time.
	Apart() (exists, hasTime bool)
	// Neighbours returns the floats that the series has shortly before and after the sample. A missing one has time None.
	Neighbours() (before, after Point)
	// IsOld reports whether the samples of that time may be only in the bucket, so that their writers are forgotten.
	IsOld() bool
}

// Series is what a shard knows of one live series' writers.
type Series struct {
	lives []life
	// horizon is the time up to which samples may be from processes that lives has forgotten, or None.
	horizon int64
	signs   signs
}

// Bytes returns the memory that s takes. A nil Series takes none.
func (s *Series) Bytes() int64 {
	if s == nil {
		return 0
	}
	return int64(unsafe.Sizeof(*s)) + int64(cap(s.lives))*int64(unsafe.Sizeof(life{}))
}

// New returns the state of a series whose newest sample has the given time, or None.
func New(newest int64) *Series {
	return &Series{horizon: newest, signs: noSigns()}
}

// Inherited is New for a series whose newest sample is known to be from the process with the given start. hasRivals says
// that others have been set apart from it.
func Inherited(newest, start int64, hasRivals bool) *Series {
	s := New(newest)
	s.lives = []life{{start: start, first: newest, last: newest, proven: hasRivals}}
	return s
}

// Knows reports whether the claim's process has a record here.
func (s *Series) Knows(c *batch.Claim) bool { return s.lifeOf(c) != nil }

// Offer stores a sample, or answers batch.Beside or batch.Apart. Where it suspects a second writer, it answers batch.Suspected in place
// of 0, and batch.Contested in place of batch.Conflict. A report of a scrape that follows a gap gets batch.Found.
func (s *Series) Offer(c *batch.Claim, p Point, st Store) batch.Cause {
	if c.MaySetApart() {
		own := s.lifeOf(c)
		wasApart := own != nil && own.apart
		switch s.place(c, p, st) {
		case elsewhere:
			if c.Mended && s.hearApart(c, p) && wasApart {
				return batch.Apart
			}
			return batch.Beside
		case storedAlready:
			return 0
		case here:
		}
	}
	cause := st.Put()
	switch {
	case p.isMarker(): // A collector gives a marker any start, so it says nothing of its writer.
	case cause == 0 && s.watchStored(c, p, st):
		return batch.Suspected
	case cause == 0 && c.Mended && c.Has(batch.Report|batch.Located) && s.signs.beat.resumesAt(p.T):
		return batch.Found
	case cause == batch.Conflict && s.watchConflict(c, p):
		return batch.Contested
	}
	return cause
}
