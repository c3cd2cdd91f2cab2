package host

import (
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestALoadLeavesATenthOfTheSeriesLimitToSenders(t *testing.T) {
	source, now := storetest.New(t), time.Now().UnixMilli()
	source.Write(func(b *batch.Builder) {
		for i := range 100 {
			b.Float(b.Define(labels.FromStrings("__name__", "m", "pod", strconv.Itoa(i))), now, 1)
		}
	})
	from := widen.Cursor{Index: 1, Epoch: 1, Before: now}
	slice, err := source.NextSlice("m", from)
	require.NoError(t, err)
	loads, err := slice.Copy(widen.Cursor{Index: 1, Before: widen.EndOfTime}, placement.Shape{Bands: 1, Rows: 1}, []int{0}, nil)
	require.NoError(t, err)

	fits := func(counted int64, target *storetest.Shard) bool {
		l := seriesLimit{max: 1000}
		l.counted.Store(counted)
		return l.fitsLoad(target.Shard, loads[0])
	}
	require.True(t, fits(800, storetest.New(t)))
	require.False(t, fits(801, storetest.New(t)))
	require.True(t, fits(2000, source), "the series are live already")
}

func TestTargetsThatNeedTheSameSliceShareOneRead(t *testing.T) {
	ahead, behind := widen.Cursor{Index: 9, Before: 20}, widen.Cursor{Index: 5, Before: 10}
	interrupted := behind
	interrupted.Part = 7
	targets := []widen.Progress{{Cursor: ahead}, {Cell: 1, Cursor: behind}, {Cell: 2, Cursor: interrupted}}
	require.Equal(t, [][]*widen.Progress{{&targets[1], &targets[2]}, {&targets[0]}}, inStep(targets))
}
