package assign

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
)

// throttled is 24 nodes with moves to make, whose reads wait as long as a function of the moves under way says.
type throttled struct {
	Throttle
	now   time.Time
	moves int
}

func (c *throttled) run(d time.Duration, wanted int, wait func(moves int) time.Duration) (most int) {
	for end := c.now.Add(d); c.now.Before(end); c.now = c.now.Add(time.Second) {
		c.NoteReads(200, 200*wait(c.moves))
		c.moves = min(c.MostMoves(c.now, 24, c.moves), wanted)
		most = max(most, c.moves)
	}
	return most
}

func always(wait time.Duration) func(int) time.Duration {
	return func(int) time.Duration { return wait }
}

func TestMovesFollowTheQueriesWaits(t *testing.T) {
	const usual = 4 * time.Millisecond
	calm := func() *throttled {
		c := &throttled{now: time.Unix(1e9, 0)}
		c.run(time.Minute, 0, always(usual))
		return c
	}
	t.Run("moves that slow nothing get no bound to speak of", func(t *testing.T) {
		require.Equal(t, 72, calm().run(30*time.Second, 72, always(usual)))
	})
	t.Run("moves that slow the reads stay near where that begins", func(t *testing.T) {
		most := calm().run(10*time.Minute, 72, func(moves int) time.Duration { return usual + time.Duration(moves)*usual/20 })
		require.InDelta(t, 24, most, 8)
	})
	t.Run("after a restart of everything they begin as few, and an overload that lasts does not keep them so", func(t *testing.T) {
		c := &throttled{now: time.Unix(1e9, 0)}
		require.Equal(t, 3, c.run(time.Minute, 72, always(time.Second)))
		require.Equal(t, 72, c.run(5*time.Minute, 72, always(time.Second)))
	})
	t.Run("a few reads bound nothing", func(t *testing.T) {
		var few Throttle
		few.NoteReads(10, time.Minute)
		require.Zero(t, few.MostMoves(time.Unix(1e9, 0), 24, 0))
	})
}

func TestThrottledMovesEnd(t *testing.T) {
	t.Parallel()
	bundle := placement.Default().Bundle()
	for name, tc := range map[string]struct {
		change       func(*world)
		fewest, most int
	}{
		"growing":     {func(w *world) { w.add(3) }, 1, bundle},
		"shrinking":   {func(w *world) { w.m.Leaving = w.nodes()[8:] }, 1, bundle},
		"a lost node": {func(w *world) { w.lose("n0000") }, 8, 8 + bundle},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, placement.Default(), 9, 3)
			w.r.MostMoves = 1
			tc.change(w)
			Next(w.m, w.r)
			moves := survey(w.m, w.r).moves
			require.GreaterOrEqual(t, moves, tc.fewest)
			require.LessOrEqual(t, moves, tc.most)
			w.expect("afterwards", 1.6, 12)
		})
	}
}
