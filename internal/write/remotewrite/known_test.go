package remotewrite

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/knownbug"
)

func TestOneTargetsHugeLabelsCostNoOtherItsSamples(t *testing.T) {
	points := []point{{[]string{"__name__", "up", "job", "good"}, 1, 1.0}}
	for i := range 1999 { // the rest of Prometheus' default batch, each within the limits on labels
		points = append(points, point{[]string{"__name__", "m", "id", fmt.Sprint(i), "text", strings.Repeat("x", 16_000)}, 1, 1.0})
	}
	written, err := smallRig(t).send(V1, encode(V1, points...))
	if written.Floats > 0 {
		err = nil
	} else {
		require.Equal(t, fault.KindLimit, fault.KindOf(err), err)
	}
	knownbug.Open(t, "k5-large-write-refused-whole", err)
}
