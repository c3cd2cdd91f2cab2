package cache_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/wire"
)

var sampleGrid = leaf.Grid{Start: 7, Step: step, N: 40}

var sentAt = time.UnixMilli(1e12)

func sampleEntry() (cache.Key, *cache.Entry) {
	key, t := cache.KeyOf("c", "up", sampleGrid, 5), tail(sampleGrid, nil)
	key.Mode = 2
	key.Tenants = "shop"
	key.Route = 1 << 63
	t.Read, t.ErrorBound, t.Notes, t.TimedFrom = time.UnixMilli(99), 0.01, []string{"note"}, sampleGrid.At(30)
	t.Began = sentAt.Add(-time.Hour)
	t.Sources = []cache.Source{{Summary: 3, Positions: []cluster.Position{{Epoch: 1, Index: 2}}, FloorSum: -4, Series: 5, Groups: 6}}
	return key, cache.New(t)
}

func TestAnEntrySurvivesItsEncoding(t *testing.T) {
	for typ, fields := range map[reflect.Type]int{reflect.TypeFor[cache.Key](): 9, reflect.TypeFor[cache.Entry](): 10, reflect.TypeFor[cache.Source](): 8} {
		require.Equal(t, fields, typ.NumField(), "a new field of %s must travel too: see codec.go", typ)
	}
	key, e := sampleEntry()
	r := wire.NewReader(e.Append(key.Append(nil), sentAt))
	require.Equal(t, key, cache.ReadKey(r))
	got := cache.ReadEntry(r, key, sentAt)
	require.NoError(t, r.Done())
	require.Equal(t, e.Matrix(e.Grid).String(), got.Matrix(got.Grid).String())
	require.Equal(t, []any{e.Read, e.Grid, e.Sources, e.ErrorBound}, []any{got.Read, got.Grid, got.Sources, got.ErrorBound})
	require.Equal(t, e.Began, got.Began)
	require.Equal(t, 30, got.Guess(sampleGrid, sampleGrid.End(), 0), "the first step with a timed note")
	lacksNote := tail(sampleGrid.Slice(30, 40), nil)
	lacksNote.Sources = e.Sources
	require.Zero(t, got.Check(sampleGrid, lacksNote))

	key.Phase++
	r = wire.NewReader(e.Append(nil, sentAt))
	cache.ReadEntry(r, key, sentAt)
	require.Error(t, r.Done())
}

func FuzzReadEntry(f *testing.F) {
	key, e := sampleEntry()
	f.Add(e.Append(key.Append(nil), sentAt))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		key := cache.ReadKey(r)
		e := cache.ReadEntry(r, key, sentAt)
		if r.Done() != nil {
			return
		}
		r = wire.NewReader(e.Append(nil, sentAt))
		again := cache.ReadEntry(r, key, sentAt)
		require.NoError(t, r.Done())
		require.Len(t, again.Matrix(again.Grid), len(e.Matrix(e.Grid)))
	})
}

func TestWhatIsWorthMoving(t *testing.T) {
	_, e := sampleEntry()
	require.False(t, e.WorthMoving(8), "a few steps of a narrow query")
	require.True(t, e.WorthMoving(30), "most of it")
	e.Sources[0].Series, e.Sources[0].Groups = 1e6, 5000
	require.True(t, e.WorthMoving(3), "a few steps of a wide one")
	require.False(t, e.WorthMoving(0))
}
