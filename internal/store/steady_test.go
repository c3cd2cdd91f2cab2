package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASeriesThatStaysSteadyNeedsOnlyItsTimesChanged(t *testing.T) {
	stayed := 0
	for bits := range math.MaxUint8 + 1 {
		all := traits(bits)
		for _, gap := range []int32{0, 31, 32, 64, 4000, math.MaxInt32} {
			for _, change := range []int64{-1 << 32, -126, -125, -124, -2, -1, 0, 1, 2, 124, 125, 1 << 32} {
				s := series{beat: beat{newest: 1e12, gap: gap, traits: all}}
				next := s.newest + int64(gap) + change
				if next <= s.newest || !s.staysSteady(next) {
					continue
				}
				stayed++
				want := beat{newest: next, gap: int32(next - s.newest), traits: all}
				new(state).advance(&s, 0, next)
				require.Equal(t, want, s.beat)
				require.False(t, s.is(isWatched|replicated|aStream))
			}
		}
	}
	require.Positive(t, stayed)
}
