package store_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestALifeKnowsWhereTheLastOneEnded(t *testing.T) {
	sh, lset := storetest.Open(t, storetest.NewStore(t), 0), labels.FromStrings("__name__", "m")
	life := func() store.Life {
		live, _ := sh.Born(nil, nil, 0)
		l, ok := sh.Life(live[0].ID)
		require.True(t, ok)
		require.Equal(t, live[0], l.Series)
		return l
	}
	sh.Append(lset, 20, 1)
	sh.Append(lset, 10, 1)
	first := life()
	require.Equal(t, store.Life{Series: first.Series, First: 10}, first)

	sh.RetireAll()
	sh.Flush()
	sh.Append(lset, 30, 1)
	_, ok := sh.Life(first.Series.ID)
	require.False(t, ok)
	require.Equal(t, store.Life{Series: life().Series, First: 10, Returned: true, Before: 20}, life())
}

func TestOnlyTheNextAppendToAWatchedSeriesCounts(t *testing.T) {
	sh, lset := storetest.New(t), labels.FromStrings("__name__", "m")
	sh.Append(lset, 10, 1)
	live, _ := sh.Born(nil, nil, 0)
	require.True(t, sh.Watch(live[0].ID, 10))
	sh.Append(labels.FromStrings("__name__", "other"), 20, 1)
	require.Zero(t, sh.Woken())
	sh.Append(lset, 20, 1)
	sh.Append(lset, 30, 1)
	require.EqualValues(t, 1, sh.Woken())
	require.False(t, sh.Watch(live[0].ID, 10))
}
