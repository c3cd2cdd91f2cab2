package gather_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
)

const roundTrip = time.Millisecond

// newsFleet is a fleet that is large enough for news. That is on n0 to n2, and on n1 to n3.
type newsFleet struct {
	*fleet
	t *testing.T

	lock       sync.Mutex
	epoch      uint32          // of every shard
	leftBehind string          // a node that answers from epoch 1, unless it must ask its peers
	mute, slow []string        // in giving news
	news       []placement.Pod // of both logs
	uptime     shardapi.Uptime // in their replies
	newsFrames int
	byPeers    int // frames of reads that peers had to confirm
}

func simulateNews(t *testing.T, test func(*testing.T, *newsFleet)) {
	simulate(t, 16, func(t *testing.T, base *fleet) {
		f := &newsFleet{fleet: base, t: t, epoch: 1}
		for id, mb := range f.Map().Members {
			mb.Role, mb.State = cluster.Node, cluster.Up
			f.Map().Members[id] = mb
		}
		f.Gatherer = gather.New(gather.Config{Source: f, Pool: f})
		f.all(behaviour{delay: roundTrip})
		for range 2000 { // It learns the epochs, and how long replies take.
			f.query()
			time.Sleep(10 * time.Millisecond)
		}
		f.counts()
		test(t, f)
	})
}

func (f *newsFleet) locked(do func()) {
	f.lock.Lock()
	defer f.lock.Unlock()
	do()
}

func (f *newsFleet) counts() (newsFrames, byPeers int) {
	f.locked(func() { newsFrames, byPeers, f.newsFrames, f.byPeers = f.newsFrames, f.byPeers, 0, 0 })
	return newsFrames, byPeers
}

func (f *newsFleet) Start(addr string, m rpc.Method, frame []byte, _ func(rpc.Offer), done func([]byte, error)) func() {
	f.lock.Lock()
	defer f.lock.Unlock()
	if m == shardapi.NewsMethod {
		var req shardapi.NewsRequest
		assert.NoError(f.t, req.Decode(frame))
		f.newsFrames++
		news := shardapi.News{Position: cluster.Position{Epoch: 1, Index: uint64(len(f.news))}, Pods: f.news[req.Since.Index:], Epoch: 1, Quorum: 2, Uptime: f.uptime}
		if !slices.Contains(f.mute, addr) {
			delay := roundTrip
			if slices.Contains(f.slow, addr) {
				delay *= 20
			}
			time.AfterFunc(delay, func() { done(news.Append(nil), nil) })
		}
		return func() {}
	}
	var req shardapi.Request
	assert.NoError(f.t, req.Decode(frame))
	at := cluster.Position{Epoch: f.epoch, Index: 1}
	if !req.Reads[0].ByNews {
		f.byPeers++
	} else if addr == f.leftBehind {
		at.Epoch = 1
	}
	return f.fleet.Start(addr, m, frame, nil, func(reply []byte, err error) {
		var resp shardapi.Response
		assert.NoError(f.t, resp.Decode(reply))
		for i := range resp.Answers[0].Shards {
			resp.Answers[0].Shards[i].Position = at
		}
		done(resp.Append(nil), err)
	})
}

// query fails the test if its answer has a reply from before the present epoch.
func (f *newsFleet) query() (took time.Duration) {
	var owed uint32
	f.locked(func() { owed = f.epoch })
	rd := gather.Read{Leaf: sumOf("a"), Grid: leaf.Instant(1000), Cover: leaf.Instant(1000)}
	began := time.Now()
	answers, _, err := f.Leaves(f.t.Context(), f.Map(), f.p, gather.Query{Reads: []gather.Read{rd}, Hints: true, Charge: func(int) error { return nil }})
	if assert.NoError(f.t, err) {
		assert.InDelta(f.t, whole, answers[0].Result.Matrix[0].Floats[0].F, 0)
		assert.False(f.t, slices.ContainsFunc(answers[0].Positions, func(at cluster.Position) bool { return at.Epoch < owed }), "a stale reply counts")
	}
	return time.Since(began)
}

func TestQueriesShareTheirNewsAndNeedNoPeers(t *testing.T) {
	simulateNews(t, func(t *testing.T, f *newsFleet) {
		require.Equal(t, roundTrip, f.query())
		newsFrames, byPeers := f.counts()
		require.Equal(t, [2]int{4, 0}, [2]int{newsFrames, byPeers})

		var all sync.WaitGroup
		for range 2000 {
			all.Go(func() { assert.LessOrEqual(t, f.query(), 3*roundTrip) })
			time.Sleep(50 * time.Microsecond)
		}
		all.Wait()
		newsFrames, byPeers = f.counts()
		require.LessOrEqual(t, newsFrames, 4*51, "one round each 2 ms")
		require.Zero(t, byPeers)
	})
}

func TestAReplicaThatWasLeftBehindIsFoundOutByTheNews(t *testing.T) {
	var epochs []placement.Pod
	for id := range cluster.ShardID(shards) {
		epochs = append(epochs, placement.NewsOfEpoch(id, 2))
	}
	for name, news := range map[string][]placement.Pod{
		"a write": epochs, "a deletion": {placement.NewsOfDeletion()}, "a move": {placement.NewsOfMove("a", 1)},
	} {
		t.Run(name, func(t *testing.T) {
			simulateNews(t, func(t *testing.T, f *newsFleet) {
				f.sent()
				f.query()
				for asked := range f.sent() {
					f.locked(func() { f.epoch, f.news, f.leftBehind = 2, news, asked })
				}
				f.query()
				_, byPeers := f.counts()
				require.Positive(t, byPeers)
				f.query()
				f.query()

				f.locked(func() { f.leftBehind = "" })
				m := f.Map().Clone()
				for i := range m.Shards {
					m.Shards[i].View.Epoch = 2
				}
				f.m.Store(m)
				f.counts()
				f.query()
				_, byPeers = f.counts()
				require.Zero(t, byPeers)
			})
		})
	}
}

func TestNewsFromNodesThatStartedWhileItWasAskedForHasAGap(t *testing.T) {
	simulateNews(t, func(t *testing.T, f *newsFleet) {
		for margin, gap := range map[time.Duration]bool{2 * roundTrip: false, roundTrip / 2: true} {
			f.locked(func() { f.uptime = 0 })
			f.query()
			time.Sleep(time.Second)
			lastAsked := time.Now()
			f.query()
			time.Sleep(time.Second)
			f.counts()
			f.locked(func() { f.uptime = shardapi.Uptime(time.Since(lastAsked) + margin) })
			f.query()
			_, byPeers := f.counts()
			require.Equal(t, gap, byPeers > 0, "after a gap, the news confirms no reply")
		}
	})
}

func TestASilentReplicaOfTheNewsDelaysFewQueriesAndBriefly(t *testing.T) {
	simulateNews(t, func(t *testing.T, f *newsFleet) {
		f.locked(func() { f.mute = []string{"n1"} })
		delayed := 0
		for range 500 {
			took := f.query()
			require.Less(t, took, 10*roundTrip)
			if took > roundTrip {
				delayed++
			}
			time.Sleep(10 * time.Millisecond)
		}
		require.LessOrEqual(t, delayed, 6, "one a second")
		_, byPeers := f.counts()
		require.Zero(t, byPeers)
	})
}

// delayed sends 1,000 queries in a second, and counts those that take over five round trips.
func (f *newsFleet) delayed() int {
	var count atomic.Int64
	var all sync.WaitGroup
	for range 1000 {
		all.Go(func() {
			if f.query() > 5*roundTrip {
				count.Add(1)
			}
		})
		time.Sleep(time.Millisecond)
	}
	all.Wait()
	return int(count.Load())
}

func TestSlowHoldersOfTheNewsSlowFewQueries(t *testing.T) {
	simulateNews(t, func(t *testing.T, f *newsFleet) {
		settled := func(slow ...string) (delayed, newsFrames, byPeers int) {
			f.locked(func() { f.slow = slow })
			f.delayed()
			f.delayed()
			f.counts()
			delayed = f.delayed() + f.delayed() + f.delayed()
			newsFrames, byPeers = f.counts()
			t.Logf("slow %v: %d of 3,000 delayed, %d frames of news, %d by peers", slow, delayed, newsFrames, byPeers)
			return delayed, newsFrames, byPeers
		}
		delayed, newsFrames, _ := settled("n0", "n1", "n2")
		assert.Zero(t, delayed)
		assert.LessOrEqual(t, newsFrames, 6*61, "one round each 50 ms")

		delayed, _, byPeers := settled("n0", "n3")
		assert.Less(t, delayed, 30)
		assert.Zero(t, byPeers, "the quick replicas are a quorum")
	})
}

func TestQueriesDoWithoutNewsThatDoesNotCome(t *testing.T) {
	simulateNews(t, func(t *testing.T, f *newsFleet) {
		f.locked(func() { f.mute = []string{"n0", "n1"} })
		require.Less(t, f.query(), 40*time.Millisecond)
		for range 300 {
			require.Equal(t, roundTrip, f.query())
			_, byPeers := f.counts()
			require.Positive(t, byPeers)
			time.Sleep(10 * time.Millisecond)
		}
		f.locked(func() { f.mute = nil })
		for range 210 { // the longest pause
			f.counts()
			f.query()
			time.Sleep(10 * time.Millisecond)
		}
		_, byPeers := f.counts()
		require.Zero(t, byPeers)
	})
}
