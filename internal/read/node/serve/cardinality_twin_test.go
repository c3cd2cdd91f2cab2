package serve

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/inspect/cardinality"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/tenant"
)

// countByLabels is the slow twin of countSeries. It builds each series' labels, and counts each pair by its text.
func countByLabels(tb testing.TB, n *node, scope tenant.Scope, now int64) []byte {
	counter := cardinality.NewCounter(now)
	for _, sh := range n.shards {
		sh.EachLive(func(v store.Vitals) {
			if scope.Has(tenant.OfSeries(v.Labels)) {
				counter.Add(scope.Show(v.Labels), v.Oldest, v.Newest, v.Ended(time.UnixMilli(now)) && !v.Behind(time.UnixMilli(now)))
			}
		})
		require.NoError(tb, sh.EachRetired(nil, now-cardinality.Window.Milliseconds(), func(v store.Vitals) {
			if scope.Has(tenant.OfSeries(v.Labels)) {
				counter.AddRetired(scope.Show(v.Labels), v.Oldest)
			}
		}))
	}
	return counter.Encode()
}

// writePod gives a pod two gauges and a histogram, whose buckets are siblings. extra is how many further labels they have.
func writePod(tb testing.TB, sh *storetest.Shard, owner tenant.ID, pod string, buckets, extra int, times ...int64) {
	b := labels.NewBuilder(labels.FromStrings("job", "job-"+pod[:1], "pod", pod, "uid", "uid-"+pod, "zone", pod[len(pod)-1:]))
	for i := range extra {
		b.Set("a"+strconv.Itoa(i), strconv.Itoa(i%3))
	}
	var series []labels.Labels
	add := func(name string) {
		stored, err := owner.Store(b.Set("__name__", name).Labels())
		require.NoError(tb, err)
		series = append(series, stored)
	}
	add("up")
	add("memory")
	for i := range buckets {
		b.Set("le", strconv.Itoa(i%12)).Set("code", strconv.Itoa(i/12))
		add("latency_bucket")
	}
	sh.Write(func(entry *batch.Builder) {
		var refs []batch.Ref
		for _, lset := range series {
			refs = append(refs, entry.Define(lset))
		}
		for _, t := range times {
			for _, ref := range refs {
				entry.Float(ref, t, 1)
			}
		}
	})
}

func TestCountingByNumbersAgreesWithCountingByLabels(t *testing.T) {
	r := suite.Rand(t)
	n := newNode(t, 0, Config{})
	owners := []tenant.ID{tenant.Default, "shop", "bank"}
	lives := [][]int64{{0, hour}, {hour - minute, hour}, {0, hour - 7*minute}, {hour, 0}, {0, minute}}
	for i := range 1500 {
		shard := r.IntN(3)
		extra := []int{0, 0, 0, 0, 0, 0, 40, 70}[r.IntN(8)]
		writePod(t, n.shards[shard], owners[r.IntN(shard+1)], fmt.Sprint(r.IntN(9), "-", r.IntN(1200)), r.IntN(30), extra, lives[r.IntN(len(lives))]...)
		switch i {
		case 300:
			n.shards[1].RetireAll()
		case 600:
			n.shards[2].Reopen()
		}
	}
	replicas := storetest.Scrapes{Replicas: []string{"a", "b", "c", "d"}, Targets: 3, Start: hour - 5*minute, Interval: 15_000, Count: 20, FaultOneIn: 15}
	for _, request := range storetest.RandomReplicas(r, replicas) {
		n.shards[0].Send(request)
	}
	boundaries := map[tenant.Scope][][]*labels.Matcher{tenant.All: nil}
	for _, id := range owners {
		boundaries[id.Scope()] = [][]*labels.Matcher{{id.Boundary()}}
	}
	for scope, boundary := range boundaries {
		resp, err := n.Lookup(t.Context(), &shardapi.LookupRequest{Kind: shardapi.LookupCardinality, Shards: allShards(), Matchers: boundary, End: hour})
		require.NoError(t, err)
		got, err := cardinality.Merge(hour, [][]byte{resp.Tally})
		require.NoError(t, err)
		want, err := cardinality.Merge(hour, [][]byte{countByLabels(t, n, scope, hour)})
		require.NoError(t, err)
		require.Greater(t, want.Head.Series, int64(1000))
		require.Equal(t, want, got, "tenant %q", scope)
	}
}

// BenchmarkCardinality has 13 labels, and 110 series for each value of two of them. Run it with -cpu 1.
func BenchmarkCardinality(b *testing.B) {
	const pods, buckets = 9000, 108
	n := newNode(b, 0, Config{})
	for pod := range pods {
		writePod(b, n.shards[pod%3], tenant.Default, strconv.Itoa(pod), buckets, 6, 0, hour)
	}
	for name, count := range map[string]func(){
		"labels": func() { countByLabels(b, n, tenant.All, hour) },
		"numbers": func() {
			_, err := n.Lookup(b.Context(), &shardapi.LookupRequest{Kind: shardapi.LookupCardinality, Shards: allShards(), End: hour})
			require.NoError(b, err)
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				count()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*pods*(buckets+2)), "ns/series")
		})
	}
}
