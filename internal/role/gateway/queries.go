package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/tenant"
)

// peerTimeout is how long another gateway has to list or stop its queries.
const peerTimeout = time.Second

var queriesMethod = rpc.Method{Name: "gateway.queries", Lane: rpc.Bulk}

// queriesRequest asks for the list, or if Stop is set, for a list of only the query that it stopped.
type queriesRequest struct {
	Tenants tenant.Scope  `json:"tenants!,omitempty"`
	Stop    string        `json:"stop,omitempty"`
	Limit   int           `json:"limit"`
	Sort    running.Order `json:"sort,omitempty"`
}

// queries serves the running and costly queries of all gateways.
type queries struct {
	admin
	process *process.Process
	table   *running.Table
}

func (q queries) mount(s *api.Server) {
	controlapi.Handle(q.process.Server, queriesMethod, func(_ context.Context, req queriesRequest, _ []byte) (running.List, []byte, error) {
		return q.own(req), nil, nil
	})
	s.MountForTenant("GET /api/v1/queries", api.Read, jsonRoute(q.list))
	s.MountForTenant("POST /api/v1/admin/queries/cancel", api.Admin, jsonRoute(q.cancel))
}

func (q queries) own(req queriesRequest) (l running.List) {
	if req.Stop == "" {
		return running.Merge([]running.List{q.table.List(req.Tenants)}, req.Sort, req.Limit)
	}
	if stopped, ok := q.table.Stop(req.Tenants, req.Stop); ok {
		q.process.Logger.Warn("an operator has stopped a query", "query", fmt.Sprintf("%.2000s", stopped.Text), "dashboard", stopped.Dashboard, "seconds", stopped.Seconds)
		l.Running = append(l.Running, stopped)
	}
	return l
}

// peersOf returns the other gateways.
func peersOf(p *process.Process, agent *member.Agent) []cluster.Member {
	return otherGateways(agent.Map(), p.Self.ID)
}

// otherGateways takes a map that may be nil.
func otherGateways(m *cluster.Map, self cluster.ID) []cluster.Member {
	if m == nil {
		return nil
	}
	return slices.DeleteFunc(m.WithRole(cluster.Gateway), func(g cluster.Member) bool { return g.ID == self })
}

// askAll passes a request to every gateway, and names those that do not answer.
func (q queries) askAll(ctx context.Context, req queriesRequest) running.List {
	peers := peersOf(q.process, q.agent)
	replies := controlapi.CallAll[running.List](ctx, q.process.Pool, peers, queriesMethod, req, peerTimeout)
	var lists []running.List
	for _, peer := range peers {
		list, answered := replies[peer.ID]
		if !answered {
			list.Silent = []string{string(peer.ID)}
		}
		lists = append(lists, list)
	}
	return running.Merge(append(lists, q.own(req)), req.Sort, req.Limit)
}

func (q queries) list(_ http.ResponseWriter, r *http.Request) (any, error) {
	limit, err := numberOf(r, "limit", 1, running.MaxListed, 20)
	if err != nil {
		return nil, err
	}
	tenants, err := tenant.Of(r.Context())
	if err != nil {
		return nil, err
	}
	order := cmp.Or(running.Order(r.FormValue("sort")), running.ByWork)
	if !slices.Contains(running.Orders(), order) {
		return nil, fault.Invalid("sort must be one of %v", running.Orders())
	}
	return q.askAll(r.Context(), queriesRequest{Tenants: tenants, Limit: limit, Sort: order}), nil
}

func (q queries) cancel(_ http.ResponseWriter, r *http.Request) (any, error) {
	id := r.FormValue("id")
	if id == "" {
		return nil, fault.Invalid("give the id of a running query")
	}
	tenants, err := tenant.Of(r.Context())
	if err != nil {
		return nil, err
	}
	switch l := q.askAll(r.Context(), queriesRequest{Tenants: tenants, Stop: id, Limit: 1}); {
	case len(l.Running) > 0:
		q.abandon(r.Context(), l.Running[0])
		return l.Running[0], nil
	case len(l.Silent) > 0:
		return nil, fault.Refused("no gateway that answers is evaluating the query %.40q, and there is no answer from %s", id, strings.Join(l.Silent, ", "))
	}
	return nil, fault.Invalid("no gateway is evaluating the query %.40q; it may have ended", id)
}

// abandon waits for the removal of the summaries that are being warmed for a stopped query. With no leader they stay.
func (q queries) abandon(ctx context.Context, stopped running.Query) {
	req := engine.Request{Query: stopped.Text, Start: stopped.Began - stopped.Range, End: stopped.Began, Step: stopped.Step}
	look, end := context.WithTimeout(tenant.With(ctx, stopped.Tenants), 0) // No part of it is to run again.
	defer end()
	query, err := q.queryOf(look, req)
	if err != nil || !strings.HasPrefix(stopped.Route, "query") {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, planner.Interval)
	defer cancel()
	var ids []plan.ID
	reply, err := q.ask(ctx, planner.Command{Op: planner.OpAbandon, Queries: []planner.Query{query}})
	for err = cmp.Or(err, json.Unmarshal(reply, &ids)); err == nil; err = ctx.Err() {
		changed := q.agent.Changed()
		if p := q.agent.Plan(); p == nil || !slices.ContainsFunc(ids, func(id plan.ID) bool { return id >= p.NextID || p.Has(id) }) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	q.process.Logger.Warn("the summaries of a stopped query may go on warming", "err", err)
}
