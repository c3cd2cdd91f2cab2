package split

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A cached result's key has its mode, and gateways of two releases exchange those.
func TestModesKeepTheirReleasedNumbers(t *testing.T) {
	require.Equal(t, []Mode{0, 1, 2, 3}, []Mode{Bold, Plain, Cautious, Unmarked})
}
