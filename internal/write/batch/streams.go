package batch

import (
	"math"

	"harborline.example/tidemark/internal/wire"
)

// Role says what an exclusive Sender's Start is worth, or what else it wants of a series. Package store/pair has the rules.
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
	// Seeks stores nothing. See Seek.
	Seeks
	// Ends puts a stale marker in a series that has been renamed. See End.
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

// Seek makes a float by which an exclusive sender asks about the series with a key. Its ref is 0. It gets Found or Exists
// if the series has samples. If the sender Leads, it gets Taken instead, and only if the series would not follow it.
func Seek(from Sender, hi, lo uint64) (Sender, float64) {
	return Sender{Replica: from.Replica, Role: Seeks, Leads: from.Leads, Start: int64(hi)}, math.Float64frombits(lo)
}

// End makes a float that ends the series with a key at its time, if a query would find a sample of that series then. Its ref is 0.
// A series whose name is still in use, and so may be another sender's, is ended only if 0.2.0 was the last to write it.
func End(hi, lo uint64, inUse bool) (Sender, float64) {
	const anyExclusive = 2
	return Sender{Replica: anyExclusive, Role: Ends, Leads: inUse, Start: int64(hi)}, math.Float64frombits(lo)
}

// SoughtKey is the inverse of Seek and of End.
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
