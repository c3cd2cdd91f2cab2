package export

import (
	"strings"

	"harborline.example/tidemark/internal/tenant"
)

// Tenants says whom a backup or a restore is for. Releases up to 0.4.0 leave it out.
type Tenants struct {
	Scope   tenant.Scope `json:"scope"`
	Default string       `json:"default"` // the name of the cluster's default tenant; empty if only the command's --tenant is known
}

// Known reports whether t was stated.
func (t Tenants) Known() bool { return t != Tenants{} }

// String completes "a backup of".
func (t Tenants) String() string {
	switch {
	case !t.Known():
		return "tenants that it does not name"
	case t.Scope == tenant.All:
		return "all tenants"
	}
	var names []string
	for _, id := range t.Scope.IDs() {
		names = append(names, id.Name(t.Default))
	}
	return "the tenant " + strings.Join(names, "|")
}
