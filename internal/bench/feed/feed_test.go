package feed_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/benchtest"
	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/oracle"
	"harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/bubble"
)

func newWorld(t testing.TB, scale float64, native bool) *world.World {
	w, err := world.New(world.Config{Seed: 7, Scale: scale, Native: native})
	require.NoError(t, err)
	return w
}

// dump returns every sample by series, and how many are stale markers.
func dump(t *testing.T, store storage.Queryable, maxt int64) (all map[string][]string, stale int) {
	q, err := store.Querier(0, maxt)
	require.NoError(t, err)
	defer q.Close()
	all = map[string][]string{}
	for set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+")); set.Next(); {
		var samples []string
		it := set.At().Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			var v float64
			var buckets string
			if kind == chunkenc.ValFloat {
				_, v = it.At()
			} else if _, h := it.AtFloatHistogram(nil); value.IsStaleNaN(h.Sum) {
				v = h.Sum
			} else {
				buckets = h.String()
			}
			if value.IsStaleNaN(v) {
				stale++
			}
			samples = append(samples, fmt.Sprint(it.AtT(), math.Float64bits(v), buckets))
		}
		all[set.At().Labels().String()] = samples
	}
	return all, stale
}

func TestPartsTogetherWriteExactlyTheWorld(t *testing.T) {
	w := newWorld(t, 0.0002, true)
	pod := w.Services[0].Sources[0]
	if pod.Lag > 0 {
		pod = w.Services[0].Sources[1]
	}
	replaced := pod.Runs(nil, 450_000_000, 450_004_000)[1].From * world.Interval
	origin, end := replaced-150_000, replaced+30_000
	for _, v2 := range []bool{false, true} {
		server := benchtest.Start(t, benchtest.Options{})
		for part := range 2 {
			cfg := feed.Config{World: w, Receiver: server.Client, V2: v2, Part: feed.Part{Index: part, Of: 2}, Origin: origin}
			require.NoError(t, feed.New(cfg).LoadUntil(t.Context(), replaced))
			cfg.Loaded = replaced
			require.NoError(t, feed.New(cfg).LoadUntil(t.Context(), end))
		}
		got, _ := dump(t, server.DB, end)
		want, stale := dump(t, oracle.Data{World: w, Origin: origin, Until: func(s *world.Source) int64 { return end - s.Lag }}, end)
		require.Positive(t, stale)
		require.Len(t, got, len(want))
		for series, samples := range want {
			require.Equal(t, samples, got[series], series)
		}
	}
}

type receiver func() error

func (r receiver) Write(context.Context, []byte, bool) error { return r() }

func startLive(t *testing.T, cfg feed.Config) (f *feed.Feed, stop func() error) {
	cfg.Origin = time.Now().UnixMilli()
	f = feed.New(cfg)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- f.Live(ctx) }()
	return f, func() error { cancel(); return <-done }
}

func TestLiveKeepsPaceInRequestsLikePrometheus(t *testing.T) {
	w := newWorld(t, 0.002, false)
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var samples, requests, largest int
		f, stop := startLive(t, feed.Config{World: w, Receiver: receiver(func() error { return nil }), OnAck: func(a feed.Ack) {
			mu.Lock()
			defer mu.Unlock()
			samples, requests, largest = samples+a.Samples, requests+1, max(largest, a.Samples)
		}})
		time.Sleep(time.Minute)
		require.NoError(t, stop())
		require.InEpsilon(t, w.Series*15, samples, 0.06)
		require.LessOrEqual(t, largest, 2000)
		require.Greater(t, samples/requests, 1500)
		for _, s := range w.Sources {
			behind := time.Now().UnixMilli() - f.Acked().Of(s)
			if s.Lag == 0 {
				require.Less(t, behind, int64(10_000))
			} else {
				require.Greater(t, behind, int64(60_000))
			}
		}
	})
}

func TestFailedWritesStayInFlightAndHoldWaitsForThem(t *testing.T) {
	w := newWorld(t, 0.0005, false)
	bubble.Test(t, func(t *testing.T) {
		var healed atomic.Bool
		f, stop := startLive(t, feed.Config{World: w, Receiver: receiver(func() error {
			if healed.Load() {
				return nil
			}
			return &client.StatusError{Code: 503}
		})})
		inFlight := func() (n int) {
			for _, s := range w.Sources {
				if f.Sent().Of(s) > f.Acked().Of(s) {
					n++
				}
			}
			return n
		}
		time.Sleep(10 * time.Second)
		require.Positive(t, inFlight())
		require.Zero(t, f.Written())
		require.Greater(t, f.Overdue(time.Now().UnixMilli()), 3)

		time.AfterFunc(10*time.Second, func() { healed.Store(true) })
		var held int64
		f.Hold(t.Context(), w.Sources, func() {
			require.Zero(t, inFlight())
			held = f.Written()
			time.Sleep(time.Minute)
			require.Equal(t, held, f.Written())
		})
		require.Positive(t, held)
		time.Sleep(time.Second)
		require.Greater(t, f.Written(), held)
		require.Zero(t, f.Overdue(time.Now().UnixMilli()))
		require.NoError(t, stop())
	})
}

func TestRejectedSamplesEndTheFeed(t *testing.T) {
	rejection := &client.StatusError{Code: 400}
	f := feed.New(feed.Config{World: newWorld(t, 0.0002, false), Receiver: receiver(func() error { return rejection }), Origin: 1e12})
	require.True(t, errors.Is(f.Live(t.Context()), rejection))
}

func BenchmarkFeed(b *testing.B) {
	w := newWorld(b, 0.01, false)
	for _, v2 := range []bool{false, true} {
		cfg := feed.Config{World: w, Receiver: receiver(func() error { return nil }), V2: v2, Origin: 1e12}
		b.Run(fmt.Sprint("history/v2=", v2), func(b *testing.B) {
			f := feed.New(cfg)
			for t := cfg.Origin + 600_000; b.Loop(); t += 600_000 {
				require.NoError(b, f.LoadUntil(b.Context(), t))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(f.Written()), "ns/sample")
		})
		b.Run(fmt.Sprint("live/v2=", v2), func(b *testing.B) {
			ctx, cancel := context.WithCancel(b.Context())
			var requests atomic.Int64
			cfg.OnAck = func(feed.Ack) {
				if requests.Add(1) == int64(b.N) {
					cancel()
				}
			}
			f := feed.New(cfg)
			b.ResetTimer()
			require.NoError(b, f.Live(ctx)) // far behind, so it never waits
			b.ReportMetric(float64(b.Elapsed())/float64(f.Written()), "ns/sample")
		})
	}
}

func TestAPartCountsOnlyOnWhatAnotherHasAnnounced(t *testing.T) {
	w, server := newWorld(t, 0.0005, false), benchtest.Start(t, benchtest.Options{})
	origin := time.Now().Add(-10 * time.Minute).UnixMilli()
	part := func(index int, loaded int64) *feed.Feed {
		return feed.New(feed.Config{World: w, Receiver: server.Client, Part: feed.Part{Index: index, Of: 2}, Origin: origin, Loaded: loaded})
	}
	ahead, behind := part(0, origin+590_000), part(1, origin+300_000)
	var theirs []*world.Source
	for _, s := range w.Sources {
		if _, own := behind.Share([]*world.Source{s}); own {
			theirs = append(theirs, s)
			require.Equal(t, origin-1, ahead.Acked().Of(s))
		}
	}
	require.NotEmpty(t, theirs)

	ctx, cancel := context.WithCancel(t.Context())
	var conferring sync.WaitGroup
	conferring.Go(func() { assert.NoError(t, ahead.Confer(ctx, server.Client)) })
	conferring.Go(func() { assert.NoError(t, behind.Confer(ctx, server.Client)) })
	require.Eventually(t, func() bool { return ahead.Acked().Of(theirs[0]) >= origin }, time.Minute, 10*time.Millisecond)
	cancel()
	conferring.Wait()
	for _, s := range theirs {
		require.Equal(t, behind.Acked().Of(s), ahead.Acked().Of(s))
		require.Greater(t, ahead.Sent().Of(s), time.Now().UnixMilli()-s.Lag)
	}
}

func TestTheOracleHasReplicaAsSamplesAndThenReplicaBs(t *testing.T) {
	w := newWorld(t, 0.0002, true)
	for _, v2 := range []bool{false, true} {
		var (
			sent   recorder
			acked  feed.Marks
			origin int64
		)
		bubble.Test(t, func(t *testing.T) {
			origin = time.Now().UnixMilli()
			f, stop := startLive(t, feed.Config{World: w, Receiver: &sent, V2: v2, Pairs: feed.ADown})
			f.ScheduleOutage(time.Now().Add(5 * time.Minute))
			time.Sleep(6 * time.Minute)
			require.NoError(t, stop())
			require.Zero(t, f.Overdue(time.Now().UnixMilli()))
			acked = f.Acked()
		})
		server := benchtest.Start(t, benchtest.Options{})
		for _, body := range sent.bodies {
			require.NoError(t, server.Client.Write(t.Context(), body, v2))
		}
		end := origin + time.Hour.Milliseconds()
		streams, _ := dump(t, server.DB, end)
		want, _ := dump(t, oracle.Data{World: w, Origin: origin, Until: acked.Of, Shift: acked.ShiftOf}, end)
		takenOver := 0
		for series, samples := range want {
			a := streams[strings.Replace(series, ", ", `, __replica__="a", `, 1)]
			b := streams[strings.Replace(series, ", ", `, __replica__="b", `, 1)]
			require.Equal(t, samples, slices.Concat(a, b[len(a):]), series)
			if len(a) > 0 && len(b) > len(a)+10 {
				require.NotEqual(t, a[0], b[0], "the replicas scrape at different times")
				takenOver++
			}
		}
		require.Greater(t, takenOver, len(want)/2)
	}
}

type recorder struct {
	mu     sync.Mutex
	bodies [][]byte
}

func (r *recorder) Write(_ context.Context, body []byte, _ bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bodies = append(r.bodies, body)
	return nil
}
