package store_test

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

var staleMarker = math.Float64frombits(value.StaleNaN)

// scraped is a sample of a replica, such as 'a'. Its time is in milliseconds.
type scraped struct {
	replica byte
	t       int64
	v       float64
}

// scrapes returns a replica's samples of a counter over the given seconds.
func scrapes(replica byte, from, to, every int64) (list []scraped) {
	for s := from; s <= to; s += every {
		list = append(list, scraped{replica, s * 1000, float64(s)})
	}
	return list
}

func inTimeOrder(lists ...[]scraped) []scraped {
	return slices.SortedStableFunc(slices.Values(slices.Concat(lists...)), func(a, b scraped) int { return cmp.Compare(a.t, b.t) })
}

// offer writes each sample in an entry of its own.
func offer(sh *storetest.Shard, name string, samples ...scraped) {
	for _, s := range samples {
		sh.Send(storetest.Request{Samples: []storetest.Sample{{Labels: named(name), Replica: string(s.replica), T: s.t, V: s.v}}})
	}
}

func seriesOf(t *testing.T, sh *storetest.Shard, name string) store.Series {
	found, err := sh.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)}, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	require.Len(t, found, 1)
	return found[0]
}

func storedOf(t *testing.T, sh *storetest.Shard, name string) (out store.Samples) {
	require.NoError(t, sh.Load(seriesOf(t, sh, name), math.MinInt64, math.MaxInt64, &out))
	return out
}

func TestAHealthyStandbyIsNewsToNoReader(t *testing.T) {
	sh := storetest.New(t)
	offer(sh, "m", inTimeOrder(scrapes('a', 0, 120, 15), scrapes('b', 14, 119, 15))...)
	requireNoNews := func(standby []scraped) {
		since, before := sh.Position(), sh.Pulses(nil, []store.ID{seriesOf(t, sh, "m").ID})
		offer(sh, "m", standby...)
		oldest, _ := sh.Oldest("m", since)
		require.EqualValues(t, int64(math.MaxInt64), oldest)
		rewrites, _ := sh.Rewrites(nil, "m", since)
		require.Empty(t, rewrites)
		require.Equal(t, before, sh.Pulses(nil, []store.ID{seriesOf(t, sh, "m").ID}))
	}
	requireNoNews(scrapes('b', 134, 134, 15))
	offer(sh, "m", scrapes('a', 135, 3600, 15)...)
	sh.Reopen()
	requireNoNews(scrapes('b', 149, 3614, 15)) // a backlog
}

func TestEitherReplicaTakesTheFastPaths(t *testing.T) {
	for name, c := range map[string]struct {
		sent []scraped
		last float64
	}{
		"both are well":        {inTimeOrder(scrapes('a', 0, 900, 15), scrapes('b', 8, 908, 15)), 900},
		"the standby is down":  {inTimeOrder(scrapes('a', 0, 900, 15), scrapes('b', 8, 308, 15)), 900},
		"the preferred one is": {inTimeOrder(scrapes('a', 0, 300, 15), scrapes('b', 8, 908, 15)), 908},
	} {
		t.Run(name, func(t *testing.T) {
			sh := storetest.New(t)
			offer(sh, "m", c.sent...)
			id := []store.ID{seriesOf(t, sh, "m").ID}
			require.Equal(t, store.Pulse{Newest: int64(c.last) * 1000, Gap: 15_000, HasValue: true, Value: c.last}, sh.Pulses(nil, id)[0])
			var (
				list store.StripList
				ends store.Ends
			)
			sh.Strips(&list, []store.Series{seriesOf(t, sh, "m")}, 0, store.Range{MinT: 610_001, MaxT: 910_000})
			settled := make([]bool, 1)
			sh.EachEnds(&ends, list.Strips, nil, []store.Window{{After: 610_000, Until: 910_000}}, settled, func(int, int) {})
			require.True(t, settled[0])
			require.Equal(t, []float64{c.last - 285, c.last}, []float64{ends.First[0], ends.Last[0]})

			for _, step := range []func(){func() {}, sh.Flush, sh.RetireAll, sh.Reopen} {
				step()
				found, err := sh.Selection(nil, 400_000, 910_000).ForOneRead([]string{}).Next(nil, 10)
				require.NoError(t, err)
				require.Len(t, found, 1)
				require.NoError(t, readTogether(sh.Shard, found, store.Range{MinT: 400_000, MaxT: 910_000}, func(_ int, got *store.Samples, inStrip bool) error {
					require.True(t, inStrip)
					require.Len(t, got.T, 34)
					return nil
				}))
			}
		})
	}
}

func TestAPairsSeriesCountsOnceAndFurtherReplicasEach(t *testing.T) {
	sh := storetest.New(t)
	for i, weight := range []int{1, 1, 2, 3} {
		replica := byte('a' + i)
		require.Equal(t, i == 0, sh.NeedsRoom(storetest.Sample{Labels: named("m"), Replica: string(replica)}.Stream()))
		offer(sh, "m", scraped{replica, 1000, 1})
		sh.Reopen()
		visits := 0
		sh.EachLive(func(store.Vitals) { visits++ })
		u := sh.Usage()
		require.Equal(t, []int{1, i + 1, weight, weight}, []int{int(u.Series), int(u.Streams), int(u.Weight), visits})
	}
	for n := range int64(3) {
		offer(sh, "m", scraped{'d', 2000 + n, 1})
		sh.Sweep(0)
	}
	require.EqualValues(t, 1, sh.Usage().Streams, "a replica that is gone retires by itself")
	require.EqualValues(t, 1, sh.Usage().Weight)
	sh.RetireAll()
	require.Zero(t, sh.Usage().Weight+sh.Usage().Streams)
}

func TestReplicasWithNewNamesNeedNoRoomAndTheirFormerStreamsEnd(t *testing.T) {
	sh, now := storetest.New(t), time.UnixMilli(200_000)
	offer(sh, "m", inTimeOrder(scrapes('a', 0, 60, 15), scrapes('b', 1, 61, 15))...)
	for _, replica := range []byte("cd") {
		require.False(t, sh.NeedsRoom(storetest.Sample{Labels: named("m"), Replica: string(replica)}.Stream()))
		offer(sh, "m", scrapes(replica, 75, 195, 15)...)
	}
	var ended []bool
	sh.EachLive(func(v store.Vitals) { ended = append(ended, v.Ended(now)) })
	require.Equal(t, []bool{false, true, true}, ended, "the series, a and b")
	_, found := sh.Ended(now, nil)
	sh.Entry((&batch.Upkeep{Ended: found}).Append(nil))
	require.EqualValues(t, 1, sh.Usage().Weight)

	for replica := byte('e'); sh.Usage().Streams < 16; replica++ {
		offer(sh, "m", scraped{replica, 200_000, 1})
	}
	require.True(t, sh.NeedsRoom(storetest.Sample{Labels: named("m"), Replica: "z"}.Stream()))
}

func TestAPairsSeriesRetiresEarlyOnceBothHaveEndedIt(t *testing.T) {
	sh, now := storetest.New(t), time.UnixMilli(300_000)
	offer(sh, "both", scraped{'a', 0, 1}, scraped{'b', 5000, 1}, scraped{'a', 15_000, staleMarker}, scraped{'b', 20_000, staleMarker})
	offer(sh, "one", scraped{'a', 0, 1}, scraped{'b', 5000, 1}, scraped{'a', 15_000, 1}, scraped{'b', 20_000, staleMarker})
	_, ended := sh.Ended(now, nil)
	sh.Entry((&batch.Upkeep{Ended: ended}).Append(nil))
	require.False(t, sh.IsLive(named("both")))
	require.True(t, sh.IsLive(named("one")))
	require.EqualValues(t, 1, sh.Usage().Streams)
}

func TestASeriesThatAStandbysBacklogRevivesHasEnded(t *testing.T) {
	sh, now := storetest.New(t), time.UnixMilli(100_000)
	offer(sh, "m", scraped{'a', 1000, 1}, scraped{'a', 3000, staleMarker})
	sh.RetireAll()
	sh.Flush()
	offer(sh, "m", scraped{'b', 0, 1}, scraped{'b', 2000, staleMarker})
	var ended []bool
	sh.EachLive(func(v store.Vitals) { ended = append(ended, v.Ended(now)) })
	require.Equal(t, []bool{true}, ended)
	_, found := sh.Ended(now, nil)
	sh.Entry((&batch.Upkeep{Ended: found}).Append(nil))
	require.Zero(t, sh.Usage().Series)
}

func TestStreamsCanBeSelectedAndListedByReplica(t *testing.T) {
	sh := storetest.New(t)
	sh.Append(named("m"), 0, 1)
	offer(sh, "m", scraped{'a', 1000, 1}, scraped{'b', 2000, 1})
	notA := []*labels.Matcher{batch.EveryReplica(), labels.MustNewMatcher(labels.MatchNotEqual, "__replica__", "a")}
	list := func(l *store.Listing, ms ...*labels.Matcher) []string {
		require.NoError(t, sh.List(l, ms, 0, 5000))
		return l.Sorted()
	}
	for _, step := range []func(){func() {}, sh.RetireAll, sh.Reopen} {
		step()
		found, err := sh.Select(nil, notA, 0, 5000)
		require.NoError(t, err)
		require.Len(t, found, 2)
		require.Equal(t, `{__name__="m"}{__name__="m", __replica__="b"}`, found[0].Labels().String()+found[1].Labels().String())
		require.Equal(t, []string{"__name__"}, list(store.ListNames()))
		require.Equal(t, []string{"__name__", "__replica__"}, list(store.ListNames(), batch.EveryReplica()))
		require.Equal(t, []string{"b"}, list(store.ListValues("__replica__"), notA...))
	}
}

func TestEveryReplicasSamplesExpire(t *testing.T) {
	sh := storetest.New(t)
	offer(sh, "m", inTimeOrder(scrapes('a', 0, 150, 15), scrapes('b', 8, 308, 15))...)
	sh.RetireAll()
	sh.Sweep(270_000)
	sh.Reopen()
	require.Equal(t, []float64{278, 293, 308}, storedOf(t, sh, "m").V)
	offer(sh, "m", scrapes('a', 270, 315, 15)...)
	require.Equal(t, []float64{270, 285, 300, 315}, storedOf(t, sh, "m").V, "a replica whose name has expired comes back")

	sh.RetireAll()
	sh.Flush()
	sh.Sweep(400_000)
	sh.Flush()
	require.NoError(t, sh.Compact())
	require.Zero(t, sh.Usage().Samples)
}

func TestARetiredSeriesWithOneSenderIsReadAfterAPairs(t *testing.T) {
	sh := storetest.New(t)
	sh.Append(named("retired"), 1000, 1)
	sh.RetireAll()
	offer(sh, "m", scraped{'a', 1000, 1})
	sh.Reopen()
	found, err := sh.Selection(nil, 0, 2000).ForOneRead(nil).Next(nil, math.MaxInt)
	require.NoError(t, err)
	require.Len(t, found, 2)
	found = append(found, seriesOf(t, sh, "m"), seriesOf(t, sh, "retired"))
	require.NoError(t, readTogether(sh.Shard, found, store.Range{MaxT: 2000}, func(i int, got *store.Samples, inStrip bool) error {
		require.True(t, inStrip || i == 3) // That handle does not tell whether its series has had replicas.
		require.Equal(t, []int64{1000}, got.T)
		return nil
	}))
}

// Each hole of a is filled by b, and later by a itself.
func TestAReadThatMeetsWritesShowsEachScrapeOnce(t *testing.T) {
	sh := storetest.New(t)
	offer(sh, "m", scrapes('b', 1, 6001, 15)...)
	var holes []scraped
	for i, s := range scrapes('a', 0, 6000, 15) {
		if i%4 == 2 {
			holes = append(holes, s)
		} else {
			offer(sh, "m", s)
		}
	}
	series := seriesOf(t, sh, "m")
	var (
		done    atomic.Bool
		readers sync.WaitGroup
	)
	for range 2 {
		readers.Go(func() {
			var got store.Samples
			for !done.Load() && !t.Failed() {
				assert.NoError(t, sh.Load(series, 0, math.MaxInt64, &got))
				stats, _, err := sh.Stats(series, 0, math.MaxInt64)
				assert.NoError(t, err)
				assert.Equal(t, []int{401, 401}, []int{len(got.T), stats.Count})
			}
		})
	}
	for i, s := range holes {
		offer(sh, "m", s)
		if i%10 == 0 {
			sh.RetireAll()
			sh.Flush()
		}
	}
	done.Store(true)
	readers.Wait()
}

// Targets take 8 s to answer and a batch waits 5 s, so a sample arrives 13 s after its time.
func TestKnownATakeoverOfSlowTargetsTakesOverTwoIntervalsAndTenSeconds(t *testing.T) {
	const delay = 13_000
	sh := storetest.New(t)
	offer(sh, "m", inTimeOrder(scrapes('a', 0, 150, 15), scrapes('b', 4, 139, 15))...)
	var oldest int64
	for _, s := range scrapes('b', 154, 214, 15) {
		oldest = max(oldest, s.t+delay-slices.Max(storedOf(t, sh, "m").T))
		offer(sh, "m", s)
	}
	var err error
	if oldest > 40_000 {
		err = fmt.Errorf("the newest sample that queries see is up to %d ms old", oldest)
	}
	knownbug.Open(t, "pair-slow-takeover", err)
}

// The target measures every 10 to 20 s, and both replicas take its latest measurement every 15 s.
func TestKnownATargetsOwnTimestampsPassForMissedScrapes(t *testing.T) {
	sh, rng := storetest.New(t), rand.New(rand.NewPCG(1, 0))
	var measured, next int64
	for now := int64(0); now < 3600_000; now += 7500 {
		for ; next <= now; next += 10_000 + rng.Int64N(10_000) {
			measured = next
		}
		rank := now / 7500 % 2
		offer(sh, "m", scraped{byte('a' + rank), measured, float64(measured + rank)})
	}
	var err error
	shown := storedOf(t, sh, "m")
	for i, at := range shown.T {
		if shown.V[i] != float64(at) {
			err = errors.Join(err, fmt.Errorf("b's sample at %d is shown, although a missed no scrape", at))
		}
	}
	knownbug.Open(t, "pair-uneven-timestamps", err)
}

func TestWhatANewStreamNeeds(t *testing.T) {
	sh := storetest.New(t)
	needOf := func(replica string) store.Need {
		return sh.NeedOf(storetest.Sample{Labels: named("m"), Replica: replica}.Stream())
	}
	require.Equal(t, store.NeedsSeries, needOf("a"))
	sh.Append(named("m"), 1000, 1)
	require.Equal(t, store.NeedsSpareStream, needOf(batch.RevisionStream(1)), "a repair waits, and is never refused")
	for _, replica := range []byte("ab") {
		require.Equal(t, store.NeedsStream, needOf(string(replica)))
		offer(sh, "m", scraped{replica, 2000, 1})
		require.Equal(t, store.NeedsNothing, needOf(string(replica)))
	}
	require.Equal(t, store.NeedsSpareStream, needOf("c"))
}
