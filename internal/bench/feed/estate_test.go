package feed_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bubble"
)

func TestAnEstatesPartsKeepPaceAndCatchUpAfterAStall(t *testing.T) {
	e, err := estate.New(estate.Config{Seed: 1, Scale: 0.03, Slice: "up"})
	require.NoError(t, err)
	require.Equal(t, 3*estate.QueuesPerAgent, e.Queues())
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		samples := map[bool]int{} // by whether the sender was catching up
		start := time.Now()
		for part := range 2 {
			f, stop := startLive(t, feed.Config{
				Estate: e, Part: feed.Part{Index: part, Of: 2}, Receiver: receiver(func() error { return nil }),
				OnAck: func(a feed.Ack) {
					mu.Lock()
					defer mu.Unlock()
					samples[a.CatchingUp] += a.Samples
				},
			})
			defer func() { require.NoError(t, stop()) }()
			f.ScheduleStall(start.Add(time.Minute), start.Add(3*time.Minute))
		}
		time.Sleep(3*time.Minute - time.Second)
		mu.Lock()
		require.Zero(t, samples[true])
		mu.Unlock()

		time.Sleep(2*time.Minute + time.Second)
		mu.Lock()
		defer mu.Unlock()
		require.InEpsilon(t, 300*e.SamplesPerSecond, samples[true]+samples[false], 0.02)
		const firstAgentsPods = 1280
		require.InEpsilon(t, 120*e.SamplesPerSecond*firstAgentsPods/float64(e.Pods), samples[true], 0.1)
	})
}
