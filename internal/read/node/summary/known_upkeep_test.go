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

func TestKnownASummaryWithTooLowAFigureIsTendedBeyondTheShare(t *testing.T) {
	w := newWorld(t, 1, Config{Upkeep: time.Nanosecond})
	w.fleet(40, 10*minute)
	id := w.add(sumOf(true), anHour())
	w.settle()
	w.state.Load().summaries[id].upkeep.Store(1)
	w.clock.Add(minute)
	w.tick(t.Context())
	var broken error
	if w.parts()[0].tended == w.now() && w.share.left.Load() < 0 {
		broken = errors.New("its upkeep has overdrawn the node")
	}
	knownbug.Open(t, "upkeep-takes-a-whole-node", broken)
}
