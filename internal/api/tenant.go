package api

import (
	"fmt"
	"net/http"
	"strings"
)

// tenantHeader is X-Scope-OrgID as net/http spells it.
const tenantHeader = "X-Scope-Orgid"

// checkTenant turns away a request that names any tenant but the default one. Taking it would merge two tenants' series.
//
// The status is 403, since a write that gets 400 keeps its valid samples.
func (g *guard) checkTenant(r *http.Request) (f failure, ok bool) {
	for _, value := range r.Header[tenantHeader] {
		if value == "" { // as a template leaves the setting out
			continue
		}
		tenant := g.defaultTenant()
		if tenant == "" {
			return refusal("unavailable", "X-Scope-OrgID cannot be checked before this process has joined the cluster"), false
		}
		for name := range strings.SplitSeq(value, "|") {
			if name != tenant {
				return failure{http.StatusForbidden, "forbidden", fmt.Sprintf(
					"X-Scope-OrgID names the tenant %.200q, but this cluster has only the tenant %q; send that or no header, or rename it with the controllers' --default-tenant",
					name, tenant)}, false
			}
		}
	}
	return failure{}, true
}
