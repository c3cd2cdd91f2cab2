package gather_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

func total(frames map[string]int) (n int) {
	for _, count := range frames {
		n += count
	}
	return n
}

func TestBriefStallsOfSingleNodesStayOutOfTheTail(t *testing.T) {
	simulate(t, 16, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		f.mustRead(t, "a")
		const queries = 1000
		calm, r := total(f.sent())*queries, rand.New(rand.NewPCG(1, 0))
		f.set(func(string) behaviour {
			if r.IntN(100) == 0 {
				return behaviour{delay: 45 * time.Millisecond}
			}
			return behaviour{delay: time.Millisecond + time.Duration(r.IntN(3000))*time.Microsecond}
		})
		var waits []time.Duration
		for range 2 * queries {
			waits = append(waits, f.mustRead(t, "a").took)
			if len(waits) == queries {
				f.sent()
			}
			time.Sleep(200 * time.Millisecond)
		}
		waits = waits[queries:]
		slices.Sort(waits)
		frames := total(f.sent())
		t.Logf("p50 %v, p99 %v, %d frames for %d", waits[queries/2], waits[queries*99/100], frames, calm)
		require.Less(t, waits[queries*99/100], 15*time.Millisecond)
		require.Less(t, frames, calm*5/4)
	})
}

func TestAPausedNodeIsNotWaitedForAsLongAsTheLastOutage(t *testing.T) {
	simulate(t, 6, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		f.all(behaviour{delay: 900 * time.Millisecond})
		for range 100 {
			f.mustRead(t, "a")
		}
		f.all(behaviour{delay: time.Millisecond})
		for range 30 {
			f.mustRead(t, "a")
			time.Sleep(80 * time.Millisecond)
		}
		f.sent()
		f.mustRead(t, "a")
		f.only(slices.Min(slices.Collect(maps.Keys(f.sent()))), behaviour{paused: true})
		delayed := 0
		for range 100 {
			time.Sleep(80 * time.Millisecond)
			took := f.mustRead(t, "a").took
			require.Less(t, took, 15*time.Millisecond)
			if took > 0 {
				delayed++
			}
		}
		require.Equal(t, 1, delayed)
	})
}

// hot gives every shard the same six warm holders.
func (f *fleet) hot() {
	m, all := f.Map().Clone(), []cluster.ID{"n0", "n1", "n2", "n3", "n4", "n5"}
	for i := range m.Shards {
		m.Shards[i].Warm, m.Shards[i].View.InSync = all, all
	}
	f.m.Store(m)
}

func TestABurstSpreadsOverTheWarmHolders(t *testing.T) {
	simulate(t, 6, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		f.hot()
		f.all(behaviour{delay: 5 * time.Millisecond})
		var burst sync.WaitGroup
		for range 24 {
			burst.Go(func() { f.mustRead(t, "a") })
			time.Sleep(time.Microsecond)
		}
		burst.Wait()
		require.Equal(t, map[string]int{"n0": 4, "n1": 4, "n2": 4, "n3": 4, "n4": 4, "n5": 4}, f.sent())
		for range 10 {
			f.mustRead(t, "a")
		}
		require.Len(t, f.sent(), 1, "a calm query keeps to its node")
	})
}

func TestAHolderThatIsWarmingUpIsAskedLast(t *testing.T) {
	simulate(t, 6, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		f.hot()
		f.inUse = true
		f.mustRead(t, "a")
		for first := range f.sent() {
			f.only(first, behaviour{status: func(cluster.ShardID, plan.ID) shardapi.Status { return shardapi.NotCovered }})
			for range 40 {
				require.NotNil(t, f.mustRead(t, "a").answers[0].Summary)
				time.Sleep(100 * time.Millisecond)
			}
			require.Equal(t, 1, f.sent()[first])
		}
	})
}

// The other warm replica has not prepared the steps, so a read that goes there costs far more.
func TestRangeReadsKeepToTheirReplicaThroughBriefStalls(t *testing.T) {
	simulate(t, 16, func(t *testing.T, f *fleet) {
		f.ranged = true
		f.summarize(t, "a")
		f.mustRead(t, "a")
		const queries = 2000
		preferred, r := f.sent(), rand.New(rand.NewPCG(1, 0))
		f.set(func(string) behaviour {
			if r.IntN(50) == 0 {
				return behaviour{delay: 45 * time.Millisecond}
			}
			return behaviour{delay: time.Millisecond}
		})
		for range queries {
			require.NotNil(t, f.mustRead(t, "a").answers[0].Summary)
			time.Sleep(10 * time.Millisecond)
		}
		sent := f.sent()
		var slow string
		for node := range preferred {
			slow = max(slow, node)
			require.Greater(t, sent[node], queries*9/10, node)
		}

		f.only(slow, behaviour{delay: 5 * time.Second})
		for range 50 {
			require.Less(t, f.mustRead(t, "a").took, 100*time.Millisecond)
			time.Sleep(10 * time.Millisecond)
		}
		require.LessOrEqual(t, f.sent()[slow], 2, "one that stays slow is left")
	})
}

func TestAColdReaderIsAskedOnlyIfNoOtherAnswers(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		m := f.Map().Clone()
		for i := range m.Shards {
			m.Shards[i].Warm, m.Shards[i].Cold = m.Shards[i].Replicas, []cluster.ID{"n0", "n1"}
		}
		f.m.Store(m)
		f.mustRead(t, "a")
		require.Equal(t, map[string]int{"n2": 1}, f.sent())
		f.only("n2", behaviour{dead: true})
		require.NotNil(t, f.mustRead(t, "a").answers[0].Summary)
	})
}

func TestANodeThatIsStillWarmingGetsNoExactReadsEither(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		m := f.Map().Clone()
		for i := range m.Shards {
			m.Shards[i].Warm, m.Shards[i].Cold = []cluster.ID{"n0", "n1"}, []cluster.ID{"n0"}
		}
		f.m.Store(m)
		for _, metric := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
			f.mustRead(t, metric)
		}
		require.NotContains(t, f.sent(), "n0")
		f.only("n0", behaviour{})
		m = m.Clone()
		for i := range m.Shards {
			m.Shards[i].View.InSync = []cluster.ID{"n0"}
		}
		f.m.Store(m)
		f.mustRead(t, "a")
	})
}
