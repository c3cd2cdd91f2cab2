package writers

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/wire"
)

// heardApart stands in the place of life.apart if that is true, and life.heard follows.
const heardApart uint8 = 2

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
		if l.heard == 0 {
			dst = wire.AppendBool(dst, l.apart)
		} else {
			dst = binary.AppendVarint(append(dst, heardApart), l.heard-base)
		}
	}
	return s.signs.append(dst, base)
}

// Read decodes what Append wrote.
func Read(r *wire.Reader) *Series {
	base := r.Varint()
	s := &Series{horizon: readTime(r, base)}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		l := life{
			start: r.Varint(), variant: uint32(r.Uvarint()),
			first: readTime(r, base), last: readTime(r, base), level: r.Float(),
			turns: r.Byte(), proven: r.Bool(),
		}
		apart := wire.Enum(r, heardApart)
		l.apart = apart != 0
		if apart == heardApart {
			l.heard = base + r.Varint()
		}
		s.lives = append(s.lives, l)
	}
	s.signs = readSigns(r, base)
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
	dst = append(dst, s.zigzag.score)

	dst = wire.AppendBool(dst, s.beat != nil)
	if s.beat != nil {
		for _, t := range s.beat {
			dst = appendTime(dst, t, base)
		}
	}
	return dst
}

func readSigns(r *wire.Reader, base int64) signs {
	s := signs{
		newest: Point{base, r.Float()}, previous: readPoint(r, base),
		suspectedAt: readTime(r, base), clashedAt: readTime(r, base), clashes: r.Byte(),
		zigzag: zigzag{peak: readPoint(r, base), period: int32(r.Varint()), fell: r.Bool(), score: r.Byte()},
	}
	if r.Bool() {
		s.beat = new(beat)
		for i := range s.beat {
			s.beat[i] = readTime(r, base)
		}
	}
	return s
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
