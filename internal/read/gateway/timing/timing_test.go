package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

func TestStagesAddUpAndSurviveTheHeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		w := Of(Start(t.Context()))
		lap := func(s Stage, d time.Duration) time.Duration {
			time.Sleep(d)
			return w.Lap(s)
		}
		lap(Parse, ms/4)
		w.Explain(RoundTiming{Blocked: lap(Network, 20*ms), Frames: 3, Bytes: 100, Node: "slow", Late: 5 * ms, Wait: 4 * ms, Work: 8 * ms})
		lap(Merge, 7*ms)
		// The gateway was busy for most of this node's work.
		w.Explain(RoundTiming{Blocked: lap(Network, 2*ms), Frames: 1, Bytes: 10, Node: "quick", Work: 6 * ms})
		w.AddWork(40 * time.Millisecond)
		b := w.Breakdown()
		require.Equal(t, 29*ms+ms/4, b.Total())
		require.Equal(t, `parse;dur=0.25, retry;dur=5, network;dur=3, node_wait;dur=4, node_work;dur=10, merge;dur=7, node;desc="slow", all_nodes_us;desc=40000, frames;desc=4, bytes;desc=110`, b.Header())
		require.Equal(t, b, ParseHeader("proxy;dur=1, "+b.Header()))
	})
}
