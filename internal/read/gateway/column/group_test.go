package column

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysThatShareAHalfAreToldApart(t *testing.T) {
	var g groups
	keys := []key{{7, 1}, {7, 2}, {7, 3}, {9, 9}}
	for range 2 {
		for i, k := range keys {
			require.EqualValues(t, i, g.add(k))
		}
	}
	require.EqualValues(t, 2, g.lookUp(key{7, 3}))
	require.EqualValues(t, -1, g.lookUp(key{7, 4}))
	require.EqualValues(t, -1, g.lookUp(key{8, 1}))
}
