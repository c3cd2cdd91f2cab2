package store_test

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/tenant"
)

// activeAt returns how many series of the tenant's only metric count at a time, and how many of those an audit proves.
func activeAt(t *testing.T, sh *storetest.Shard, at int64, now time.Time) (counts [2]int64) {
	for i, view := range []func(store.Scale, store.Past) store.Scale{store.Scale.Knowing, store.Scale.Auditing} {
		past, err := sh.ReadPast(t.Context(), "a", at, now, i == 1)
		require.NoError(t, err)
		sh.Weigh(func(s store.Scale) { counts[i] = slices.Collect(view(s, past).Metrics("a", at, now))[0].Active })
	}
	return counts
}

func TestASeriesThatIsBackDoesNotCountThroughItsGap(t *testing.T) {
	const steps, interval = 200, 15_000
	sh, now, rng := storetest.New(t), time.Now(), rand.New(rand.NewPCG(1, 0))
	timeOf := func(step int) int64 { return now.UnixMilli() - int64(steps-step)*interval }
	var scraped [steps + 1]int64
	for i := range 20 {
		lset := ofTenant(t, "a", "__name__", "g", "i", strconv.Itoa(i))
		for step, run := 0, 0; step <= steps; step++ {
			sh.Append(lset, timeOf(step), 1)
			scraped[step]++
			run++
			if run < 5 || step > steps-40 || rng.IntN(10) > 0 {
				continue
			}
			if rng.IntN(2) == 0 {
				sh.Append(lset, timeOf(step+1), math.Float64frombits(value.StaleNaN))
			}
			step += 3 + rng.IntN(30)
			run = 0
		}
	}
	for _, age := range []func(){func() {}, sh.Flush, sh.Reopen} {
		age()
		for _, step := range rng.Perm(steps) {
			require.Equal(t, scraped[step], activeAt(t, sh, timeOf(step)+interval/2, now)[0], "counted after step %d", step)
			require.Equal(t, scraped[step], activeAt(t, sh, timeOf(step), now)[1], "proved at step %d", step)
		}
	}
	require.Equal(t, [2]int64{20, 20}, activeAt(t, sh, timeOf(3), now))
	sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{{tenant.ID("a").Boundary()}}, MinT: timeOf(2), MaxT: timeOf(100)}).Append(nil))
	require.Zero(t, activeAt(t, sh, timeOf(3), now))
}

func TestAPairsSeriesIsDueWhenEitherReplicasSampleIs(t *testing.T) {
	const interval, phase = 15_000, 6_000
	sh, now := storetest.New(t), time.Now()
	next := now.UnixMilli()
	for at := next - 5*interval; at < next; at += interval {
		for i, replica := range []string{"a", "b"} {
			sh.Send(storetest.Request{Samples: []storetest.Sample{{Labels: ofTenant(t, "a", "__name__", "g"), Replica: replica, T: at + int64(i)*phase, V: 1}}})
		}
	}
	for at, likely := range map[int64]int64{next - phase/2: 1, next: 0, next + phase: 0} {
		for _, thorough := range []bool{false, true} {
			past, err := sh.ReadPast(t.Context(), "a", at, now, thorough)
			require.NoError(t, err)
			sh.Weigh(func(s store.Scale) {
				require.Equal(t, likely, slices.Collect(s.Auditing(past).Metrics("a", at, now))[0].Live, "at %d", at-next)
			})
		}
	}
}

func TestKnownASeriesWithOneSampleIsNeverDue(t *testing.T) {
	sh, now := storetest.New(t), time.Now()
	sh.Append(ofTenant(t, "a", "__name__", "g"), now.UnixMilli()-15_000, 1)
	past, err := sh.ReadPast(t.Context(), "a", now.UnixMilli(), now, false)
	require.NoError(t, err)
	var broken error
	sh.Weigh(func(s store.Scale) {
		if slices.Collect(s.Auditing(past).Metrics("a", now.UnixMilli(), now))[0].Live > 0 {
			broken = errors.New("it leaves no room for a successor at its second scrape")
		}
	})
	knownbug.Open(t, "label-change-after-runaway-loses", broken)
}

// A beats has the seconds at which each replica scrapes a series. A negative one is a stale marker's.
type beats map[string][]int64

// leavesRoom reports whether an audit at some second lets a successor in ahead of the series' stale marker.
func (b beats) leavesRoom(t *testing.T, second int64, meanwhile func(*storetest.Shard)) (leaves bool) {
	sh, now, lset := storetest.New(t), time.Now(), ofTenant(t, "a", "__name__", "g")
	for s := int64(1); s < second; s++ {
		for _, replica := range slices.Sorted(maps.Keys(b)) {
			sample := storetest.Sample{Labels: lset, Replica: replica, T: now.UnixMilli() + (s-second)*1000, V: 1}
			if slices.Contains(b[replica], -s) {
				sample.V = math.Float64frombits(value.StaleNaN)
			} else if !slices.Contains(b[replica], s) {
				continue
			}
			sh.Send(storetest.Request{Samples: []storetest.Sample{sample}})
		}
	}
	meanwhile(sh)
	require.NoError(t, sh.RecallEndings(t.Context(), "a", now))
	past, err := sh.ReadPast(t.Context(), "a", now.UnixMilli(), now, false)
	require.NoError(t, err)
	sh.Weigh(func(s store.Scale) {
		leaves = slices.Collect(s.Auditing(past).Metrics("a", now.UnixMilli(), now))[0].Live == 0
	})
	return leaves
}

func TestASeriesLeavesRoomAtAnyScrapeAfterAFault(t *testing.T) {
	healthy := []int64{7, 12, 17, 22, 27, 32, 37, 42, 47, 52, 57}
	for name, c := range map[string]struct {
		beats
		next int64
	}{
		"a hole":                        {beats{"": {5, 10, 15, 35}}, 40},
		"failed scrapes":                {beats{"": {5, 10, 15, -20, 35}}, 40},
		"a scrape out of turn":          {beats{"": {5, 10, 15, 28}}, 30},
		"a pair's hole":                 {beats{"a": {5, 10, 15, -20, 35}, "b": {7, 12, 17, -22, 37}}, 40},
		"the other has lost the target": {beats{"a": {3, 8, 13, 18, -23}, "b": healthy}, 42},
		"it finds the target again":     {beats{"a": {5, 10, 15, -20}, "b": healthy}, 50},
		"it is back after a restart":    {beats{"a": {5, 10, 15}, "b": healthy}, 50},
	} {
		t.Run(name, func(t *testing.T) {
			require.True(t, c.leavesRoom(t, c.next, func(*storetest.Shard) {}))
			require.True(t, c.leavesRoom(t, c.next, func(sh *storetest.Shard) { sh.Flush(); sh.Reopen() }), "after a checkpoint")
		})
	}
}

func TestASeriesThatIsBackOnItsBeatLeavesNoRoomBetweenScrapes(t *testing.T) {
	a, b := []int64{5, 10, -15, 30, 35, 40}, []int64{6, 11, -16, 31, 36, 41}
	for _, senders := range []beats{{"": a}, {"a": a, "b": b}, {"": {35, 40}}} {
		require.False(t, senders.leavesRoom(t, 43, func(*storetest.Shard) {}), senders)
	}
}
