package change

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/segment"
)

func metricOf(series int) string { return strconv.Itoa(series % 3) }

func noteOf(series int, index uint64, t int64) Note {
	key := segment.Key{Hi: uint64(segment.MetricHash(metricOf(series))) << 32, Lo: uint64(series)}
	return Note{Key: key, Range: segment.Instant(t), Index: index}
}

// requireCovers checks that a reader at some index hears of every later rewrite, and by name of no series that has had none.
func requireCovers(t *testing.T, rs *Rewrites, log []Note, metric string, since uint64) (isKnown, isExact bool) {
	got, dropped, ok := rs.Since(metric, since)
	if !ok {
		return false, false
	}
	told, changed := map[segment.Key][]Note{}, map[segment.Key]bool{}
	for _, n := range got {
		told[n.Key] = append(told[n.Key], n)
	}
	for _, n := range log {
		if n.Index <= since || (metric != "" && metricOf(int(n.Key.Lo)) != metric) {
			continue
		}
		changed[n.Key] = true
		covers := func(w Note) bool { return w.Overlaps(n.MinT, n.MaxT) && (w.Retired || !n.Retired) }
		isInRange := !n.Retired && dropped.Overlaps(n.MinT, n.MaxT)
		if !isInRange && !slices.ContainsFunc(told[n.Key], covers) {
			t.Fatalf("%+v is missing after %d", n, since)
		}
	}
	for key := range told {
		require.True(t, changed[key], "%v after %d", key, since)
	}
	return true, dropped == segment.NoTimes()
}

func TestRewritesCoverAPlainLogWhateverTheirRoom(t *testing.T) {
	for _, liveSeries := range []int{0, 1000, 1_000_000} {
		var (
			rs             Rewrites
			log            []Note
			answers, exact int
		)
		rng := rand.New(rand.NewPCG(1, 2))
		for index := uint64(1); index <= 12_000; index++ {
			for range rng.IntN(4) {
				n := noteOf(int(index/5)+rng.IntN(20), index, int64(index)+rng.Int64N(1<<10))
				n.Retired = rng.IntN(10_000) == 0
				log = append(log, n)
				rs.Add(n, liveSeries)
				require.LessOrEqual(t, rs.count, leastNotes+liveSeries/seriesPerNote)
			}
			if index%1000 == 0 {
				rs.Sweep(index)
			}
			if index%50 != 0 {
				continue
			}
			metric := []string{"", "0", "1", "2"}[rng.IntN(4)]
			isKnown, isExact := requireCovers(t, &rs, log, metric, index-rng.Uint64N(min(index, 1<<rng.IntN(13))))
			if isKnown {
				answers++
			}
			if isExact {
				exact++
			}
		}
		require.Greater(t, answers, 200)
		require.Greater(t, exact, 100)
		require.Equal(t, liveSeries == 1_000_000, exact == answers)
		for i := range uint64(keepSweeps + 1) {
			rs.Sweep(12_001 + i)
		}
		require.Empty(t, rs.metrics)
	}
}

func TestABacklogOfOneMetricLeavesTheNotesOfOthers(t *testing.T) {
	var rs Rewrites
	rs.Add(noteOf(1, 1, 5), 0)
	for i := range 10_000 {
		rs.Add(noteOf(3*i, 2, 7), 0)
	}
	notes, dropped, ok := rs.Since("1", 0)
	require.True(t, ok)
	require.Equal(t, []Note{noteOf(1, 1, 5)}, notes)
	require.Equal(t, segment.NoTimes(), dropped)

	_, dropped, ok = rs.Since("0", 0)
	require.True(t, ok)
	require.Equal(t, segment.Instant(7), dropped)
}
