package summary

import (
	"errors"
	"testing"
	"time"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// The clock runs while upkeep gets no turn, as on a node whose cores a flood's summaries have taken.
func TestKnownASummaryInUseMissesWhileItsUpkeepIsStarved(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true)
	w.fleet(2, 10*minute)
	id := w.add(l, anHour())
	w.settle()
	w.served(id, l, w.last(10*minute, step))
	w.clock.Add(5 * minute)
	var broken error
	if w.read(id, l, w.last(10*minute, step)).attests[0].Status == shardapi.NotCovered {
		broken = errors.New("it does not cover the present")
	}
	knownbug.Open(t, "starved-upkeep-misses", broken)
}

// After a flood a node has many such summaries, and a peer that has just restarted needs minutes for them.
func TestKnownAStoppingNodeWaitsForASummaryThatNobodyReads(t *testing.T) {
	stopping := newWorld(t, 1, Config{})
	restarted := newWorld(t, 1, Config{BackfillLimit: func() time.Duration { return 0 }})
	for _, w := range []*world{stopping, restarted} {
		w.fleet(2, 10*minute)
		w.add(sumOf(true), anHour())
		w.pass(3*minute, minute, nil)
	}
	var broken error
	if len(restarted.Relieve(stopping.Lacks())) == 0 {
		broken = errors.New("it must stay")
	}
	knownbug.Open(t, "roll-waits-for-floods-summaries", broken)
}
