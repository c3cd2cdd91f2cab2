package quota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
)

const gib = 1 << 30

func TestTheLimitIsTwoFifthsOfTheMemoryWhateverASeriesTakes(t *testing.T) {
	m := Memory{Total: 26 * gib}
	require.InEpsilon(t, m.Total/cluster.MemoryPerSeries, m.Room().Counted, 0.01, "an empty node")
	for _, perSeries := range []int64{80, 200, 1500} {
		fit := m.Total / 5 * 2 / perSeries
		m.Series = store.SeriesMemory{Weight: fit / 2, Bytes: fit / 2 * perSeries}
		require.InEpsilon(t, fit, m.Room().Counted, 0.1, "%d bytes", perSeries)
		m.Series = store.SeriesMemory{Weight: fit, Bytes: fit * perSeries}
		require.InEpsilon(t, fit, m.Room().Counted, 0.02, "%d bytes", perSeries)
	}
}

func TestHeapThatNoCountKnowsLowersTheCeilingAtOnceAndTheLimitsIfItStays(t *testing.T) {
	m := Memory{Total: 10 * gib, Series: store.SeriesMemory{Weight: 10_000_000, Bytes: 2 * gib}}
	before := m.Room()
	now := time.Now()
	m.Collected(8*gib, now)
	require.True(t, m.IsTight())
	require.Less(t, m.Room().Most, m.Series.Weight)
	require.Equal(t, before.Counted, m.Room().Counted)

	for range 19 {
		now = now.Add(time.Minute)
		m.Collected(6*gib, now)
		require.Equal(t, before.Counted, m.Room().Counted, "a flood of queries costs no series")
	}
	require.Less(t, m.Room().Resident, m.Series.Weight*11/10)
	m.Collected(6*gib, now.Add(time.Minute))
	room := m.Room()
	require.Less(t, room.Counted, m.Series.Weight)
	require.Greater(t, room.Most, room.Resident+room.Counted/reservePart, "the reserve fits below the ceiling")
}

func TestSeriesLeaveRoomForTheCheckpointOfTheLargestShard(t *testing.T) {
	m := Memory{Total: 10 * gib, Series: store.SeriesMemory{Weight: 20_000_000, Bytes: 4 * gib}}
	even := m.Room()
	m.LargestShard = gib / 2 * 9 / 10
	require.Equal(t, even, m.Room())
	m.LargestShard = gib
	require.Equal(t, even.Counted, m.Room().Counted)
	require.InEpsilon(t, 2_500_000, even.Most-m.Room().Most, 0.1)
	require.InEpsilon(t, 2_500_000, even.Resident-m.Room().Resident, 0.1)
}

func TestSamplesLowerOnlyTheCeiling(t *testing.T) {
	m := Memory{Total: 10 * gib, Series: store.SeriesMemory{Weight: 10_000_000, Bytes: 2 * gib}}
	before := m.Room()
	m.Flushable = 2 * gib
	for range 3 {
		m.Collected(4*gib, time.Now())
	}
	require.Equal(t, before.Counted, m.Room().Counted)
	require.Equal(t, before.Resident, m.Room().Resident)
	require.Less(t, m.Room().Most, before.Most)
}

// measuredRoom is about what Memory gives a node with indexes.
var measuredRoom = Room{Counted: limit, Resident: limit * 3 / 2, Most: 2 * limit}

func TestARolloutStopsAtTheCeilingAndLeavesRoomForSmallMetrics(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		n.ledger.SetRoom(measuredRoom)
		const size = limit * 31 / 32
		for range 5 {
			require.Zero(t, n.scrape(of("api", "x"), 0, size))
		}
		refused := n.write(request{src: of("api", "x"), from: 0, to: 2 * size, times: ago(0)})
		require.Positive(t, refused[batch.SeriesLimit])
		require.EqualValues(t, measuredRoom.Most-limit/familyPart, n.live())
		require.Zero(t, n.scrape(of("rules", "y"), 0, limit/notedPart))
	})
}

func TestAtTheCeilingASeriesWaitsIfRoomWillCome(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		require.Zero(t, n.scrape(of("api", "x"), 0, limit/2))
		n.ledger.SetRoom(Room{Counted: limit, Resident: 2 * limit, Most: limit / 2})
		more := request{src: of("api", "y"), from: 0, to: 100, times: ago(0)}
		require.Equal(t, map[batch.Cause]int{batch.Crowded: 100}, n.write(more))
		n.ledger.SetRoom(measuredRoom)
		require.Empty(t, n.write(more))
	})
}

func TestALimitThatFallsStopsOnlyWhatGrows(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		n.ledger.SetRoom(FixedRoom(4 * limit))
		for size := 200; size <= limit; size += 200 {
			require.Zero(t, n.scrape(of("api", "x"), 0, 400))
			require.Zero(t, n.scrape(of("bad", "y"), 0, size))
		}
		n.ledger.SetRoom(FixedRoom(limit))
		n.scrape(of("bad", "y"), 0, 2*limit)
		require.Equal(t, 400+limit+limit/groupPart, n.live())
		require.Zero(t, n.scrape(of("api", "x"), 0, 800), "a rollout")
		require.Zero(t, n.scrape(of("newcomer", "z"), 0, limit/32))
	})
}

// The churning tenant never has more than an eighth of the limit without a stale marker, so a quota of a sixteenth allows it.
func TestOneTenantsChurnCostsAnotherNoSeries(t *testing.T) {
	for _, room := range []Room{FixedRoom(limit), measuredRoom} {
		withNode(t, func(t *testing.T, n *node) {
			n.ledger.SetRoom(room)
			n.culls = true
			churned := 0
			churn := func() {
				n.scrape(of("ci", "__tenant__/a/work"), churned, churned+limit/8)
				n.end(of("ci", "__tenant__/a/work"), churned, churned+limit/8)
				churned += limit / 8
			}
			for range 24 {
				churn()
			}
			require.Zero(t, n.scrape(of("api", "__tenant__/b/small"), 0, limit/32))
			require.Zero(t, n.scrape(of("api", "__tenant__/b/large"), 0, limit/4))

			began := time.Now()
			for waits := true; waits; churn() {
				refused := n.write(request{src: of("api", "__tenant__/b/larger"), from: 0, to: limit / 2, times: ago(0)})
				require.Zero(t, refused[batch.SeriesLimit])
				require.LessOrEqual(t, int64(n.live()), room.Most)
				require.Less(t, time.Since(began), 4*time.Minute)
				waits = refused[batch.Crowded] > 0
			}
		})
	}
}

func FuzzReadFullness(f *testing.F) {
	f.Add(Fullness{Ceiling{Large: batch.SeriesLimit, Small: batch.Crowded}, ShortForLate}.Append(nil, "node-1"))
	f.Fuzz(func(t *testing.T, message []byte) {
		node, c, err := ReadFullness(message)
		if err != nil {
			return
		}
		again, same, err := ReadFullness(c.Append(nil, node))
		require.NoError(t, err)
		require.Equal(t, node, again)
		require.Equal(t, c, same)
	})
}

func TestSamplesHaveWhatSeriesLeaveAndGiveWayToNewSeries(t *testing.T) {
	m := Memory{Total: 100 * gib, Series: store.SeriesMemory{Weight: 500_000_000, Bytes: 50 * gib}}
	room := m.SampleRoom()
	require.InEpsilon(t, 25*gib, room.Late, 0.001)
	require.Equal(t, room.Late/2, room.Checkpoint)
	require.Equal(t, NoShortage, room.Shortage(room.Late))
	require.True(t, room.Shortage(room.All).HoldsBack(true))
	require.False(t, room.Shortage(room.All).HoldsBack(false))
	require.True(t, room.Shortage(room.All+1).HoldsBack(false))

	m.Flushable = room.Late
	require.Greater(t, m.Room().Most, m.Series.Weight*14/10, "a backlog keeps no new series out")

	m.Series.Bytes = 80 * gib
	require.Equal(t, m.Total/leastSamplesPart, m.SampleRoom().Late, "known series always have some")
}

func TestTheChunksOfHistogramsLowerTheLimitAndBringNoCheckpoint(t *testing.T) {
	const series = 60_000_000
	m := Memory{Total: 100 * gib, Series: store.SeriesMemory{Weight: series, Bytes: 40 * gib, ChunkBytes: 30 * gib}, Flushable: 32 * gib}
	require.InEpsilon(t, series, m.Room().Counted, 0.02)
	require.EqualValues(t, 42*gib, m.Counted())
	require.Greater(t, m.SampleRoom().Checkpoint, int64(40*gib))
}

func TestANewStreamOfALiveSeriesMeetsTheCeiling(t *testing.T) {
	withNode(t, func(t *testing.T, n *node) {
		api := of("api", "x")
		require.Zero(t, n.scrape(api, 0, limit/2))
		offer := func(need store.Need) batch.Cause {
			now := time.Now()
			ask := Ask{Group: store.GroupOf(api(0)), Weight: 1, Span: batch.Span{Oldest: now.UnixMilli(), Newest: now.UnixMilli()}, Need: need}
			causes, reserved := n.ledger.Admit([]Ask{ask}, now)
			require.Empty(t, reserved, "a pair's series counts once")
			return causes[0]
		}
		n.ledger.SetRoom(Room{Counted: limit / 4, Resident: limit / 3, Most: limit})
		require.Zero(t, offer(store.NeedsStream), "over the limit, but below the ceiling")

		n.ledger.SetRoom(Room{Counted: limit, Resident: limit, Most: limit / 2})
		require.Equal(t, batch.Crowded, offer(store.NeedsStream), "within the limit")

		n.ledger.SetRoom(Room{Counted: limit / 4, Resident: limit / 3, Most: limit / 2})
		require.Equal(t, batch.SeriesLimit, offer(store.NeedsStream))
		require.Equal(t, batch.Crowded, offer(store.NeedsSpareStream), "a former name's stream will retire")
	})
}
