package serve

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
)

// stalled is a context that holds its read up in mid-scan, until it is released.
type stalled struct {
	context.Context
	reached, released chan struct{}
	once              sync.Once
	hasScanned        func() bool
}

func (s *stalled) Err() error {
	if s.hasScanned() {
		s.once.Do(func() { close(s.reached) })
		<-s.released
	}
	return s.Context.Err()
}

func (n *node) waitingScans() (running, followers int) {
	n.scans.mu.Lock()
	defer n.scans.mu.Unlock()
	for _, list := range n.scans.running {
		for _, s := range list {
			running++
			followers += s.followers
		}
	}
	return running, followers
}

// meet begins a scan, holds it up once it has series in its table, calls between, and then asks for the other reads. It returns
// their answers, and how many took the first one's result. It needs the simulated clock: a scan that seems slow takes every core for
// its helpers, which are then held up too.
func (n *node) meet(t *testing.T, first shardapi.Read, between func(cancel func()), others ...shardapi.Read) (answers []shardapi.Answer, shared int) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	held := &stalled{Context: ctx, reached: make(chan struct{}), released: make(chan struct{})}
	var all sync.WaitGroup
	all.Go(func() {
		q := n.newQuery(held)
		defer q.held.release()
		calls := 0
		var mu sync.Mutex
		held.hasScanned = func() bool {
			mu.Lock()
			defer mu.Unlock()
			calls++
			return calls > 2 // It asks before each batch.
		}
		resp, err := q.read(&shardapi.Request{Reads: []shardapi.Read{first}})
		if ctx.Err() == nil && assert.NoError(t, err) {
			assert.NoError(t, resp.Answers[0].Err)
		}
	})
	<-held.reached
	between(cancel)

	answers = make([]shardapi.Answer, len(others))
	for i, rd := range others { // one by one, so that none follows another
		_, before := n.waitingScans()
		answered := make(chan struct{})
		all.Go(func() {
			defer close(answered)
			answers[i] = n.ask(t, sched.Established, rd)[0]
		})
		require.Eventually(t, func() bool {
			select {
			case <-answered:
				return true
			default:
				_, followers := n.waitingScans()
				return followers > before
			}
		}, time.Minute, time.Millisecond)
	}
	close(held.released)
	all.Wait()
	running, _ := n.waitingScans()
	require.Zero(t, running)
	return answers, int(testutil.ToFloat64(n.metrics.sharedScans))
}

func changed(l *leaf.Leaf, change func(*leaf.Leaf)) shardapi.Read {
	other := *l
	change(&other)
	return readOf(leaf.New(other))
}

func TestReadsThatAScanServesTakeItsResult(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNode(t, 50, Config{Cores: sched.New(64)})
		sum := rateBy(leaf.Sum)
		served := []shardapi.Read{readOf(sum), changed(sum, func(l *leaf.Leaf) { l.Grouping = nil })}
		later, fewer := readOf(sum), readOf(sum)
		later.Grid = leaf.Between(15_000, hour, 15_000)
		fewer.Shards = fewer.Shards[:2]
		unserved := []shardapi.Read{
			later,
			readOf(rateBy(leaf.Max)),
			changed(sum, func(l *leaf.Leaf) { l.Grouping = []string{"pod"} }),
			changed(sum, func(l *leaf.Leaf) { l.Series = "irate(_[5m])" }),
			changed(sum, func(l *leaf.Leaf) { l.Matchers = append(matching("service", "1|2"), l.Matchers...) }),
		}
		reads := append(served, unserved...)
		answers, shared := n.meet(t, readOf(sum), func(func()) {}, append(reads, fewer)...)
		require.Equal(t, len(served), shared)
		for i, rd := range reads {
			n.requireAnswer(t, rd, answers[i], allShards()...)
		}
		n.requireAnswer(t, fewer, answers[len(reads)], 0, 1)
		require.EqualValues(t, 150, answers[0].Series)
	})
}

func TestAScanIsSharedOnlyIfNoWriteHasChangedAStepSince(t *testing.T) {
	for name, tc := range map[string]struct {
		at     int64
		shared int
	}{"within the range": {hour - minute, 0}, "at its last step": {hour, 0}, "after it": {2 * hour, 1}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newNode(t, 50, Config{Cores: sched.New(64)})
				rd := changed(rateBy(leaf.Sum), func(l *leaf.Leaf) { l.Series, l.DropName = leaf.Placeholder, false })
				answers, shared := n.meet(t, rd, func(func()) {
					s := promql.Series{Metric: labels.FromStrings("__name__", "m", "service", "new"), Floats: []promql.FPoint{{T: tc.at, F: 7}}}
					n.shards[0].Append(s.Metric, tc.at, 7)
					n.series[0] = append(n.series[0], s)
				}, rd)
				require.Equal(t, tc.shared, shared)
				n.requireAnswer(t, rd, answers[0], allShards()...)
			})
		})
	}
}

func TestAReadScansByItselfIfTheOneThatItFollowsIsCancelled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNode(t, 50, Config{Cores: sched.New(64)})
		rd := readOf(rateBy(leaf.Sum))
		answers, shared := n.meet(t, rd, func(cancel func()) { cancel() }, rd)
		require.Zero(t, shared)
		n.requireAnswer(t, rd, answers[0], allShards()...)
	})
}

// A shared result is a table that no scan has filled. With few groups it has no index yet.
func TestASharedScanOfFewGroupsIsPrunedForEachUse(t *testing.T) {
	buckets := changed(rateBy(leaf.Sum), func(l *leaf.Leaf) { l.Matchers, l.Grouping = matching("__name__", "h"), []string{"le"} })
	median := changed(rateBy(leaf.Quantile), func(l *leaf.Leaf) { l.Param = 0.5 })
	for name, tc := range map[string]struct {
		read shardapi.Read
		use  leaf.Use
	}{
		"topk":               {readOf(rateBy(leaf.Sum)), leaf.Use{By: leaf.ByTopK, Param: 1}},
		"bottomk":            {readOf(rateBy(leaf.Sum)), leaf.Use{By: leaf.ByBottomK, Param: 1}},
		"histogram_quantile": {buckets, leaf.Use{By: leaf.ByHistogramQuantile, Param: 0.3}},
		"quantile":           {median, leaf.Use{By: leaf.ByOwnQuantile}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newNode(t, 50, Config{Cores: sched.New(64)})
				for id, sh := range n.shards {
					for i, le := range []string{"1", "2", "4", "8", "+Inf"} {
						lset := labels.FromStrings("__name__", "h", "le", le, "pod", strconv.Itoa(id))
						for at := int64(0); at <= hour; at += minute {
							sh.Append(lset, at, float64(at/minute*int64(i+1)))
						}
					}
				}
				rd := tc.read
				rd.Use = tc.use
				resultOf := func(a shardapi.Answer) oracle.Answer {
					require.NoError(t, a.Err)
					table := partial.New(rd.Leaf, rd.Grid)
					require.NoError(t, table.MergeEncoded(a.Table))
					result, err := table.Finish()
					require.NoError(t, err)
					require.NotEmpty(t, result.Matrix)
					return oracle.Answer{Matrix: result.Matrix}
				}
				alone := n.ask(t, sched.Established, rd)[0]

				answers, shared := n.meet(t, rd, func(func()) {}, rd)
				require.Equal(t, 1, shared)
				require.NoError(t, oracle.Diff(resultOf(answers[0]), resultOf(alone), oracle.Tolerance{Relative: 1e-9, Absolute: 1e-9}))
				require.Len(t, answers[0].Spans, len(alone.Spans))
			})
		})
	}
}
