package route_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestRoundsShareTheirRetriesOfAStalledShard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const stall = 10 * time.Second
		c := routetest.New(1).UseKeys()
		t.Cleanup(c.Wait)
		w, body := c.Writer(t, route.Config{}), oneSource{span(1, 3), 1 << 20}
		require.NoError(t, body.write(w, 0))
		began := time.Now()
		var refused atomic.Int64
		c.Wait()
		c.Refuses = func([]byte) bool {
			if time.Since(began) >= stall {
				return false
			}
			refused.Add(1)
			return true
		}
		steadily(stall, func(n int64) { assert.NoError(t, body.write(w, 1+n)) })
		require.Less(t, time.Since(began), stall+1500*time.Millisecond)
		const firstTries = int64(stall / (30 * time.Millisecond))
		require.Less(t, refused.Load(), firstTries+firstTries/2)
	})
}
