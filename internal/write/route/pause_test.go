package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestsAfterAPauseAreDatedBeforeIt(t *testing.T) {
	var p pauses
	at := func(second int) Moment {
		return Moment{at: time.Unix(int64(second), 0), fences: fenceList{uint64(second)}}
	}
	// A second pause within the first one's backlog keeps the first one's date.
	for _, step := range [][2]int{{1, 1}, {2, 2}, {10, 2}, {11, 2}, {20, 2}, {21, 2}, {22, 2}, {23, 23}, {24, 24}, {30, 24}, {31, 24}, {32, 24}, {33, 33}, {35, 33}} {
		got, paused := p.earliest(at(step[0]))
		require.Equal(t, at(step[1]), got)
		require.Equal(t, step[0] != step[1], paused)
	}
}
