package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func TestAHeartbeatDoesNotWaitForAShardThatIsHeldUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var g gauge[int]
		require.Equal(t, 1, g.read(func() int { return 1 }))

		unlocked := make(chan struct{})
		require.Equal(t, 1, g.read(func() int {
			<-unlocked
			return 2
		}))
		require.Equal(t, 1, g.read(func() int { return 3 }), "no second measurement may begin")

		close(unlocked)
		require.Equal(t, 2, g.read(func() int { return 4 }))
		require.Equal(t, 5, g.read(func() int { return 5 }))
	})
}
