package turn

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/wire"
)

func TestTheTurnsOfAnEarlierVersionHoldOnlyWhereItChoseAlike(t *testing.T) {
	const a, b, day = FirstNamed, FirstNamed + 1, 86_400_000
	readAs := func(version byte, l List) List {
		encoded := l.Append(nil)
		encoded[0] = version
		return Read(wire.NewReader(encoded))
	}
	l := List{{math.MinInt64, a}, {day, Nobody}, {day + 30_000, a}, {3 * day, b}}
	require.Equal(t, l, readAs(dedup.Version, l))
	require.Equal(t, Always(Unknown), readAs(17, l))
	require.Equal(t, Always(a), readAs(eagerlyTearing, Always(a)))
	require.Equal(t, List{
		{math.MinInt64, a}, {day - dedup.Reach, Unknown}, {day + 30_001 + dedup.Reach, a},
		{3*day - dedup.Reach, Unknown}, {3*day + 1 + dedup.Reach, b},
	}, readAs(eagerlyTearing, l))
	require.Equal(t, eagerlyTearing+1, dedup.Version, "a further change of the function must decide what it keeps of 0.6.0's turns")
}
