package remotewrite

import (
	"encoding/binary"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang/snappy"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func TestStalledSendersHoldUpNoWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := smallRig(t)
		for _, size := range []uint64{2 << 20, 128 << 10, 128 << 10, 128 << 10, 128 << 10} {
			body, sender := io.Pipe()
			defer sender.Close()
			go func() { _, _ = r.Write(t.Context(), V1, body) }()
			_, _ = sender.Write(append(binary.AppendUvarint(nil, size), 0, 0)[:binary.MaxVarintLen32])
			synctest.Wait()
		}
		began := time.Now()
		_, err := r.send(V1, encode(V1, point{[]string{"__name__", "quick"}, 1, 1.0}))
		require.NoError(t, err)
		require.Less(t, time.Since(began), time.Second)

		body, sender := io.Pipe()
		go func() {
			for _, b := range snappy.Encode(nil, encode(V1, point{[]string{"__name__", "slow"}, 1, 1.0})) {
				time.Sleep(50 * time.Millisecond)
				_, _ = sender.Write([]byte{b})
			}
			sender.Close()
		}()
		_, err = r.Write(t.Context(), V1, body)
		require.NoError(t, err)
		require.Len(t, r.Samples(), 2)
	})
}
