package route

import (
	"encoding/binary"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/batch"
)

func numbered(n int) []series {
	h, list := newHasher(), make([]series, n)
	for i := range list {
		list[i] = series{key: h.Sum(binary.AppendUvarint(nil, uint64(i))), place: place{batch.Ref(i), cluster.ShardID(i % 1024), uint32(i % 3)}}
	}
	return list
}

func TestTableGrowsUnderReadersAndForgetsIdleKeys(t *testing.T) {
	var tab table
	list := numbered(40_000)
	var wg sync.WaitGroup
	for part := range 4 {
		wg.Go(func() {
			mine := list[part*10_000:][:10_000]
			for i, s := range mine {
				tab.put(s.key, s.place)
				assert.Equal(t, mine[i/2].place, tab.get(mine[i/2].key))
			}
		})
	}
	wg.Wait()
	for range idlePeriods + 1 {
		require.Equal(t, len(list), tab.len())
		tab.lookUp(list[:1000])
		tab.age()
	}
	require.Equal(t, 1000, tab.len())
	tab.lookUp(list)
	for i, s := range list {
		require.Equal(t, i < 1000, s.ref == batch.Ref(i))
	}
}

func BenchmarkLookUp(b *testing.B) {
	tab, list := new(table), numbered(12_000_000)
	for _, s := range list {
		tab.put(s.key, s.place)
	}
	slots := 0
	for stripe := range stripes {
		slots += len(tab.slots(stripe))
	}
	for name, lookUp := range map[string]func([]series){
		"batched": tab.lookUp,
		"one by one": func(run []series) {
			for i := range run {
				run[i].place = tab.get(run[i].key)
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			for at := 0; b.Loop(); at = (at + 2000) % len(list) {
				lookUp(list[at:][:2000])
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/2000, "ns/series")
			b.ReportMetric(float64(32*slots)/float64(len(list)), "B/series")
		})
	}
}

func BenchmarkHash(b *testing.B) {
	for name, data := range map[string][]byte{"12": make([]byte, 12), "200": make([]byte, 200), "300": make([]byte, 300)} {
		b.Run("maphash/"+name, func(b *testing.B) {
			for h := newHasher(); b.Loop(); {
				h.Sum(data)
			}
		})
		b.Run("xxh3/"+name, func(b *testing.B) {
			for b.Loop() {
				xxh3.Hash128Seed(data, 7)
			}
		})
	}
}
