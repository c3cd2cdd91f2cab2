package gateway

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/clock"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
)

// readingTimeout is for a node's reply with the time. A slower one says too little.
const readingTimeout = time.Second

// newClock returns the time by which rules run and tenants' samples are hidden. It needs no controller.
func newClock(address string, agent *member.Agent, pool *rpc.Pool) *clock.Keeper {
	return &clock.Keeper{
		Machine: clock.MachineOf(address),
		Guess:   func() time.Time { return time.Now().Add(agent.Skew()) },
		Ask:     func(ctx context.Context, all bool) []clock.Reading { return readClocks(ctx, agent.Map(), pool, all) },
	}
}

func readClocks(ctx context.Context, m *cluster.Map, pool *rpc.Pool, all bool) []clock.Reading {
	if m == nil {
		return nil
	}
	nodes := m.WithRole(cluster.Node)
	if !all {
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		nodes = clock.Panel(nodes)
	}
	ctx, cancel := context.WithTimeout(ctx, readingTimeout)
	defer cancel()
	began := time.Now()
	readings := make([]clock.Reading, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		readings[i].Node = node
		calls.Go(func() {
			reply, err := pool.Call(ctx, node.Address, shardapi.ClockMethod, nil)
			took := time.Since(began)
			if micros, n := binary.Varint(reply); err == nil && n > 0 && took < readingTimeout {
				readings[i].Time = time.UnixMicro(micros).Add(-took / 2) // at began
			}
		})
	}
	calls.Wait()
	for i, r := range readings {
		if !r.Time.IsZero() {
			readings[i].Time = r.Time.Add(time.Since(began))
		}
	}
	return readings
}
