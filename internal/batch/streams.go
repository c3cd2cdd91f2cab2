package batch

import (
	"math"

	"harborline.example/tidemark/internal/wire"
)

// This file describes OTLP senders in the logs of releases up to 0.3.0, and is needed only to replay those logs. This release
// sends a Claim instead. Those releases let one sender own each OTLP series, and called such a sender exclusive. A shard answered
// any other sender with Taken or Beside, and the gateway sent that sample to a separate series.

// Role says how far an exclusive Sender's Start identifies its process, or what else the sender asks of a series. Package
// store/legacy has the rules.
type Role uint8

const (
	// Counts is for a sum, histogram or summary of a process that has no id.
	Counts Role = iota
	// Repeats is for a gauge of such a process, whose start may be anything, and for one that an SDK sends under an id.
	Repeats
	// Rises is for any other count that never falls.
	Rises
	// Marked is for a scraped point with no start. Start is negative, and a hash of what the target says of itself.
	Marked
	// Fails is Marked for the report of a scrape that has failed, and so has not heard what the target says.
	Fails
	// Follows is for a series of a point whose place another of its series has settled.
	Follows
	// Seeks stores nothing.
	Seeks
	// Ends puts a stale marker in a series that has been renamed. See SoughtKey.
	Ends
	// Spans is Repeats for an SDK's sum, histogram or summary, whose start is that of its process.
	Spans
)

// Kin is a hash of an exclusive Sender's stream without its scope's version, or 0. The lowest bit is Interchangeable.
type Kin uint32

// Interchangeable reports whether the version says nothing about the data, so that all of that kin are one stream.
func (k Kin) Interchangeable() bool { return k&1 != 0 }

// Past is what a gateway has found out after Unsure: whether the sender has been set apart from the series before.
type Past uint8

const (
	// Sought is set in every Past but the zero one.
	Sought Past = 1 << iota
	// WasTaken says that the series to which Taken leads has samples, or that one which should follow would not.
	WasTaken
	// WasBeside says so of the one to which Beside leads.
	WasBeside
	// Then says that one of them has a sample at the time of the one that is offered.
	Then
)

// SoughtKey returns the key of the series that a float with the role Ends is for. If its sender Leads, the series is ended
// only if 0.2.0 was the last to write it.
func SoughtKey(from Sender, v float64) (hi, lo uint64) {
	return uint64(from.Start), math.Float64bits(v)
}

// Among a run's flags, roleFlag says that a byte with the Role and the Past follows its start, and kinFlag that the Kin follows that.
const roleFlag, leadsFlag, kinFlag = 16, 32, 64

func (s Sender) role() byte { return byte(s.Role) | byte(s.Past)<<4 }

func (s *Sender) readRole(r *wire.Reader) {
	b := r.Byte()
	s.Role = Role(b & 15)
	s.Past = Past(b >> 4)
	if s.Role > Spans || !s.Exclusive() {
		r.Failf("a run of sender %d with the role %d", s.Replica, s.Role)
	}
}
