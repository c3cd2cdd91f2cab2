package store_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/storetest"
)

// The second shard gets only what is above the floor, as the target of a move does.
func TestAnExpiredSampleHidesNoneOfTheStandbys(t *testing.T) {
	for name, age := range map[string]func(*storetest.Shard){
		"live":     func(*storetest.Shard) {},
		"in limbo": (*storetest.Shard).RetireAll,
		"filed":    func(sh *storetest.Shard) { sh.RetireAll(); sh.Flush() },
	} {
		for _, last := range []int64{302, 602, 9002} {
			source, target := storetest.New(t), storetest.New(t)
			offer(source, "m", inTimeOrder(scrapes('a', 0, 300, 15), scrapes('b', 2, last, 15))...)
			age(source)
			source.Sweep(301_000)
			offer(target, "m", scrapes('b', 302, last, 15)...)
			require.Equal(t, storedOf(t, target, "m").T, storedOf(t, source, "m").T, "%s, until %d s", name, last)
		}

		// Without its first gaps, a seems to scrape every 45 s, so b's marker waits for longer.
		source, target := storetest.New(t), storetest.New(t)
		last := inTimeOrder(scrapes('a', 345, 390, 45), scrapes('b', 382, 382, 15), []scraped{{'b', 397_000, staleMarker}})
		offer(source, "m", append(scrapes('a', 0, 300, 15), last...)...)
		age(source)
		source.Sweep(301_000)
		offer(target, "m", last...)
		require.Equal(t, storedOf(t, target, "m").T, storedOf(t, source, "m").T, "%s, with a delayed marker", name)
	}
}

func TestReplicasShowWhatTheFunctionChoosesAboveARisingFloor(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		m := newPairModel(t, seed)
		sc := storetest.Scrapes{Replicas: []string{"a", "b"}, Interval: []int64{15_000, 120_000}[seed%2], FaultOneIn: 30, Targets: 1, Start: 1e9, Count: 70}
		retention := (5 + m.rng.Int64N(45)) * sc.Interval
		isExpired := func(s storetest.Sample) bool { return s.T < m.Floor() }
		for _, r := range storetest.RandomReplicas(m.rng, sc) {
			r.Samples = slices.DeleteFunc(r.Samples, isExpired)
			if len(r.Samples) == 0 {
				continue
			}
			m.sendAndCheckNews(r)
			if m.rng.IntN(5) == 0 {
				m.Sweep(r.Samples[0].T - retention - m.rng.Int64N(sc.Interval))
				m.sent = slices.DeleteFunc(m.sent, isExpired)
				m.choose()
			}
			m.disturb(sc)
			m.checkReads(sc)
		}
		require.Greater(t, m.Floor(), int64(math.MinInt64))
	})
}
