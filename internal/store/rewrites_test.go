package store_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

// containerSeries has long labels, which it shares with the other metrics of its container.
func containerSeries(i int) labels.Labels {
	return labels.FromStrings("__name__", fmt.Sprint("m", i%50), "job", "kubelet", "id", fmt.Sprintf("%0500d", i/50))
}

func scrapeContainers(sh *storetest.Shard, series int, at int64) {
	for first := 0; first < series; first += 1000 {
		sh.Write(func(b *batch.Builder) {
			for i := first; i < first+1000; i++ {
				b.Float(b.Define(containerSeries(i)), at, 1)
			}
		})
	}
}

// It is not parallel, since it weighs the process' heap.
func TestRewritesOfEverySeriesLeaveLittleMemory(t *testing.T) {
	const series, now = 50_000, int64(1e12)
	for name, rewrite := range map[string]func(*storetest.Shard) int64{
		"a late scrape": func(*storetest.Shard) int64 { return now - 15_000 },
		"an import":     func(*storetest.Shard) int64 { return now - 86_400_000 },
		"a return": func(sh *storetest.Shard) int64 {
			sh.RetireAll()
			sh.Flush()
			return now + 900_000
		},
	} {
		t.Run(name, func(t *testing.T) {
			if !suite.Alone(t) {
				return
			}
			sh := storetest.New(t)
			scrapeContainers(sh, series, now)
			sh.Flush()
			before := liveHeap()
			at := rewrite(sh)
			since := sh.Position()
			scrapeContainers(sh, series, at)
			sh.Flush()
			grown := (liveHeap() - before) / series
			t.Logf("%.0f bytes a series", grown)
			require.Less(t, grown, 60.0)

			for i := 0; i < series; i += 997 {
				lset := containerSeries(i)
				rewrites, ok := sh.Rewrites(nil, lset.Get("__name__"), since)
				require.True(t, ok)
				require.True(t, slices.ContainsFunc(rewrites, func(w store.Rewrite) bool {
					return (w.Any || labels.Equal(w.Series.Labels(), lset)) && w.MinT == at && w.MaxT == at
				}), i)
			}
			runtime.KeepAlive(sh)
		})
	}
}

// A reader's mark keeps each returning series' Surprise in memory.
func TestTheEventsOfAReturnHaveNoCopyOfTheLabels(t *testing.T) {
	if !suite.Alone(t) {
		return
	}
	const series, now = 20_000, int64(1e12)
	sh := storetest.New(t)
	scrapeContainers(sh, series, now)
	sh.Flush()
	before := liveHeap()
	sh.RetireAll()
	sh.Flush()
	mark := sh.Mark()
	scrapeContainers(sh, series, now+900_000)
	sh.Flush()
	require.Less(t, (liveHeap()-before)/series, 300.0)

	events, _ := sh.Events(nil, "m7", mark)
	require.Len(t, events, 2*series/50)
	require.Equal(t, store.Surprise, events[len(events)-1].Kind)
	require.Equal(t, containerSeries(series-43), events[len(events)-1].Series.Labels())
}

func TestARewriteOutlivesItsSeries(t *testing.T) {
	sh := storetest.New(t)
	sh.Append(named("m"), 2000, 1)
	since := sh.Position()
	sh.Append(named("m"), 1000, 1)
	sh.Sweep(0)
	sh.Sweep(0)
	sh.Sweep(0)
	got, ok := sh.Rewrites(nil, "m", since)
	require.True(t, ok)
	require.Len(t, got, 1)
	require.Equal(t, named("m"), got[0].Series.Labels())

	sh.Flush()
	got, ok = sh.Rewrites(nil, "m", since)
	require.True(t, ok)
	require.Equal(t, []store.Rewrite{{MinT: 1000, MaxT: 1000, Any: true}}, got)
}
