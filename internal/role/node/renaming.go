package node

import (
	"context"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/write/host"
)

// serveTenantSearch tells the controller whether the default tenant's new name is free.
func serveTenantSearch(server *rpc.Server, shards *host.Host) {
	controlapi.Handle(server, controlapi.FindTenantMethod, func(_ context.Context, r cluster.Renaming, _ []byte) (reply controlapi.TenantSearch, _ []byte, err error) {
		leading := shards.Leading()
		if leading.Map == nil || leading.Map.Renaming != r {
			return reply, nil, nil
		}
		for _, id := range leading.Shards {
			sh, ticket, ok := shards.BeginRead(id)
			if !ok {
				continue
			}
			if reply.Found, err = hasTenant(sh, r.To); reply.Found || err != nil {
				return reply, nil, err
			}
			if shards.EndRead(id, ticket) {
				reply.Without = append(reply.Without, id)
			}
		}
		return reply, nil, nil
	})
}

// hasTenant reports whether a shard has a tenant's series or rules.
func hasTenant(sh *store.Shard, name string) (bool, error) {
	all, err := sh.Registers(0)
	if err != nil {
		return false, err
	}
	prefix := ruleset.RegistersOf(name)
	if slices.ContainsFunc(all.Registers, func(r register.Register) bool { return len(r.Value) > 0 && strings.HasPrefix(r.Key, prefix) }) {
		return true, nil
	}
	return sh.HasSeriesOf(tenant.ID(name))
}
