package dedup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// withWrongClocks returns a world in which a counter resets, and the replicas' clocks differ by as much as the manual allows.
// In half of the worlds the target is down until the reset, as when it restarts.
func withWrongClocks(seed uint64) *world {
	r := rand.New(rand.NewPCG(seed, 13))
	faults := []trouble{stops, restarts, losesTarget, missesScrapes, oneCutOff, manyReplicas}
	has := counterResets | targetDown*trouble(seed%2)
	for range 1 + r.IntN(3) {
		has |= faults[r.IntN(len(faults))]
	}
	w := newWorld(r, has)
	if has&targetDown != 0 {
		w.resetAt(w.down.to)
	}
	const latency = 100 // A value is read up to so long after its timestamp.
	most := max(w.first, clockSkew) - latency
	var ahead []int64
	for range w.names {
		ahead = append(ahead, []int64{0, most, r.Int64N(most)}[r.IntN(3)])
	}
	for i := range w.sent {
		s := &w.sent[i]
		s.t += ahead[s.replica]
	}
	return w
}

func (w *world) resetAt(t int64) {
	w.reset = t
	for i := range w.sent {
		s := &w.sent[i]
		if s.series == 0 || s.failed {
			continue
		}
		s.v = float64(s.read + 1e9)
		if s.read >= t {
			s.v = float64(s.read - t)
		}
	}
}

// checkReadingOrder requires that a counter's values are shown in the order in which they were read. So a reset counts once.
func checkReadingOrder(shown []sent) error {
	shown = withoutMarkers(shown)
	for i := 1; i < len(shown); i++ {
		if a, b := shown[i-1], shown[i]; b.read < a.read {
			return fmt.Errorf("%v is shown before %v, which was read earlier", a, b)
		}
	}
	return nil
}

// checkResetCountsOnce looks at history, and at some moments while the samples arrive.
func (w *world) checkResetCountsOnce(seed uint64) error {
	r := rand.New(rand.NewPCG(seed, 14))
	for _, now := range []int64{never, w.reset + r.Int64N(3*w.first+20_000), w.reset + r.Int64N(3*w.first+20_000)} {
		for _, shown := range slices.Concat(w.shown(now, 1), w.shown(now, 1, 2, 3)) {
			if err := checkReadingOrder(shown); err != nil {
				return fmt.Errorf("at %d, every %d, troubles %016b: %w", now, w.first, w.has, err)
			}
		}
	}
	return nil
}

func TestAResetCountsOnceAtAnyAllowedSkew(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		assert.NoError(t, withWrongClocks(seed).checkResetCountsOnce(seed), "seed %d", seed)
	}
}
