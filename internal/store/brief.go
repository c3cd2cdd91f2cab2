package store

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/segment"
)

// Brief is the handle of a retired series in 28 bytes, for a holder of millions. It has no labels and no pointers.
type Brief struct {
	key   [4]uint32
	life  coarseRange
	place segment.Place
	filed bool
}

// BriefOf shortens the handle of a retired series whose floats, stale markers aside, all lie in [mint, maxt]. It returns false if
// that would make the series slow to read, as it would one of a pair.
func BriefOf(s *Series, mint, maxt int64) (Brief, bool) {
	k := s.key
	b := Brief{
		key:  [4]uint32{uint32(k.Hi >> 32), uint32(k.Hi), uint32(k.Lo >> 32), uint32(k.Lo)},
		life: coarsen(segment.Range{MinT: mint, MaxT: maxt}), place: s.place, filed: s.filed,
	}
	return b, s.turns == nil && b.life != coarseRange{}
}

// ID returns that of the series.
func (b *Brief) ID() ID {
	return ID{key: Key{Hi: uint64(b.key[0])<<32 | uint64(b.key[1]), Lo: uint64(b.key[2])<<32 | uint64(b.key[3])}}
}

// Bounds returns the range that BriefOf was given, widened by up to 66 s at each end.
func (b *Brief) Bounds() (mint, maxt int64) {
	all := segment.AllTimes()
	return b.life.clip(all.MinT, all.MaxT)
}

// With makes a handle for which Shard.Labels gives lset.
func (b *Brief) With(lset labels.Labels) Series {
	return Series{ID: b.ID(), lset: lset, life: b.life, place: b.place, filed: b.filed}
}
