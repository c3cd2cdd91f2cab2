package gather_test

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

// Shard i holds one series of value 4^i, so a sum shows how often each shard was counted.
const (
	shards = 16
	whole  = (1<<(2*shards) - 1) / 3
)

// behaviour is how a fake node treats one call. The zero value answers everything at once, at the newest plan.
type behaviour struct {
	dead, paused bool
	delay        time.Duration // of reads, not of probes
	behind       uint64        // plan versions
	err          error
	series       int64
	mostShards   int // that fit in its memory, unless 0
	status       func(shard cluster.ShardID, summary plan.ID) shardapi.Status
	pressure     [sched.Queries]sched.Pressure
	from         int64 // the start of the coverage that it attests
}

// fleet is a gather.Source and a gather.Caller.
type fleet struct {
	*gather.Gatherer
	m      atomic.Pointer[cluster.Map]
	p      *plan.Plan
	inUse  bool  // its summaries have answered lately
	series int64 // that each of its leaves last read
	ranged bool  // its reads are the newest step of a range

	mu     sync.Mutex
	behave func(node string) behaviour
	frames map[string]int // not counting probes
}

// newFleet has shard i on nodes i, i+1 and i+2, of which the first two are warm.
func newFleet(nodes int) *fleet {
	f := &fleet{p: plan.Empty(), frames: map[string]int{}, behave: func(string) behaviour { return behaviour{} }}
	m := &cluster.Map{Layout: placement.Layout{Shards: shards, Spread: shards}, Members: map[cluster.ID]cluster.Member{}}
	for i := range shards {
		var ids []cluster.ID
		for j := range 3 {
			id := cluster.ID(fmt.Sprint("n", (i+j)%nodes))
			ids, m.Members[id] = append(ids, id), cluster.Member{ID: id, Address: string(id)}
		}
		m.Shards = append(m.Shards, cluster.Shard{Replicas: ids, Warm: ids[:2], View: cluster.View{Epoch: 1, Primary: ids[0], InSync: ids}})
	}
	f.m.Store(m)
	f.Gatherer = gather.New(gather.Config{Source: f, Pool: f})
	return f
}

func (f *fleet) Map() *cluster.Map { return f.m.Load() }
func (f *fleet) Plan() *plan.Plan  { return f.p }
func (*fleet) Refresh()            {}

func (f *fleet) set(behave func(node string) behaviour) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.behave, f.frames = behave, map[string]int{}
}

// only makes one node behave so, and the others well.
func (f *fleet) only(node string, b behaviour) {
	f.set(func(n string) behaviour {
		if n == node {
			return b
		}
		return behaviour{}
	})
}

func (f *fleet) all(b behaviour) { f.set(func(string) behaviour { return b }) }

func (f *fleet) sent() map[string]int {
	f.mu.Lock()
	defer f.mu.Unlock()
	sent := f.frames
	f.frames = map[string]int{}
	return sent
}

func (f *fleet) Call(ctx context.Context, addr string, _ rpc.Method, frame []byte) ([]byte, error) {
	var req shardapi.Request
	if err := req.Decode(frame); err != nil {
		return nil, err
	}
	f.mu.Lock()
	b := f.behave(addr)
	if len(req.Reads) > 0 {
		f.frames[addr]++
	} else {
		b.delay = 0
	}
	f.mu.Unlock()
	if b.paused {
		b.delay = time.Hour
	}
	if b.delay > 0 { // Timers that are already due can crash the race detector under synctest.
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(b.delay):
		}
	}
	if b.dead {
		return nil, fault.Refused("connection refused")
	}
	resp := shardapi.Response{PlanVersion: f.p.Version - b.behind, Pressure: b.pressure}
	for _, rd := range req.Reads {
		resp.Answers = append(resp.Answers, b.answer(rd))
	}
	return resp.Append(nil), nil
}

func (f *fleet) Start(addr string, m rpc.Method, frame []byte, _ func(rpc.Offer), done func([]byte, error)) func() {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		reply, err := f.Call(ctx, addr, m, frame)
		if ctx.Err() == nil {
			done(reply, err)
		}
	}()
	return cancel
}

func (b behaviour) answer(rd shardapi.Read) shardapi.Answer {
	if b.mostShards > 0 && len(rd.Shards) > b.mostShards {
		return shardapi.Answer{Err: fault.Limit("too large")}
	}
	a := shardapi.Answer{Err: b.err, Series: b.series, Samples: 30 * b.series}
	table := partial.New(rd.Leaf, rd.Grid)
	for _, ask := range rd.Shards {
		at := shardapi.Attest{ID: ask.ID, Status: shardapi.OK, From: b.from, To: math.MaxInt64}
		if b.status != nil {
			at.Status = b.status(ask.ID, rd.Summary)
		}
		a.Shards = append(a.Shards, at)
		if at.Status == shardapi.OK {
			table.Add(table.Group(labels.EmptyLabels()), labels.EmptyLabels(), &partial.Steps{Grid: rd.Grid, V: []float64{float64(int64(1) << (2 * ask.ID))}})
		}
	}
	a.Table = table.Append(nil)
	return a
}

func sumOf(metric string) *leaf.Leaf {
	name := labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)
	return leaf.New(leaf.Leaf{Matchers: []*labels.Matcher{name}, Series: "_", Reach: 300_000, Op: leaf.Sum})
}

// summarize publishes a plan version that adds a summary of the metric.
func (f *fleet) summarize(t *testing.T, metric string) {
	t.Helper()
	d := f.p.Next(0)
	d.Add(f.p, sumOf(metric), plan.Window{}, "test")
	var err error
	if f.p, err = f.p.Apply(d); err != nil {
		t.Fatal(err)
	}
}

type outcome struct {
	answers []gather.Answer
	version uint64
	took    time.Duration
	err     error
}

// read gathers the sums of the metrics, and fails the test if one that comes back is not whole.
func (f *fleet) read(t *testing.T, metrics ...string) outcome {
	t.Helper()
	q := gather.Query{Charge: func(int) error { return nil }}
	for _, metric := range metrics {
		l, g := sumOf(metric), leaf.Instant(1000)
		cover := g
		if f.ranged {
			cover = leaf.Grid{Start: 0, Step: 1000, N: 2}
		}
		q.Reads = append(q.Reads, gather.Read{Leaf: l, Grid: g, Cover: cover, Candidates: f.p.Candidates(l, g, 1000), HadSummary: f.inUse, Series: f.series})
	}
	var o outcome
	began := time.Now()
	o.answers, o.version, o.err = f.Leaves(t.Context(), f.Map(), f.p, q)
	o.took = time.Since(began)
	for _, a := range o.answers {
		if got := a.Result.Matrix[0].Floats[0].F; got != whole {
			t.Fatalf("shards were counted %x times, want %x", int64(got), whole)
		}
	}
	return o
}

func (f *fleet) mustRead(t *testing.T, metrics ...string) outcome {
	t.Helper()
	o := f.read(t, metrics...)
	if o.err != nil {
		t.Fatal(o.err)
	}
	return o
}
