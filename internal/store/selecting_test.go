package store

import (
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/tenant"
)

func TestAnEntryWaitsForNoMoreSelectionsThanThereAreCores(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		sh, _ := seedShard(t)
		cores := runtime.GOMAXPROCS(0)
		var (
			readers sync.WaitGroup
			begun   atomic.Int64
		)
		done := make(chan struct{})
		for range 10 * cores {
			readers.Go(func() {
				_, _, err := sh.selectMemory(math.MinInt64, math.MaxInt64, func(int64) {
					begun.Add(1)
					<-done
				})
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		underLock := begun.Load()
		close(done)
		readers.Wait()
		require.EqualValues(t, cores, underLock)
		require.EqualValues(t, 10*cores, begun.Load())
	})
}

func TestASelectorWithNoNameIndexesABacklogOfSeriesInSteps(t *testing.T) {
	sh := emptyShard(t)
	pods := 0
	addPods := func(n int) {
		var b batch.Builder
		for range n {
			b.Float(b.Define(labels.FromStrings("__name__", "up", "pod", fmt.Sprint(pods))), 1, 1)
			pods++
		}
		require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: sh.Position().Index + 1}, b.Append(nil), nil))
	}
	onPod := func(pod int) []*labels.Matcher {
		return []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "pod", fmt.Sprint(pod))}
	}
	requireFound := func(pod int) {
		found, err := sh.Select(nil, onPod(pod), 0, 1)
		require.NoError(t, err)
		require.Len(t, found, 1, "pod %d", pod)
	}
	addPods(1)
	requireFound(0)
	addPods(5*freshStep + 1)

	x := sh.nameless.byTenant[tenant.Default]
	underLock := func(step func()) {
		before := x.series
		sh.reading(step)
		require.LessOrEqual(t, x.series-before, freshStep)
		addPods(10)
	}
	ts := index.Trials{Reading: underLock}
	for isPending := true; isPending; isPending = ts.Pending() {
		ts.Run(func() bool { return false })
		underLock(func() { sh.narrowStrips(tenant.Default, onPod(1), &ts) })
	}
	require.Greater(t, x.series, 5*freshStep)

	addPods(2 * freshStep)
	for pod := range pods {
		requireFound(pod)
	}
}
