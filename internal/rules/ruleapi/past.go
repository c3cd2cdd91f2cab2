package ruleapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/rules/history"
	"harborline.example/tidemark/internal/rules/ruler"
	"harborline.example/tidemark/internal/rules/ruleset"
)

// These take the parameters namespace and range in the URL. A backtest's body is a rule file.
const (
	BackfillPath = "/api/v1/admin/rules/backfill"
	BacktestPath = "/api/v1/admin/rules/backtest"
)

// pastRequest is a namespace and a stretch of Unix milliseconds that ends now.
type pastRequest struct {
	namespace ruleset.Namespace
	from, to  int64
}

func (x Routes) parsePast(r *http.Request) (pastRequest, error) {
	form := r.URL.Query()
	length, err := model.ParseDuration(form.Get("range"))
	if err != nil || length <= 0 {
		return pastRequest{}, invalid("range", "it must be a duration like 7d")
	}
	now := x.Ruler.Now().UnixMilli()
	ns, err := namespaceOf(r.Context(), form.Get("namespace"))
	return pastRequest{ns, now - time.Duration(length).Milliseconds(), now}, err
}

func (x Routes) backfill(w http.ResponseWriter, r *http.Request) error {
	req, err := x.parsePast(r)
	if err != nil {
		return err
	}
	all, err := x.status(r.Context())
	if err != nil {
		return err
	}
	var groups []*ruleset.Group
	for _, g := range all {
		if g.Key.Namespace.Tenant == req.namespace.Tenant {
			groups = append(groups, g.Group)
		}
	}
	if !slices.ContainsFunc(groups, func(g *ruleset.Group) bool { return g.Key.Namespace == req.namespace }) {
		return noNamespace(req.namespace.Name)
	}
	liftDeadlines(w)
	filled, err := x.Past.Backfill(r.Context(), groups, req.namespace, req.from, x.progress)
	if err != nil {
		return fmt.Errorf("the backfill is unfinished, and safe to run again: %w", err)
	}
	return sendJSON(w, filled)
}

// progress is a history.Live.
func (x Routes) progress(ctx context.Context) (func(*ruleset.Rule) history.Progress, error) {
	all, err := x.status(ctx)
	states := map[ruleset.Key]*ruler.State{}
	for _, g := range all {
		states[g.Key] = g.State
	}
	return func(rule *ruleset.Rule) history.Progress {
		state := cmp.Or(states[rule.Group.Key], &ruler.State{}).Of(rule)
		return history.Progress{Done: state.Done, Started: state.SampledAt != 0}
	}, err
}

func (x Routes) backtest(w http.ResponseWriter, r *http.Request) error {
	req, err := x.parsePast(r)
	if err != nil {
		return err
	}
	var groups []*ruleset.Group
	compile := x.withFile(func(_ http.ResponseWriter, _ *http.Request, file specs) error {
		for _, spec := range file {
			groups = append(groups, ruleset.Compile(req.namespace, spec.At(x.Ruler.Level()), req.from))
		}
		return nil
	})
	if err := compile(w, r); err != nil {
		return err
	}
	liftDeadlines(w)
	tested, err := x.Past.Backtest(r.Context(), groups, req.namespace.Tenant, req.from, req.to)
	if err != nil {
		return err
	}
	return sendJSON(w, tested)
}

// liftDeadlines lets a request run for as long as its client waits.
func liftDeadlines(w http.ResponseWriter) {
	// Either fails only if the connection is closed.
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{})
	_ = http.NewResponseController(w).SetWriteDeadline(time.Time{})
}

func sendJSON(w http.ResponseWriter, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Minute))
	_, _ = w.Write(text)
	return nil
}
