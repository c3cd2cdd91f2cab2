package segment

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/tile"
)

// A strip lists its keys as a mask of lanes, and for each lane the part of the key that follows the source.
const maskSize, laneKeySize = 2, 10

// Strip is up to 16 series of one source in one file: their keys, and those of their tiles that overlap a range. It can be opened
// again and again.
type Strip struct {
	// At is equal only for the series of one strip of a file.
	At   uint32
	Used lane.Mask

	source   uint64
	keys     []byte
	file     []byte
	timeline *block.Timeline
	tiles    []block.Tile
}

// sourceSeed ties a strip to its source.
func sourceSeed(source uint64) uint32 { return uint32(source>>16) ^ uint32(source) }

func appendLaneKeys(dst []byte, keys *[lane.Count]Key, used lane.Mask) []byte {
	dst = binary.LittleEndian.AppendUint16(dst, uint16(used))
	for l := range used.All() {
		dst = appendLaneKey(dst, keys[l])
	}
	return dst
}

func appendLaneKey(dst []byte, k Key) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint16(dst, uint16(k.Hi)), k.Lo)
}

// open opens the strip at an offset, to which the table's entry for k points, and returns k's lane.
func (s *Strip) open(tl *block.Timeline, file []byte, at int, k Key) (l int, err error) {
	s.Used = 0
	s.tiles, s.keys, err = tl.OpenStrip(s.tiles[:0], file, at, sourceSeed(k.Source()))
	if err != nil || len(s.keys) < maskSize {
		return 0, block.ErrCorrupt
	}
	used := lane.Mask(binary.LittleEndian.Uint16(s.keys))
	s.keys = s.keys[maskSize:]
	if len(s.keys) != used.Len()*laneKeySize {
		return 0, block.ErrCorrupt
	}
	s.At = uint32(at)
	s.Used = used
	s.source = k.Source()
	s.file = file
	s.timeline = tl
	if l = s.Lane(k); l < 0 {
		return 0, block.ErrCorrupt
	}
	return l, nil
}

// Key returns the series in a lane that is Used.
func (s *Strip) Key(l int) Key {
	p := s.keys[(s.Used&lane.Below(l)).Len()*laneKeySize:]
	return Key{s.source<<16 | uint64(binary.LittleEndian.Uint16(p)), binary.LittleEndian.Uint64(p[2:])}
}

// is reports whether the key that p begins with is k.
func (s *Strip) is(p []byte, k Key) bool {
	return binary.LittleEndian.Uint64(p[2:laneKeySize]) == k.Lo && s.source<<16|uint64(binary.LittleEndian.Uint16(p)) == k.Hi
}

// Lane returns the lane of a series, or -1 if it is not in this strip.
func (s *Strip) Lane(k Key) int {
	for m, p := s.Used, s.keys; m != 0; m, p = m&(m-1), p[laneKeySize:] {
		if s.is(p, k) {
			return m.First()
		}
	}
	return -1
}

// LinedUp returns those of some lanes in which this strip has the series that is sought in that lane.
func (s *Strip) LinedUp(sought *[lane.Count]Sought, lanes lane.Mask) (same lane.Mask) {
	for m, p := s.Used, s.keys; m&lanes != 0; m, p = m&(m-1), p[laneKeySize:] {
		if s.is(p, sought[m.First()].Key) {
			same |= m & -m
		}
	}
	return same & lanes
}

// Len returns the number of tiles in range.
func (s *Strip) Len() int { return len(s.tiles) }

// Span returns the first and the last time of tile k, and its rows.
func (s *Strip) Span(k int) (mint, maxt int64, rows int) { return s.timeline.Span(k) }

// checked returns the bytes of tile k, if its header and its times are undamaged.
func (s *Strip) checked(k int) ([]byte, error) {
	t := &s.tiles[k]
	data := s.file[t.At:t.End]
	if tile.Checksum(data) != t.Checksum {
		return nil, block.ErrCorrupt
	}
	return data, nil
}

// Open opens some lanes of tile k. That checks its times too.
func (s *Strip) Open(k int, t *tile.Tile, want lane.Mask) error {
	data, err := s.checked(k)
	if err != nil {
		return err
	}
	if err := t.Open(data, want); err != nil {
		return err
	}
	if _, _, rows := s.Span(k); t.Rows != rows || t.Used&^s.Used != 0 {
		return block.ErrCorrupt
	}
	return nil
}

// AppendTimes appends all the times of tile k.
func (s *Strip) AppendTimes(ts []int64, k int) ([]int64, error) {
	if _, err := s.checked(k); err != nil {
		return ts, err
	}
	return s.timeline.AppendTimesOf(ts, k)
}
