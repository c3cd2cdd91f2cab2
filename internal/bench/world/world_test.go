package world

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
)

const someTime = 1_800_000_000_000

func build(t testing.TB, cfg Config) *World {
	w, err := New(cfg)
	require.NoError(t, err)
	return w
}

func TestFleetHasTheStatedProportions(t *testing.T) {
	for seed, scale := range []float64{0.01, 0.1, 1} {
		w := build(t, Config{Seed: uint64(seed), Scale: scale})
		total := float64(w.Series)
		require.InEpsilon(t, fullSeries*scale, total, 0.01)
		sizes := slices.Sorted(maps.Values(w.Names()))
		require.Greater(t, len(sizes), 2000)
		require.InDelta(t, 0.2, float64(sizes[len(sizes)-1])/total, 0.02, "the largest metric")
		require.Less(t, float64(sizes[len(sizes)/2])/total, 0.0002, "the median metric")

		const hours = 18
		var replaced, late float64
		for _, s := range w.Sources {
			generations := s.Generation(s.After(someTime+hours*3_600_000)) - s.Generation(s.After(someTime))
			replaced += float64(generations) * float64(len(s.Service.Templates))
			if s.Lag > 0 {
				late++
			}
		}
		require.InDelta(t, 0.25, replaced/hours/total, 0.01, "churn an hour")
		require.InDelta(t, 0.01, late/float64(len(w.Sources)), 0.002, "late sources")
		t.Logf("scale %v: %d series, %d names, %d sources, %d services", scale, w.Series, len(sizes), len(w.Sources), len(w.Services))
	}
}

func TestBadScalesAreRefused(t *testing.T) {
	for _, scale := range []float64{0, -1, math.NaN(), 1000} {
		_, err := New(Config{Scale: scale})
		require.Error(t, err)
	}
}

func TestSeriesAreDistinct(t *testing.T) {
	w := build(t, Config{Seed: 1, Scale: 0.002, Native: true})
	seen := map[string]bool{}
	for _, m := range w.Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+")}, someTime, someTime+4*3_600_000) {
		for _, template := range m.Templates {
			name := SeriesLabels(m.Labels, template).String()
			require.False(t, seen[name], name)
			seen[name] = true
		}
	}
	require.Greater(t, len(seen), w.Series*3/2)
}

func TestCountersFallOnlyWhenTheirProcessRestarts(t *testing.T) {
	w := build(t, Config{Seed: 2, Scale: 0.0005})
	restarts := 0
	for _, s := range w.Sources {
		for _, run := range s.Runs(nil, s.After(someTime), s.After(someTime)+1000) {
			for k := run.From + 1; k < run.To; k++ {
				before, now := run.Scrape(k-1), run.Scrape(k)
				require.Equal(t, k, s.After(before.Time))
				if now.work == 0 {
					restarts++
				} else if !now.Stale {
					requireGrowth(t, s.Service.Templates, &before, &now)
				}
			}
		}
	}
	require.Positive(t, restarts)
}

// requireGrowth also demands that each bucket of a histogram grows at least as much as the one below it.
func requireGrowth(t *testing.T, templates []*Template, before, now *Scrape) {
	var below float64
	for _, template := range templates {
		kind := template.Family.Kind
		growth := template.Value(now) - template.Value(before)
		if kind != Histogram || template.part <= 0 {
			below = 0
		}
		if (kind == Counter || kind == Seconds || kind == Histogram) && growth < below {
			t.Fatalf("%v grew by %v, less than %v", template.Labels, growth, below)
		}
		below = growth
	}
}

func TestAFederatedFleetHasAThirdUnderOneInstance(t *testing.T) {
	w, usual := build(t, Config{Seed: 1, Scale: 0.1, Shape: Federated}), build(t, Config{Seed: 1, Scale: 0.1})
	count := func(w *World, selector string) (series int) {
		matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(selector)
		require.NoError(t, err)
		for _, m := range w.Select(matchers, someTime-Interval, someTime) {
			series += len(m.Templates)
		}
		return series
	}
	require.InDelta(t, 1.0/3, float64(count(w, `{instance="prometheus:9090",pod!=""}`))/float64(w.Series), 0.04)
	for _, svc := range usual.Services {
		selector := fmt.Sprintf(`up{job=%q,instance=~"10.+"}`, svc.Name)
		require.Positive(t, count(usual, selector))
		require.Equal(t, count(usual, selector), count(w, w.Reword(selector)), selector)
	}
}
