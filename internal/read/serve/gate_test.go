package serve

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/shardapi"
)

// spend passes a query of some slices through the gate, on a fake clock, and returns how long that took.
func spend(ctx context.Context, g *gate, class shardapi.Class, slices int) (time.Duration, error) {
	began := time.Now()
	t, err := g.admit(class)
	if err != nil {
		return 0, err
	}
	defer t.leave()
	for err = t.acquire(ctx); err == nil; err = t.yield(ctx, slice, 1) {
		time.Sleep(slice)
		if slices--; slices == 0 || ctx.Err() != nil {
			t.release(slice)
			break
		}
	}
	return time.Since(began), err
}

func TestSmallReadNeverWaitsBehindHugeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(4)
		ctx, cancel := context.WithCancel(t.Context())
		var huge sync.WaitGroup
		for range 12 {
			huge.Go(func() { _, _ = spend(ctx, g, shardapi.FirstTime, 1e9) })
		}
		time.Sleep(time.Second)
		require.Equal(t, 9, g.queued(), "one core in four is left for ingest")
		for slices, limit := range map[int]time.Duration{1: 2 * slice, 10: 10 * 6 * slice} {
			took, err := spend(ctx, g, shardapi.FirstTime, slices)
			require.NoError(t, err)
			require.LessOrEqual(t, took, limit)
		}
		_, err := spend(ctx, g, shardapi.Repeat, 1)
		require.NoError(t, err, "a few huge reads are no overload")
		cancel()
		huge.Wait()
		require.Zero(t, g.running)
		require.Zero(t, g.backlog)
	})
}

func TestOverloadShedsRepeatsThenFirstTimersAndNeverDisplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(2)
		ctx, cancel := context.WithCancel(t.Context())
		var storm sync.WaitGroup
		shed := func(class shardapi.Class) bool {
			turn, err := g.admit(class)
			if err == nil {
				turn.leave()
			}
			return fault.KindOf(err) == fault.KindRefused
		}
		offer := func(class shardapi.Class, d time.Duration) { // twice what the one slot can do
			for range d / (50 * slice) {
				storm.Go(func() { _, _ = spend(ctx, g, class, 100) })
				time.Sleep(50 * slice)
			}
		}
		offer(shardapi.Repeat, 10*time.Second)
		require.Less(t, g.queued(), 60, "the excess of a storm is refused, not queued")
		took, err := spend(ctx, g, shardapi.FirstTime, 1)
		require.NoError(t, err)
		require.LessOrEqual(t, took, 2*slice)

		offer(shardapi.FirstTime, 2*time.Second)
		require.True(t, shed(shardapi.Repeat))
		require.False(t, shed(shardapi.FirstTime))
		offer(shardapi.Displaced, 10*time.Second)
		require.True(t, shed(shardapi.FirstTime))
		require.False(t, shed(shardapi.Displaced))
		cancel()
		storm.Wait()
		require.False(t, shed(shardapi.Repeat))
	})
}

// arrive sends repeats of some slices through a gate, each slice taking the given time, and counts those refused.
func arrive(t *testing.T, g *gate, queries, slices int, each, gap time.Duration) int64 {
	var all sync.WaitGroup
	var shed atomic.Int64
	for range queries {
		all.Go(func() {
			turn, err := g.admit(shardapi.Repeat)
			if err != nil {
				shed.Add(1)
				return
			}
			defer turn.leave()
			for range slices {
				assert.NoError(t, turn.acquire(t.Context()))
				time.Sleep(each)
				turn.release(each)
			}
		})
		time.Sleep(gap)
	}
	all.Wait()
	return shed.Load()
}

func TestDashboardsThatOpenTogetherAreNotShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(2)
		for range 5 {
			require.Zero(t, arrive(t, g, 90, 60, slice, 10*time.Millisecond), "2.7 s of work within 0.9 s")
			time.Sleep(10 * time.Second)
		}
		require.Positive(t, arrive(t, g, 2000, 60, slice, 10*time.Millisecond), "the same for 20 s is a storm")
	})
}

func TestAStarvedNodeShedsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Zero(t, arrive(t, newGate(2), 90, 4, 60*time.Millisecond, 20*time.Millisecond))
	})
}

func TestAFewRepeatsAreNotShedForAFloodOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(2)
		ctx, cancel := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		for range 30 {
			flood.Go(func() { _, _ = spend(ctx, g, shardapi.FirstTime, 1e9) })
		}
		time.Sleep(10 * time.Second)
		shed := arrive(t, g, 20, 2, slice, 100*time.Millisecond)
		cancel()
		flood.Wait()
		require.Zero(t, shed)
	})
}

func TestSmallReadsGoOnWhileLargeOnesFillTheMemory(t *testing.T) {
	m := &memory{limit: 64 << 20}
	for range 2 {
		require.NoError(t, (&allowance{memory: m}).grow(32<<20))
	}
	small := &allowance{memory: m}
	require.NoError(t, small.grow(64<<10))
	require.ErrorIs(t, small.grow(1<<20), errNodeFull)
}

func TestOverloadSparesSummaryReadsAndAttestations(t *testing.T) {
	n, exact := newNode(t, 1, Config{}), readOf(rateBy(leaf.Sum))
	summary, attestation := exact, exact
	summary.Summary, attestation.Grid = 1, leaf.Grid{}
	n.gate.backlog = time.Hour
	answers := n.ask(t, shardapi.Repeat, exact, summary, attestation)
	n.gate.backlog = 0
	require.Equal(t, fault.KindRefused, fault.KindOf(answers[0].Err))
	require.NoError(t, answers[1].Err)
	require.Equal(t, shardapi.OK, answers[2].Shards[0].Status)
}
