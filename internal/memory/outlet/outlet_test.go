package outlet_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/memory/outlet"
)

func TestASlowButSteadyClientHoldsUpNobodyForLong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pool := outlet.NewPool(nil, "answers", memory.Existing(100))
		// send returns how long an answer waited for room, and a context that ends if its client is cut off.
		send := func(answer string) (float64, context.Context) {
			sending, cut := context.WithCancel(t.Context())
			_, client := outlet.Begin(t.Context(), cut)
			began := time.Now()
			require.NoError(t, pool.Hold(t.Context(), client, answer, 100))
			go func() {
				defer client.End()
				for sending.Err() == nil && time.Since(began) < 4*time.Minute {
					client.Write(func() { time.Sleep(time.Second) })
				}
			}()
			return time.Since(began).Seconds(), sending
		}
		_, first := send("first")
		waited, second := send("second")
		require.Less(t, waited, 2.0)
		time.Sleep(time.Minute)
		require.NoError(t, second.Err())

		waited, _ = send("third")
		require.InDelta(t, 11, waited, 1)
		require.NoError(t, first.Err(), "it has stepped aside")
		require.Error(t, second.Err(), "it had no room to")
		time.Sleep(5 * time.Minute)
	})
}
