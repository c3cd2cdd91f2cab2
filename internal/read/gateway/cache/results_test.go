package cache_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/cache"
)

// A gateway among many gets a stream of copies that it will hardly use again. Its own entries must last until their first refresh.
func TestCopiesDoNotPushOutTheEntriesOfTheirHome(t *testing.T) {
	const limit, panels, copiesEach = 1 << 20, 300, 50
	hour := leaf.Grid{Step: 15_000, N: 241}
	keyOf := func(text ...any) cache.Key { return cache.KeyOf("c", fmt.Sprint(text...), hour, 1) }
	entry := cache.New(&cache.Tail{Grid: hour})
	results, now := cache.NewResults(limit), time.Unix(0, 0)
	for i := range panels {
		results.Put(keyOf("own", i), entry, true, now)
		for k := range copiesEach {
			results.Put(keyOf("copy", i, k), entry, false, now)
			if k%2 == 0 {
				results.Get(keyOf("copy", i, k), now)
			}
		}
		now = now.Add(time.Minute / panels)
		require.LessOrEqual(t, results.Bytes(), int64(limit))
	}
	for i := range panels {
		require.NotNil(t, results.Get(keyOf("own", i), now), i)
	}
	require.NotNil(t, results.Get(keyOf("copy", panels-1, 0), now), "copies have the rest")
}

func TestItemsThatNobodyUsesAnyMoreMakeRoomForNewOnes(t *testing.T) {
	c, now := cache.NewLRU[int, int](16_000, oneTenant), time.Unix(0, 0)
	c.ShareLoad(16)
	for i := 1; i <= 150; i++ {
		c.Put(-i, i, 100, now)
		c.Get(-i, now)
	}
	now = now.Add(10 * time.Minute)
	for i := 1; i <= 100; i++ {
		c.Put(i, i, 100, now)
	}
	require.Equal(t, 1, c.Get(1, now))
	require.Equal(t, 150, c.Get(-150, now), "an old one stays while there is room")
}
