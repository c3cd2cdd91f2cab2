package sim

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

var (
	seeds = flag.Uint64("seeds", suite.Size[uint64](10, 150), "how many seeds each random test runs")
	first = flag.Uint64("first", 1, "the first of them")
	story = flag.Bool("story", false, "log what happens")
)

func TestRandomFaults(t *testing.T) {
	runSeeds(t, (*world).faults, "takeover", "reload", "copy", "discard", "old disk", "empty disk", "unsynced writes lost")
}

// runSeeds also requires that some run had each of the given events.
func runSeeds(t *testing.T, kinds func(*world) []func(*node), events ...string) {
	runWorlds(t, func(seed uint64, tell func(string, ...any)) *world { return simulateWith(kinds, seed, bugs{}, tell) }, events...)
}

func runWorlds(t *testing.T, run func(seed uint64, tell func(string, ...any)) *world, events ...string) {
	var (
		next, failed atomic.Uint64
		mu           sync.Mutex
		total        = map[string]int{}
		workers      sync.WaitGroup
		tell         func(string, ...any)
	)
	if *story {
		tell = func(format string, args ...any) { fmt.Fprintf(t.Output(), format+"\n", args...) }
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < *seeds && failed.Load() < 10; i = next.Add(1) - 1 {
				w := run(*first+i, tell)
				if w.err != nil {
					failed.Add(1)
					t.Errorf("seed %d: %v", *first+i, w.err)
				}
				mu.Lock()
				for kind, n := range w.count {
					if strings.HasPrefix(kind, "slowest") {
						total[kind] = max(total[kind], n)
					} else {
						total[kind] += n
					}
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("seeds %d to %d", *first, *first+*seeds-1)
	for _, kind := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%12d %s", total[kind], kind)
	}
	if *seeds >= 150 && !t.Failed() {
		for _, kind := range events {
			require.Positive(t, total[kind], "no run had a %s", kind)
		}
	}
}

func TestASeedRepeatsExactly(t *testing.T) {
	for seed := range uint64(5) {
		a, b := simulate(seed, bugs{}, nil), simulate(seed, bugs{}, nil)
		require.Equal(t, a.count, b.count)
		require.Equal(t, a.serial, b.serial)
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, c := range []struct {
		name    string
		bugs    bugs
		symptom string
	}{
		{"acknowledging before fsync", bugs{ackBeforeSync: true}, "acknowledged while durable on"},
		{"reading a backup that has deferred entries", bugs{skipCatchUp: true}, "stale read"},
		{"skipping the lease check", bugs{skipLeaseCheck: true}, "stale read"},
		{"reusing a log position after a failover", bugs{reuseEpoch: true}, "was reused"},
		{"reusing a log position after a restart", bugs{trustRestarted: true}, "was reused"},
		{"not waiting for leases to lapse", bugs{forgetDropped: true}, "stale read"},
		{"checkpointing what has not committed", bugs{eagerCheckpoint: true}, "cannot bring shard"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(5000) {
				if err := simulate(seed, c.bugs, nil).err; err != nil && strings.Contains(err.Error(), c.symptom) {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Fatal("no seed caught it")
		})
	}
}
