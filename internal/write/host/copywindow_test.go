package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func TestAChunkWaitsForAPlaceButNotForADeadSource(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newCopyWindow()
		began := time.Now()
		time.AfterFunc(time.Millisecond, w.enter())
		leaveLate := w.enter()
		w.enter()
		require.Equal(t, time.Millisecond, time.Since(began))
		w.enter()
		require.Equal(t, maxFlight, time.Since(began))
		leaveLate()
		require.Len(t, w, chunksInFlight, "a chunk that has lost its place frees no other's")
	})
}
