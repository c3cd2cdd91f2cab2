package controlapi

import (
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
)

// FindTenantMethod is served by nodes: cluster.Renaming; TenantSearch.
var FindTenantMethod = rpc.Method{Name: "node.tenant", Lane: rpc.Bulk}

// TenantSearch is what a node has found under a reserved name, in the shards that it leads.
type TenantSearch struct {
	Found bool `json:"found,omitempty"`
	// Without lists the shards that have nothing under the name, and will acknowledge nothing.
	Without []cluster.ShardID `json:"without,omitempty"`
}
