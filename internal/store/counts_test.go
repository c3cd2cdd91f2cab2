package store_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/tenant"
)

// groupCounts adds up what a Counter is told.
type groupCounts map[store.Group]store.Count

func (c groupCounts) add(changes []store.Change, _ []store.Late) {
	for _, change := range changes {
		c[change.Group] = c[change.Group].Plus(change.Count, 1)
		if c[change.Group] == (store.Count{}) {
			delete(c, change.Group)
		}
	}
}

// fullCount is the slow twin of a shard's counts: it looks at every series and stream.
func fullCount(sh *store.Shard, groups groupCounts) map[string]store.MetricCount {
	now, metrics := time.Now(), map[string]store.MetricCount{}
	streams, activeStreams := map[string]int{}, map[string]int{}
	sh.EachSlot(func(v store.Vitals) {
		var count store.Count
		isActive := !v.Ended(now) || v.Behind(now)
		if v.Labels.Has(batch.StreamLabel) {
			series := labels.NewBuilder(v.Labels).Del(batch.StreamLabel).Labels().String()
			streams[series]++
			count.Resident = oneIf(streams[series] > 2)
			activeStreams[series] += int(oneIf(isActive))
			count.Counted = oneIf(isActive && activeStreams[series] > 2)
		} else {
			isCounted := !v.Stale && max(v.Newest, v.Heard) >= now.Add(-5*time.Minute).UnixMilli()
			count = store.Count{Resident: 1, Counted: oneIf(isCounted), Newborn: oneIf(isCounted && v.Oldest == v.Newest)}
			count.Overdue = oneIf(isCounted && v.Newest < now.Add(-5*time.Minute).UnixMilli())
			m := metrics[v.Labels.Get("__name__")]
			m.Live += oneIf(!v.Loaded)
			m.Active += oneIf(!v.Loaded && isActive)
			m.Behind += oneIf(!v.Loaded && isActive && v.Newest < now.Add(-5*time.Minute).UnixMilli())
			m.Old += oneIf(!v.Loaded && v.Newest < now.Add(-15*time.Minute).UnixMilli())
			metrics[v.Labels.Get("__name__")] = m
		}
		groups.add([]store.Change{{Group: store.GroupOf(v.Labels), Count: store.Count{}.Plus(count, store.Weight(v.Labels))}}, nil)
	})
	return metrics
}

func oneIf(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

func metricCounts(sh *store.Shard) map[string]store.MetricCount {
	metrics := map[string]store.MetricCount{}
	sh.EachMetricCount(tenant.All, func(m store.MetricCount) {
		metrics[m.Name] = store.MetricCount{Live: m.Live, Active: m.Active, Behind: m.Behind, Old: m.Old}
	})
	return metrics
}

// countedNode is some shards with one Counter, and the senders of a few metrics.
type countedNode struct {
	*rand.Rand
	t      *testing.T
	shards []*storetest.Shard
	mover  storetest.Mover
	kept   groupCounts
	logs   map[cluster.ShardID][][]byte // the entries since each shard's checkpoint
	moved  bool

	isReviewed bool // no entry has come since the last Review
}

func newCountedNode(t *testing.T, seed uint64) *countedNode {
	n := &countedNode{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, kept: groupCounts{}, logs: map[cluster.ShardID][][]byte{}}
	s := storetest.NewStore(t)
	for id := range cluster.ShardID(3) {
		n.shards = append(n.shards, storetest.Open(t, s, id))
		n.shards[id].SetCounter(n.kept.add)
	}
	n.mover = storetest.Mover{
		Shard:     func(id cluster.ShardID) *storetest.Shard { return n.shards[id] },
		Directory: cluster.NewDirectory(placement.Layout{Shards: 3, Spread: 1}),
	}
	return n
}

func (n *countedNode) apply(sh *storetest.Shard, entry []byte) {
	n.logs[sh.ID] = append(n.logs[sh.ID], entry)
	sh.Entry(entry)
}

// scrape sends the siblings of one pod and metric: on time or late, from one of five replicas or none, live or loaded.
func (n *countedNode) scrape() {
	pod, name := n.IntN(6), []string{"plain", "paired", "__tenant__/a/long", "wide"}[n.IntN(4)]
	at := time.Now().Add(-[]time.Duration{0, 0, 0, time.Second, time.Minute, 20 * time.Minute, 4 * time.Hour}[n.IntN(7)]).UnixMilli()
	lset := labels.NewBuilder(labels.FromStrings("__name__", name, "job", fmt.Sprint("j", pod%2), "instance", fmt.Sprint(pod), "pod", fmt.Sprint(pod)))
	id, _ := n.mover.Directory.ShardOf(lset.Labels())
	var b batch.Builder
	switch {
	case name == "paired":
		lset.Set(batch.StreamLabel, []string{"", "a", "b", "c", "d", "e"}[n.IntN(6)])
	case name == "wide" && n.moved:
		b.Pin(cluster.Pin{Metric: name, Version: n.mover.Directory.GridOf(name).Version, Member: true})
	case name != "plain" && name != "wide":
		lset.Set("text", fmt.Sprintf("%01000d", pod))
	case n.IntN(8) == 0:
		b.From(batch.Sender{Replica: batch.History})
	}
	var refs []batch.Ref
	for i := range 1 + n.IntN(8) {
		refs = append(refs, b.Define(lset.Set("i", fmt.Sprint(i)).Labels()))
	}
	for earlier := int64(n.IntN(4)); earlier >= 0; earlier-- {
		for _, ref := range refs {
			v := 1.0
			if earlier == 0 && n.IntN(5) == 0 {
				v = math.Float64frombits(value.StaleNaN)
			}
			b.Float(ref, at-earlier*4000, v)
		}
	}
	n.apply(n.shards[id], b.Append(nil))
}

func (n *countedNode) delete(sh *storetest.Shard) {
	d := batch.Deletion{ID: n.Uint64(), MinT: time.Now().Add(-time.Duration(n.IntN(300)) * time.Minute).UnixMilli(), MaxT: math.MaxInt64}
	d.Selectors = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "pod", fmt.Sprint(n.IntN(6)))}}
	sh.Entry(d.Append(nil))
	n.checkpoint(sh)
}

func (n *countedNode) checkpoint(sh *storetest.Shard) {
	sh.Flush()
	delete(n.logs, sh.ID)
}

// restart opens a shard at its checkpoint. The later entries come from its own log, or from a peer while it is being counted.
func (n *countedNode) restart(sh *storetest.Shard) {
	sh.SetCounter(nil)
	sh.Shard = storetest.Open(n.t, sh.Store, sh.ID).Shard
	sh.SetCounter(n.kept.add)
	for _, entry := range n.logs[sh.ID] {
		sh.Entry(entry)
		n.check()
	}
	if n.IntN(2) == 0 {
		sh.ForgetArrivals()
	}
}

func (n *countedNode) widen() {
	home, _ := n.mover.Directory.ShardOf(labels.FromStrings("__name__", "wide"))
	n.mover.Before = func(widen.Call) { n.check() }
	n.mover.Widen("wide", placement.Shape{Bands: 2, Rows: 1}, []cluster.ShardID{(home + 1) % 3, (home + 2) % 3})
	n.moved = true
	for _, sh := range n.shards {
		n.checkpoint(sh)
	}
}

func (n *countedNode) check() {
	want := groupCounts{}
	for _, sh := range n.shards {
		full, kept := fullCount(sh.Shard, want), metricCounts(sh.Shard)
		for name, m := range kept {
			if !n.isReviewed {
				m.Behind, m.Old = full[name].Behind, full[name].Old
				kept[name] = m
			}
		}
		require.Equal(n.t, full, kept)
	}
	for g, count := range want {
		if !n.isReviewed {
			count.Overdue = n.kept[g].Overdue
			want[g] = count
		}
	}
	require.Equal(n.t, want, n.kept)
}

// Only the passing of time needs a Review. Whatever an entry changes must show at once.
func TestKeptCountsEqualAFullCount(t *testing.T) {
	for seed := range uint64(suite.Size(6, 40)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { testKeptCounts(newCountedNode(t, seed)) })
		})
	}
}

func testKeptCounts(n *countedNode) {
	seen := groupCounts{}
	for step := range 600 {
		sh := n.shards[n.IntN(3)]
		n.isReviewed = false
		switch dice := n.IntN(100); {
		case step == 300:
			n.widen()
		case dice < 70:
			n.scrape()
		case dice < 85:
			time.Sleep([]time.Duration{4 * time.Second, 16 * time.Second, 100 * time.Second}[n.IntN(3)])
			for _, sh := range n.shards {
				sh.Review(time.Now())
			}
			n.isReviewed = true
		case dice < 92:
			n.apply(sh, batch.Sweep(math.MinInt64))
		case dice < 95:
			_, ended := sh.Ended(time.Now(), nil)
			n.apply(sh, (&batch.Upkeep{Floor: math.MinInt64, Ended: ended}).Append(nil))
		case dice < 97:
			n.delete(sh)
		case dice < 98:
			n.checkpoint(sh)
		default:
			n.restart(sh)
		}
		n.check()
		maps.Copy(seen, n.kept)
	}
	require.Len(n.t, seen, 8, "every metric of both jobs has had series")
	for _, sh := range n.shards {
		sh.RetireAll()
	}
	require.Empty(n.t, n.kept)
}

// A series that is scraped as usual must cost its writes no recount, and a Review no write lock.
func TestOnlyASeriesWhoseStandingChangesIsRecounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		sh, calls := storetest.New(t), 0
		sh.SetCounter(func(changes []store.Change, late []store.Late) { calls += len(changes) + len(late) })
		scrape := func(v float64) (told int) {
			calls = 0
			time.Sleep(15 * time.Second)
			sh.Write(func(b *batch.Builder) {
				for i := range 5000 {
					b.Float(b.Define(labels.FromStrings("__name__", "m", "i", fmt.Sprint(i))), time.Now().UnixMilli(), v)
				}
			})
			sh.Review(time.Now())
			return calls
		}
		require.Equal(t, 1, scrape(1), "born")
		require.Equal(t, 1, scrape(1), "no longer newborn")
		for range 3 {
			require.Zero(t, scrape(1))
		}
		require.Equal(t, 1, scrape(math.Float64frombits(value.StaleNaN)))
		require.Equal(t, store.MetricCount{Live: 5000}, metricCounts(sh.Shard)["m"])
	})
}

func BenchmarkReview(b *testing.B) {
	const series = 500_000
	sh, now := storetest.New(b), time.Now()
	for scrape := range int64(2) {
		sh.Write(func(w *batch.Builder) {
			for i := range series {
				w.Float(w.Define(labels.FromStrings("__name__", "m", "i", fmt.Sprint(i))), now.UnixMilli()+60_000*scrape, 1)
			}
		})
	}
	for b.Loop() {
		sh.Review(now)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/series, "ns/series")
}

// BenchmarkOutage has containers' series fall silent. It times the review that finds that, and one that only finds them late again.
func BenchmarkOutage(b *testing.B) {
	const series, siblings = 900_000, 9
	sh, now := storetest.New(b), time.Now()
	var lateReports int
	sh.SetCounter(func(_ []store.Change, late []store.Late) { lateReports += len(late) })
	for scrape := range int64(2) {
		sh.Write(func(w *batch.Builder) {
			for i := range series {
				pod := i / siblings
				w.Float(w.Define(labels.FromStrings(
					"__name__", "m", "container", "app", "id", fmt.Sprintf("/kubepods/%0100d", pod), "image", fmt.Sprint("image-", pod/7),
					"instance", fmt.Sprint("10.0.", pod), "job", "cadvisor", "state", fmt.Sprint(i%siblings),
				)), now.UnixMilli()-600_000+30_000*scrape, 1)
			}
		})
	}
	timed := func(at time.Time) time.Duration {
		began := cpuTime(b)
		sh.Review(at)
		return cpuTime(b) - began
	}
	var changing, repeating time.Duration
	for b.Loop() {
		sh.Review(now)
		changing += timed(now.Add(6 * time.Minute))
		lateReports = 0
		repeating += timed(now.Add(6 * time.Minute))
	}
	b.ReportMetric(float64(changing)/float64(b.N)/series, "first-ns/series")
	b.ReportMetric(float64(repeating)/float64(b.N)/series, "again-ns/series")
	b.ReportMetric(float64(lateReports)/series, "reports/series")
}

func TestAShardThatReplaysIsCountedOnceAndAsIfItHadNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		sh := storetest.New(t)
		scrape := func(from, to int, v float64) []byte {
			var b batch.Builder
			for pod := from; pod < to; pod++ {
				for _, replica := range [][]string{nil, {batch.StreamLabel, "a"}, {batch.StreamLabel, "b"}}[:1+pod%3] {
					lset := labels.FromStrings(append(replica, "__name__", "m", "job", fmt.Sprint(pod%4), "pod", fmt.Sprint(pod))...)
					b.Float(b.Define(lset), time.Now().UnixMilli(), v)
				}
			}
			time.Sleep(15 * time.Second)
			return b.Append(nil)
		}
		sh.Entry(scrape(0, 100, 1))
		sh.Flush()
		log := [][]byte{scrape(0, 100, 1), scrape(0, 20, staleMarker), scrape(20, 130, 1)}

		// replay returns the counts, how many series the counter was told were born, and how often it was called.
		replay := func(open func(cluster.ShardID) (*store.Shard, error)) (counts map[store.Group]store.Count, born int64, calls int) {
			opened, err := open(sh.ID)
			require.NoError(t, err)
			sh.Shard = opened
			counts = map[store.Group]store.Count{}
			sh.SetCounter(func(changes []store.Change, _ []store.Late) {
				calls += min(len(changes), 1)
				for _, c := range changes {
					counts[c.Group] = counts[c.Group].Plus(c.Count, 1)
					if c.Born {
						born += c.Resident
					}
				}
			})
			for _, entry := range log {
				sh.Entry(entry)
			}
			sh.EndReplay()
			return counts, born, calls
		}
		want, wantBorn, _ := replay(sh.Store.Open)
		got, born, calls := replay(sh.Store.OpenToReplay)
		require.Equal(t, want, got)
		require.EqualValues(t, 30, wantBorn)
		require.Equal(t, wantBorn, born)
		require.Equal(t, 2, calls, "for the checkpoint's series, and for the others")
	})
}
