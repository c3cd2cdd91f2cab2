package process

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

const mib = 1 << 20

// A heap is a process whose collections cost so much, and happen only when its pacer says.
type heap struct {
	pacer
	now reading
}

// run allocates for a while, and returns the bytes between the last two collections, and GOGC.
func (h *heap) run(length time.Duration, live, perSecond float64, cost time.Duration) (capacity float64, percent int) {
	h.now.live = live
	for end, last := h.now.at.Add(length), h.now.allocated; h.now.at.Before(end); {
		var wait time.Duration
		percent, wait = h.tick(h.now)
		if wait == 0 {
			capacity, last, wait = h.now.allocated-last, h.now.allocated, time.Millisecond
			h.now.cycles, h.now.collecting = h.now.cycles+1, h.now.collecting+cost.Seconds()
		}
		h.now.at, h.now.allocated = h.now.at.Add(wait), h.now.allocated+perSecond*wait.Seconds()
	}
	return capacity, percent
}

func TestRoomFollowsTheRateOfAllocationAndTheCostOfCollecting(t *testing.T) {
	h := heap{now: reading{at: time.Now()}}
	for _, c := range []struct {
		name            string
		live, perSecond float64 // MiB
		cost            time.Duration
		capacity        float64
	}{
		{"large and steady", 2000, 40, 600 * time.Millisecond, 428},
		{"the same with few pointers", 2000, 40, 150 * time.Millisecond, 214},
		{"large and busy", 1000, 2000, 300 * time.Millisecond, 1096},
		{"large and quiet again", 1000, 1, 100 * time.Millisecond, 40},
		{"medium and steady", 200, 4, 60 * time.Millisecond, 43},
		{"medium and busy", 256, 2000, 60 * time.Millisecond, 352},
		{"small and busy", 10, 200, 10 * time.Millisecond, 106},
		{"small and very busy", 10, 2000, 10 * time.Millisecond, 106},
		{"small and idle", 10, 0.1, 3 * time.Millisecond, 10},
		{"small and in use", 40, 1, 12 * time.Millisecond, 20},
	} {
		capacity, percent := h.run(10*riseSpan, c.live*mib, c.perSecond*mib, c.cost)
		late := c.perSecond * (paceSoonest + time.Millisecond).Seconds() // what may be allocated between two looks, and in a collection
		require.InDelta(t, c.capacity+late/2, capacity/mib, late/2+1, c.name)
		require.InDelta(t, min(100*goalRooms*c.capacity/c.live, maxPercent), percent, 1, c.name)
	}
}

func TestAProcessThatHasNotCollectedYetKeepsTheDefault(t *testing.T) {
	percent, _ := new(pacer).tick(reading{at: time.Now(), allocated: mib})
	require.Equal(t, 100, percent)
}

func TestOneBurstWinsLittleRoom(t *testing.T) {
	h := heap{now: reading{at: time.Now()}}
	h.run(10*riseSpan, 1024*mib, 4*mib, 300*time.Millisecond)
	h.now.allocated += 1024 * mib
	_, percent := h.run(time.Second, 1024*mib, 4*mib, 300*time.Millisecond)
	require.InDelta(t, goalRooms*21, percent, 2)
}

// A collection's cost is measured by the clock, so it rises when others take the cores.
func TestResidentMemoryRisesWithoutTheLiveHeap(t *testing.T) {
	h := heap{now: reading{at: time.Now()}}
	before, _ := h.run(10*riseSpan, 75*mib, 9*mib, 25*time.Millisecond)
	after, _ := h.run(10*riseSpan, 75*mib, 9*mib, 50*time.Millisecond)
	var broken error
	if after > before*1.1 {
		broken = fmt.Errorf("under the same load, the room between collections goes from %.0f to %.0f MiB", before/mib, after/mib)
	}
	knownbug.Limit(t, "k27-soak-grows", broken)
}

func TestFreePagesAreGivenBackWhenTheyAreManyAndSeldom(t *testing.T) {
	h := heap{now: reading{at: time.Now()}}
	run := func(d time.Duration) { h.run(d, 2000*mib, 40*mib, 150*time.Millisecond) } // which has room of 214 MiB
	run(10 * riseSpan)
	require.False(t, h.shouldRelease(100*mib))
	require.True(t, h.shouldRelease(300*mib))
	run(releaseEvery / 2)
	require.False(t, h.shouldRelease(300*mib))
	run(releaseEvery)
	require.True(t, h.shouldRelease(300*mib))
}
