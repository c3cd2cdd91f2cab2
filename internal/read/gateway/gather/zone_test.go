package gather_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/suite"
)

// zonedFleet is 399 nodes in three zones, with no data, on a fake clock. A reply takes 2 to 6 ms, and one in a hundred takes 25.
type zonedFleet struct {
	*fleet
	reads []gather.Read
	rng   *rand.Rand
	dark  atomic.Bool // zone a answers nothing
}

func newZonedFleet(t *testing.T) *zonedFleet {
	const teams = 133
	f := &zonedFleet{fleet: &fleet{p: plan.Empty()}, rng: suite.Rand(t)}
	m := &cluster.Map{Layout: placement.Default(), Members: map[cluster.ID]cluster.Member{}}
	for i := range m.Layout.Shards {
		var ids []cluster.ID
		team := i / 4 % teams
		for j := range 3 {
			zone := string(rune('a' + (team+j)%3))
			id := cluster.ID(fmt.Sprint(zone, team))
			ids, m.Members[id] = append(ids, id), cluster.Member{ID: id, Address: string(id), Zone: zone, Role: cluster.Node, State: cluster.Up}
		}
		m.Shards = append(m.Shards, cluster.Shard{Replicas: ids, Warm: ids[:2], View: cluster.View{Epoch: 1, Primary: ids[0], InSync: ids}})
	}
	f.m.Store(m)
	for i := range 300 {
		f.summarize(t, fmt.Sprint("m", i))
		l, g := sumOf(fmt.Sprint("m", i)), leaf.Instant(1000)
		f.reads = append(f.reads, gather.Read{Leaf: l, Grid: g, Cover: leaf.Grid{Step: 1000, N: 2}, Candidates: f.p.Candidates(l, g, 1000)})
	}
	f.Gatherer = gather.New(gather.Config{Source: f, Pool: f})
	return f
}

func (f *zonedFleet) Start(addr string, m rpc.Method, frame []byte, _ func(rpc.Offer), done func([]byte, error)) func() {
	at := cluster.Position{Epoch: 1, Index: 1}
	reply := (&shardapi.News{Position: at, Epoch: 1, Quorum: 2}).Append(nil)
	if req := new(shardapi.Request); m == shardapi.ReadMethod && req.Decode(frame) == nil {
		resp := shardapi.Response{PlanVersion: f.p.Version, Answers: make([]shardapi.Answer, len(req.Reads))}
		for i, rd := range req.Reads {
			for _, ask := range rd.Shards {
				resp.Answers[i].Shards = append(resp.Answers[i].Shards, shardapi.Attest{ID: ask.ID, Status: shardapi.OK, Position: at, To: math.MaxInt64})
			}
		}
		reply = resp.Append(nil)
	}
	delay := 2*time.Millisecond + suite.Duration(f.rng, 4*time.Millisecond)
	if f.rng.IntN(100) == 0 {
		delay = 25 * time.Millisecond
	}
	timer := time.AfterFunc(delay, func() {
		if !f.dark.Load() || !strings.HasPrefix(addr, "a") {
			done(reply, nil)
		}
	})
	return func() { timer.Stop() }
}

func (f *zonedFleet) Call(ctx context.Context, addr string, m rpc.Method, frame []byte) ([]byte, error) {
	done := make(chan []byte, 1)
	defer f.Start(addr, m, frame, nil, func(reply []byte, _ error) { done <- reply })()
	select {
	case reply := <-done:
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// load sends 40 dashboards of 20 panels each second, and returns the panels' waits in order.
func (f *zonedFleet) load(t *testing.T, seconds int) []time.Duration {
	waits := make([]time.Duration, 800*seconds)
	var all sync.WaitGroup
	for i := range waits {
		all.Go(func() {
			began := time.Now()
			q := gather.Query{Reads: []gather.Read{f.reads[f.rng.IntN(len(f.reads))]}, Hints: true, Charge: func(int) error { return nil }}
			answers, _, err := f.Leaves(t.Context(), f.Map(), f.p, q)
			if assert.NoError(t, err) {
				assert.NotNil(t, answers[0].Summary)
			}
			waits[i] = time.Since(began)
		})
		if i%20 == 19 {
			time.Sleep(25 * time.Millisecond)
		}
	}
	all.Wait()
	slices.Sort(waits)
	return waits
}

func TestAZoneThatLosesPowerDelaysFewQueries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newZonedFleet(t)
		f.load(t, 3)
		calm := f.load(t, 3)
		f.dark.Store(true)
		dark := f.load(t, 3) // until the map would show it
		p99 := func(waits []time.Duration) time.Duration { return waits[len(waits)*99/100] }
		t.Logf("p99 %v, and then %v; the slowest took %v", p99(calm), p99(dark), slices.Max(dark))
		time.Sleep(time.Minute) // Probes end by themselves.
		require.Less(t, slices.Max(dark), 200*time.Millisecond)
		require.Less(t, p99(dark), 60*time.Millisecond)
	})
}
