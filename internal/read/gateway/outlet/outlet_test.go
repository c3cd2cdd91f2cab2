package outlet_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/outlet"
)

func TestASlowButSteadyClientIsCutOffOnlyForAnAnswerThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := outlet.NewPool(100)
		sending, cut := context.WithTimeout(t.Context(), 4*time.Minute)
		_, slow := outlet.Begin(t.Context(), cut)
		require.True(t, pool.TryHold(slow, "first", 100))
		go func() {
			defer slow.End()
			for sending.Err() == nil {
				slow.Write(func() { time.Sleep(time.Second) })
			}
		}()
		time.Sleep(time.Minute)
		require.NoError(t, sending.Err())

		began := time.Now()
		_, next := outlet.Begin(t.Context(), func() {})
		defer next.End()
		require.NoError(t, pool.Hold(t.Context(), next, "second", 100))
		require.InDelta(t, 11, time.Since(began).Seconds(), 1)
	})
}
