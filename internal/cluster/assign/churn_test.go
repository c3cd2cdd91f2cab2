package assign

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	bench "harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/suite"
)

// churned returns each shard's live series for each minute of the benchmark's fleet. A pod's series count until they retire.
func churned(data *bench.World, layout placement.Layout, minutes int) [][]int64 {
	const (
		perMinute = int64(time.Minute/time.Millisecond) / bench.Interval
		retire    = 12 * perMinute
		first     = 450_000_000
	)
	loads := make([][]int64, minutes)
	for i := range loads {
		loads[i] = make([]int64, layout.Shards)
	}
	for _, s := range data.Sources {
		for _, run := range s.Runs(nil, first-retire, first+int64(minutes)*perMinute) {
			source := s.Labels(run.Generation)
			for _, t := range s.Service.Templates {
				shard := layout.ShardOf(bench.SeriesLabels(source, t))
				for i := max(0, (run.From-first)/perMinute); i < min(int64(minutes), (run.To+retire-first)/perMinute); i++ {
					loads[i][shard]++
				}
			}
		}
	}
	return loads
}

// With -layouts it is full load on 400 nodes, and otherwise a twentieth of that.
func TestSteadyChurnMovesLittle(t *testing.T) {
	t.Parallel()
	scale, nodes, layout := 0.05, 20, placement.Default()
	layout.Shards = 64
	if *raceLayouts {
		scale, nodes, layout = 1, 400, placement.Default()
	}
	data, err := bench.New(bench.Config{Seed: 29, Scale: scale})
	require.NoError(t, err)
	w := newWorld(t, 1, layout, nodes, nodes/4)
	heaviest, trend := 0.0, Trend{}
	for minute, loads := range churned(data, layout, 240) {
		w.r.Loads = slices.Clone(loads)
		trend.Smooth(w.r.Loads, time.Unix(60*int64(minute), 0))
		w.settle()
		if minute == 0 {
			w.copies = 0
		}
		w.r.Loads = loads
		heaviest = max(heaviest, w.figures().heaviest)
	}
	t.Logf("%d copies in four hours; the heaviest node reached %.2f of the mean", w.copies, heaviest)
	require.Less(t, w.copies, layout.Shards/16)
	require.Less(t, heaviest, 1.25)
}

// After a backlog a fifth of each shard's series have ended, and they retire at its next sweep: within five minutes, each at its own moment.
func TestSeriesThatRetireAfterABacklogMoveLittle(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	copies := func(smooth func(loads []int64, now time.Time)) int {
		w := newWorld(t, 2, placement.Default(), 400, 100)
		w.fill()
		live, sweeps := slices.Clone(w.r.Loads), w.rng.Perm(len(w.r.Loads))
		for second := -10; second < 1200; second += 10 {
			for s := range live {
				w.r.Loads[s] = live[s]
				if second <= sweeps[s]*300/len(live) {
					w.r.Loads[s] += live[s] / 4
				}
			}
			smooth(w.r.Loads, time.Unix(int64(second), 0))
			w.round()
			if second < 0 {
				w.settle()
				w.copies = 0
			}
		}
		return w.copies
	}
	raw, smoothed := copies(func([]int64, time.Time) {}), copies(new(Trend).Smooth)
	t.Logf("%d copies by the live series, and %d by their trend", raw, smoothed)
	require.Less(t, smoothed, raw/3)
}

// Each node reports every five seconds, at a moment of its own. The shards are equal, and gain 100 million series in three minutes.
func TestNothingMovesForAFirstScrapeThatEndsEven(t *testing.T) {
	t.Parallel()
	copies := func(heedsFilling bool) int {
		w := newWorld(t, 1, placement.Layout{Shards: 128, Spread: 8}, 9, 3)
		w.maxSeries = 100e6
		var trend Trend
		reported := make([]int64, len(w.r.Loads))
		for second := range 400 {
			for s := range reported {
				if slices.Index(w.nodes(), w.m.Shards[s].Replicas[0])/3*2 == second%5 {
					reported[s] = int64(min(second, 180) * 100e6 / 180 / len(reported))
				}
			}
			w.r.Loads = slices.Clone(reported)
			trend.Smooth(w.r.Loads, time.Unix(int64(second), 0))
			w.r.Filling = heedsFilling && trend.Filling()
			w.round()
		}
		require.False(t, trend.Filling())
		return w.copies
	}
	unheeded, heeded := copies(false), copies(true)
	t.Logf("%d copies, and %d if the filling is not heeded", heeded, unheeded)
	require.Less(t, heeded, unheeded/2)
}
