package gather_test

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
)

var raceMachines = flag.Bool("machines", false, "simulate nodes that share machines, which takes a minute")

// sharedFleet puts a zonedFleet on machines of two cores and four nodes. A machine's work takes turns of one timeSlice.
type sharedFleet struct {
	*zonedFleet
	nodes    map[string]*sharedNode
	machines []*machine
}

const timeSlice = 3 * time.Millisecond

type machine struct {
	cores chan struct{}
	busy  atomic.Int64
}

type sharedNode struct {
	*machine
	worked, cpu atomic.Int64
}

func (m *machine) run(ctx context.Context, work time.Duration) (done time.Duration) {
	for done < work && ctx.Err() == nil {
		turn := min(work-done, timeSlice)
		m.cores <- struct{}{}
		time.Sleep(turn)
		<-m.cores
		m.busy.Add(int64(turn))
		done += turn
	}
	return done
}

func newSharedFleet(t *testing.T, rng *rand.Rand, teamsByName bool) *sharedFleet {
	f := &sharedFleet{zonedFleet: newZonedFleet(t), nodes: map[string]*sharedNode{}}
	for _, zone := range []string{"a", "b", "c"} {
		teams := rng.Perm(len(f.Map().Members) / 3)
		if teamsByName {
			slices.Sort(teams)
		}
		for mates := range slices.Chunk(teams, 4) {
			m := &machine{cores: make(chan struct{}, 2)}
			f.machines = append(f.machines, m)
			for _, team := range mates {
				f.nodes[zone+strconv.Itoa(team)] = &sharedNode{machine: m}
			}
		}
	}
	return f
}

func about(mean time.Duration) time.Duration { return time.Duration(rand.ExpFloat64() * float64(mean)) }

// workOf has exact reads take half of all work. A summary costs half as much again on the replica that stands by.
func (f *sharedFleet) workOf(addr string, rd *shardapi.Read) time.Duration {
	if rd.Summary == 0 {
		return about(25 * time.Millisecond)
	}
	affinity := plan.AffinityOf(rd.Leaf)
	outranks := func(id cluster.ID) bool {
		return affinity.Rank(cluster.NodeHash(id)) > affinity.Rank(cluster.NodeHash(cluster.ID(addr)))
	}
	if slices.ContainsFunc(f.Map().Shards[rd.Shards[0].ID].Warm, outranks) {
		return about(3750 * time.Microsecond)
	}
	return about(2500 * time.Microsecond)
}

func (f *sharedFleet) Call(ctx context.Context, addr string, _ rpc.Method, frame []byte) ([]byte, error) {
	var req shardapi.Request
	if err := req.Decode(frame); err != nil {
		return nil, err
	}
	node, resp, work := f.nodes[addr], f.emptyResponse(&req), 100*time.Microsecond
	for i := range req.Reads {
		work += f.workOf(addr, &req.Reads[i])
	}
	time.Sleep(2 * time.Millisecond)
	began := time.Now()
	node.worked.Add(int64(node.run(ctx, work)))
	resp.Took = time.Since(began)
	resp.Waited = max(resp.Took-work, 0)
	resp.CPU = node.cpu.Load()
	return resp.Append(nil), ctx.Err()
}

func (f *sharedFleet) Start(addr string, m rpc.Method, frame []byte, _ func(rpc.Offer), done func([]byte, error)) func() {
	return startCall(func(ctx context.Context) ([]byte, error) { return f.Call(ctx, addr, m, frame) }, done)
}

// One query in popularEvery is of two metrics, whose teams then have over three times the mean work.
const popularEvery = 13

// second sends 6,000 queries, of which a tenth are exact, and returns the waits of the others.
func (f *sharedFleet) second(t *testing.T, gateways []*gather.Gatherer, all *sync.WaitGroup) []time.Duration {
	waits := make([]time.Duration, 5400)
	for _, i := range rand.Perm(6000) {
		all.Go(func() {
			rd := f.reads[rand.N(len(f.reads))]
			if i%popularEvery == 0 {
				rd = f.reads[rand.N(2)]
			}
			isPanel := i < len(waits)
			if !isPanel {
				rd.Candidates = nil
				rd.Leaf = withReach(rd.Leaf, 1+rand.N[int64](1e6))
			}
			began := time.Now()
			_, _, err := gateways[i%len(gateways)].Leaves(t.Context(), f.Map(), f.p, gather.Query{Reads: []gather.Read{rd}, Charge: func(int) error { return nil }})
			assert.NoError(t, err)
			if isPanel {
				waits[i] = time.Since(began)
			}
		})
		time.Sleep(about(time.Second / 6000))
	}
	for _, n := range f.nodes {
		n.cpu.Add((n.worked.Swap(0)/1000 - n.cpu.Load()) / 8)
	}
	return waits
}

// TestNodesThatShareMachines logs the panels' waits. Each machine also has up to 1.2 cores of other work, which no node reports.
func TestNodesThatShareMachines(t *testing.T) {
	if !*raceMachines {
		t.Skip("give -machines")
	}
	for run := range uint64(6) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runSharedFleet(t, run%3, run < 3) })
		})
	}
}

func runSharedFleet(t *testing.T, seed uint64, teamsByName bool) {
	const seconds = 20
	rng := rand.New(rand.NewPCG(seed, 0))
	f := newSharedFleet(t, rng, teamsByName)
	var gateways []*gather.Gatherer
	for range 8 {
		gateways = append(gateways, gather.New(gather.Config{Source: f, Pool: f}))
	}
	var all sync.WaitGroup
	end := time.Now().Add(seconds * time.Second)
	for _, m := range f.machines {
		cores := 0.3 + 0.9*math.Pow(rng.Float64(), 4)
		all.Go(func() {
			for time.Now().Before(end) {
				all.Go(func() { m.run(t.Context(), timeSlice) })
				time.Sleep(about(time.Duration(float64(timeSlice) / cores)))
			}
		})
	}
	var bySecond [][]time.Duration
	for range seconds {
		bySecond = append(bySecond, f.second(t, gateways, &all))
	}
	all.Wait()
	time.Sleep(time.Minute) // Probes end by themselves.
	waits := slices.Concat(bySecond[seconds/2:]...)
	slices.Sort(waits)
	var mean, most float64
	for _, m := range f.machines {
		busy := time.Duration(m.busy.Load()).Seconds() / seconds
		mean += busy / float64(len(f.machines))
		most = max(most, busy)
	}
	t.Logf("teams by name %v, seed %d: p50 %.1f ms, p99 %d ms, cores of the mean machine %.2f and of the busiest %.2f",
		teamsByName, seed, 1000*waits[len(waits)/2].Seconds(), waits[len(waits)*99/100].Milliseconds(), mean, most)
}

func withReach(l *leaf.Leaf, reach int64) *leaf.Leaf {
	return leaf.New(leaf.Leaf{Matchers: append(slices.Clone(l.Matchers), labels.MustNewMatcher(labels.MatchEqual, "namespace", "a")), Series: l.Series, Reach: reach, Op: l.Op})
}
