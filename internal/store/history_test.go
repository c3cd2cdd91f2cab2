package store_test

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// asBlocks cuts each replica's samples by time, and sorts each block by series, as an import sends them. The blocks come oldest
// first, as into an empty cluster, or in any order.
func asBlocks(rng *rand.Rand, requests []storetest.Request, length int64) (blocks []storetest.Request) {
	var all []storetest.Sample
	for _, r := range requests {
		all = append(all, r.Samples...)
	}
	byBlock := func(a, b storetest.Sample) int {
		return cmp.Or(cmp.Compare(a.Replica, b.Replica), cmp.Compare(a.T/length, b.T/length))
	}
	slices.SortStableFunc(all, func(a, b storetest.Sample) int {
		return cmp.Or(byBlock(a, b), labels.Compare(a.Labels, b.Labels), cmp.Compare(a.T, b.T))
	})
	for i, s := range all {
		if i == 0 || byBlock(all[i-1], s) != 0 || rng.IntN(400) == 0 {
			blocks = append(blocks, storetest.Request{History: true})
		}
		blocks[len(blocks)-1].Samples = append(blocks[len(blocks)-1].Samples, s)
	}
	for range rng.IntN(3) * rng.IntN(len(blocks)) {
		i, j := rng.IntN(len(blocks)), rng.IntN(len(blocks))
		blocks[i], blocks[j] = blocks[j], blocks[i]
	}
	return blocks
}

// Runs are appended, late, and before the horizon, in series with and without replicas.
func TestLoadedRunsShowWhatTheFunctionChoosesAndTellEveryChange(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		m := &pairModel{Shard: storetest.Open(t, storetest.NewStore(t), 7), peer: storetest.NewStore(t), t: t, rng: rand.New(rand.NewPCG(seed, 2))}
		if seed%2 == 1 {
			m.bucket = new(storetest.Bucket)
			m.bucket.Attach(m.peer)
			m.bucket.Attach(m.Store)
		}
		sc := storetest.Scrapes{
			Replicas: [][]string{{""}, {"a"}, {"a", "b"}, {"", "b"}, {"a", "b", "c"}}[m.rng.IntN(5)],
			Interval: []int64{2000, 15_000, 60_000, 120_000}[m.rng.IntN(4)], FaultOneIn: []int{30, 150, 1000}[m.rng.IntN(3)],
			Targets: 1, Start: 1e9, Count: 300,
		}
		for _, block := range asBlocks(m.rng, storetest.RandomReplicas(m.rng, sc), sc.Interval*(10+m.rng.Int64N(100))) {
			m.sendAndCheckNews(block)
			m.disturb(sc)
			m.checkReads(sc)
		}
		m.checkStreams()
	})
}

// The twin is a map in which the first value at a time stays.
func TestLoadedRunsAreStoredAsSingleSamplesAre(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		const start, interval, scrapes = 1e9, 15_000, 40_000
		rng, sh, bucket := rand.New(rand.NewPCG(seed, 3)), storetest.New(t), new(storetest.Bucket)
		bucket.Attach(sh.Store)
		stored := map[string]map[int64]float64{}
		for round := range 150 {
			name := strconv.Itoa(rng.IntN(1 + round/10))
			if stored[name] == nil {
				stored[name] = map[int64]float64{}
			}
			var conflicts []batch.Reject
			position, oldest, index := sh.Position(), int64(math.MaxInt64), 0
			res := sh.Write(func(b *batch.Builder) {
				b.From(batch.Sender{Replica: batch.History})
				ref := b.Define(labels.FromStrings("__name__", "m", "i", name))
				for range 1 + rng.IntN(3) {
					at, v := start+interval*rng.Int64N(scrapes), float64(rng.IntN(2))
					for range rng.IntN(1 << rng.IntN(12)) {
						at += interval * (1 + rng.Int64N(500)/499)
						b.Float(ref, at, v)
						if old, isTaken := stored[name][at]; !isTaken {
							stored[name][at] = v
							oldest = min(oldest, at)
						} else if old != v {
							conflicts = append(conflicts, batch.Reject{Index: index, Cause: batch.Conflict})
						}
						index++
					}
				}
			})
			require.Equal(t, conflicts, append([]batch.Reject(nil), res.Rejects...))
			told, _ := sh.Oldest("m", position)
			require.LessOrEqual(t, told, oldest, "caches are told")
			switch rng.IntN(30) {
			case 0:
				sh.Offload(bucket, start+interval*rng.Int64N(2*scrapes))
			case 1:
				sh.RetireAll()
			case 2, 3:
				sh.Flush()
			}
		}
		found, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
		require.NoError(t, err)
		got := map[string]map[int64]float64{}
		for _, s := range found {
			var samples store.Samples
			require.NoError(t, sh.Load(s, math.MinInt64, math.MaxInt64, &samples))
			require.True(t, slices.IsSorted(samples.T))
			got[s.Labels().Get("i")] = map[int64]float64{}
			for i, at := range samples.T {
				got[s.Labels().Get("i")][at] = samples.V[i]
			}
			require.Len(t, got[s.Labels().Get("i")], len(samples.T))
		}
		for name, want := range stored {
			require.True(t, maps.Equal(want, got[name]), name)
		}
	})
}
