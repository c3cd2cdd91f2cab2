// Package suite holds what all tests share: their seeds, and which of them run on a small machine.
//
// Seeds are fixed, so that a commit never fails for a case that its author did not see. TIDEMARK_SEED=7 gives every test
// another seed, and scripts/hunt tries one after another.
package suite

import (
	"flag"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const seedVariable = "TIDEMARK_SEED"

// Seed returns the test's seed, which follows from its name and TIDEMARK_SEED.
func Seed(t testing.TB) uint64 {
	t.Logf("%s=%s", seedVariable, os.Getenv(seedVariable))
	return seedOf(t.Name())
}

func seedOf(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name + os.Getenv(seedVariable)))
	return h.Sum64()
}

// Rand returns a generator with the test's seed. Goroutines may share it.
func Rand(t testing.TB) *rand.Rand { return shared(Seed(t)) }

// NamedRand is Rand for a fake that has no test at hand.
func NamedRand(name string) *rand.Rand { return shared(seedOf(name)) }

func shared(seed uint64) *rand.Rand { return rand.New(&lockedSource{source: rand.NewPCG(seed, 0)}) }

type lockedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}

// Duration returns a time from zero up to limit.
func Duration(r *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(r.Int64N(int64(limit)))
}

// seedRapid runs once, since rapid keeps its seed in a flag that parallel tests read. A seed on the command line stays.
var seedRapid = sync.OnceValue(func() error {
	seed := flag.Lookup("rapid.seed").Value
	if seed.String() != "0" {
		return nil
	}
	return seed.Set(strconv.FormatUint(seedOf("rapid"), 10))
})

// Check is rapid.Check with a fixed seed.
func Check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	if err := seedRapid(); err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, property) //nolint:forbidigo // this is the one place
}
