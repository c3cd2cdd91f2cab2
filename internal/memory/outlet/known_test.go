package outlet_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/memory/outlet"
)

func TestKnownAClientThatStillReadsIsCutOffForOthers(t *testing.T) {
	for _, eachPart := range []time.Duration{time.Second, 5 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			pool := outlet.NewPool(nil, "answers", memory.Existing(100))
			uncut, cut := context.WithCancel(t.Context())
			defer cut()
			for _, answer := range []string{"first", "second", "third"} {
				_, client := outlet.Begin(t.Context(), cut)
				require.NoError(t, pool.Hold(t.Context(), client, answer, 100))
				go func() {
					defer client.End()
					for began := time.Now(); uncut.Err() == nil && time.Since(began) < time.Minute; {
						client.Write(func() { time.Sleep(eachPart) })
					}
				}()
			}
			time.Sleep(2 * time.Minute)
			knownbug.Open(t, "slow-clients-are-cut-off", uncut.Err())
		})
	}
}
