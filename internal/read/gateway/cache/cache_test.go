package cache_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/tenant"
)

const step = 15_000

// result is a made-up answer whose value at a step depends only on that step's version.
func result(g leaf.Grid, version map[int64]uint64) promql.Matrix {
	m := promql.Matrix{}
	for i := range uint64(5) {
		s := promql.Series{Metric: labels.FromStrings("i", fmt.Sprint(i))}
		for j := range g.N {
			t := g.At(j)
			switch rng := rand.New(rand.NewPCG(uint64(t), version[t]*8+i)); {
			case rng.Uint64N(5) < i || (t/(20*step)+int64(i))%3 == 0:
			case rng.IntN(10) == 0:
				s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: &histogram.FloatHistogram{Sum: rng.Float64()}})
			default:
				s.Floats = append(s.Floats, promql.FPoint{T: t, F: []float64{rng.Float64(), math.NaN(), math.Inf(1)}[rng.IntN(3)]})
			}
		}
		if len(s.Floats)+len(s.Histograms) > 0 {
			m = append(m, s)
		}
	}
	return m
}

func tail(g leaf.Grid, version map[int64]uint64) *cache.Tail {
	return &cache.Tail{Grid: g, Matrix: result(g, version), Sources: []cache.Source{{}}, TimedFrom: math.MaxInt64, Changed: math.MaxInt64}
}

func TestSplicedEqualsWhole(t *testing.T) {
	for seed := range uint64(50) {
		rng, version := rand.New(rand.NewPCG(seed, 0)), map[int64]uint64{}
		want := leaf.Grid{Start: 7, Step: step, N: 40}
		e, hits := cache.New(tail(want, version)), 0
		for range 40 {
			want.Start += step * int64(rng.IntN(6)-1)
			changed := want.End() - step*int64(rng.ExpFloat64()*4) - rng.Int64N(step)
			for t := want.At(want.Search(changed)); t <= want.End()+step; t += step {
				version[t]++
			}
			keep := e.Guess(want, want.End()-step*int64(rng.IntN(20)-2), 0)
			fresh := tail(want.Slice(keep, want.N), version)
			fresh.Changed = changed
			if keep > 0 && e.Check(want, fresh) == keep {
				e, hits = e.Extend(want, fresh), hits+1
			} else {
				e = cache.New(tail(want, version))
			}
			if got, whole := e.Matrix(want).String(), result(want, version).String(); got != whole {
				t.Fatalf("seed %d:\n got %s\nwant %s", seed, got, whole)
			}
		}
		if hits < 10 {
			t.Errorf("seed %d: only %d hits", seed, hits)
		}
	}
}

func TestCheck(t *testing.T) {
	want := leaf.Grid{Step: step, N: 40}
	first := tail(want, nil)
	first.Notes = []string{"a note"}
	e := cache.New(first)
	f := func(name string, holds int, change func(*cache.Tail)) {
		t.Helper()
		fresh := tail(want.Slice(30, 40), nil)
		fresh.Notes = []string{"another", "a note"}
		change(fresh)
		if e.Check(want, fresh) != holds {
			t.Errorf("%s: %d steps hold, want %d", name, e.Check(want, fresh), holds)
		}
	}
	f("no change", 30, func(*cache.Tail) {})
	f("a change at a step", 12, func(t *cache.Tail) { t.Changed = 12 * step })
	f("a change just after one", 13, func(t *cache.Tail) { t.Changed = 12*step + 1 })
	f("an unknown position", 0, func(t *cache.Tail) { t.Changed = math.MinInt64 })
	f("a summary takes over", 30, func(t *cache.Tail) { t.Sources[0].Summary = 1 })
	f("a note that may have slid out", 0, func(t *cache.Tail) { t.Notes = nil })
	f("a distant floor moved", 30, func(t *cache.Tail) { t.Sources[0].FloorSum++ })
	f("a near floor stayed", 30, func(t *cache.Tail) { t.NearFloor = true })
	f("a near floor moved", 0, func(t *cache.Tail) { t.NearFloor, t.Sources[0].FloorSum = true, 1 })
	e.Sources[0].Summary = 1
	f("the exact path takes over", 0, func(*cache.Tail) {})
	f("a summary succeeds another", 30, func(t *cache.Tail) { t.Sources[0].Summary = 2 })
	e.ErrorBound = 0.01
	f("a summary succeeds a sketch", 0, func(t *cache.Tail) { t.Sources[0].Summary = 2 })
}

func TestLRUIsBoundedInBytesAndTime(t *testing.T) {
	c, now := cache.NewLRU[int, int](800, oneTenant), time.Unix(0, 0)
	for i := 1; i <= 20; i++ {
		c.Put(i, i, 100, now)
		c.Get(1, now)
	}
	if c.Bytes() != 800 || c.Get(1, now) != 1 || c.Get(13, now) != 0 || c.Get(14, now) != 14 {
		t.Errorf("it holds %d bytes, or the wrong items", c.Bytes())
	}
	c.Put(1, 1, 101, now)
	if c.Get(1, now) != 0 {
		t.Error("an oversized value, or the one that it replaces, was kept")
	}
	c.Put(0, 0, 5, now.Add(time.Hour))
	if c.Bytes() != 5 {
		t.Errorf("%d bytes are left after an idle hour", c.Bytes())
	}
}

func TestItemsThatAreUsedOnceDisplaceNothingAndGoSoon(t *testing.T) {
	c, now := cache.NewLRU[int, int](16_000, oneTenant), time.Unix(0, 0)
	for i := 1; i <= 1000; i++ {
		c.Put(i, i, 100, now)
		if i <= 10 {
			c.Get(i, now)
		}
	}
	now = now.Add(3 * time.Minute)
	c.Put(0, 0, 100, now)
	if c.Get(1, now) != 1 || c.Bytes() != 2000 {
		t.Errorf("it holds %d bytes, or has lost an item in use", c.Bytes())
	}
}

func TestSharedRoundsBeginAfterTheirCallersArrive(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var rounds cache.Rounds[string, time.Time]
		var runs atomic.Int64
		var wg sync.WaitGroup
		for i := range 1000 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1+i%7*1000)*5*time.Millisecond)
			wg.Go(func() {
				defer cancel()
				arrived := time.Now()
				began, _, err := rounds.Do(ctx, "q", func(ctx context.Context) (time.Time, error) {
					runs.Add(1)
					began := time.Now()
					select {
					case <-ctx.Done():
					case <-time.After(20 * time.Millisecond):
					}
					return began, ctx.Err()
				})
				if impatient := i%7 == 0; impatient != errors.Is(err, context.DeadlineExceeded) || (err == nil && began.Before(arrived)) {
					t.Errorf("caller %d arrived at %v and got a round from %v, or %v", i, arrived, began, err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		wg.Wait()
		if runs.Load() > 100 {
			t.Errorf("1000 callers made %d rounds", runs.Load())
		}
	})
}

func TestLatenessFollowsAMetricsLateSource(t *testing.T) {
	l, now := cache.NewLateness(), time.Unix(1e6, 0)
	behind := func(metric string) time.Duration { return now.Sub(time.UnixMilli(l.Oldest(metric, now, now))) }
	l.Observe("late", now, now.Add(-4*time.Minute).UnixMilli(), now)
	l.Observe("late", now, now.Add(-4*time.Minute).UnixMilli()+1, now)
	l.Observe("late", now, now.Add(-time.Second).UnixMilli(), now)
	l.Observe("unknown", now, math.MinInt64, now)
	for i := range int64(3) {
		l.Observe("imported", now, 1+i, now)
		l.Observe("stray", now, 1, now)
	}
	if behind("stray") > time.Minute {
		t.Errorf("after one stray sample it expects writes %v behind", behind("stray"))
	}
	if behind("late") < 4*time.Minute || behind("unknown") > time.Minute || behind("imported") > 20*time.Minute {
		t.Errorf("it expects writes %v, %v and %v behind", behind("late"), behind("unknown"), behind("imported"))
	}
	now = now.Add(time.Hour)
	if behind("late") > time.Minute {
		t.Errorf("an hour later it still expects writes %v behind", behind("late"))
	}
}

func TestAShardsCoarseMemoryIsNotTakenForLateWrites(t *testing.T) {
	l, now := cache.NewLateness(), time.Unix(1e6, 0)
	read := now.Add(-8 * time.Minute)
	reported := read.Add(-2 * time.Minute).UnixMilli()
	if guess := l.Oldest("m", read, now); guess > reported {
		t.Errorf("the tail of an old entry is %d ms too short", guess-reported)
	}
	l.Observe("m", read, reported, now)
	l.Observe("m", read, reported+1, now)
	if l.Oldest("m", now, now) != l.Oldest("other", now, now) {
		t.Error("it lengthened the tail of a fresh entry")
	}
}

// BenchmarkCollect times one collection of a heap with 500 entries of 1,000 series.
func BenchmarkCollect(b *testing.B) {
	g, entries := leaf.Grid{Step: step, N: 16}, make([]*cache.Entry, 500)
	for i := range entries {
		entries[i] = cache.New(wideTail(g, 1000))
	}
	for b.Loop() {
		runtime.GC()
	}
	runtime.KeepAlive(entries)
}

func BenchmarkExtend(b *testing.B) {
	g := leaf.Grid{Step: step, N: 240}
	e, t := cache.New(wideTail(g, 1500)), wideTail(g.Slice(236, 240), 1500)
	b.ReportAllocs()
	for b.Loop() {
		e.Extend(g, t)
	}
}

func wideTail(g leaf.Grid, series int) *cache.Tail {
	t, points := &cache.Tail{Grid: g}, make([]promql.FPoint, g.N)
	for i := range points {
		points[i].T = g.At(i)
	}
	for i := range series {
		t.Matrix = append(t.Matrix, promql.Series{Metric: labels.FromStrings("pod", fmt.Sprintf("checkout-7d9f8b-%05d", i)), Floats: points})
	}
	return t
}

func oneTenant(int) tenant.Scope { return tenant.Default.Scope() }
