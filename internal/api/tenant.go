package api

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// TenantHeader is X-Scope-OrgID as net/http spells it.
	TenantHeader = "X-Scope-Orgid"
	// AllTenants, in the URL of a request that names no tenant, asks for as many tenants as its token opens.
	AllTenants = "all_tenants=true"
	// WithExpired, in the URL of a read with an admin token, also asks for the samples that a tenant's retention hides.
	WithExpired = "with_expired=true"

	pinParameter = "pinned_tenants="
	// meantParameter is the status page's copy of its TenantHeader, which a proxy may replace.
	meantParameter = "meant_tenants"
)

// PinTenants returns a parameter for the URLs of a command's requests. A gateway refuses one that is for any other scope, as when
// the token has been bound anew or the default tenant renamed.
func PinTenants(scope tenant.Scope) string {
	return pinParameter + strconv.FormatUint(xxhash.Sum64String(string(scope)), 16)
}

// An audience is whom a route serves.
type audience int

const (
	wholeCluster      audience = iota // operators, about all tenants or none
	anyTenant                         // each tenant, about what is its own
	operatorForTenant                 // operators, about some tenant
)

// admit returns the request as the handler is to see it, or why it is refused.
func (g *guard) admit(r *http.Request, scope Scope, serves audience) (*http.Request, *failure) {
	if scope == Write && isHistory(r.URL.Query()) { // History takes no room in a quota of series.
		scope = Admin
	}
	boundTo, refused := g.authorize(r, scope)
	if refused != nil || scope == Public {
		return r, refused
	}
	if boundTo != nil && serves != anyTenant {
		return r, forbidden("this route is for the cluster's operators, and this token is a tenant's")
	}
	names, err := namedTenants(r.Header)
	if err != nil {
		return r, new(classify(err))
	}
	for _, name := range names {
		if boundTo != nil && !slices.Contains(boundTo, name) {
			return r, forbidden("this token does not open the tenant %q, which X-Scope-OrgID names", name)
		}
	}
	if names == nil {
		names = boundTo
	}
	tenants, err := g.scopeOf(names, r)
	if err != nil {
		return r, new(classify(err))
	}
	if scope == Write && tenants == tenant.All { // No tenant's quota or drop rules would apply.
		return r, forbidden("only history may be written for all tenants at once: remove %s, and name the tenant in X-Scope-OrgID", AllTenants)
	}
	if serves != wholeCluster {
		if isPinnedElsewhere(r.URL, tenants) {
			return r, forbidden("the command is now for other tenants than when it began, since its token or the default tenant has changed. " +
				"Name the right ones with --tenant")
		}
		if refused := g.checkMeant(r, tenants); refused != nil {
			return r, refused
		}
		ctx := tenant.With(r.Context(), tenants)
		if hasParameter(r.URL, WithExpired) && g.isAdminOf(r, names) {
			ctx = tenant.WithExpired(ctx)
		}
		return r.WithContext(ctx), nil
	}
	if names != nil && tenants != tenant.Default.Scope() { // A proxy may have set the header, to confine its client.
		return r, forbidden("this route is about the whole cluster, so X-Scope-OrgID may name only the default tenant")
	}
	return r, nil
}

// checkMeant refuses a request that a proxy has given other tenants. The page would show shop's answer under bank's name.
func (g *guard) checkMeant(r *http.Request, tenants tenant.Scope) *failure {
	if !strings.Contains(r.URL.RawQuery, meantParameter) { // Most requests need no parsing.
		return nil
	}
	names, err := namedTenants(http.Header{TenantHeader: r.URL.Query()[meantParameter]})
	if err != nil {
		return new(classify(err))
	}
	if names == nil {
		return nil
	}
	meant, err := g.scopeOf(names, r)
	if err != nil {
		return new(classify(err))
	}
	if meant != tenants {
		return forbidden("this request was sent for the tenant %q, but a proxy has changed its X-Scope-OrgID", strings.Join(names, "|"))
	}
	return nil
}

// isAdminOf takes no names for a request that is bound to none.
func (g *guard) isAdminOf(r *http.Request, names []string) bool {
	boundTo, refused := g.authorize(r, Admin)
	if boundTo == nil {
		return refused == nil
	}
	return names != nil && !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(boundTo, name) })
}

func isPinnedElsewhere(u *url.URL, scope tenant.Scope) bool {
	for parameter := range strings.SplitSeq(u.RawQuery, "&") {
		if strings.HasPrefix(parameter, pinParameter) {
			return parameter != PinTenants(scope)
		}
	}
	return false
}

func hasParameter(u *url.URL, wanted string) bool {
	for parameter := range strings.SplitSeq(u.RawQuery, "&") {
		if parameter == wanted {
			return true
		}
	}
	return false
}

// namedTenants returns nil if the header is missing, or empty as a template leaves it.
func namedTenants(h http.Header) (names []string, _ error) {
	values := slices.Compact(slices.Clone(h[TenantHeader]))
	if len(values) > 1 { // A proxy may have added its own to a client's.
		return nil, fault.Invalid("send X-Scope-OrgID only once")
	}
	if len(values) == 0 || values[0] == "" {
		return nil, nil
	}
	names = strings.SplitN(values[0], "|", tenant.MaxSeveral+1)
	for _, name := range names[:min(len(names), tenant.MaxSeveral)] {
		if err := tenant.CheckName(name); err != nil {
			return nil, fault.Invalid("X-Scope-OrgID: %w", err)
		}
	}
	return names, nil
}

func (g *guard) scopeOf(names []string, r *http.Request) (tenant.Scope, error) {
	if names == nil {
		if hasParameter(r.URL, AllTenants) {
			return tenant.All, nil
		}
		return tenant.Default.Scope(), nil
	}
	if len(names) > tenant.MaxSeveral {
		return "", fault.Invalid("a request can be for at most %d tenants: name them in X-Scope-OrgID", tenant.MaxSeveral)
	}
	defaultName, err := g.defaultTenant(r.Context())
	if err != nil {
		return "", err
	}
	if defaultName == "" {
		return "", fault.Refused("a tenant in X-Scope-OrgID or of a token cannot be found before this process has joined the cluster")
	}
	return tenant.ScopeOf(names, defaultName), nil
}
