package gateway

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/block"
	"harborline.example/tidemark/internal/tenant/limit"
)

var errBlocksStale = fault.Refused("this query was blocked, and this gateway may have missed the end of that; retry shortly")

// blockingEngine refuses the blocked queries of clients and of rules.
type blockingEngine struct {
	*engine.Engine
	quotas *quotas
}

func (e blockingEngine) Query(ctx context.Context, req engine.Request) (*engine.Result, error) {
	return unlessBlocked(ctx, e.quotas, req, e.Engine.Query)
}

func (e blockingEngine) Explain(ctx context.Context, req engine.Request) (*engine.Explanation, error) {
	return unlessBlocked(ctx, e.quotas, req, e.Engine.Explain)
}

// unlessBlocked looks again if the settings have changed while the query ran, as they do when a gateway has just started.
func unlessBlocked[T any](ctx context.Context, q *quotas, req engine.Request, run func(context.Context, engine.Request) (*T, error)) (*T, error) {
	before := q.settings()
	if before.blocks(ctx, req.Query) {
		if q.await(ctx) != nil || !q.freshen(ctx) {
			return nil, errBlocksStale
		}
		fresh := q.settings()
		if fresh == before || fresh.blocks(ctx, req.Query) {
			return nil, block.ErrBlocked
		}
		before = fresh
	}
	answer, err := run(ctx, req)
	if after := q.settings(); after != before && after.blocks(ctx, req.Query) {
		return nil, block.ErrBlocked
	}
	return answer, err
}

// blocks reports whether any tenant of a request has blocked a query.
func (s *settings) blocks(ctx context.Context, text string) bool {
	if len(s.blocked) == 0 {
		return false
	}
	scope, err := tenant.Of(ctx)
	return err == nil && slices.ContainsFunc(scope.IDs(), func(id tenant.ID) bool { return s.blocked[id].all().Has(text) })
}

// blocks serves the commands that block, list and unblock queries.
type blocks struct{ *tenants }

func (b blocks) mount(s *api.Server) {
	s.MountForTenant("GET /api/v1/queries/blocked", api.Read, jsonRoute(b.list))
	s.MountForTenant("POST /api/v1/admin/queries/block", api.Admin, unlessPaused(b.writer, b.block))
	s.MountForTenant("POST /api/v1/admin/queries/unblock", api.Admin, unlessPaused(b.writer, b.unblock))
}

func blockedQueryOf(r *http.Request) (tenant.ID, block.Query, error) {
	id, err := tenant.OneOf(r.Context())
	if err != nil {
		return id, block.Query{}, err
	}
	text := r.FormValue("query")
	if len(text) > maxListBytes {
		return id, block.Query{}, fault.Invalid("the query has more than %d KiB", maxListBytes>>10)
	}
	query, err := block.Parse(text)
	return id, query, err
}

func (b blocks) block(_ http.ResponseWriter, r *http.Request) (any, error) {
	id, query, err := blockedQueryOf(r)
	if err != nil {
		return nil, err
	}
	if err := b.checkLevelForLists(); err != nil {
		return nil, err
	}
	_, err = b.edit(r.Context(), id, func(s *limit.Settings, storedBytes int) error { return addListed(&s.Blocked, storedBytes, query.Text) })
	if err != nil {
		return nil, err
	}
	rules := namesOfRules(b.rulesOf(id), func(rule *ruleset.Rule) bool { return block.Queries{query}.Has(rule.Query) })
	return block.Listed{Tenant: id.Name(b.defaultName()), Query: query.Text, Rules: rules}, nil
}

func (b blocks) unblock(_ http.ResponseWriter, r *http.Request) (any, error) {
	id, query, err := blockedQueryOf(r)
	if err != nil {
		return nil, err
	}
	wasListed := false
	_, err = b.edit(r.Context(), id, func(s *limit.Settings, _ int) error {
		had := len(s.Blocked)
		s.Blocked = slices.DeleteFunc(s.Blocked, query.IsStoredAs)
		wasListed = wasListed || len(s.Blocked) < had
		return nil
	})
	name := id.Name(b.defaultName())
	if err == nil && !wasListed {
		err = fmt.Errorf("%w: that query is not blocked for the tenant %s; see `tidemark queries blocked`", api.ErrNotFound, name)
	}
	return block.Listed{Tenant: name, Query: query.Text}, err
}

func (b blocks) list(_ http.ResponseWriter, r *http.Request) (any, error) {
	scope, err := tenant.Of(r.Context())
	if err != nil {
		return nil, err
	}
	all, err := b.inForce(r.Context())
	list := []block.Listed{}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if !scope.Has(id) {
			continue
		}
		for _, text := range all[id].Blocked {
			list = append(list, block.Listed{Tenant: id.Name(b.defaultName()), Query: text})
		}
	}
	return list, err
}
