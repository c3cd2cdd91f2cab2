package head

import (
	"maps"
	"math/bits"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/paged"
)

// Place is a lane of a strip. Strips are numbered from 1, so the zero value is no place.
type Place struct {
	Strip uint32
	Lane  uint8
}

func (p Place) mask() lane.Mask { return lane.Only(int(p.Lane)) }

// StripID names a strip for as long as its arena exists. The zero value names none.
type StripID struct {
	Number uint32 // another strip may get it later
	Serial uint32
}

// Origin is what decides the strip of a new series.
type Origin struct {
	Source uint32 // a hash that is equal for series that may share a strip
	Time   int64  // of its first sample, if that is known
}

// strip tells which series a strip has. A lane is never given out again, and a strip whose series have all
// retired takes no more.
type strip struct {
	serial uint32 // 0 if the strip is free
	source uint32
	born   uint32 // the low bits of its first Origin.Time
	// slots is the slot of lane 0 if those of the other lanes follow it, and else an index in strips.scattered.
	slots           uint32
	used, live, odd lane.Mask
	scattered       bool
	stride          uint8 // of its first table in the last generation, which this one's is likely to reach
}

// strips is the part of an Arena that outlasts its generations.
type strips struct {
	all       paged.List[strip] // by number; the first is never used
	scattered paged.List[[lane.Count]uint32]
	open      map[uint32]uint32 // by source: its newest strip, if that may take more series
	taken     uint32            // no strip from 1 to this one is free
	mostOpen  int               // since open was made
	serial    uint32
	freed     int // strips, since scattered was last rebuilt
}

// Open returns a series' slot in the strip that a new series of some origin might join. sameScrape says that the strip's first
// series had that origin too.
func (ss *strips) Open(o Origin) (number, slot uint32, sameScrape, ok bool) {
	number, ok = ss.open[o.Source]
	if !ok {
		return 0, 0, false, false
	}
	s := ss.all.At(number)
	return number, ss.Slot(number, bits.Len16(uint16(s.live))-1), s.born == uint32(o.Time), true
}

// NewStrip begins a strip, which must be given a series at once, and returns its number.
func (ss *strips) NewStrip(o Origin) uint32 {
	ss.taken++
	for ss.taken < ss.all.Len() && ss.all.At(ss.taken).serial != 0 {
		ss.taken++
	}
	if ss.taken >= maxStrips {
		panic("head: too many strips in one shard")
	}
	ss.all.Extend(ss.taken + 1)
	ss.serial = max(ss.serial+1, 1)
	*ss.all.At(ss.taken) = strip{serial: ss.serial, source: o.Source, born: uint32(o.Time)}
	if ss.open == nil {
		ss.open = map[uint32]uint32{}
	}
	ss.open[o.Source] = ss.taken
	ss.mostOpen = max(ss.mostOpen, len(ss.open))
	return ss.taken
}

// extend makes a list at least n long, with zeros. It grows by an eighth, where append would leave a third unused.
func extend[T any](list []T, n int) []T {
	if n > cap(list) {
		list = append(make([]T, 0, n+n/8+2), list...)
	}
	return list[:max(n, len(list))]
}

// Next returns the place after the last that has been used in a strip, and false if there is none.
func (ss *strips) Next(number uint32) (Place, bool) {
	next := bits.Len16(uint16(ss.all.At(number).used))
	return Place{number, uint8(next)}, next < lane.Count
}

// Unused reports whether no series has had a place in a strip.
func (ss *strips) Unused(p Place) bool { return ss.all.At(p.Strip).used&p.mask() == 0 }

// Join gives an unused place to the series in a slot.
func (ss *strips) Join(p Place, slot uint32) {
	s := ss.all.At(p.Strip)
	if s.live == 0 {
		s.slots = slot - uint32(p.Lane)
	}
	if !s.scattered && s.slots+uint32(p.Lane) != slot {
		n := ss.scattered.Len()
		ss.scattered.Extend(n + 1)
		for i := range s.live.All() {
			ss.scattered.At(n)[i] = s.slots + uint32(i)
		}
		s.slots = n
		s.scattered = true
	}
	if s.scattered {
		ss.scattered.At(s.slots)[p.Lane] = slot
	}
	s.live |= p.mask()
	s.used |= p.mask()
	if s.used == lane.Full {
		ss.close(p.Strip)
	}
}

func (ss *strips) close(number uint32) {
	if source := ss.all.At(number).source; ss.open[source] == number {
		delete(ss.open, source)
	}
}

// Leave says that a series has retired. Its samples stay in its lane until a checkpoint has taken them.
func (ss *strips) Leave(p Place) StripID {
	s := ss.all.At(p.Strip)
	s.live &^= p.mask()
	if s.live == 0 {
		ss.close(p.Strip)
	}
	return ss.ID(p.Strip)
}

// SetOdd sets what Odd tells of a place.
func (ss *strips) SetOdd(p Place, odd bool) {
	s := ss.all.At(p.Strip)
	s.odd &^= p.mask()
	if odd {
		s.odd |= p.mask()
	}
}

// ID returns the lasting name of a strip that has a live series.
func (ss *strips) ID(number uint32) StripID { return StripID{number, ss.all.At(number).serial} }

// Live returns the lanes whose series have not retired.
func (ss *strips) Live(id StripID) lane.Mask {
	if id.Number >= ss.all.Len() || ss.all.At(id.Number).serial != id.Serial {
		return 0
	}
	return ss.all.At(id.Number).live
}

// Odd returns the live lanes that need more than their tables and files to be read.
func (ss *strips) Odd(number uint32) lane.Mask { return ss.all.At(number).odd & ss.all.At(number).live }

// Slot returns the slot of the series in a live lane.
func (ss *strips) Slot(number uint32, i int) uint32 {
	s := ss.all.At(number)
	if s.scattered {
		return ss.scattered.At(s.slots)[i]
	}
	return s.slots + uint32(i)
}

// dead lists the strips whose series have all retired.
func (ss *strips) dead() (numbers []uint32) {
	for number, s := range ss.all.All() {
		if s.serial != 0 && s.live == 0 {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// free lets new strips have the numbers of dead ones, and in time gives up the memory that those took.
func (ss *strips) free(dead []uint32) {
	if len(dead) == 0 {
		return
	}
	for _, number := range dead {
		*ss.all.At(number) = strip{}
	}
	ss.taken = 0
	ss.freed += len(dead)
	if 8*ss.freed < int(ss.all.Len()) { // The rest takes a pass over all strips, for which writes wait.
		return
	}
	ss.freed = 0
	var scattered paged.List[[lane.Count]uint32]
	end := uint32(0)
	for number, s := range ss.all.All() {
		if s.serial == 0 {
			continue
		}
		end = number + 1
		if s.scattered {
			scattered.Append(*ss.scattered.At(s.slots))
			s.slots = scattered.Len() - 1
		}
	}
	ss.all.Truncate(end)
	ss.all.Clip(0)
	scattered.Clip(0)
	ss.scattered = scattered
	if 2*len(ss.open) < ss.mostOpen { // A map never shrinks.
		open := make(map[uint32]uint32, len(ss.open))
		maps.Copy(open, ss.open)
		ss.open = open
		ss.mostOpen = len(open)
	}
}
