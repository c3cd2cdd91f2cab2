package spare

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// machine returns Cores whose threads wait for a core as long as the returned value says.
func machine(cores int) (*Cores, *atomic.Int64) {
	c, wait := New(cores), new(atomic.Int64)
	c.offer = func() { time.Sleep(time.Duration(wait.Load())) }
	return c, wait
}

// scan does up to so many slices, and returns how many it did.
func scan(ctx context.Context, c *Cores, rank Rank, slices int) (done int) {
	turn := c.Join(rank)
	defer turn.Leave()
	for ; done < slices && ctx.Err() == nil && turn.Wait(ctx) == nil; done++ {
		time.Sleep(Slice)
		turn.Again(Slice)
	}
	return done
}

// used returns the cores that eight scanning goroutines and four warming ones get over some time.
func used(c *Cores, span time.Duration) (scans, warmUp float64) {
	ctx, cancel := context.WithTimeout(context.Background(), span)
	defer cancel()
	var all sync.WaitGroup
	var scanned, warmed atomic.Int64
	for range 8 {
		all.Go(func() { scanned.Add(int64(scan(ctx, c, Rank{Arrived: time.Now()}, 1<<30))) })
	}
	for range 4 {
		all.Go(func() {
			for ; ctx.Err() == nil; warmed.Add(1) {
				time.Sleep(Slice)
				c.Rest(Slice)
			}
		})
	}
	all.Wait()
	share := float64(Slice) / float64(span)
	return float64(scanned.Load()) * share, float64(warmed.Load()) * share
}

func TestLongWorkFollowsWhatIsSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, wait := machine(4)
		scans, warmUp := used(c, time.Second)
		require.InDelta(t, 4, scans, 0.05, "an idle machine")
		require.InDelta(t, 4, warmUp, 0.05)

		wait.Store(int64(2 * Slice))
		settled := riseBy / (2.0/3 - tolerated)
		used(c, time.Second)
		scans, warmUp = used(c, lateScan)
		require.InEpsilon(t, settled, scans, 0.05, "a machine that stays busy")
		require.InEpsilon(t, favour*settled, warmUp, 0.05)
		require.Equal(t, 1, c.Width())
		scans, _ = used(c, 20*lateScan)
		require.InEpsilon(t, 1.0/3, scans, 0.05, "a late scan waits only for its core")

		wait.Store(int64(Slice / 10))
		used(c, 400*time.Millisecond)
		require.Equal(t, 4, c.Width(), "short waits are tolerated")
		require.Zero(t, c.scans.running)
		require.Empty(t, c.scans.waiting)
	})
}

func TestABusyMomentIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, wait := machine(8)
		wait.Store(int64(4 * Slice))
		used(c, time.Second)
		require.Equal(t, 1, c.Width())
		time.Sleep(time.Hour)
		require.Equal(t, 8, c.Width())
	})
}

func TestScansFinishOneAfterAnotherSmallestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := machine(1)
		began := time.Now()
		var all sync.WaitGroup
		for _, s := range []struct{ size, place int }{{2, 2}, {2, 3}, {3, 5}, {1, 1}, {2, 4}} {
			rank := Rank{Size: s.size, Arrived: time.Now()}
			all.Go(func() {
				scan(t.Context(), c, rank, 100)
				assert.InDelta(t, 100*s.place, float64(time.Since(began)/Slice), 5)
			})
			time.Sleep(Slice / 2)
		}
		all.Wait()
	})
}
