package ruleapi

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rules/ruler"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
)

// Every route reaches the rules through this file. For tenant.All, as in a backup, a namespace is named like a stored metric:
// __tenant__/shop/alerts.

// namespaceOf returns the namespace that a request means by a name.
func namespaceOf(ctx context.Context, name string) (ruleset.Namespace, error) {
	scope, err := tenant.Of(ctx)
	if err != nil {
		return ruleset.Namespace{}, err
	}
	stored, err := scope.StoredName(name)
	if err != nil {
		return ruleset.Namespace{}, fault.Invalid("%w", err)
	}
	id, name := tenant.Split(stored)
	return ruleset.Namespace{Tenant: string(id), Name: name}, nil
}

// afterRenaming waits a few seconds while the default tenant is getting the name of a request's tenant. It returns the namespace
// that the request means by then.
func (x Routes) afterRenaming(ctx context.Context, ns ruleset.Namespace) ruleset.Namespace {
	const longest, pause = 8 * time.Second, 100 * time.Millisecond
	if scope, _ := tenant.Of(ctx); ns.Tenant == "" || scope == tenant.All {
		return ns
	}
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	for {
		names := x.ReservedTenants()
		if names[0] == ns.Tenant {
			return ruleset.Namespace{Name: ns.Name}
		}
		if names[1] != ns.Tenant || !pulse.Sleep(ctx, pause) {
			return ns
		}
	}
}

// checkTenantsName refuses rules that nobody could name later. The shard would too, but with all puts that share their entry.
func (x Routes) checkTenantsName(ns ruleset.Namespace) error {
	if reserved := x.ReservedTenants(); ns.Tenant != "" && slices.Contains(reserved[:], ns.Tenant) {
		return fault.Refused("--default-tenant is giving the name %s to the default tenant; retry shortly", ns.Tenant)
	}
	return nil
}

// namespaces returns the groups of the request's tenants, by the names that they have in a backup.
func (x Routes) namespaces(ctx context.Context) (map[string]specs, error) {
	scope, err := tenant.Of(ctx)
	if err != nil {
		return nil, err
	}
	all, err := x.Ruler.Namespaces(ctx, scope)
	named := map[string]specs{}
	for ns, groups := range all {
		stored, _ := tenant.ID(ns.Tenant).StoredName(ns.Name) // namespaceOf has accepted it.
		named[scope.OfBackup().ShowMetric(stored)] = groups
	}
	return named, err
}

func (x Routes) status(ctx context.Context) ([]ruler.GroupStatus, error) {
	scope, err := tenant.Of(ctx)
	if err != nil {
		return nil, err
	}
	return x.Ruler.Status(ctx, scope)
}
