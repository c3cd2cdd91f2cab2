package store

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownASeriesWithGapsOfJustOverFiveMinutesIsNeverProved(t *testing.T) {
	isProved := func(gap int64) bool {
		p, _ := presenceAt(gap+gap/2, &Samples{T: []int64{0, gap, 2 * gap}, V: []float64{1, 1, 1}})
		return p == proved
	}
	require.True(t, isProved(299_990))
	var broken error
	if !isProved(300_010) {
		broken = errors.New("it is not proved between two of its samples")
	}
	knownbug.Open(t, "slow-series-never-prove-excess", broken)
}
