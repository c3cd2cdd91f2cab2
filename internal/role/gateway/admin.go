package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/leaf"
	"harborline.example/tidemark/internal/read/shared/split"
)

const (
	reportPatience  = 3 * time.Second
	commandPatience = 15 * time.Second
)

var errNotJoined = fault.Refused("this gateway has not joined the cluster yet")

// admin serves the routes that are Tidemark's own. Their replies are plain JSON, without Prometheus' envelope.
type admin struct{ agent *member.Agent }

func (a admin) mount(s *api.Server) {
	s.Mount("GET /api/v1/plan", api.Read, jsonRoute(a.plan))
	s.Mount("GET /api/v1/plan/changes", api.Read, jsonRoute(a.changes))
	s.Mount("GET /api/v1/cluster", api.Read, jsonRoute(a.cluster))
	s.Mount("GET /api/v1/discovery", api.Read, jsonRoute(a.discovery))
	s.Mount("POST /api/v1/admin/plan/{op}", api.Admin, jsonRoute(a.steer))
	s.Mount("POST /api/v1/admin/decommission", api.Admin, jsonRoute(a.decommission))
	s.Mount("POST /api/v1/admin/retention", api.Admin, jsonRoute(a.retention))
}

type jsonRoute func(http.ResponseWriter, *http.Request) (any, error)

func (route jsonRoute) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reply, err := route(w, r)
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
	return a.agent.Cluster(r.Context()), nil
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
	n, err := strconv.Atoi(cmp.Or(r.FormValue(name), strconv.Itoa(byDefault)))
	if err != nil || n < least || n > most {
		return 0, fault.Invalid("%s must be a number from %d to %d", name, least, most)
	}
	return n, nil
}

func selectionOf(r *http.Request) (sel planner.Selection, err error) {
	sel.Search, sel.Sort, sel.Rising = strings.TrimSpace(r.FormValue("search")), r.FormValue("sort"), r.FormValue("rising") == "true"
	if sel.Offset, err = numberOf(r, "offset", 0, math.MaxInt32, 0); err != nil {
		return sel, err
	}
	if sel.Limit, err = numberOf(r, "limit", 0, math.MaxInt32, 0); err != nil {
		return sel, err
	}
	now := time.Now()
	shapes, _ := shapesOfQuery(engine.Request{Query: sel.Search, Start: now.UnixMilli(), End: now.UnixMilli()}, now) // It need not be a query.
	for _, sh := range shapes {
		sel.Leaves = append(sel.Leaves, sh.Leaf)
	}
	return sel, sel.Check()
}

// report asks the leader, and if none answers, tells what this gateway's plan can.
func (a admin) report(r *http.Request, c planner.Command, read func([]byte) (any, error), describe func(*plan.Plan, planner.Selection) (any, error)) (_ any, err error) {
	if c.Selection, err = selectionOf(r); err != nil {
		return nil, err
	}
	if p := a.agent.Plan(); p != nil && !a.agent.Connected() {
		return describe(p, c.Selection)
	}
	ctx, cancel := context.WithTimeout(r.Context(), reportPatience)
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
	return a.report(r, planner.Command{Op: planner.OpReport, Version: have.Version}, read, func(p *plan.Plan, sel planner.Selection) (any, error) {
		return planner.Describe(p, sel), nil
	})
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

// steer passes an operator's command on, and answers with the version that carries it out.
func (a admin) steer(w http.ResponseWriter, r *http.Request) (any, error) {
	c := planner.Command{Op: planner.Op(r.PathValue("op"))}
	c.Reason = fmt.Sprintf("an operator's %s (request %s)", c.Op, rand.Text()[:6])
	if c.Op == planner.OpReport || c.Op == planner.OpChanges || c.Op == planner.OpAbandon {
		return nil, fault.Invalid("unknown plan command %q", c.Op)
	}
	if c.Op != planner.OpFreeze && c.Op != planner.OpUnfreeze {
		var err error
		if c.Shapes, err = shapesOf(w, r); err != nil {
			return nil, err
		}
	}
	if c.Op == planner.OpForbid || c.Op == planner.OpAllow { // these may change no summary, and then nothing else names the query
		c.Reason += fmt.Sprintf(" of %.200s", strings.ToValidUTF8(r.Form.Get("query"), "?"))
	}
	ctx, cancel := context.WithTimeout(r.Context(), commandPatience)
	defer cancel()
	if _, err := a.ask(ctx, c); err != nil {
		return nil, err
	}
	for {
		changed := a.agent.Changed()
		if p := a.agent.Plan(); p != nil {
			if i := slices.IndexFunc(p.History, func(e plan.Event) bool { return e.Reason == c.Reason }); i >= 0 {
				return p.History[i], nil
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fault.Refused("no plan version has carried out the command yet")
		}
	}
}

// shapesOf returns the summaries that a request's queries would get by repeating.
func shapesOf(w http.ResponseWriter, r *http.Request) ([]planner.Shape, error) {
	now := time.Now()
	req, err := api.ReadQuery(w, r, now)
	if err != nil {
		return nil, err
	}
	var all []planner.Shape
	for _, req.Query = range r.Form["query"] {
		shapes, err := shapesOfQuery(req, now)
		if err != nil {
			return nil, err
		}
		all = append(all, shapes...)
	}
	return all, nil
}

func shapesOfQuery(req engine.Request, now time.Time) ([]planner.Shape, error) {
	times := split.Times{Start: req.Start, End: req.End, Step: req.Step, Lookback: cmp.Or(req.Lookback, engine.DefaultLookback)}
	q, err := split.New(parser.NewParser(parser.Options{}), req.Query, times)
	if err != nil {
		return nil, err
	}
	var shapes []planner.Shape
	root := leaf.Between(req.Start, req.End, req.Step)
	if n := q.SubquerySteps(root); n > engine.MaxSubquerySteps {
		return nil, fault.Limit("a subquery would take %d steps; the limit is %d", n, engine.MaxSubquerySteps)
	}
	for _, part := range q.Parts {
		if grid, _ := part.Grids(root); grid.N > 0 {
			course := q.Course(part, root)
			windows := demand.WindowsWithin(root, grid, course, now.UnixMilli())
			if course.Pinned && grid.End() <= now.UnixMilli() {
				windows = windows[:1]
			}
			shapes = append(shapes, planner.Shape{Leaf: []byte(part.Leaf.Key()), Window: windows[len(windows)-1]})
		}
	}
	if len(shapes) == 0 {
		return nil, fault.Invalid("no part of this query can have a summary")
	}
	return shapes, nil
}

func (a admin) decommission(w http.ResponseWriter, r *http.Request) (any, error) {
	id, m := cluster.ID(r.FormValue("id")), a.agent.Map()
	if m == nil {
		return nil, errNotJoined
	}
	remove := a.agent.Decommission
	if m.Members[id].Role == cluster.Controller {
		remove = a.agent.RemoveController
	}
	if err := remove(r.Context(), id); err != nil {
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
	if err := a.agent.Retain(r.Context(), req); err != nil {
		return nil, err
	}
	return a.cluster(w, r)
}
