package ruler

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/suite"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first of -seeds")
	seedCount = flag.Uint64("seeds", 0, "how many consecutive seeds each random test runs, in place of its own")
)

// forSeeds runs a random test on a simulated clock, once for each seed.
func forSeeds(t *testing.T, seeds []uint64, test func(*testing.T, *rand.Rand)) {
	seeds = suite.Size(seeds[:1], seeds)
	if *seedCount > 0 {
		seeds = nil
		for i := range *seedCount {
			seeds = append(seeds, *firstSeed+i)
		}
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}
