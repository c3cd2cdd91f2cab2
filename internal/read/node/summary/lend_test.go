package summary

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/sched"
)

func TestAReadThatWaitsForItsFeedKeepsNobodyFromACore(t *testing.T) {
	cores := sched.New(1)
	w := newWorld(t, 1, Config{Cores: cores})
	w.fill(named("m", "pod", "a"), w.now()-10*minute, func(int64) float64 { return 1 })
	l := leaf.New(leaf.Leaf{Matchers: selector("m"), Series: leaf.Placeholder, Reach: lookback, Op: leaf.Sum})
	id := w.add(l, plan.Window{Step: minute, Span: hour})
	w.settle()

	reader, other := cores.Begin(sched.Rule), cores.Begin(sched.Rule)
	require.NoError(t, reader.Wait(t.Context()))
	w.worker = reader
	var read sync.WaitGroup
	w.parts()[0].feed.mu.Hold(func() {
		read.Go(func() {
			defer reader.End()
			assert.True(t, w.read(id, l, w.last(5*minute, minute)).whole())
		})
		require.NoError(t, other.Wait(t.Context())) // The only core is the reader's.
		other.End()
	})
	read.Wait()
}
