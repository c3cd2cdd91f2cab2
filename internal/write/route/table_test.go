package route

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/keys"
)

func numbered(n int) []series {
	h, list := keys.NewHasher("secret"), make([]series, n)
	for i := range list {
		list[i] = series{key: h.Sum(binary.AppendUvarint(nil, uint64(i))), place: place{batch.Ref(i), cluster.ShardID(i % 1024)}}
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
				tab.put(s)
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

func TestTableAgreesWithAMap(t *testing.T) {
	suite.Check(t, func(t *rapid.T) {
		var tab table
		all, known, lastUse := numbered(1500), map[Key]place{}, map[Key]int{}
		for i := range all { // so that stripes fill, and collide
			all[i].key.B >>= stripeBits - 1
			all[i].key.A &= 0xfff0_0000_ffff_ffff
		}
		period, rng := 0, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for range 60 {
			from := rng.IntN(len(all))
			some := slices.Clone(all[from : from+rng.IntN(len(all)-from)])
			if rng.IntN(2) == 0 {
				rng.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
			}
			switch rng.IntN(4) {
			case 0:
				tab.age()
				period++
				maps.DeleteFunc(known, func(k Key, _ place) bool { return period-lastUse[k] > idlePeriods })
				require.Equal(t, len(known), tab.len())
			case 1:
				for i := range some {
					some[i].ref = batch.Ref(rng.Uint32())
					known[some[i].key], lastUse[some[i].key] = some[i].place, period
				}
				tab.put(some...)
			default:
				tab.lookUp(some)
				for _, s := range some {
					lastUse[s.key] = period
					if s.place != cmp.Or(known[s.key], place{ref: noRef}) {
						t.Fatalf("%v is at %v", s, known[s.key])
					}
				}
			}
		}
	})
}

func TestASenderThatKeepsItsOrderIsSeldomSearchedFor(t *testing.T) {
	var tab table
	list := numbered(20_000)
	tab.put(list...)
	some := list[5000:7000]
	require.Less(t, tab.lookUpSome(some), 10)
	suite.Rand(t).Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	require.Greater(t, tab.lookUpSome(some), 1900)
	for range 30 * reorderOneIn {
		tab.lookUp(some)
	}
	require.Less(t, tab.lookUpSome(some), 10)
}

func BenchmarkLookUp(b *testing.B) {
	tab, list := new(table), numbered(12_000_000)
	tab.put(list...)
	tab.moved = tab.keys
	size := len(tab.pages) * pageLen * int(unsafe.Sizeof(entry{}))
	for _, s := range tab.index {
		size += 8 * len(s.slots)
	}
	for _, run := range []int{400, 20, 1} {
		runs := slices.Collect(slices.Chunk(list, run))
		suite.Rand(b).Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
		sent := slices.Concat(runs...)
		b.Run(fmt.Sprint("run=", run), func(b *testing.B) {
			for at := 0; b.Loop(); at = (at + 2000) % len(sent) {
				tab.lookUp(sent[at:][:2000])
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/2000, "ns/series")
			b.ReportMetric(float64(size)/float64(len(list)), "B/series")
		})
	}
}

func BenchmarkHash(b *testing.B) {
	for name, data := range map[string][]byte{"12": make([]byte, 12), "200": make([]byte, 200), "300": make([]byte, 300)} {
		b.Run("nh/"+name, func(b *testing.B) {
			for h := keys.NewHasher("secret"); b.Loop(); {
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

func TestTheTableGivesWayToWork(t *testing.T) {
	const bytes, known = 1 << 30, 100_000
	budget := memory.New(bytes)
	var tab table
	tab.joinBudget(budget, known*keyBytes)
	list := numbered(2 * known)
	tab.put(list...)
	require.InDelta(t, known, tab.len(), 1)

	budget.Collected(bytes)
	require.InDelta(t, known/16, tab.len(), pageLen)
	require.EqualValues(t, tab.len()*keyBytes, tab.cache.Used())
	found := 0
	for _, s := range list {
		if p := tab.get(s.key); p.ref != noRef {
			require.Equal(t, s.place, p)
			found++
		}
	}
	require.Equal(t, tab.len(), found)

	budget.Collected(0)
	tab.put(list[:known/2]...)
	require.Equal(t, list[known/2-1].place, tab.get(list[known/2-1].key))
}
