package writers

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/wire"
)

// Append encodes s as docs/internals/formats/checkpoint.md says. Times after the first are relative to it.
func (s *Series) Append(dst []byte) []byte {
	base := s.signs.newest.T
	dst = binary.AppendVarint(dst, base)
	dst = appendTime(dst, s.horizon, base)
	dst = binary.AppendUvarint(dst, uint64(len(s.lives)))
	for _, l := range s.lives {
		dst = binary.AppendVarint(dst, l.start)
		dst = binary.AppendUvarint(dst, uint64(l.variant))
		dst = appendTime(dst, l.first, base)
		dst = appendPoint(dst, Point{l.last, l.level}, base)
		dst = append(dst, l.turns)
		dst = wire.AppendBool(dst, l.proven)
		dst = wire.AppendBool(dst, l.apart)
	}
	dst = s.signs.append(dst, base)
	return s.appendOptional(dst, base)
}

// The flags of the parts that few series have.
const (
	withBeat byte = 1 << iota
	withDeltas
)

func (s *Series) appendOptional(dst []byte, base int64) []byte {
	flags := len(dst)
	dst = append(dst, 0)
	if s.signs.beat != nil {
		dst[flags] |= withBeat
		for _, t := range s.signs.beat {
			dst = appendTime(dst, t, base)
		}
	}
	if s.deltas != nil {
		dst[flags] |= withDeltas
		dst = s.deltas.append(dst)
	}
	return dst
}

func (s *Series) readOptional(r *wire.Reader, base int64) {
	flags := wire.Enum(r, withBeat|withDeltas)
	if flags&withBeat != 0 {
		s.signs.beat = new(beat)
		for i := range s.signs.beat {
			s.signs.beat[i] = readTime(r, base)
		}
	}
	if flags&withDeltas != 0 {
		s.deltas = readDeltas(r)
	}
}

// Read decodes what Append wrote.
func Read(r *wire.Reader) *Series {
	base := r.Varint()
	s := &Series{horizon: readTime(r, base)}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		s.lives = append(s.lives, life{
			start: r.Varint(), variant: uint32(r.Uvarint()),
			first: readTime(r, base), last: readTime(r, base), level: r.Float(),
			turns: r.Byte(), proven: r.Bool(), apart: r.Bool(),
		})
	}
	s.signs = readSigns(r, base)
	s.readOptional(r, base)
	return s
}

func (s *signs) append(dst []byte, base int64) []byte {
	dst = wire.AppendFloat(dst, s.newest.Level)
	dst = appendPoint(dst, s.previous, base)
	dst = appendTime(dst, s.suspectedAt, base)
	dst = appendTime(dst, s.clashedAt, base)
	dst = append(dst, s.clashes)

	dst = appendPoint(dst, s.zigzag.peak, base)
	dst = binary.AppendVarint(dst, int64(s.zigzag.period))
	dst = wire.AppendBool(dst, s.zigzag.fell)
	return append(dst, s.zigzag.score)
}

func readSigns(r *wire.Reader, base int64) signs {
	return signs{
		newest: Point{base, r.Float()}, previous: readPoint(r, base),
		suspectedAt: readTime(r, base), clashedAt: readTime(r, base), clashes: r.Byte(),
		zigzag: zigzag{peak: readPoint(r, base), period: int32(r.Varint()), fell: r.Bool(), score: r.Byte()},
	}
}

// appendTime takes one byte for None.
func appendTime(dst []byte, t, base int64) []byte {
	dst = wire.AppendBool(dst, t != None)
	if t == None {
		return dst
	}
	return binary.AppendVarint(dst, t-base)
}

func readTime(r *wire.Reader, base int64) int64 {
	if !r.Bool() {
		return None
	}
	return base + r.Varint()
}

func appendPoint(dst []byte, p Point, base int64) []byte {
	return wire.AppendFloat(appendTime(dst, p.T, base), p.Level)
}

func readPoint(r *wire.Reader, base int64) Point { return Point{readTime(r, base), r.Float()} }
