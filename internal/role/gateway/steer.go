package gateway

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/tenant"
)

const (
	commandTimeout = 15 * time.Second
	// lookTimeout is how long a command may read data to learn which leaves its queries have.
	lookTimeout = 2 * time.Second
)

// steer passes an operator's command on, and answers with the version that carries it out.
func (a admin) steer(w http.ResponseWriter, r *http.Request) (any, error) {
	c := planner.Command{Op: planner.Op(r.PathValue("op"))}
	c.Reason = fmt.Sprintf("an operator's %s (request %s)", c.Op, rand.Text()[:6])
	owner, err := tenant.OneOf(r.Context())
	if err != nil {
		return nil, err
	}
	c.Reason = owner.Mark(c.Reason)
	switch c.Op {
	case planner.OpFreeze, planner.OpUnfreeze:
		if owner != tenant.Default {
			err = fault.Invalid("%s is for the whole plan, so it takes no tenant", c.Op)
		}
	case planner.OpPin, planner.OpForbid:
		c.Queries, err = a.queriesOf(w, r, lookTimeout)
	case planner.OpUnpin, planner.OpAllow: // The plan knows what is theirs.
		c.Queries, err = a.queriesOf(w, r, 0)
	default:
		err = fault.Invalid("unknown plan command %q", c.Op)
	}
	if err != nil {
		return nil, err
	}
	if c.Op == planner.OpForbid || c.Op == planner.OpAllow { // these may change no summary, and then nothing else names the query
		c.Reason += fmt.Sprintf(" of %.200s", strings.ToValidUTF8(r.Form.Get("query"), "?"))
	}
	ctx, cancel := context.WithTimeout(r.Context(), commandTimeout)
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

// queriesOf returns a request's queries, with the summaries that they would get by repeating.
func (a admin) queriesOf(w http.ResponseWriter, r *http.Request, timeout time.Duration) (all []planner.Query, _ error) {
	req, err := api.ReadQuery(w, r, a.now())
	if err != nil {
		return nil, err
	}
	look, cancel := context.WithTimeout(r.Context(), timeout)
	defer cancel()
	for _, req.Query = range r.Form["query"] {
		q, err := a.queryOf(look, req)
		if err != nil {
			return nil, err
		}
		all = append(all, q)
	}
	return all, nil
}

// queryOf reads data only until look ends.
func (a admin) queryOf(look context.Context, req engine.Request) (planner.Query, error) {
	f, err := a.engine.Footprint(look, req)
	if err == nil && len(f.Shapes) == 0 {
		err = fault.Invalid("no part of this query can have a summary")
	}
	return planner.Query{Text: strings.TrimSpace(req.Query), Owner: f.Owner, Shapes: shapesOf(f.Shapes), Others: shapesOf(f.Others)}, err
}

func shapesOf(shapes []engine.Shape) (out []planner.Shape) {
	for _, sh := range shapes {
		out = append(out, planner.Shape{Leaf: []byte(sh.Leaf.Key()), Window: sh.Window})
	}
	return out
}
