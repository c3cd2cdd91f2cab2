package assign

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

const rightTime, aYear, aMinute = 1_800_000_000_000, 365 * 86_400_000, 60_000

// clocks is a cluster with a retention of an hour.
type clocks struct {
	Timekeeper
	cluster.Map
	now int64
}

// foundedWith takes how wrong each machine's clock is.
func foundedWith(errors ...int64) *clocks {
	c := &clocks{now: rightTime}
	c.pass(0, true, errors...)
	return c
}

func (c *clocks) pass(ms int64, all bool, errors ...int64) {
	c.now += ms
	r := Readings{All: all, Elapsed: time.Duration(ms) * time.Millisecond}
	for _, e := range errors {
		r.Machines = append(r.Machines, c.now+e)
	}
	c.MoveFloor(&c.Map, r, time.Hour)
}

// early is by how much the floor is past where it should be.
func (c *clocks) early() int64 { return c.Floor - (c.now - 60*aMinute) }

func TestFloor(t *testing.T) {
	for name, c := range map[string]struct {
		errors []int64
		moves  int64
	}{
		"right clocks":                 {[]int64{0, 0, 0}, aMinute},
		"one of three ahead":           {[]int64{aYear, 0, 0}, aMinute},
		"two of three ahead":           {[]int64{aYear, aYear, 0}, aMinute},
		"all three jump ahead":         {[]int64{aYear, aYear, aYear}, aMinute},
		"one of three behind":          {[]int64{-aYear, 0, 0}, aMinute},
		"one of two ahead":             {[]int64{aYear, 0}, aMinute},
		"the only machine jumps ahead": {[]int64{aYear}, aMinute},
		"the only machine jumps back":  {[]int64{-aYear}, 0},
		"after a short shutdown":       {[]int64{5 * aMinute, 5 * aMinute, 5 * aMinute}, 2 * aMinute},
	} {
		w := foundedWith(0)
		w.pass(aMinute, true, c.errors...)
		require.Equal(t, c.moves, aMinute+w.early(), name)
	}
	m := &cluster.Map{}
	new(Timekeeper).MoveFloor(m, Readings{Machines: []int64{rightTime}}, 0)
	require.EqualValues(t, math.MinInt64, m.Floor, "with no retention")
}

func TestAClusterMakesUpForDowntime(t *testing.T) {
	const off = 180
	for _, machines := range [][]int64{{0}, {0, 0, 0}} {
		w := foundedWith(machines...)
		w.now += off * aMinute
		for i := int64(1); i <= 60+off; i++ {
			w.pass(aMinute, true, machines...)
			require.Equal(t, off-max(0, i-60), -w.early()/aMinute, "%d minutes after the restart", i)
		}
	}
}

func TestOneRightClockKeepsEverySample(t *testing.T) {
	for name, w := range map[string]*clocks{"founded right": foundedWith(0, 0, 0), "founded with two ahead": foundedWith(aYear, aYear, 0)} {
		for i := range 600 {
			if i < 300 {
				w.pass(aMinute, true, aYear, aYear, 0)
			} else {
				w.pass(aMinute, false, aYear, aYear) // the right one is down
			}
			require.Zero(t, w.early(), name)
		}
	}
}

func TestAClusterFoundedBehindCatchesUpOnceTheClocksAgree(t *testing.T) {
	w := foundedWith(-aYear, -aYear, 0)
	w.pass(aMinute, true, 0, 0, 0)
	require.Zero(t, w.early())
	w.pass(aMinute, true, aYear, aYear, aYear)
	require.Zero(t, w.early(), "the doubt is settled once")
}

func TestAClusterFoundedWithEveryClockAheadTakesWritesOnceTheyAreRight(t *testing.T) {
	w := foundedWith(aYear)
	ahead := w.Clone()
	for range 120 {
		w.pass(aMinute, true, 0)
	}
	require.Zero(t, w.early())
	w.Version++
	require.True(t, w.Follows(ahead))
	ahead.Version += 2
	require.False(t, ahead.Follows(&w.Map))
	require.Equal(t, w.Floor, cluster.Merge(ahead, &w.Map).Floor)
}

func TestALongerRetentionLeavesAClusterYoung(t *testing.T) {
	w := foundedWith(aYear)
	for range 5 {
		w.MoveFloor(&w.Map, Readings{Machines: []int64{rightTime}, All: true, Elapsed: time.Minute}, 3*time.Hour)
	}
	require.Less(t, w.Floor, int64(rightTime))
}

func TestTheFloorIsNotSetBackOnceHistoryHasExpired(t *testing.T) {
	w := foundedWith(0)
	before := w.Clone()
	w.MoveFloor(&w.Map, Readings{Machines: []int64{w.now}, Expiring: true}, time.Hour)
	before.Version++
	w.Map = *cluster.Merge(before, &w.Map)
	floor := w.Floor
	for range 20 {
		w.pass(aMinute, true, -180*aMinute)
	}
	require.Equal(t, floor, w.Floor)
}

func TestTheFloorIsNotSetBackInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		age    int
		all    bool
		errors []int64
	}{
		"samples may have expired":    {40, true, []int64{0}},
		"a machine is not heard":      {0, false, []int64{0}},
		"the clocks disagree":         {0, true, []int64{0, 5 * aMinute}},
		"they have lost their time":   {0, true, []int64{-rightTime}},
		"they are ahead of the floor": {0, true, []int64{aYear - 30*aMinute}},
	} {
		w := foundedWith(aYear)
		for range c.age {
			w.pass(aMinute, true, aYear)
		}
		floor := w.Floor
		for range 20 {
			w.pass(aMinute, c.all, c.errors...)
		}
		require.GreaterOrEqual(t, w.Floor, floor, name)
	}
}
