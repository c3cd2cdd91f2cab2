package engine_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

// hintedWorld is large enough for hints, and its clock is the real one. Its writes send news as a gateway does.
type hintedWorld struct{ *world }

func newHintedWorld(t *testing.T) hintedWorld {
	layout := placement.Default()
	layout.Shards = 256
	w := hintedWorld{newWorld(t, layout)}
	w.now.Store(time.Now().UnixMilli())
	for i := range placement.HintNodes {
		id := cluster.ID(fmt.Sprint("spare", i))
		w.addMember(id, cluster.Member{ID: id, Role: cluster.Node, State: cluster.Up, Address: w.m.Members["n0"].Address})
	}
	for _, sh := range w.shards {
		sh.Entry((&batch.Upkeep{Floor: math.MinInt64, Listing: batch.Listed}).Append(nil))
	}
	w.tell(placement.Pod{Name: 1})
	return w
}

func (w hintedWorld) ago(minutes int) int64 { return w.now.Load() - int64(minutes)*60_000 }

func (w hintedWorld) tell(news placement.Pod) {
	for _, id := range placement.NewsShards[cluster.ShardID](w.m.Layout) {
		w.shards[id].Entry(batch.News([]placement.Pod{news}))
	}
}

// scrape writes a sample each minute, from so many minutes ago to so many.
func (w hintedWorld) scrape(metric, instance string, from, to int) {
	var points []promql.FPoint
	for minutes := from; minutes >= to; minutes-- {
		points = append(points, promql.FPoint{T: w.ago(minutes), F: 1})
	}
	w.write(labels.FromStrings("__name__", metric, "job", "j", "instance", instance), points...)
	w.tell(placement.NewsOfMetric(metric))
}

// namesIn returns the metrics with a series whose life overlaps a range.
func (w hintedWorld) namesIn(l engine.Lookup) []string {
	names := map[string]bool{}
	for _, s := range w.data {
		selected := len(l.Matchers) == 0 || labels.Selector(l.Matchers[0]).Matches(s.Metric)
		if selected && s.Floats[0].T <= l.End && s.Floats[len(s.Floats)-1].T >= l.Start {
			names[s.Metric.Get("__name__")] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

func TestPatternsAndListsOfNamesAskFewShardsAndMissNothing(t *testing.T) {
	t.Parallel()
	w := newHintedWorld(t)
	for i := range 300 {
		w.scrape(fmt.Sprint("other_", i), "a", 40, 0)
	}
	w.scrape("api_requests", "a", 40, 0)
	w.scrape("api_ended", "a", 50, 30)
	w.scrape("paused", "a", 50, 30)

	api := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "__name__", "api_.*")}}
	var g *gateway
	// check returns the most shards that one of its requests has asked.
	check := func() (most int) {
		count := func(ask func()) {
			before := g.total("gather_shard_reads")
			ask()
			most = max(most, g.total("gather_shard_reads")-before)
		}
		for _, l := range []engine.Lookup{{Start: w.ago(10)}, {Start: w.ago(35)}, {Start: w.ago(10), Matchers: api}} {
			l.End = math.MaxInt64
			count(func() {
				got, err := g.LabelValues(t.Context(), "__name__", l)
				require.NoError(t, err)
				require.Equal(t, w.namesIn(l), got)
			})
		}
		count(func() {
			l := engine.Lookup{Start: w.ago(35), End: w.ago(0), Matchers: api}
			got, err := g.Series(t.Context(), l)
			require.NoError(t, err)
			want := slices.DeleteFunc(slices.Collect(maps.Values(w.data)), func(s *promql.Series) bool { return !labels.Selector(api[0]).Matches(s.Metric) })
			require.Len(t, got, len(want))
		})
		count(func() {
			g.check(engine.Request{Query: `count by (__name__) ({__name__=~"api_.*"})`, Start: w.ago(45), End: w.ago(0), Step: 60_000})
		})
		return most
	}
	const few = 64
	newGatewayWithAList := func() {
		g = w.gateway(engine.Config{})
		check()
		require.Eventually(t, func() bool { return g.total("gather_pod_lists") > 0 }, time.Minute, time.Millisecond)
		require.Less(t, check(), few)
	}

	newGatewayWithAList()
	for i := range 20 {
		w.scrape("api_requests", fmt.Sprint("new", i), 2, 0)
	}
	w.write(labels.FromStrings("__name__", "paused", "job", "j", "instance", "a"), promql.FPoint{T: w.ago(0), F: 1}) // A live series needs no news.
	require.Less(t, check(), few, "no metric is new")

	w.scrape("api_new", "a", 0, 0)
	check()
	require.Positive(t, g.labelled("gather_hinted_reads", "failed"))

	newGatewayWithAList()
	gone := labels.FromStrings("__name__", "other_7", "job", "j", "instance", "a")
	w.shardOf(gone).Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{cluster.Whole("other_7")}, MinT: math.MinInt64, MaxT: math.MaxInt64}).Append(nil))
	delete(w.data, gone.String())
	w.tell(placement.NewsOfDeletion())
	check()

	newGatewayWithAList()
	for _, sh := range w.shards {
		sh.Sweep(w.ago(0) + 1)
	}
	got, err := g.LabelValues(t.Context(), "__name__", engine.Lookup{Start: w.ago(10), End: math.MaxInt64})
	require.NoError(t, err)
	require.Empty(t, got, "all is past retention")
}
