package otlp

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"
)

// This is a model of each way to show deltas as a counter. The oracle is Prometheus' engine over the same process' cumulative
// exports, which are delivered, deleted and expired in the same way.

const (
	modelMinute  = int64(60_000)
	modelMinutes = 300
)

type deltaPoint struct {
	start, t     int64
	delta, total float64
	afterRestart bool // of the gateway
}

type timeline map[int64]float64

// A deltaDesign stores points in their order of arrival, and shows what is left of them to a read that begins at mint.
type deltaDesign struct {
	name  string
	store func([]deltaPoint) timeline
	show  func(stored timeline, mint int64) timeline // nil shows them as they are
}

func storeTotals(points []deltaPoint) timeline {
	stored := timeline{}
	for _, p := range points {
		stored[p.t] = p.total
	}
	return stored
}

func storeDeltas(points []deltaPoint) timeline {
	stored := timeline{}
	for _, p := range points {
		stored[p.t] = p.delta
	}
	return stored
}

// inOrder keeps a running total, and hands it to late with each new point that is not the newest.
func inOrder(inGateway bool, late func(total *float64, p deltaPoint)) func([]deltaPoint) timeline {
	return func(points []deltaPoint) timeline {
		stored, seen := timeline{}, map[int64]bool{}
		var total float64
		var newest int64
		for _, p := range points {
			if inGateway && p.afterRestart {
				total = 0
			}
			switch {
			case seen[p.t]:
			case p.t < newest:
				late(&total, p)
			default:
				total += p.delta
				stored[p.t] = total
				newest = p.t
			}
			seen[p.t] = true
		}
		return stored
	}
}

func storeWithResets(points []deltaPoint) timeline {
	stored := timeline{}
	for _, p := range points {
		if _, isRetry := stored[p.t]; isRetry {
			continue
		}
		before, continues := stored[p.start]
		if !continues {
			stored[p.start+1] = 0
		}
		stored[p.t] = before + p.delta
	}
	return stored
}

// addUp sums the deltas from some time on, and begins again at each multiple of period.
func addUp(deltas timeline, from, period int64) timeline {
	shown := timeline{}
	var total float64
	var last int64
	for _, t := range slices.Sorted(maps.Keys(deltas)) {
		if t < from {
			continue
		}
		if t/period != last/period {
			total = 0
			shown[last+1] = 0
		}
		total += deltas[t]
		shown[t] = total
		last = t
	}
	return shown
}

func deltaDesigns() []deltaDesign {
	drop := func(*float64, deltaPoint) {}
	return []deltaDesign{
		{"as sent", storeDeltas, nil},
		{"gateway's total", inOrder(true, drop), nil},
		{"log's total, late dropped", inOrder(false, drop), nil},
		{"log's total, late added", inOrder(false, func(total *float64, p deltaPoint) { *total += p.delta }), nil},
		{"log's total, reset at gaps", storeWithResets, nil},
		{"read: from the read's start", storeDeltas, func(d timeline, mint int64) timeline { return addUp(d, mint, math.MaxInt64) }},
		{"read: from each 2 h", storeDeltas, func(d timeline, _ int64) timeline { return addUp(d, 0, 120*modelMinute) }},
		{"read: from the oldest", storeDeltas, func(d timeline, _ int64) timeline { return addUp(d, 0, math.MaxInt64) }},
	}
}

// deliver returns a process' exports as they arrive.
func deliver(rng *rand.Rand, event string) (points []deltaPoint) {
	var total float64
	for i := range int64(modelMinutes) {
		p := deltaPoint{start: i*modelMinute + 7000, t: (i+1)*modelMinute + 7000, delta: float64(1 + rng.IntN(20))}
		total += p.delta
		p.total = total
		if event != "idle" || rng.IntN(4) > 0 || i == 0 {
			points = append(points, p)
		} else {
			total -= p.delta // An SDK sends no delta for an interval in which nothing was counted.
		}
	}
	i := 150 + rng.IntN(50)
	switch event {
	case "retry":
		points = slices.Insert(points, i+3, points[i])
	case "late":
		late := points[i]
		points = slices.Insert(slices.Delete(points, i, i+1), i+3, late)
	case "failover":
		points[i].afterRestart = true
	}
	return points
}

type modelStore struct {
	storage.LabelQuerier
	series func(name string, mint int64) timeline
}

func (s modelStore) Querier(_, _ int64) (storage.Querier, error) { return s, nil }
func (modelStore) Close() error                                  { return nil }

func (s modelStore) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	samples, series := s.series(matchers[0].Value, hints.Start), promql.Series{Metric: labels.FromStrings("__name__", matchers[0].Value)}
	for _, t := range slices.Sorted(maps.Keys(samples)) {
		series.Floats = append(series.Floats, promql.FPoint{T: t, F: samples[t]})
	}
	return &oneSeries{series: promql.NewStorageSeries(series)}
}

type oneSeries struct {
	series storage.Series
	calls  int
}

func (o *oneSeries) Next() bool                      { o.calls++; return o.calls == 1 }
func (o *oneSeries) At() storage.Series              { return o.series }
func (*oneSeries) Err() error                        { return nil }
func (*oneSeries) Warnings() annotations.Annotations { return nil }

// modelOf has the design's series x, a cumulative c, and copy: what a rule or a federating Prometheus took of x each minute.
func modelOf(d deltaDesign, points []deltaPoint, event string) modelStore {
	left := func(stored timeline, now int64) timeline {
		stored = maps.Clone(stored)
		maps.DeleteFunc(stored, func(t int64, _ float64) bool {
			isExpired := event == "retention" && t < (now-180*modelMinute)/(30*modelMinute)*30*modelMinute
			isDeleted := event == "deletion" && now > 220*modelMinute && t > 200*modelMinute && t < 203*modelMinute
			return isExpired || isDeleted
		})
		return stored
	}
	stored := d.store(points)
	show := func(now, mint int64) timeline {
		if d.show == nil {
			return left(stored, now)
		}
		return d.show(left(stored, now), mint)
	}
	copied := timeline{}
	for now := 140 * modelMinute; now <= modelMinutes*modelMinute; now += modelMinute {
		shown := show(now, now-5*modelMinute)
		for _, t := range slices.Sorted(maps.Keys(shown)) {
			if t <= now {
				copied[now] = shown[t]
			}
		}
	}
	return modelStore{series: func(name string, mint int64) timeline {
		switch name {
		case "c":
			return left(storeTotals(points), modelMinutes*modelMinute)
		case "copy":
			return copied
		}
		return show(modelMinutes*modelMinute, mint)
	}}
}

func TestNoDesignForDeltasAnswersAsACumulativeSenderWould(t *testing.T) {
	queries := []string{"increase(x[5m])", "x - x offset 5m", "rate(x[5m]) / rate(c[5m])", "rate(x[10m:1m])", "increase(x[2h])", "increase(copy[10m])"}
	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: 1e7, Timeout: time.Minute})
	ask := func(s modelStore, expr string) timeline {
		q, err := engine.NewRangeQuery(t.Context(), s, nil, expr, time.UnixMilli(150*modelMinute), time.UnixMilli(modelMinutes*modelMinute), time.Minute)
		require.NoError(t, err)
		defer q.Close()
		matrix, err := q.Exec(t.Context()).Matrix()
		require.NoError(t, err)
		answer := timeline{}
		for _, p := range matrix[0].Floats {
			answer[p.T] = p.F
		}
		return answer
	}
	for _, d := range deltaDesigns() {
		wrong := 0
		for _, event := range []string{"none", "idle", "retry", "late", "failover", "retention", "deletion"} {
			line, example := "", ""
			for _, expr := range queries {
				seeds := 0
				for seed := range uint64(20) {
					points := deliver(rand.New(rand.NewPCG(seed, 0)), event)
					want, got := ask(modelOf(deltaDesign{store: storeTotals}, points, event), expr), ask(modelOf(d, points, event), expr)
					for _, at := range slices.Sorted(maps.Keys(want)) {
						if math.Abs(got[at]-want[at]) > 0.05*math.Abs(want[at]) {
							if seeds++; seeds == 1 {
								example += fmt.Sprintf("; %s: %.3g for %.3g", expr, got[at], want[at])
							}
							break
						}
					}
				}
				wrong += seeds
				line += fmt.Sprintf("%3d", seeds)
			}
			t.Logf("%-28s %-9s %s%s", d.name, event, line, example)
		}
		require.Positive(t, wrong, d.name)
	}
}
