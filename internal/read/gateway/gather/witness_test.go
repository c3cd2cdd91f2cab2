package gather_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
)

// witnessFleet is a fleet that is too small for news. A read that peers confirm takes a second round trip, and is never stale.
type witnessFleet struct {
	*fleet
	t *testing.T

	lock  sync.Mutex
	world witnessWorld
	count witnessCounts
}

type witnessWorld struct {
	writes     uint64 // that each shard has acknowledged
	epoch      uint32
	processes  uint64
	leftBehind string // a node that still has the first writes, epoch and processes
	unopened   bool   // no shard has a permit's epoch
	mute, slow []string
}

type witnessCounts struct{ reads, byPeers, alone, lists int }

func simulateWitnesses(t *testing.T, test func(*testing.T, *witnessFleet)) {
	simulate(t, 8, func(t *testing.T, base *fleet) {
		f := &witnessFleet{fleet: base, t: t, world: witnessWorld{writes: 1, epoch: 1, processes: 1}}
		f.Map().Reached = level.Grown
		f.Gatherer = gather.New(gather.Config{Source: f, Pool: f})
		f.all(behaviour{delay: roundTrip})
		for range 2000 { // It learns how long replies take.
			f.query()
		}
		f.counts()
		test(t, f)
	})
}

func (f *witnessFleet) change(do func(*witnessWorld)) {
	f.lock.Lock()
	defer f.lock.Unlock()
	do(&f.world)
}

func (f *witnessFleet) counts() witnessCounts {
	f.lock.Lock()
	defer f.lock.Unlock()
	count := f.count
	f.count = witnessCounts{}
	return count
}

func (w witnessWorld) seenFrom(addr string) (*cluster.Permits, uint64) {
	if addr == w.leftBehind {
		w = witnessWorld{writes: 1, epoch: 1, processes: 1}
	}
	if w.unopened {
		return cluster.NewPermits(w.processes, nil), w.writes
	}
	return cluster.NewPermits(w.processes, slices.Repeat([]cluster.Permit{{Epoch: w.epoch, Quorum: 2}}, shards)), w.writes
}

func (f *witnessFleet) Start(addr string, m rpc.Method, frame []byte, _ func(rpc.Offer), done func([]byte, error)) func() {
	f.lock.Lock()
	defer f.lock.Unlock()
	var req shardapi.Request
	assert.NoError(f.t, req.Decode(frame))
	permits, writes := f.world.seenFrom(addr)
	var told shardapi.Response
	if req.PermitsStamp != 0 {
		told.SetPermits(permits, req.PermitsStamp)
	}
	if told.Permits != nil {
		f.count.lists++
	}
	var delay time.Duration
	if slices.Contains(f.world.slow, addr) {
		delay = 20 * roundTrip
	}
	if m == shardapi.PermitsMethod {
		f.count.alone++
		if !slices.Contains(f.world.mute, addr) {
			time.AfterFunc(delay+roundTrip, func() { done(told.Append(nil), nil) })
		}
		return func() {}
	}
	f.count.reads++
	if !req.Reads[0].Witnessed || f.world.unopened {
		f.count.byPeers++
		writes = f.world.writes
		delay += roundTrip
	}
	return f.fleet.Start(addr, m, frame, nil, func(reply []byte, err error) {
		var resp shardapi.Response
		assert.NoError(f.t, resp.Decode(reply))
		for i := range resp.Answers[0].Shards {
			resp.Answers[0].Shards[i].Position.Index = writes
		}
		resp.PermitsStamp, resp.Permits = told.PermitsStamp, told.Permits
		time.Sleep(delay)
		done(resp.Append(nil), err)
	})
}

// query fails the test if its answer lacks a write that was acknowledged before it.
func (f *witnessFleet) query() (took time.Duration) {
	var owed uint64
	f.change(func(w *witnessWorld) { owed = w.writes })
	rd := gather.Read{Leaf: sumOf("a"), Grid: leaf.Instant(1000), Cover: leaf.Instant(1000)}
	began := time.Now()
	answers, _, err := f.Leaves(f.t.Context(), f.Map(), f.p, gather.Query{Reads: []gather.Read{rd}, Hints: true, Charge: func(int) error { return nil }})
	if assert.NoError(f.t, err) {
		assert.InDelta(f.t, whole, answers[0].Result.Matrix[0].Floats[0].F, 0)
		assert.False(f.t, slices.ContainsFunc(answers[0].Positions, func(at cluster.Position) bool { return at.Index < owed }), "a stale reply counts")
	}
	return time.Since(began)
}

// readers returns the nodes that a query reads from, and the others.
func (f *witnessFleet) readers() (asked, others []string) {
	f.sent()
	f.query()
	sent := f.sent()
	for id := range f.Map().Members {
		if sent[string(id)] > 0 {
			asked = append(asked, string(id))
		} else {
			others = append(others, string(id))
		}
	}
	slices.Sort(asked)
	slices.Sort(others)
	f.counts()
	return asked, others
}

func TestAReadWithWitnessesTakesOneRoundTrip(t *testing.T) {
	simulateWitnesses(t, func(t *testing.T, f *witnessFleet) {
		for range 100 {
			require.Equal(t, roundTrip, f.query())
			count := f.counts()
			require.Zero(t, count.byPeers)
			require.Zero(t, count.lists, "the gateway has the permits already")
			require.LessOrEqual(t, count.reads+count.alone, 7, "two of every three neighbours, and one for a greedy choice")
		}
	})
}

func TestALevelWithNoWitnessesHasPeersConfirm(t *testing.T) {
	simulateWitnesses(t, func(t *testing.T, f *witnessFleet) {
		m := f.Map().Clone()
		m.Reached = level.Mended
		f.m.Store(m)
		f.query()
		count := f.counts()
		require.Equal(t, witnessCounts{reads: count.reads, byPeers: count.reads}, count)
	})
}

func TestAReplicaThatWasLeftBehindIsFoundOutByItsWitnesses(t *testing.T) {
	for name, fault := range map[string]func(*witnessWorld){
		"dropped":  func(w *witnessWorld) { w.epoch++ },
		"replaced": func(w *witnessWorld) { w.processes++ },
	} {
		t.Run(name, func(t *testing.T) {
			simulateWitnesses(t, func(t *testing.T, f *witnessFleet) {
				asked, _ := f.readers()
				f.change(func(w *witnessWorld) {
					fault(w)
					w.writes++
					w.leftBehind = asked[0]
				})
				f.query()
				require.Positive(t, f.counts().byPeers)

				f.change(func(w *witnessWorld) { w.leftBehind = "" })
				time.Sleep(time.Second)
				require.Equal(t, roundTrip, f.query())
				require.Zero(t, f.counts().byPeers)
			})
		})
	}
}

// The witnesses' replies to the first query arrive after the second has begun, and know nothing of the write between the two.
func TestATestimonyFromBeforeAQueryDoesNotConfirmIt(t *testing.T) {
	simulateWitnesses(t, func(t *testing.T, f *witnessFleet) {
		asked, others := f.readers()
		var first sync.WaitGroup
		first.Go(func() { f.query() })
		time.Sleep(roundTrip / 2)
		f.change(func(w *witnessWorld) {
			w.epoch++
			w.writes++
			w.leftBehind = asked[0]
			w.slow = others
		})
		f.query()
		first.Wait()
		require.Positive(t, f.counts().byPeers)
	})
}

func TestAShardWithNoPermitIsConfirmedByItsPeersAndReadOnce(t *testing.T) {
	simulateWitnesses(t, func(t *testing.T, f *witnessFleet) {
		asked, _ := f.readers()
		f.change(func(w *witnessWorld) { w.unopened = true })
		require.Equal(t, 2*roundTrip, f.query())
		require.Equal(t, len(asked), f.counts().reads)
	})
}

func TestASilentWitnessDelaysFewQueriesAndBriefly(t *testing.T) {
	simulateWitnesses(t, func(t *testing.T, f *witnessFleet) {
		_, others := f.readers()
		for _, mute := range others {
			f.change(func(w *witnessWorld) { w.mute = []string{mute} })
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
			require.Zero(t, f.counts().byPeers)
		}
	})
}

func TestQueriesDoWithoutWitnessesThatDoNotAnswer(t *testing.T) {
	simulateWitnesses(t, func(t *testing.T, f *witnessFleet) {
		_, others := f.readers()
		f.change(func(w *witnessWorld) { w.mute = others })
		require.Less(t, f.query(), 40*time.Millisecond)
		require.Equal(t, 2*roundTrip, f.query())
	})
}
