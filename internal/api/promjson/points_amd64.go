package promjson

import (
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/lane"
)

// appendUsual is appendPoint for the leading points whose times have stamps and whose values putFloat writes itself, as far as
// b has capacity. It returns how many it has taken.
func (e *Encoder) appendUsual(b []byte, points []promql.FPoint) (_ []byte, taken int) {
	if !lane.Vector {
		return b, 0
	}
	free := b[len(b):cap(b)]
	written, taken := pointsAVX2(free, points, &e.stamps, &powersOfFive)
	return b[:len(b)+written], taken
}

//go:noescape
func pointsAVX2(out []byte, points []promql.FPoint, stamps *[1 << stampBits]stamp, powers *[23]uint64) (written, taken int)
