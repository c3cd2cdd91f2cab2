package store_test

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func liveSeries(sh *store.Shard) (series []store.Series) {
	events, _ := sh.Events(nil, "", store.Mark{})
	for _, e := range events {
		series = append(series, e.Series)
	}
	return series
}

type happening struct {
	kind store.EventKind
	time int64
}

func happenings(sh *storetest.Shard, since store.Mark) (list []happening) {
	events, _ := sh.Events(nil, "m", since)
	for _, e := range events {
		list = append(list, happening{e.Kind, e.Time})
	}
	return list
}

func onlyProgress(t *testing.T, sh *storetest.Shard) store.Progress {
	at := sh.LanesOf(nil, liveSeries(sh.Shard))[0]
	progress := sh.Progress(nil, []store.Strip{{ID: at.Strip, Mask: lane.Only(int(at.Lane))}})
	require.Len(t, progress, 1)
	return progress[0]
}

func TestEventsTellOfEveryLifeInOrder(t *testing.T) {
	sh, lset := storetest.New(t), named("m")
	start := sh.Mark()
	sh.Append(lset, 20, 1)
	sh.Append(lset, 10, 1)
	first, born := sh.LanesOf(nil, liveSeries(sh.Shard)), sh.Mark()
	sh.Append(named("other"), 10, 1)
	sh.RetireAll()
	sh.Flush()
	sh.Append(lset, 30, 1)
	sh.Append(lset, 40, 1)

	all := []happening{{store.Birth, 10}, {store.Retirement, 20}, {store.Return, 10}, {store.Surprise, 30}}
	require.Equal(t, all, happenings(sh, start))
	require.Equal(t, all[1:], happenings(sh, born))
	require.Empty(t, happenings(sh, sh.Mark()))

	second := sh.LanesOf(nil, liveSeries(sh.Shard))
	require.NotEqual(t, first, second)
	both := sh.SeriesIn(nil, append(first, second...), born, labels.EmptyLabels())
	require.True(t, both[0].Same(both[1].ID))
	require.Equal(t, lset, both[0].Labels())
}

func TestASteadySeriesIsFinalUntilJustBeforeItsNextScrape(t *testing.T) {
	sh, lset := storetest.New(t), named("m")
	sh.AppendAll(lset, []int64{0, 8000}, []float64{1, 1})
	require.EqualValues(t, 8000, onlyProgress(t, sh).Final)
	sh.Append(lset, 16_000, 1)
	require.EqualValues(t, 23_500, onlyProgress(t, sh).Final)

	mark := sh.Mark()
	sh.AppendAll(lset, []int64{23_501, 31_002}, []float64{1, 1})
	require.Empty(t, happenings(sh, mark))
	early := onlyProgress(t, sh).Final
	sh.Append(lset, early, 1)
	require.Equal(t, []happening{{store.Surprise, early}}, happenings(sh, mark))

	sh.AppendAll(lset, []int64{40_000, 48_000, 56_000, 64_000}, []float64{1, 1, 1, 1})
	require.EqualValues(t, 64_000, onlyProgress(t, sh).Final, "it is trusted again")
}

func TestAReplicaEndsTheBeatOfASeries(t *testing.T) {
	sh, lset := storetest.New(t), named("m")
	sh.AppendAll(lset, []int64{0, 80_000, 160_000}, []float64{1, 1, 1})
	mark, final := sh.Mark(), onlyProgress(t, sh).Final
	stream := storetest.Sample{Labels: lset, Replica: "a"}.Stream()
	sh.AppendAll(stream, []int64{final - 2, final + 80_000, final + 160_000}, []float64{1, 1, 1})
	told := happenings(sh, mark)
	require.Len(t, told, 1)
	require.Equal(t, store.Surprise, told[0].kind)
	require.LessOrEqual(t, told[0].time, final)
}

func TestOnlyTheNextAppendToAnEndedSeriesIsASurprise(t *testing.T) {
	sh, lset := storetest.New(t), named("m")
	watch := func(by int64) bool {
		ended, err := sh.WatchEnded(liveSeries(sh.Shard), by, new(store.Samples))
		require.NoError(t, err)
		return ended
	}
	sh.Append(lset, 5, 1)
	require.False(t, watch(100))
	sh.Append(lset, 10, math.Float64frombits(value.StaleNaN))
	require.True(t, onlyProgress(t, sh).MayBeStale)
	require.False(t, watch(9))
	require.True(t, watch(10))
	require.EqualValues(t, math.MaxInt64, onlyProgress(t, sh).Final)

	mark := sh.Mark()
	sh.Append(lset, 20, 1)
	sh.Append(lset, 50, 1)
	require.Equal(t, []happening{{store.Surprise, 20}}, happenings(sh, mark))
	require.EqualValues(t, 50, onlyProgress(t, sh).Final)
}
