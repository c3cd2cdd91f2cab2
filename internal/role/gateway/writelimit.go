package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

const (
	// Probes of the cores are about coreProbeGap apart, at random, since writes come at the instants of a tick.
	coreProbeGap, coreProbeTimeout = 8 * time.Millisecond, 100 * time.Millisecond
	coreProbesAtOnce               = 16
	coreProbePause                 = 100 * time.Millisecond // while none are needed
)

func newWriteLimit(reg prometheus.Registerer) *sched.WriteLimit {
	limit := sched.NewWriteLimit(sched.Process().Count())
	promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_write_held_requests", Help: "Writes that wait because their tenant has its share of the cores.",
	}, func() float64 { return float64(limit.Waiting()) })
	return limit
}

// probeCores times empty reads of random nodes, for as long as limit needs them. Each needs a core here and one there, and nothing else.
func probeCores(ctx context.Context, limit *sched.WriteLimit, currentMap func() *cluster.Map, pool *rpc.Pool) {
	var (
		probing  sync.WaitGroup
		quickest quickestReplies
	)
	defer probing.Wait()
	request := new(shardapi.Request).Append(nil)
	probe := func(address string) {
		ctx, cancel := context.WithTimeout(ctx, coreProbeTimeout)
		defer cancel()
		began := time.Now()
		_, err := pool.Call(ctx, address, shardapi.ReadMethod, request)
		if err == nil || ctx.Err() != nil { // A refused connection says nothing of the cores, or of the distance.
			limit.NoteProbe(quickest.excess(address, time.Since(began)))
		}
	}
	for ctx.Err() == nil {
		var nodes []cluster.Member
		if m := currentMap(); limit.NeedsProbes() && m != nil {
			nodes = slices.DeleteFunc(m.WithRole(cluster.Node), func(node cluster.Member) bool { return !m.Live(node.ID) })
		}
		if len(nodes) == 0 {
			pulse.Sleep(ctx, coreProbePause)
			continue
		}
		for range coreProbesAtOnce {
			probing.Go(func() { probe(nodes[rand.N(len(nodes))].Address) })
			pulse.Sleep(ctx, rand.N(2*coreProbeGap))
		}
	}
}

// quickestReplies has the shortest round trip to each address.
type quickestReplies struct {
	mu sync.Mutex
	of map[string]time.Duration
}

// excess returns by how much a round trip was longer than the shortest.
func (q *quickestReplies) excess(address string, took time.Duration) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.of == nil {
		q.of = map[string]time.Duration{}
	}
	if least, ok := q.of[address]; !ok || took < least {
		q.of[address] = took
	}
	return took - q.of[address]
}
