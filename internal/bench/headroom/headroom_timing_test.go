package headroom

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/rpc"
)

var (
	seed         = flag.Uint64("seed", 1, "of the dashboards")
	nodeCount    = flag.Int("nodes", 1000, "nodes")
	gatewayCount = flag.Int("gateways", 16, "gateways")
	panelCount   = flag.Int("panels", 250_000, "panels with different leaves; some share a summary")
	opening      = flag.Duration("opening", time.Minute, "the time within which they open")
	adHoc        = flag.Int("ad-hoc", 467, "shapes a second that never repeat")
	budgetMiB    = flag.Int64("budget", 512, "each node's MiB for summaries")
	length       = flag.Duration("length", 150*time.Second, "how long the first leader is watched")
	afterKill    = flag.Duration("after-kill", 0, "kill the leader then, and watch the next for this long")
)

func nodeBudget() telemetry.Budget {
	return telemetry.Budget{Bytes: *budgetMiB << 20, Upkeep: 15 * time.Second}
}

func layout() placement.Layout {
	l := placement.Default()
	l.Shards = 4096
	return l
}

// trial is one cluster, from its start.
type trial struct {
	*testing.B
	fleet
	children []*child // the controllers, and then the real node
	nodes    map[cluster.ID]*mock
	gateways []*mock

	mu      sync.Mutex
	inUseAt []time.Time // by plan version: when the last mock had it
}

func newTrial(b *testing.B) *trial {
	t := &trial{B: b, nodes: map[cluster.ID]*mock{}}
	for i, id := range []string{"c0", "c1", "c2", realNode} {
		t.children = append(t.children, newChild(b, id, *firstCore+i))
	}
	for _, c := range t.children[:3] {
		t.controllers = append(t.controllers, c.addr)
	}
	for _, c := range t.children {
		require.NoError(b, c.in.Encode(settings{Dir: b.TempDir(), Profiles: *profiles, Nodes: *nodeCount, Controllers: t.controllers}))
	}
	secured := security()
	listen := func() (*rpc.Server, *rpc.Pool) {
		server, err := rpc.Listen("127.0.0.1:0", secured)
		require.NoError(b, err)
		pool := rpc.NewPool(secured)
		b.Cleanup(func() { pool.Close(); server.Close() })
		return server, pool
	}
	cfg := member.Config{Self: cluster.Member{ID: "decoder", Role: cluster.Gateway}, Dir: b.TempDir(), Controllers: t.controllers}
	cfg.Server, cfg.Pool = listen()
	var err error
	t.Agent, err = member.Start(cfg)
	require.NoError(b, err)
	b.Cleanup(func() { t.Close() })
	newMock := func(id string, role cluster.Role) *mock {
		server, pool := listen()
		m := &mock{fleet: &t.fleet, pool: pool, self: cluster.Member{ID: cluster.ID(id), Role: role, Address: server.Addr()}}
		m.self.NewestLevel = level.Newest
		m.serve(server)
		return m
	}
	var all []*mock
	for i := range *nodeCount - 1 {
		all = append(all, newMock(fmt.Sprintf("n%04d", i), cluster.Node))
		t.nodes[all[i].self.ID] = all[i]
	}
	for i := range *gatewayCount {
		g := newMock(fmt.Sprint("g", i), cluster.Gateway)
		g.demand = demand.New(demand.Config{Plan: t.Plan})
		g.keepAt = all[2*i : 2*i+2]
		t.gateways = append(t.gateways, g)
	}
	for _, m := range slices.Concat(all, t.gateways) {
		go m.keepBeating(b.Context())
		go m.keepReporting(b.Context())
	}
	require.Eventually(b, func() bool { return t.Plan() != nil }, time.Minute, 100*time.Millisecond)
	return t
}

// open gives every shard a view, and tells the nodes their shards.
func (t *trial) open() {
	var views []cluster.Proposal
	for i, s := range t.Map().Shards {
		id := cluster.ShardID(i)
		views = append(views, cluster.Proposal{Shard: id, View: cluster.View{Epoch: 1, Primary: s.Replicas[0], InSync: s.Replicas, Tokens: []uint64{rand.Uint64(), rand.Uint64(), rand.Uint64()}}})
		for _, replica := range s.Replicas {
			if n := t.nodes[replica]; n != nil {
				n.mu.Lock()
				n.shards = append(n.shards, id)
				n.mu.Unlock()
			}
		}
	}
	require.Eventually(t, func() bool { return t.Propose(t.Context(), views) == nil }, time.Minute, time.Second)
}

// widen has a node report grids of 128 shards for the dozen metrics that most panels read.
func (t *trial) widen(panels []*panel) {
	reads := map[string]int{}
	for _, p := range panels {
		reads[p.leaf.Metric()]++
	}
	delete(reads, "")
	var grids []*cluster.Grid
	for _, metric := range slices.SortedFunc(maps.Keys(reads), func(a, b string) int { return cmp.Compare(reads[b], reads[a]) })[:12] {
		g := &cluster.Grid{Metric: metric, Version: cluster.GridVersion{Generation: 1}, Shape: placement.Shape{Bands: 16, Rows: 8}}
		for cell := range g.Shape.Cells() {
			g.Shards = append(g.Shards, cluster.ShardID((cell*31+len(grids)*331)%layout().Shards))
		}
		grids = append(grids, g)
	}
	t.grids.Store(&grids)
	require.Eventually(t, func() bool { return len(t.Map().Grids) == len(grids) }, time.Minute, 100*time.Millisecond)
	t.grids.Store(nil)
}

// keepChangingViews proposes up to ten views a second, one at a time.
func (t *trial) keepChangingViews(ctx context.Context) {
	for id := cluster.ShardID(0); sleep(ctx, 100*time.Millisecond); id += 17 {
		view := t.Map().Shards[id].View
		view.Epoch++
		_ = t.Propose(ctx, []cluster.Proposal{{Shard: id, View: view}}) // The map's version shows how many were taken.
	}
}

// follow hands out new summaries, and notes when each version is in use everywhere.
func (t *trial) follow(ctx context.Context) {
	for next := plan.ID(1); sleep(ctx, 100*time.Millisecond); {
		p := t.Plan()
		hold(t.nodes, t.Map(), p, next)
		next = p.NextID
		least := p.Version
		for _, n := range t.nodes {
			from, _ := n.from()
			least = min(least, from.Have.Plan)
		}
		t.mu.Lock()
		for uint64(len(t.inUseAt)) <= least {
			t.inUseAt = append(t.inUseAt, time.Now())
		}
		t.mu.Unlock()
	}
}

// watch lets a phase pass, reports what the leader and the real node have used in it, and returns the leader.
func (t *trial) watch(phase string, length time.Duration) (leader *child) {
	var before []usage
	for _, c := range t.children {
		before = append(before, c.begin(t.B, phase))
	}
	t.lostBeats.Store(0)
	time.Sleep(length)
	lost := t.lostBeats.Load()
	for i, c := range t.children {
		u := c.begin(t.B, "after-"+phase)
		name := "the node"
		if at := slices.Index(t.controllers, c.addr); at >= 0 {
			name = fmt.Sprint("c", at)
		}
		if u.Leads {
			leader = c
			name = "leader " + name
		}
		cpu := (u.CPU - before[i].CPU).Seconds()
		fmt.Printf("%s: %s used %.1f s, or %.3f cores; live heap %d MB, peak memory %d MB, slowest call %d ms\n",
			phase, name, cpu, cpu/length.Seconds(), u.LiveHeap/1e6, u.PeakMemory/1e6, u.SlowestCall.Milliseconds())
	}
	fmt.Printf("%s: %d summaries of %d ever, plan version %d, map version %d, %d terms, %d heartbeats lost\n",
		phase, t.Plan().Len(), t.Plan().NextID-1, t.Plan().Version, t.Map().Version, t.Map().Ballot.Count(), lost)
	return leader
}

// reportWaits gives the times from a panel's third miss until every member had a version that serves it.
func (t *trial) reportWaits(panels []*panel) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, final, unserved := time.Now(), t.Plan(), 0
	var waits []float64
	for _, p := range panels {
		if p.third.Load() == 0 {
			continue
		}
		served := now
		p.noteServed(final, now)
		if version := p.version.Load(); version > 0 && version < uint64(len(t.inUseAt)) {
			served = t.inUseAt[version]
		} else {
			unserved++
		}
		waits = append(waits, served.Sub(time.UnixMilli(p.third.Load())).Seconds())
	}
	require.NotEmpty(t, waits)
	slices.Sort(waits)
	t.ReportMetric(waits[len(waits)/2], "median-wait-s")
	t.ReportMetric(waits[len(waits)*99/100], "p99-wait-s")
	t.ReportMetric(slices.Max(waits), "worst-wait-s")
	t.ReportMetric(float64(unserved), "unserved")
	t.ReportMetric(float64(t.fetched.Load())/1e6, "plan-MB-sent")
	t.ReportMetric(float64(t.reported.Load())/1e6, "digest-MB")
}

// BenchmarkOpening needs -benchtime 1x.
func BenchmarkOpening(b *testing.B) {
	panels := newPanels(b, *panelCount)
	t := newTrial(b)
	t.open()
	t.widen(panels)
	go t.follow(b.Context())
	time.Sleep(3 * time.Second)
	t.watch("idle", 10*time.Second)
	changing, stop := context.WithCancel(b.Context())
	go t.keepChangingViews(changing)
	t.watch("views", 10*time.Second)
	stop()
	go keepAsking(b.Context(), t.gateways, panels, *opening)
	leader := t.watch("opening", *length)
	t.reportWaits(panels)
	if *afterKill > 0 {
		require.NoError(b, leader.Process.Kill())
		t.children = slices.DeleteFunc(t.children, func(c *child) bool { return c == leader })
		t.watch("failover", *afterKill)
	}
}
