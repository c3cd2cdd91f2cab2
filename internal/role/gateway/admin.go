package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/write/route"
)

const reportTimeout = 3 * time.Second

var errNotJoined = fault.Refused("this gateway has not joined the cluster yet")

// admin serves the routes that are Tidemark's own. Their replies are plain JSON, without Prometheus' envelope.
type admin struct {
	agent   *member.Agent
	engine  *engine.Engine
	members *surveyor
	health  *health
	now     func() time.Time
}

func (a admin) mount(s *api.Server, writer *route.Writer) {
	s.MountForTenant("GET /api/v1/plan", api.Read, jsonRoute(a.plan))
	s.MountForTenant("GET /api/v1/plan/changes", api.Read, jsonRoute(a.changes))
	s.Mount("GET /api/v1/cluster", api.Read, jsonRoute(a.cluster))
	s.Mount("GET /api/v1/discovery", api.Read, jsonRoute(a.discovery))
	s.MountAboutTenant("POST /api/v1/admin/plan/{op}", api.Admin, jsonRoute(a.steer))
	s.Mount("POST /api/v1/admin/init", api.Admin, unlessPaused(writer, a.found))
	s.Mount("POST /api/v1/admin/decommission", api.Admin, unlessPaused(writer, a.decommission))
	s.Mount("POST /api/v1/admin/upgrade/finalize", api.Admin, unlessPaused(writer, a.finalize))
	s.Mount("POST /api/v1/admin/retention", api.Admin, unlessPaused(writer, a.retention))
	s.Mount("POST /api/v1/admin/widen", api.Admin, unlessPaused(writer, a.widen))
	s.Mount("POST /api/v1/admin/accept_loss", api.Admin, unlessPaused(writer, a.acceptLoss))
}

func unlessPaused(writer *route.Writer, command jsonRoute) jsonRoute {
	return func(w http.ResponseWriter, r *http.Request) (any, error) {
		if writer.WasPaused() {
			return nil, fault.Refused("%v: send it again", route.ErrPaused)
		}
		return command(w, r)
	}
}

type jsonRoute func(http.ResponseWriter, *http.Request) (any, error)

func (answer jsonRoute) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reply, err := answer(w, r)
	if err != nil {
		api.SendError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	// Either fails only if the client has gone.
	if report, ok := reply.(json.RawMessage); ok { // The encoder would check all of its megabytes again.
		_, _ = w.Write(append(report, '\n'))
	} else {
		_ = json.NewEncoder(w).Encode(reply)
	}
}

func (a admin) cluster(_ http.ResponseWriter, r *http.Request) (any, error) {
	st := a.agent.Cluster(r.Context())
	if r.FormValue("probe") == "true" {
		st.Outage = a.health.outage(r.Context(), &st)
		a.health.confirmCopies(r.Context(), &st)
	}
	return st, nil
}

func (a admin) ask(ctx context.Context, c planner.Command) (json.RawMessage, error) {
	req, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	return a.agent.Ask(ctx, req)
}

// numberOf returns a parameter that must lie between least and most.
func numberOf(r *http.Request, name string, least, most, byDefault int) (int, error) {
	if r.FormValue(name) == "" {
		return byDefault, nil
	}
	n, err := strconv.Atoi(r.FormValue(name))
	if err != nil || n < least || n > most {
		return 0, fault.Invalid("%s must be a number from %d to %d", name, least, most)
	}
	return n, nil
}

func (a admin) selectionOf(r *http.Request) (sel planner.Selection, err error) {
	if sel.Tenants, err = tenant.Of(r.Context()); err != nil {
		return sel, err
	}
	sel.Search, sel.Sort, sel.Rising = strings.TrimSpace(r.FormValue("search")), r.FormValue("sort"), r.FormValue("rising") == "true"
	if sel.Offset, err = numberOf(r, "offset", 0, math.MaxInt32, 0); err != nil {
		return sel, err
	}
	if sel.Limit, err = numberOf(r, "limit", 0, math.MaxInt32, 0); err != nil {
		return sel, err
	}
	look, cancel := context.WithTimeout(r.Context(), 0) // The status page repeats its search, so that reads no data.
	defer cancel()
	q, _ := a.queryOf(look, engine.Request{Query: sel.Search, End: a.now().UnixMilli()}) // It need not be a query.
	sel.FindServing(cmp.Or(a.agent.Plan(), plan.Empty()), slices.Concat(q.Shapes, q.Others))
	return sel, sel.Check()
}

// report asks the leader, and if none answers, has this gateway's plan described.
func (a admin) report(r *http.Request, c planner.Command, read func([]byte) (any, error), describe func(*plan.Plan, planner.Selection) (any, error)) (_ any, err error) {
	if c.Selection, err = a.selectionOf(r); err != nil {
		return nil, err
	}
	if p := a.agent.Plan(); p != nil && !a.agent.Connected() {
		return describe(p, c.Selection)
	}
	ctx, cancel := context.WithTimeout(r.Context(), reportTimeout)
	defer cancel()
	reply, err := a.ask(ctx, c)
	if err == nil {
		return read(reply)
	}
	if p := a.agent.Plan(); p != nil {
		return describe(p, c.Selection)
	}
	return nil, err
}

func (a admin) plan(_ http.ResponseWriter, r *http.Request) (any, error) {
	have := cmp.Or(a.agent.Plan(), plan.Empty())
	read := func(reply []byte) (any, error) { return planner.ReadReport(reply, have) }
	return a.report(r, planner.Command{Op: planner.OpReport, Version: have.Version}, read, a.members.report)
}

func (a admin) changes(_ http.ResponseWriter, r *http.Request) (any, error) {
	version, err := strconv.ParseUint(r.FormValue("version"), 10, 64)
	if err != nil {
		return nil, fault.Invalid("version must be the number of a plan version")
	}
	read := func(reply []byte) (any, error) { return json.RawMessage(reply), nil }
	return a.report(r, planner.Command{Op: planner.OpChanges, Version: version}, read, func(p *plan.Plan, sel planner.Selection) (any, error) {
		return planner.DescribeChanges(p, version, sel)
	})
}

func (a admin) found(_ http.ResponseWriter, r *http.Request) (any, error) {
	return a.agent.Init(r.Context())
}

func (a admin) decommission(w http.ResponseWriter, r *http.Request) (any, error) {
	id, m := cluster.ID(r.FormValue("id")), a.agent.Map()
	if m == nil {
		return nil, errNotJoined
	}
	req := controlapi.Remove{
		Member:     id,
		Controller: m.Members[id].Role == cluster.Controller,
		Gone:       r.FormValue("gone") == "true",
		ShareZones: r.FormValue("share_zones") == "true",
		Replaced:   r.FormValue("replaced") == "true",
	}
	if err := a.agent.Remove(r.Context(), req); err != nil {
		return nil, err
	}
	return a.cluster(w, r)
}

func (a admin) finalize(w http.ResponseWriter, r *http.Request) (any, error) {
	if err := a.agent.Finalize(r.Context()); err != nil {
		return nil, err
	}
	return a.cluster(w, r)
}

func (a admin) retention(w http.ResponseWriter, r *http.Request) (any, error) {
	length, err := model.ParseDuration(r.FormValue("retention"))
	if err != nil {
		return nil, fault.Invalid("retention: %w", err)
	}
	req := controlapi.Retain{Retention: time.Duration(length), Lower: r.FormValue("lower") == "true", Now: r.FormValue("now") == "true"}
	if before := r.FormValue("before"); before != "" {
		if req.Before, err = time.Parse(time.RFC3339, before); err != nil {
			return nil, fault.Invalid("before must be a time like 2027-01-31T15:04:05Z")
		}
	}
	if err := a.agent.Retain(r.Context(), req); err != nil {
		return nil, err
	}
	return a.cluster(w, r)
}

func (a admin) widen(_ http.ResponseWriter, r *http.Request) (any, error) {
	req := controlapi.Widen{Metric: r.FormValue("metric"), Cancel: r.FormValue("cancel") == "true", Confirm: r.FormValue("confirm") == "true"}
	if !model.UTF8Validation.IsValidMetricName(req.Metric) {
		return nil, fault.Invalid("metric must be the name of a metric")
	}
	var err error
	if req.Shards, err = numberOf(r, "shards", 0, math.MaxInt32, 0); err != nil {
		return nil, err
	}
	return a.agent.Widen(r.Context(), req)
}

func (a admin) acceptLoss(_ http.ResponseWriter, r *http.Request) (any, error) {
	return a.agent.AcceptLoss(r.Context(), r.FormValue("confirm") == "true")
}
