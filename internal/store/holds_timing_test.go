package store_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/tenant"
)

var (
	heldSeries = flag.Int("held-series", 0, "measure how long writes wait on a shard of so many series")
	heldLanes  = flag.Int("held-lanes", 12, "of which each pod has so many")
)

// largeShard has one metric, as the estate's largest shards nearly do.
type largeShard struct {
	*storetest.Shard
	t     *testing.T
	refs  []batch.Ref // by pod and lane; 0 once the pod has gone
	now   int64
	waits []time.Duration // of the entries since the last report
}

func (s *largeShard) apply(b *batch.Builder) batch.Result {
	entry, began := b.Append(nil), time.Now()
	res := s.Entry(entry)
	s.waits = append(s.waits, time.Since(began))
	require.Empty(s.t, res.Rejects)
	return res
}

func (s *largeShard) addPods(n int) {
	const podsInEntry = 100
	for ; n > 0; n -= podsInEntry {
		var b batch.Builder
		for i := range min(n, podsInEntry) * *heldLanes {
			pod := (len(s.refs) + i) / *heldLanes
			b.Float(b.Define(labels.FromStrings("__name__", "request_seconds_bucket", "job", "pods", "cluster", "east",
				"instance", fmt.Sprintf("10.%d.%d:8080", pod>>8, pod&255), "namespace", fmt.Sprint("team-", pod%1000), "container", "app",
				"pod", fmt.Sprintf("service-%d-7d9f8b6c5d-%x", pod%5000, pod), "le", strconv.Itoa(i%*heldLanes))), s.now, 1)
		}
		s.refs = append(s.refs, s.apply(&b).Refs...)
	}
}

func (s *largeShard) scrape() {
	s.now += 30_000
	for some := range slices.Chunk(s.refs, 4000) {
		var b batch.Builder
		for _, ref := range some {
			if ref != 0 {
				b.Float(ref, s.now, float64(s.now/1000%5000))
			}
		}
		s.apply(&b)
	}
}

// replace ends one pod in so many, and begins as many.
func (s *largeShard) replace(oneIn, first int) {
	ended := 0
	for pod := first; pod < len(s.refs) / *heldLanes; pod += oneIn {
		clear(s.refs[pod**heldLanes:][:*heldLanes])
		ended++
	}
	s.addPods(ended)
}

func (s *largeShard) sweep() {
	u := batch.Upkeep{Floor: math.MinInt64, Sweep: s.Sweeps() + 1}
	for u.Part.End != math.MaxUint32 {
		u.Part = s.NextPart(u.Part.End)
		began := time.Now()
		s.Entry(u.Append(nil))
		s.waits = append(s.waits, time.Since(began))
	}
}

// beside applies an empty entry each millisecond while some work runs.
func (s *largeShard) beside(work func()) {
	done := make(chan struct{})
	var writer sync.WaitGroup
	writer.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(time.Millisecond):
				s.apply(new(batch.Builder))
			}
		}
	})
	work()
	close(done)
	writer.Wait()
}

func (s *largeShard) report(name string, work func()) {
	s.waits = s.waits[:0]
	began := time.Now()
	work()
	var applying, over time.Duration
	for _, wait := range s.waits {
		applying += wait
		over += max(wait-20*time.Millisecond, 0)
	}
	longest := slices.Max(append(s.waits, 0))
	s.t.Logf("%-28s longest wait %6.1f ms; beyond 20 ms, in all %6.0f ms; applying %6.0f ms; took %6.0f ms", name,
		longest.Seconds()*1000, over.Seconds()*1000, applying.Seconds()*1000, time.Since(began).Seconds()*1000)
}

func (s *largeShard) selects(ms ...string) func() {
	return func() {
		var matchers []*labels.Matcher
		for pair := range slices.Chunk(ms, 2) {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchRegexp, pair[0], pair[1]))
		}
		s.beside(func() {
			_, err := s.Select(nil, matchers, s.now-60_000, s.now)
			require.NoError(s.t, err)
		})
	}
}

// TestWhatHoldsALargeShardUp is a benchmark. It logs the longest that an entry takes during each thing that a shard does.
func TestWhatHoldsALargeShardUp(t *testing.T) {
	if *heldSeries == 0 {
		t.Skip("needs -held-series, such as 4000000")
	}
	const name = "request_seconds_bucket"
	s := &largeShard{Shard: storetest.New(t), t: t, now: time.Now().UnixMilli()}
	s.report("first scrape", func() { s.addPods(*heldSeries / *heldLanes) })
	s.report("three scrapes", func() { s.scrape(); s.scrape(); s.scrape() })
	s.report("first query", s.selects("__name__", name, "namespace", "team-7"))
	s.report("first query of pod", s.selects("__name__", name, "pod", "service-7-.*"))
	s.report("first query with no name", s.selects("namespace", "team-7"))
	s.report("review", func() { s.beside(func() { s.Review(time.Now()) }) })
	s.report("counts", func() { s.beside(func() { s.EachMetricCount(tenant.All, func(store.MetricCount) {}) }) })
	s.report("checkpoint", func() { s.beside(s.Flush) })
	s.report("scrape after it", s.scrape)
	for round := range 4 {
		s.report("churn", func() { s.replace(60, round); s.scrape() })
		s.report("sweep", s.sweep)
	}
	s.report("query after it", s.selects("__name__", name, "namespace", "team-7"))
	s.report("likewise, with no name", s.selects("namespace", "team-7"))
	s.report("checkpoint", func() { s.beside(s.Flush) })
	s.report("rollout", func() { s.replace(3, 5) })
	for range 4 {
		s.report("scrape", s.scrape)
		s.report("sweep in the rollout", s.sweep)
	}
	s.report("renewing labels", func() { s.beside(s.FollowDictionary) })
	s.report("query after it", s.selects("__name__", name, "namespace", "team-7"))
	s.report("checkpoint", func() { s.beside(s.Flush) })
	s.report("opening", func() { storetest.Open(t, s.Store, 0) })
}
