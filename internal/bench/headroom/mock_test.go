package headroom

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/rpc"
)

// Every holding takes holdingBytes, and serves after warmUp.
const holdingBytes, warmUp = 8000, 5 * time.Second

// fleet is what the mocks share. One real agent decodes the map and the plan for all of them.
type fleet struct {
	*member.Agent
	controllers []string
	fetched     atomic.Int64 // bytes of plans, from the leader
	reported    atomic.Int64 // bytes of gateways' telemetry
	lostBeats   atomic.Int64
	grids       atomic.Pointer[[]*cluster.Grid] // for the first node to report
}

// A mock makes the calls of a member's agent. It takes what the leader sends, but keeps only the stamp.
type mock struct {
	fleet  *fleet
	self   cluster.Member
	pool   *rpc.Pool
	demand *demand.Table // of a gateway
	copies demand.Copies // of a node
	keepAt []*mock       // the nodes with a gateway's copies

	mu       sync.Mutex
	leader   string
	have     feed.Stamp
	shards   []cluster.ShardID
	holdings []held // by id
}

type held struct {
	id    plan.ID
	since int64
}

func sleep(ctx context.Context, d time.Duration) bool {
	time.Sleep(d)
	return ctx.Err() == nil
}

func (m *mock) from() (from controlapi.From, leader string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return controlapi.From{ID: m.self.ID, Boot: 1, Have: m.have}, m.leader
}

// serve answers the real agents as a witness.
func (m *mock) serve(server *rpc.Server) {
	controlapi.Handle(server, controlapi.ClaimMethod, func(_ context.Context, c controlapi.Claim, _ []byte) (controlapi.ClaimReply, []byte, error) {
		return controlapi.ClaimReply{Version: c.Version, Map: c.Have.Map.Version}, nil, nil
	})
}

func (m *mock) keepBeating(ctx context.Context) {
	const replyTimeout = 1200 * time.Millisecond
	addr := m.fleet.controllers[0]
	next := time.Now().Add(rand.N(time.Second))
	for number, full := uint64(0), true; ctx.Err() == nil; {
		from, leader := m.from()
		b := controlapi.Beat{From: from, Member: m.self, Clock: time.Now().UnixMilli(), Joined: from.Have.Cluster != "", Applied: from.Have.Plan}
		if time.Now().After(next) && leader != "" {
			number++
			b.Report = m.report(number, full)
			next = time.Now().Add(controlapi.BeatInterval)
		}
		b.Hold = max(time.Until(next), 0)
		call, cancel := context.WithTimeout(ctx, b.Hold+replyTimeout)
		reply, body, err := controlapi.Call[controlapi.BeatReply](call, m.pool, addr, controlapi.BeatMethod, controlapi.Encode(b, nil))
		cancel()
		if reply.Leads {
			full = reply.WantFull
			m.heed(ctx, addr, reply, body)
			continue
		}
		if leader != "" {
			m.fleet.lostBeats.Add(1)
		}
		m.mu.Lock()
		m.leader = ""
		m.mu.Unlock()
		addr = reply.Redirect
		if err != nil || addr == "" {
			addr = m.fleet.controllers[rand.IntN(len(m.fleet.controllers))]
			time.Sleep(rand.N(300 * time.Millisecond))
		}
	}
}

func (m *mock) report(number uint64, full bool) *controlapi.Report {
	r := &controlapi.Report{Number: number, Full: full, AllWarm: true}
	if grids := m.fleet.grids.Load(); grids != nil && m.self.ID == "n0000" {
		r.Grids = *grids
	}
	if m.demand != nil || (!full && number%5 != 0) {
		return r
	}
	r.Loads = map[cluster.ShardID]int64{}
	r.Commits = map[cluster.ShardID]cluster.Position{}
	r.Effort = &cluster.Effort{CPU: 100_000, Reads: map[cluster.ShardID]int64{}}
	r.Capacity = &cluster.Capacity{Shards: map[cluster.ShardID]cluster.Size{}, MaxSeries: 1e6, FreeBytes: 1e11}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, id := range m.shards {
		r.Effort.Reads[id] = 4000
		r.Capacity.Shards[id] = cluster.Size{Bytes: 1e8, Series: 7300}
		if m.fleet.Map().Shards[id].Replicas[0] == m.self.ID {
			r.Loads[id] = 7300
			r.Commits[id] = cluster.Position{Epoch: 1, Index: number}
		}
	}
	return r
}

func (m *mock) heed(ctx context.Context, leader string, reply controlapi.BeatReply, body []byte) {
	from, _ := m.from()
	update, _ := feed.DecodeUpdate(body)
	have := from.Have
	if shown := m.fleet.Map(); shown != nil && (reply.Fetch || len(update.Maps) > 0) {
		have.Cluster = shown.Cluster
		have.Map = shown.Stamp()
		have.Ballot = shown.Ballot
	}
	want := have.Plan + uint64(len(update.Plan.Deltas))
	if reply.Plan != nil {
		want = reply.Plan.Want.Plan
		if reply.Plan.Relay == "" {
			packed, _ := m.pool.Call(ctx, leader, controlapi.PlanMethod, controlapi.Encode(controlapi.WantPlan{From: from}, nil))
			m.fleet.fetched.Add(int64(len(packed)))
		}
	}
	for have.Plan < want && ctx.Err() == nil {
		changed := m.fleet.Changed()
		if p := m.fleet.Plan(); p != nil && p.Version >= want {
			hash := p.Hash()
			have.Plan = p.Version
			have.PlanHash = hash[:]
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.have = have
	m.leader = leader
}

func (m *mock) keepReporting(ctx context.Context) {
	var question []byte
	for header := (controlapi.Telemetry{Full: true}); ctx.Err() == nil; {
		header.Number++
		report := m.telemetry(header.Full, question).Encode()
		if m.demand != nil {
			m.fleet.reported.Add(int64(len(report)))
		}
		answered := len(question) > 0
		for {
			var leader string
			header.From, leader = m.from()
			if leader != "" {
				reply, next, err := controlapi.Call[controlapi.TelemetryReply](ctx, m.pool, leader, controlapi.TelemetryMethod, controlapi.Encode(header, report))
				if err == nil {
					header.Full = reply.WantFull
					question = next
					break
				}
			}
			if !sleep(ctx, rand.N(time.Second)) {
				return
			}
		}
		switch {
		case len(question) > 0 && !answered:
		case len(question) > 0, header.Full, m.demand != nil:
			time.Sleep(time.Second)
		default:
			time.Sleep(m.fleet.Map().TelemetryEvery())
		}
	}
}

func (m *mock) telemetry(full bool, question []byte) telemetry.Report {
	if m.demand != nil {
		if full {
			m.demand.Recap()
		}
		m.demand.Answer(question)
		d := m.demand.Digest()
		if b := d.Copy(string(m.self.ID)); b != nil {
			for _, node := range m.keepAt {
				_ = node.copies.Keep(b, time.Now()) // Copy has just encoded it.
			}
		}
		return telemetry.Report{Demand: d}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	rep := telemetry.Report{Budget: nodeBudget(), Used: holdingBytes * int64(len(m.holdings)), Copies: m.copies.Recap(full, time.Now())}
	if len(question) == 0 {
		return rep
	}
	census, _ := telemetry.DecodeCensus(question)
	rep.Census = census.Number
	warm := time.Now().Add(-warmUp).UnixMilli()
	asked := census.Summaries
	for _, h := range m.holdings {
		for len(asked) > 0 && asked[0] < h.id {
			asked = asked[1:]
		}
		if len(asked) > 0 && asked[0] == h.id {
			rep.Holdings = append(rep.Holdings, plan.Holding{ID: h.id, Serving: h.since < warm, Bytes: holdingBytes, Series: 20, Groups: 1, Upkeep: 8000})
		}
	}
	return rep
}

// hold gives the summaries from an id on to the nodes that keep them.
func hold(nodes map[cluster.ID]*mock, m *cluster.Map, p *plan.Plan, from plan.ID) {
	now := time.Now().UnixMilli()
	for id := from; id < p.NextID; id++ {
		s := p.Get(id)
		if s == nil {
			continue
		}
		var keepers []cluster.ID
		for _, shard := range m.ShardsFor(s.Leaf.Equalities()) {
			keepers = append(keepers, m.Shards[shard].Warm...)
		}
		slices.Sort(keepers)
		for _, keeper := range slices.Compact(keepers) {
			if n := nodes[keeper]; n != nil {
				n.mu.Lock()
				n.holdings = append(n.holdings, held{id, now})
				n.mu.Unlock()
			}
		}
	}
}
