package host

import (
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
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

func TestManySeriesAreShedAfterADelayAndInTurns(t *testing.T) {
	var m mover
	sheds := batch.Frame{{Shard: 1}, {Shard: 2}}
	require.Empty(t, m.dueSheds(sheds, fewSeries+1, time.Second))
	require.Empty(t, m.dueSheds(sheds, fewSeries+1, shedDelay))
	require.Equal(t, sheds[:1], m.dueSheds(sheds, fewSeries+1, shedDelay+time.Second))
	require.Empty(t, m.dueSheds(sheds, fewSeries+1, shedDelay+time.Second))
	require.Equal(t, sheds, m.dueSheds(sheds, fewSeries, shedDelay+time.Second))
}

func TestCopiesAreRepeatedWhileTheyAreSlowOrGetQuicker(t *testing.T) {
	p := moveProgress{caughtUpIn: map[cluster.ShardID]time.Duration{}}
	require.True(t, p.needsAnotherCopy(1, 8*time.Second))
	require.False(t, p.needsAnotherCopy(2, quickCopy))
	require.True(t, p.needsAnotherCopy(1, 3*time.Second))
	require.True(t, p.needsAnotherCopy(1, 3*time.Second), "a freeze would time out, and the whole copy be lost")
	require.True(t, p.needsAnotherCopy(1, slowCopy))
	require.False(t, p.needsAnotherCopy(1, slowCopy))
}
