// Package ruleapi serves rules over HTTP: Prometheus' routes that list them, Cortex's routes that edit them, and
// backfill and backtest. docs/rules.md is the manual.
package ruleapi

import (
	"net/http"
	"time"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/memory/outlet"
	"harborline.example/tidemark/internal/rules/history"
	"harborline.example/tidemark/internal/rules/ruler"
)

// Routes is what the routes need.
type Routes struct {
	Ruler *ruler.Ruler
	// CheckFresh fails if the request may have waited through a pause of the gateway. An old edit could undo a later one.
	CheckFresh func() error
	// ReservedTenants returns the default tenant's name, and any that it may be about to get.
	ReservedTenants func() [2]string
	// Level returns the cluster's.
	Level  func() level.Level
	Past   *history.Past
	Memory int64          // the gateway's
	Budget *memory.Budget // of Memory; it may be nil

	server *api.Server
	budget budget
}

// Mount adds the routes to a server.
func (x Routes) Mount(s *api.Server) {
	x.server = s
	x.budget = newBudget(x.Budget, x.Memory)
	s.MountForTenant("POST "+BackfillPath, api.Admin, api.Upload{Handler: handler(x.backfill)})
	s.MountForTenant("POST "+BacktestPath, api.Rules, api.Upload{Handler: api.Unlogged(handler(x.backtest).ServeHTTP)})
	s.MountForTenant("POST "+RestorePath+"/{namespace}", api.Admin, api.Upload{Handler: x.withFile(x.restoreNamespace)})
	s.MountList("rules", x.rules)
	s.MountList("status/rules", x.overview)
	s.MountList("alerts", x.alerts)
	s.MountList("alertmanagers", x.alertmanagers)
	s.MountForTenant("GET "+ConfigPath, api.Read, handler(x.getAll))
	s.MountForTenant("GET "+ConfigPath+"/{namespace}", api.Read, handler(x.getNamespace))
	// A plain {group} would not match the name "/", which the router takes for a trailing slash.
	s.MountForTenant("GET "+ConfigPath+"/{namespace}/{group...}", api.Read, handler(x.getGroup))
	s.MountForTenant("PUT "+ConfigPath+"/{namespace}", api.Rules, api.Upload{Handler: x.withFile(x.putNamespace)})
	s.MountForTenant("POST "+ConfigPath+"/{namespace}", api.Rules, api.Upload{Handler: handler(x.postGroup)})
	s.MountForTenant("DELETE "+ConfigPath+"/{namespace}", api.Rules, handler(x.deleteNamespace))
	s.MountForTenant("DELETE "+ConfigPath+"/{namespace}/{group...}", api.Rules, handler(x.deleteGroup))
}

// handler sends a reply, or returns an error before it has sent anything.
type handler func(http.ResponseWriter, *http.Request) error

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, client := outlet.Begin(r.Context(), func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Now()) })
	defer client.End()
	if err := h(w, r.WithContext(ctx)); err != nil {
		api.SendError(w, err)
	}
}
