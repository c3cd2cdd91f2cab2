// Package turn describes which replica a series shows at each time. A List is a compact form of what dedup.Choose has
// returned: a healthy pair's is one turn, however many samples the series has.
package turn

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/wire"
)

// Replica is a hash of a replica's name, or one of the constants.
type Replica uint32

const (
	// Unnamed is the sender of the samples that name no replica.
	Unnamed Replica = iota
	// Nobody has the turn while no sample is shown.
	Nobody
	// Unknown has the turn where the choice must be made again.
	Unknown
	// Ended has the turn for each millisecond at which a stale marker of another time is shown. No stream holds that.
	Ended
	// FirstNamed is the least hash of a name.
	FirstNamed
)

// Turn says that from a time until the next turn, exactly the samples of one replica are shown.
type Turn struct {
	From    int64
	Replica Replica
}

// List covers all times, so its first turn is from math.MinInt64. Neighbours differ in their replica. It is immutable.
type List []Turn

// Always returns the list that has one turn.
func Always(r Replica) List { return List{{math.MinInt64, r}} }

// Last returns the turn that has no end.
func (l List) Last() Turn { return l[len(l)-1] }

// index returns the turn that includes t. Most reads are of recent times, so it searches from the end.
func (l List) index(t int64) int {
	i := len(l) - 1
	for l[i].From > t {
		i--
	}
	return i
}

// At returns who has the turn at t.
func (l List) At(t int64) Replica { return l[l.index(t)].Replica }

// Only returns the replica whose turn includes all of [mint, maxt], if there is one and it has a stream.
func (l List) Only(mint, maxt int64) (Replica, bool) {
	t := l[l.index(maxt)]
	hasStream := t.Replica == Unnamed || t.Replica >= FirstNamed
	return t.Replica, hasStream && t.From <= mint
}

// Piece is a part of a turn. It includes both ends.
type Piece struct {
	MinT, MaxT int64
	Replica    Replica
}

// Within cuts [mint, maxt] where the turn changes.
func (l List) Within(mint, maxt int64) iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		if mint > maxt {
			return
		}
		for i := l.index(mint); i < len(l) && l[i].From <= maxt; i++ {
			p := Piece{max(mint, l[i].From), maxt, l[i].Replica}
			if i+1 < len(l) {
				p.MaxT = min(maxt, l[i+1].From-1)
			}
			if !yield(p) {
				return
			}
		}
	}
}

// then appends a turn to a list that is being built. It replaces a turn that begins at the same time.
func (l List) then(from int64, r Replica) List {
	if len(l) > 0 && l.Last().From == from {
		l = l[:len(l)-1]
	}
	if len(l) > 0 && l.Last().Replica == r {
		return l
	}
	return append(l, Turn{from, r})
}

// Replace returns the list that is other within [mint, maxt], and l elsewhere. If that equals l, it is l itself.
func (l List) Replace(mint, maxt int64, other List) List {
	out := make(List, 0, 16)
	add := func(from List, mint, maxt int64) {
		for p := range from.Within(mint, maxt) {
			out = out.then(p.MinT, p.Replica)
		}
	}
	if mint > math.MinInt64 {
		add(l, math.MinInt64, mint-1)
	}
	add(other, mint, maxt)
	if maxt < math.MaxInt64 {
		add(l, maxt+1, math.MaxInt64)
	}
	if slices.Equal(out, l) {
		return l
	}
	return append(List(nil), out...)
}

// Forget returns l with Unknown wherever mask has it, and as ForgetEnds does. A nil mask changes nothing.
func (l List) Forget(mask List) List {
	if mask == nil {
		return l
	}
	for p := range mask.Within(math.MinInt64, math.MaxInt64) {
		if p.Replica == Unknown {
			l = l.Replace(p.MinT, p.MaxT, mask)
		}
	}
	return l.ForgetEnds()
}

// ForgetEnds returns l with Unknown for Ended. Any other turn shows nothing once its samples are deleted, but that one would.
// So it does for the times to which other series can have the marker moved.
func (l List) ForgetEnds() List {
	const near = 2 * dedup.LongestDelay
	for p := range l.Within(math.MinInt64, math.MaxInt64) {
		if p.Replica == Ended {
			l = l.Replace(max(p.MinT, math.MinInt64+near)-near, min(p.MaxT, math.MaxInt64-near)+near, Always(Unknown))
		}
	}
	return l
}

// Trim returns a list of at most n turns, in which Unknown stands for the oldest. n must be above 2.
func (l List) Trim(n int) List {
	if len(l) <= n {
		return l
	}
	return l.Replace(math.MinInt64, l[len(l)-n+1].From-1, Always(Unknown))
}

// FromRuns describes what dedup.ChooseFrom has returned for one series, in the memory of scratch. replicas is parallel to streams.
func FromRuns(scratch List, runs []dedup.Run, streams []dedup.Stream, replicas []Replica, from int64) List {
	first := Nobody
	if len(runs) > 0 && runs[0].Delay == 0 {
		run := runs[0]
		if run.From == 0 || streams[run.Stream].T[run.From-1] < from {
			first = replicas[run.Stream]
		}
	}
	l := append(scratch[:0], Turn{math.MinInt64, first})
	for i, run := range runs {
		times := streams[run.Stream].T
		if run.Delay != 0 {
			at := times[run.From] + run.Delay
			l = l.then(at, Ended).then(at+1, Nobody)
			continue
		}
		l = l.then(times[run.From], replicas[run.Stream])
		nextTurn := int64(math.MaxInt64)
		if i+1 < len(runs) {
			nextTurn = streams[runs[i+1].Stream].T[runs[i+1].From] + runs[i+1].Delay
		}
		if run.To < len(times) && times[run.To] < nextTurn {
			l = l.then(times[run.To], Nobody)
		}
	}
	return l
}

// Append encodes l, with the version of the function that chose it.
func (l List) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, dedup.Version)
	dst = binary.AppendUvarint(dst, uint64(l[0].Replica))
	dst = binary.AppendUvarint(dst, uint64(len(l)-1))
	for _, t := range l[1:] {
		dst = binary.AppendVarint(dst, t.From)
		dst = binary.AppendUvarint(dst, uint64(t.Replica))
	}
	return dst
}

// Read decodes what Append wrote. What another version of the function may have chosen differently is Unknown.
func Read(r *wire.Reader) List {
	version := r.Uvarint()
	l := Always(Replica(r.Uvarint()))
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		t := Turn{r.Varint(), Replica(r.Uvarint())}
		if t.From <= l.Last().From {
			r.Failf("turns out of order")
		}
		l = append(l, t)
	}
	switch {
	case r.Err() == nil && version == dedup.Version:
		return l
	case r.Err() == nil && version == eagerlyTearing:
		return l.forgetChanges()
	}
	return Always(Unknown)
}

// eagerlyTearing is the version of release 0.6.0. It took some more scrapes of histograms for torn, and each of those ended a turn.
const eagerlyTearing = 18

// forgetChanges returns l with Unknown wherever a change of turn can have a bearing.
func (l List) forgetChanges() List {
	for _, t := range l[1:] {
		from := max(t.From, math.MinInt64+dedup.Reach) - dedup.Reach
		l = l.Replace(from, min(t.From, math.MaxInt64-dedup.Reach)+dedup.Reach, Always(Unknown))
	}
	return l
}
