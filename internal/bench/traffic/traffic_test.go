package traffic

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/oracle"
	"harborline.example/tidemark/internal/bench/world"
)

func events(t *testing.T, seed uint64, scale float64, length time.Duration) (*world.World, []Event) {
	w, err := world.New(world.Config{Seed: seed, Scale: scale})
	require.NoError(t, err)
	start := time.UnixMilli(1_800_000_000_000)
	s := New(Config{World: w, Seed: seed, Start: start, PerMinute: FullRate * scale})
	var all []Event
	for e := s.Next(); e.At.Sub(start) < length; e = s.Next() {
		all = append(all, e)
	}
	return w, all
}

func TestATenthOfFullLoadIsFourThousandQueriesAMinute(t *testing.T) {
	const minutes = 20
	for seed := range uint64(3) {
		_, all := events(t, seed, 0.1, minutes*time.Minute)
		counts, adHoc, dashboards := map[string]float64{}, map[string]bool{}, map[string]bool{}
		for i, e := range all {
			require.False(t, i > 0 && e.At.Before(all[i-1].At))
			for _, r := range e.Requests {
				counts["all"]++
				counts[string(r.Class)]++
				dashboards[r.Query.Dashboard] = true
				if e.First {
					counts["first"]++
				}
				if r.Class == Panel && r.Query.End-r.Query.Start > 3_600_000 {
					counts["long"]++
				}
				if r.Class == AdHoc {
					require.False(t, adHoc[r.Query.Expr], "asked twice: %s", r.Query.Expr)
					adHoc[r.Query.Expr] = true
				}
			}
		}
		about := fmt.Sprintf("seed %d: %d dashboards opened, %v", seed, len(dashboards), counts)
		t.Log(about)
		require.InEpsilon(t, 4000, counts["all"]/minutes, 0.03, about)
		require.InDelta(t, 0.07, counts[string(AdHoc)]/counts["all"], 0.01, about)
		require.InDelta(t, 0.13, counts[string(Alert)]/counts["all"], 0.01, about)
		require.InDelta(t, 0.12, counts["long"]/counts[string(Panel)], 0.09, about)
		require.InDelta(t, 0.08, counts["first"]/counts["all"], 0.05, about)
	}
}

func TestQueriesParseAndSelectSeries(t *testing.T) {
	w, all := events(t, 1, 0.02, 5*time.Minute)
	seen, empty := map[string]bool{}, 0
	for _, e := range all {
		for _, r := range e.Requests {
			if seen[r.Query.Expr] {
				continue
			}
			seen[r.Query.Expr] = true
			expr, err := oracle.Parse(r.Query.Expr)
			require.NoError(t, err, r.Query.Expr)
			if len(w.Select(parser.ExtractSelectors(expr)[0], r.Query.End-60_000, r.Query.End)) == 0 {
				empty++
			}
			if r.Query.Step > 0 {
				require.Zero(t, r.Query.Start%r.Query.Step+r.Query.End%r.Query.Step)
			}
		}
	}
	require.Greater(t, len(seen), 300)
	require.Less(t, empty, len(seen)/50)
}

func TestTheSameSeedGivesTheSameSchedule(t *testing.T) {
	_, first := events(t, 4, 0.01, 3*time.Minute)
	_, again := events(t, 4, 0.01, 3*time.Minute)
	_, other := events(t, 5, 0.01, 3*time.Minute)
	require.Equal(t, first, again)
	require.NotEqual(t, first, other)
}

func TestRangesAreGrafanas(t *testing.T) {
	for points, want := range map[int]time.Duration{500: 30 * time.Second, 1000: 20 * time.Second, 1500: 15 * time.Second, math.MaxInt32: 15 * time.Second} {
		require.Equal(t, want, Step(6*time.Hour, points))
	}
	q := Range("rate(x[$window])", time.UnixMilli(86_400_000+130_000), 24*time.Hour, Step(24*time.Hour, 700))
	require.Equal(t, "rate(x[2m15s])", q.Expr)
	require.Equal(t, []int64{120_000, 86_520_000, 120_000}, []int64{q.Start, q.End, q.Step})
}

func TestTheRateCanRiseAndFall(t *testing.T) {
	w, err := world.New(world.Config{Seed: 1, Scale: 0.01})
	require.NoError(t, err)
	s := New(Config{World: w, Seed: 1, Start: time.UnixMilli(1_800_000_000_000), PerMinute: 4000})
	e := s.Next()
	for _, rate := range []float64{16_000, 64_000, 32_000, 8000} {
		s.SetRate(e.At, rate)
		sent := 0
		for end := e.At.Add(time.Minute); e.At.Before(end); e = s.Next() {
			sent += len(e.Requests)
		}
		require.InEpsilon(t, rate, sent, 0.08)
	}
}

// At ten times full load the mean gap is 2 ms, so any rounding of gaps would change the rate.
func TestAdHocQueriesKeepTheirShareAtTenTimesFullLoad(t *testing.T) {
	w, err := world.New(world.Config{Seed: 1, Scale: 0.01})
	require.NoError(t, err)
	start := time.UnixMilli(1_800_000_000_000)
	s := New(Config{World: w, Seed: 1, Start: start, PerMinute: 10 * FullRate})
	const seconds = 20
	sent := 0.0
	for e := s.Next(); e.At.Sub(start) < seconds*time.Second; e = s.Next() {
		if e.Requests[0].Class == AdHoc {
			sent++
		}
	}
	require.InEpsilon(t, 467, sent/seconds, 0.03)
}
