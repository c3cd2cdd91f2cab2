package partcache_test

import (
	"bytes"
	"math"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/partcache"
)

func part(n int) (partcache.Key, []byte) {
	return partcache.Key{File: uint64(n)}, bytes.Repeat([]byte{byte(n)}, 1000<<(n%8))
}

func TestTheCacheKeepsToItsBudgetAndReadersKeepTheirParts(t *testing.T) {
	const budget = 1 << 20
	dir := t.TempDir()
	c := partcache.New(budget, func() string { return dir }, func() int64 { return math.MaxInt64 })
	firstKey, first := part(0)
	require.NoError(t, c.Put(firstKey, first))
	held, pin := c.Get(firstKey)
	for n := 1; n < 300; n++ {
		require.NoError(t, c.Put(part(n)))
		require.LessOrEqual(t, c.Bytes(), int64(budget))
		for earlier := range n + 1 {
			key, want := part(earlier)
			got, pin := c.Get(key)
			require.True(t, got == nil || bytes.Equal(want, got))
			runtime.KeepAlive(pin)
		}
	}
	gone, _ := c.Get(firstKey)
	require.Nil(t, gone)
	require.Equal(t, first, held)
	runtime.KeepAlive(pin)
	names, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestTheCacheLeavesAFullDiskAlone(t *testing.T) {
	c := partcache.New(1<<20, t.TempDir, func() int64 { return 1000 })
	require.NoError(t, c.Put(part(0)))
	require.Zero(t, c.Bytes())
}
