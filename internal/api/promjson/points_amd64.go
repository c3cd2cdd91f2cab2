package promjson

import (
	"github.com/prometheus/prometheus/promql"
	"golang.org/x/sys/cpu"

	"harborline.example/tidemark/internal/lane"
)

// blockPoints are written at once by blocksAVX512.
const blockPoints = 8

// wide says whether this processor can run blocksAVX512.
var wide = cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VPOPCNTDQ

// appendUsual is appendPoint for the leading points whose times have stamps and whose values putFloat writes itself, as far as
// b has capacity. It returns how many it has taken.
func (e *Encoder) appendUsual(b []byte, points []promql.FPoint) (_ []byte, taken int) {
	if !lane.Vector {
		return b, 0
	}
	if wide && len(points) >= blockPoints {
		var written int
		written, taken = blocksAVX512(b[len(b):cap(b)], points)
		b = b[:len(b)+written]
	}
	written, more := pointsAVX2(b[len(b):cap(b)], points[taken:], &e.stamps, &powersOfFive)
	return b[:len(b)+written], taken + more
}

// blocksAVX512 takes whole blocks whose times are whole seconds of ten digits. It needs no stamps.
//
//go:noescape
func blocksAVX512(out []byte, points []promql.FPoint) (written, taken int)

//go:noescape
func pointsAVX2(out []byte, points []promql.FPoint, stamps *[1 << stampBits]stamp, powers *[23]uint64) (written, taken int)
