package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func TestPreparingADeletionEndsOnlyIfTheDiskHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		h := &Host{cfg: Config{ID: "n", Clock: func() time.Duration { return time.Since(began) }}}
		takeAnHour := func() ([]byte, error) {
			select {
			case <-time.After(time.Hour):
			case <-t.Context().Done():
			}
			return []byte("done"), nil
		}
		reply, err := h.unlessDiskHangs(takeAnHour)
		require.NoError(t, err)
		require.Equal(t, "done", string(reply))

		h.appending.Store(int64(h.now()))
		_, err = h.unlessDiskHangs(takeAnHour)
		require.ErrorContains(t, err, "hangs")
	})
}
