package native

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"google.golang.org/protobuf/encoding/protowire"
)

// KeepSum completes h's message in either version of remote write. The generated code leaves out a sum of -0, which then reads as 0.
func KeepSum(message []byte, h *histogram.FloatHistogram) []byte {
	const sumField = 3
	if h.Sum != 0 || !math.Signbit(h.Sum) {
		return message
	}
	return protowire.AppendFixed64(protowire.AppendTag(message, sumField, protowire.Fixed64Type), math.Float64bits(h.Sum))
}
