package host

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
)

type gathered struct {
	frames int
	wait   time.Duration // of the first
}

// gatherFor offers frames at the given times of each tick for three seconds. It returns
// the batches of the last second.
func gatherFor(t *testing.T, nodes int, phased bool, gateways, frameBytes int, millis ...time.Duration) (batches []gathered) {
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{"gone": {Role: cluster.Gateway, State: cluster.Down}}}
	for i := range nodes {
		m.Members[cluster.ID(fmt.Sprint("n", i))] = cluster.Member{Role: cluster.Node}
	}
	for i := range gateways {
		m.Members[cluster.ID(fmt.Sprint(i))] = cluster.Member{Role: cluster.Gateway, State: cluster.Up}
	}
	bubble.Test(t, func(t *testing.T) {
		var offered, submitted []*call
		arrived, g := map[*call]time.Time{}, gatherer{}
		start, timer := time.Now(), time.AfterFunc(time.Hour, g.release)
		g.remind = func(d time.Duration) { timer.Reset(cmp.Or(d, time.Hour)) }
		g.submit = func(calls []*call) {
			submitted = append(submitted, calls...)
			if arrived[calls[0]].Sub(start) >= 2*time.Second {
				batches = append(batches, gathered{len(calls), time.Since(arrived[calls[0]])})
			}
		}
		for tick := range 3 * time.Second / cluster.WriteTick {
			for _, at := range millis {
				time.Sleep(time.Until(start.Add(tick*cluster.WriteTick + at*time.Millisecond)))
				synctest.Wait()
				c := &call{phased: phased}
				offered, arrived[c] = append(offered, c), time.Now()
				g.offer(c, frameBytes, m)
			}
		}
		time.Sleep(cluster.WriteTick)
		synctest.Wait()
		require.True(t, slices.Equal(offered, submitted), "in order, and once")
	})
	return batches
}

func TestFramesOfManyGatewaysShareBatches(t *testing.T) {
	anyTime := []time.Duration{1, 26, 51, 76, 101, 126, 151, 176, 201, 226}
	shared := gatherFor(t, 20, false, 8, 1000, anyTime...)
	require.Len(t, shared, 10)
	for _, b := range shared {
		require.Equal(t, 4, b.frames)
		require.LessOrEqual(t, b.wait, gatherEvery)
	}
	require.Len(t, gatherFor(t, 20, false, 2, 1000, anyTime...), 40, "few gateways")
	require.Len(t, gatherFor(t, 20, false, 8, gatherBytes, anyTime...), 40, "large frames")
}

func TestFramesOfOnePhaseGoOnWithTheLast(t *testing.T) {
	require.Equal(t, slices.Repeat([]gathered{{4, 3 * time.Millisecond}}, 4), gatherFor(t, 20, true, 4, 1000, 0, 1, 2, 3))
	require.Equal(t, slices.Repeat([]gathered{{2, time.Millisecond}}, 4), gatherFor(t, 20, true, 2, 1000, 0, 1))
	require.Equal(t, slices.Repeat([]gathered{{3, phaseSlack}}, 4), gatherFor(t, 20, true, 4, 1000, 0, 1, 2), "one gateway sends nothing")
}

func TestInASmallClusterNoFrameWaitsLongerThanTheSlack(t *testing.T) {
	require.Equal(t, slices.Repeat([]gathered{{1, 0}}, 20), gatherFor(t, 9, false, 8, 1000, 1, 51, 101, 151, 201))
	require.Equal(t, slices.Repeat([]gathered{{4, 3 * time.Millisecond}}, 4), gatherFor(t, 9, true, 4, 1000, 0, 1, 2, 3))
	require.Equal(t, slices.Repeat([]gathered{{3, shortSlack}}, 4), gatherFor(t, 9, true, 4, 1000, 0, 1, 2), "one gateway sends nothing")
}

func TestAPhasedFrameShortensTheWaitOfOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var wait time.Duration
		m := &cluster.Map{}
		g := gatherer{remind: func(d time.Duration) { wait = d }, counted: m, gateways: 8, second: time.Now().Unix(), prior: 100}
		g.offer(&call{}, 1000, m)
		require.Equal(t, gatherEvery, wait)
		g.offer(&call{phased: true}, 1000, m)
		require.Equal(t, phaseSlack, wait)
	})
}
