package gateway

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/write/route"
)

// probeTimeout is how long a shard or a member has to show that it answers.
const probeTimeout = time.Second

// health makes the calls by which a gateway learns what it can reach. Readiness, the report of an outage and the
// warning about missing copies are decided from their results.
type health struct {
	process *process.Process
	agent   *member.Agent
	engine  *engine.Engine
	probes  singleflight.Group
}

// newReadiness also answers other gateways' questions. The gateway is stopping once stop ends.
func (h *health) newReadiness(stop context.Context, writer *route.Writer, known established) *readiness {
	r := &readiness{
		self: h.process.Self.ID, started: time.Now(),
		currentMap: h.agent.Map, writable: writer.Ready, unreadable: h.unreadable, askGateways: h.askGateways, recall: known.askPeers,
	}
	controlapi.Handle(h.process.Server, controlapi.ReachMethod, func(ctx context.Context, _ struct{}, _ []byte) (controlapi.Reach, []byte, error) {
		reach := controlapi.Reach{ID: h.process.Self.ID, InService: r.wasReady.Load() && stop.Err() == nil}
		if !reach.InService {
			return reach, nil, nil
		}
		shards, err := h.unreadable(ctx)
		reach.Unreadable = len(shards)
		return reach, nil, err
	})
	return r
}

// unreadable returns the shards for which no replica answers this gateway. Callers that come together share the result.
func (h *health) unreadable(ctx context.Context) ([]cluster.ShardID, error) {
	m := h.agent.Map()
	if m == nil || len(m.Shards) == 0 || h.agent.Plan() == nil {
		return nil, errNotJoined
	}
	shards, _, _ := h.probes.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
		defer cancel()
		return h.engine.Unreadable(ctx, m), nil
	})
	return shards.([]cluster.ShardID), nil
}

func (h *health) askGateways(ctx context.Context) (answers []controlapi.Reach, silent int) {
	others := slices.DeleteFunc(h.agent.Map().WithRole(cluster.Gateway), func(g cluster.Member) bool { return g.ID == h.process.Self.ID })
	replies := controlapi.CallAll[controlapi.Reach](ctx, h.process.Pool, others, controlapi.ReachMethod, struct{}{}, probeTimeout*3/2)
	for _, g := range others {
		reply, answered := replies[g.ID]
		if answered {
			answers = append(answers, reply)
		} else if g.State != cluster.Down {
			silent++
		}
	}
	return answers, silent
}

// silentAmong returns those of some members that do not answer this gateway.
func (h *health) silentAmong(ctx context.Context, members []cluster.Member) map[cluster.ID]bool {
	replies := controlapi.CallAll[controlapi.Presence](ctx, h.process.Pool, members, controlapi.RollMethod, controlapi.From{ID: h.process.Self.ID}, probeTimeout)
	silent := map[cluster.ID]bool{}
	for _, mb := range members {
		if replies[mb.ID].ID != mb.ID {
			silent[mb.ID] = true
		}
	}
	return silent
}

// confirmCopies asks the nodes for the copies of a cluster that looks whole, and gives a trouble to each that cannot confirm its own.
// The map keeps the views of a node that has died or restarted until its peers have noticed.
func (h *health) confirmCopies(ctx context.Context, st *controlapi.ClusterStatus) {
	if st.Outage != nil || st.Short() > 0 {
		return
	}
	isCounted := func(mb controlapi.MemberStatus) bool { return mb.Shards > 0 && mb.State != cluster.Down }
	var nodes []cluster.Member
	for _, mb := range st.Members {
		if isCounted(mb) {
			nodes = append(nodes, mb.Member)
		}
	}
	ask := controlapi.AskFitness{ForStatus: true}
	replies := controlapi.CallAll[controlapi.Fitness](ctx, h.process.Pool, nodes, controlapi.FitnessMethod, ask, listTimeout)
	for i := range st.Members {
		mb := &st.Members[i]
		switch reply := replies[mb.ID]; {
		case !isCounted(*mb):
		case reply.ID != mb.ID:
			mb.Troubles = append(slices.Clip(mb.Troubles), "it does not answer this gateway")
		case !reply.CaughtUp:
			mb.Troubles = append(slices.Clip(mb.Troubles), "it has not caught up since its start")
		}
	}
}
