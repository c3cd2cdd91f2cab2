package host

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestSeriesRetireOnTimeWhoeverLeads(t *testing.T) {
	for name, faults := range map[string]struct {
		failovers, restarts bool
		cullEvery           time.Duration
	}{
		"no fault": {}, "failovers": {failovers: true}, "restarts": {failovers: true, restarts: true},
		"many ended series": {cullEvery: store.EndedEvery}, "no room for new ones": {cullEvery: store.PackedEvery},
	} {
		t.Run(name, func(t *testing.T) {
			sh, r, lset := storetest.New(t), rand.New(rand.NewPCG(1, 2)), labels.FromStrings("__name__", "m")
			var (
				replicas         [3]sweeper
				primary, retired int
				writtenAt        time.Duration
			)
			for now := time.Second; now < 6*time.Hour; now += time.Second {
				if !sh.IsLive(lset) {
					if writtenAt > 0 {
						require.GreaterOrEqual(t, now-writtenAt, 10*time.Minute)
						require.True(t, faults.restarts || now-writtenAt < 16*time.Minute, "it took %v", now-writtenAt)
						retired++
					}
					sh.Append(lset, time.Now().UnixMilli(), 1)
					writtenAt = now
				}
				if faults.failovers && r.IntN(60) == 0 {
					if faults.restarts && r.IntN(2) == 0 {
						replicas[primary] = sweeper{}
					}
					primary = r.IntN(3)
				}
				for i := range replicas {
					replicas[i].watch(sh.Sweeps(), now, maxSweepEvery, 15.0/16)
				}
				if u := replicas[primary].due(sh.Shard, 0, faults.cullEvery, now, maxSweepEvery); u != nil {
					sh.Entry(u.Append(nil))
				}
			}
			require.Greater(t, retired, 10)
		})
	}
}

func TestSeriesWithStaleMarkersGiveWayOnlyToNewOnes(t *testing.T) {
	const pods, interval = 6000, 30 * time.Second
	for name, isRollout := range map[string]bool{"a rollout": true, "an outage": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				sh, began := storetest.New(t), time.Now()
				var s sweeper
				scrape := func(from, to int, v float64) {
					sh.Write(func(b *batch.Builder) {
						for pod := from; pod < to; pod++ {
							b.Float(b.Define(labels.FromStrings("__name__", "m", "pod", strconv.Itoa(pod))), time.Now().UnixMilli(), v)
						}
					})
				}
				run := func(d time.Duration, from, to int) {
					for range d / interval {
						time.Sleep(interval)
						scrape(from, to, 1)
						s.noteSize(sh.Shard)
						s.watch(sh.Sweeps(), time.Since(began), maxSweepEvery, 0)
						if u := s.due(sh.Shard, 0, 0, time.Since(began), maxSweepEvery); u != nil {
							sh.Entry(u.Append(nil))
						}
					}
				}
				run(20*time.Minute, 0, pods)
				time.Sleep(interval)
				scrape(0, pods/3, math.Float64frombits(value.StaleNaN))

				// The second third falls silent with no marker, as when its sender is away.
				if isRollout {
					run(4*time.Minute, pods*2/3, pods*4/3)
				} else {
					run(4*time.Minute, pods*2/3, pods)
				}
				require.EqualValues(t, pods, sh.Usage().Series)
				require.Equal(t, !isRollout, sh.IsLive(labels.FromStrings("__name__", "m", "pod", "0")))
				require.Equal(t, isRollout, holdsManyRetired(sh.Shard))
				sh.Flush()
				require.False(t, holdsManyRetired(sh.Shard))
			})
		})
	}
}

func TestOnACrowdedNodeARolloutsOldSeriesRetireAtOnce(t *testing.T) {
	const pods, interval = 3000, time.Minute
	stale := math.Float64frombits(value.StaleNaN)
	for name, c := range map[string]struct {
		isCrowded, isRollout bool
		replicas, marking    []string
		retires              bool
	}{
		"a rollout":                   {true, true, []string{""}, []string{""}, true},
		"a rollout with room":         {false, true, []string{""}, []string{""}, false},
		"a failed scrape":             {true, false, []string{""}, []string{""}, false},
		"a pair's rollout":            {true, true, []string{"a", "b"}, []string{"a", "b"}, true},
		"one replica's failed scrape": {true, true, []string{"a", "b"}, []string{"b"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				sh, began := storetest.New(t), time.Now()
				scrape := func(replicas []string, from int, v float64) {
					for _, replica := range replicas {
						time.Sleep(time.Second)
						sh.Write(func(b *batch.Builder) {
							for pod := from; pod < from+pods; pod++ {
								lset := labels.FromStrings("__name__", "m", "pod", strconv.Itoa(pod))
								b.Float(b.Define(storetest.Sample{Labels: lset, Replica: replica}.Stream()), time.Now().UnixMilli(), v)
							}
						})
					}
				}
				for range 2 {
					scrape(c.replicas, 0, 1)
					time.Sleep(interval)
				}
				s := sweeper{isCrowded: c.isCrowded}
				s.noteSize(sh.Shard)
				scrape(c.marking, 0, stale)
				if c.isRollout {
					scrape(c.replicas, pods, 1)
				}
				for range 3 {
					time.Sleep(time.Second)
					ended := s.search(sh.Shard, store.PackedEvery, time.Since(began))
					sh.Entry((&batch.Upkeep{Floor: math.MinInt64, Ended: ended}).Append(nil))
				}
				for _, replica := range c.replicas {
					old := storetest.Sample{Labels: labels.FromStrings("__name__", "m", "pod", "0"), Replica: replica}
					require.Equal(t, !c.retires, sh.IsLive(old.Stream()), "replica %q", replica)
				}
			})
		})
	}
}

func TestShardsRaiseTheirFloorsTogetherWhateverTheirPhases(t *testing.T) {
	shards := []*storetest.Shard{storetest.New(t), storetest.New(t), storetest.New(t)}
	sweepers := make([]sweeper, len(shards))
	for now := time.Second; now < time.Hour; now += time.Second {
		floor := 1_700_000_012_345 + now.Truncate(time.Minute).Milliseconds()
		for i, sh := range shards {
			sweepers[i].watch(sh.Sweeps(), now, maxSweepEvery, float64(i)/3)
			if u := sweepers[i].due(sh.Shard, floorStep(floor, maxSweepEvery), 0, now, maxSweepEvery); u != nil {
				sh.Entry(u.Append(nil))
			}
			require.Equal(t, shards[0].Floor(), sh.Floor())
			require.LessOrEqual(t, sh.Floor(), floor)
			require.Greater(t, sh.Floor(), floor-maxSweepEvery.Milliseconds())
		}
	}
}
