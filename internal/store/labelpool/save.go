package labelpool

import (
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"
)

// Stored is some labels as a checkpoint has them. It is like a Text, but has only its own pairs, in one piece.
type Stored struct{ Pairs, Sets []byte }

// Saved tells where a Stored has the sets of one Text, without its bytes. The zero value has none.
type Saved struct {
	PairBytes, SetBytes int // of the Stored
	textBytes           int // of the Text's sets then

	// places has two varints for each set, in the order of the Text: its offset there and in the Stored, each minus that of the
	// set before. It takes about a byte a series.
	places []byte
}

// each visits the sets' offsets, in the order of the Text.
func (s *Saved) each(visit func(from, to uint32) bool) {
	var from, to uint32
	for rest := s.places; len(rest) > 0; {
		var forward, zigzag int
		forward, rest = uvarint(rest)
		zigzag, rest = uvarint(rest)
		from += uint32(forward)
		to += uint32(zigzag>>1 ^ -(zigzag & 1))
		if !visit(from, to) {
			return
		}
	}
}

// Saver extends a Stored by the sets of a Text that it lacks. Between two checkpoints about one series in thirty is new.
type Saver struct {
	// Added follows the earlier bytes. It may repeat their pairs.
	Added Stored

	earlier Saved
	copier  Copier
	// isSaved has a bit for each offset of an earlier set, and before counts the bits in the words before. The two lead to its
	// place in to.
	isSaved    []uint64
	before, to []uint32
	// fresh has 1 more than the place of each set by which the Text has grown, by its offset from there. revived has the places
	// of older sets that no series had last time.
	fresh    []uint32
	revived  map[uint32]uint32
	lastBase struct{ from, to uint32 } // from is 1 more than an offset
}

// NewSaver takes what an earlier Saver of the same Text has saved. The Text may have grown since.
func NewSaver(from Text, earlier Saved) *Saver {
	s := &Saver{earlier: earlier, isSaved: make([]uint64, earlier.textBytes/64+1), revived: map[uint32]uint32{}}
	s.copier = Copier{from: from, to: s}
	s.to = make([]uint32, 0, len(earlier.places)/2)
	for from, to := range earlier.each {
		s.isSaved[from/64] |= 1 << (from % 64)
		s.to = append(s.to, to)
	}
	s.before = make([]uint32, len(s.isSaved))
	for i, word := range s.isSaved[:len(s.isSaved)-1] {
		s.before[i+1] = s.before[i] + uint32(bits.OnesCount64(word))
	}

	const pairBytes = 3 // for each byte of sets, in Kubernetes' series
	setBytes := len(from.Sets) - earlier.textBytes
	s.Added = Stored{Pairs: make([]byte, 0, pairBytes*setBytes), Sets: make([]byte, 0, setBytes)}
	s.fresh = touched[uint32](setBytes)
	s.copier.pairs.reserve(setBytes / bytesPerPair)
	return s
}

// Save returns the Ref that a set has in the Stored.
func (s *Saver) Save(r Ref) Ref {
	if s.lastBase.from != r.Base+1 {
		to, known := s.find(r.Base)
		if !known {
			to = s.copier.copyBase(r.Base)
			s.note(r.Base, to)
		}
		s.lastBase.from = r.Base + 1
		s.lastBase.to = to
	}
	if r.Variant == 0 {
		return Ref{Base: s.lastBase.to}
	}
	to, known := s.find(r.Variant - 1)
	if !known {
		to = s.copier.copyVariant(r.Variant) - 1
		s.note(r.Variant-1, to)
	}
	return Ref{Base: s.lastBase.to, Variant: to + 1}
}

func (s *Saver) find(from uint32) (to uint32, known bool) {
	if at := int(from) - s.earlier.textBytes; at >= 0 {
		return s.fresh[at] - 1, s.fresh[at] != 0
	}
	word, bit := s.isSaved[from/64], uint64(1)<<(from%64)
	if word&bit == 0 {
		to, known = s.revived[from]
		return to, known
	}
	return s.to[int(s.before[from/64])+bits.OnesCount64(word&(bit-1))], true
}

func (s *Saver) note(from, to uint32) {
	if at := int(from) - s.earlier.textBytes; at >= 0 {
		s.fresh[at] = to + 1
	} else {
		s.revived[from] = to
	}
}

// Saved returns the earlier sets and the added ones.
func (s *Saver) Saved() Saved {
	if len(s.Added.Sets) == 0 {
		return s.earlier
	}
	places := make([]byte, 0, len(s.earlier.places)+len(s.fresh)/8)
	var last struct{ from, to uint32 }
	add := func(from, to uint32) {
		places = binary.AppendUvarint(places, uint64(from-last.from))
		places = binary.AppendVarint(places, int64(to)-int64(last.to))
		last.from = from
		last.to = to
	}
	revived := slices.Sorted(maps.Keys(s.revived))
	addRevivedBefore := func(end uint32) {
		for ; len(revived) > 0 && revived[0] < end; revived = revived[1:] {
			add(revived[0], s.revived[revived[0]])
		}
	}
	for from, to := range s.earlier.each {
		addRevivedBefore(from)
		add(from, to)
	}
	addRevivedBefore(math.MaxUint32)
	for at, to := range s.fresh {
		if to != 0 {
			add(uint32(s.earlier.textBytes+at), to-1)
		}
	}
	return Saved{
		PairBytes: s.earlier.PairBytes + len(s.Added.Pairs), SetBytes: s.earlier.SetBytes + len(s.Added.Sets),
		textBytes: len(s.copier.from.Sets), places: slices.Clone(places),
	}
}

func (s *Saver) addPair(item []byte) int {
	s.Added.Pairs = append(s.Added.Pairs, item...)
	return s.earlier.PairBytes + len(s.Added.Pairs) - len(item)
}

func (s *Saver) addBase(set []byte) uint32 {
	s.Added.Sets = append(s.Added.Sets, set...)
	return uint32(s.earlier.SetBytes + len(s.Added.Sets) - len(set))
}

func (s *Saver) addVariant(set []byte) uint32 { return 1 + s.addBase(set) }
