package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/suite"
)

// These tests weigh the whole heap, so none may be parallel. journal/series-memory.md has the figures behind their bounds.

func (n *estateNode) heapPerSeries() float64 { return n.heap() / float64(n.store.Stats().Series) }

func (n *estateNode) countedBytes() (bytes int64) {
	for _, sh := range n.shards {
		sh.Review(time.Now())
		bytes += sh.SeriesMemory().Bytes
	}
	return bytes
}

func TestASeriesOfTheEstateTakesFewBytes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newEstateNode(t, estate.Config{Seed: 2, Scale: 0.001}, 16)
		n.scrape(5 * time.Minute)
		n.sweep()
		require.Less(t, n.heapPerSeries(), 158.0, "half way to a checkpoint")
		n.checkpoint()
		require.Less(t, n.heapPerSeries(), 136.0, "with no samples")
		counted := n.countedBytes()
		n.reopen()
		n.sweep()
		require.Less(t, n.countedBytes(), counted+counted/20, "from a checkpoint")
	})
}

func TestARolloutLeavesTheMemoryAsItWas(t *testing.T) {
	suite.Large(t)
	bubble.Test(t, func(t *testing.T) {
		n := newEstateNode(t, estate.Config{Seed: 2, Scale: 0.001}, 16)
		n.churn(10 * time.Minute)
		before, series := n.heap(), n.births
		n.RollOut(time.Now())
		for range 4 {
			n.scrape(store.MaxSweepEvery)
			n.sweep()
		}
		retired := n.births - int(n.store.Stats().Series)
		require.Greater(t, retired, series/2)
		inLimbo := n.heap()
		n.checkpoint()
		require.Less(t, (inLimbo-n.heap())/float64(retired), 320.0, "bytes that a checkpoint frees for each retired series, all samples included")
		n.churn(10 * time.Minute)
		require.Less(t, n.heap()/before, 1.15)
	})
}

func TestADayOfChurnLeavesTheMemoryAndTheFilesLevel(t *testing.T) {
	const retention = 4 * time.Hour
	bubble.Test(t, func(t *testing.T) {
		n := newEstateNode(t, estate.Config{Seed: 2, Scale: 0.002, Slice: "pods"}, 2)
		n.retention = retention
		n.churn(retention)
		heap, full := n.heap(), n.store.Stats()
		for range suite.Size(1, 5) {
			n.churn(retention)
			u := n.store.Stats()
			require.Less(t, (n.heap()-heap)/float64(u.Series), 80.0, "bytes a series that the heap has grown by")
			require.LessOrEqual(t, u.Files, full.Files+4)
			require.Less(t, u.Bytes, full.Bytes*5/4)
		}
		require.Greater(t, n.births, suite.Size(2, 5)*int(full.Series))
	})
}
