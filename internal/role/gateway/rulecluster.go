package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/clock"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruler"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/write/route"
)

const (
	// rulesShard has the registers of the rules.
	rulesShard cluster.ShardID = 0
	// joinTimeout is how long a read of the rules waits for the first map.
	joinTimeout = 2 * time.Second
)

var rulesMethod = rpc.Method{Name: "gateway.rules", Lane: rpc.Control}

// ruleCluster is the ruler.Cluster of a gateway.
type ruleCluster struct {
	process   *process.Process
	agent     *member.Agent
	writer    *route.Writer
	engine    blockingEngine
	shards    *gather.Gatherer
	listed    *running.Table
	readiness *readiness
	clock     *clock.Keeper
}

// query lets only a rule's evaluation of the present use summaries, and earn them. Any other query is asked once.
func (c ruleCluster) query(ctx context.Context, q eval.Query) (_ parser.Value, err error) {
	req := engine.Request{Query: pattern.Escape(q.Text), Start: q.Start, End: q.End, Step: q.Step, Rule: !q.Background, Exact: !q.Live, NoSketch: true, Recurring: q.Live}
	req.EveryReplica = q.EveryReplica
	req.Visible = q.Visible
	req.Dashboard = engine.RulesDashboard + q.Group.Namespace.Name
	ctx = tenant.With(ctx, tenant.ID(q.Group.Namespace.Tenant).Scope())
	ctx, cancel := context.WithTimeout(ctx, sched.MaxTimeout)
	defer cancel()
	listing := running.Query{Route: "query", Text: q.Text, Dashboard: req.Dashboard, Rule: true, Range: q.End - q.Start, Step: q.Step}
	ctx, entry := c.listed.Begin(ctx, listing)
	defer func() { entry.End(err) }()
	res, err := c.engine.Query(ctx, req)
	if err != nil {
		return nil, err
	}
	series, samples := res.Trace.Read()
	entry.Evaluated(res.Trace.Path, series, samples)
	return res.Value, nil
}

func (c ruleCluster) Write(ctx context.Context, owner string, series []promql.Series) (rejected []int, _ error) {
	rejected, err := c.writer.WriteSeries(tenant.With(ctx, tenant.ID(owner).Scope()), series)
	if errors.Is(err, route.ErrConflict) {
		err = fmt.Errorf("%w: %w", eval.ErrConflict, err)
	}
	return rejected, err
}

func (c ruleCluster) Changes(ctx context.Context, since uint64) (register.Changes, error) {
	joining, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	if _, _, err := c.shards.Cluster(joining); err != nil {
		return register.Changes{}, fault.Refused("%v: a new one needs `tidemark init`, and `tidemark status` says more", errNotJoined)
	}
	return c.shards.Registers(ctx, rulesShard, since)
}

func (c ruleCluster) Put(puts []register.Put, deadline time.Time) (lost []int, _ error) {
	return c.writer.PutRegisters(rulesShard, puts, deadline)
}

func (c ruleCluster) Hampered(ctx context.Context) bool { return c.readiness.ready(ctx) != nil }

func (c ruleCluster) ProbeWrites(deadline time.Time) error { return c.writer.ProbeSlowShards(deadline) }

func (c ruleCluster) ProbeAllShards(deadline time.Time) error {
	return c.writer.ProbeAllShards(deadline)
}

func (c ruleCluster) HoldsSenders() bool { return c.writer.HoldsSenders() }

func (c ruleCluster) Senders() ruler.SenderReport {
	recent, waited := c.writer.Senders()
	return ruler.SenderReport{Any: recent, Waited: waited}
}

func (c ruleCluster) Level() level.Level {
	if m := c.agent.Map(); m != nil {
		return m.Level()
	}
	return level.Oldest
}

func (c ruleCluster) floor() int64 {
	if m := c.agent.Map(); m != nil {
		return m.Floor
	}
	return 0
}

func (c ruleCluster) checkFresh() error {
	if c.writer.WasPaused() {
		return fault.Refused("%v: send it again", route.ErrPaused)
	}
	return nil
}

func (c ruleCluster) Membership() ruler.Membership {
	known := ruler.Membership{Controller: c.agent.Connected()}
	m := c.agent.Map()
	if m == nil {
		return known
	}
	for _, g := range m.WithRole(cluster.Gateway) {
		if g.ID != c.process.Self.ID {
			known.Peers = append(known.Peers, string(g.ID))
		}
		if m.Live(g.ID) {
			known.LiveGateways++
		}
	}
	return known
}

func (c ruleCluster) Ask(ctx context.Context, gateway string, req ruler.PeerRequest) (ruler.PeerReply, error) {
	address := c.agent.Map().Members[cluster.ID(gateway)].Address
	reply, _, err := controlapi.Call[ruler.PeerReply](ctx, c.process.Pool, address, rulesMethod, controlapi.Encode(req, nil))
	return reply, err
}
