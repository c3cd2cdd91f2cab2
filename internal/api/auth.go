package api

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/tenant"
)

// Scope is the right that a route needs.
type Scope int

// The scopes.
const (
	Public Scope = iota // no token: health checks
	Read
	Write
	Rules // editing and backtesting rules
	Admin
)

func (s Scope) String() string { return [...]string{"public", "read", "write", "rules", "admin"}[s] }

// opens reports whether a token of the scope may use a route. Whoever loads an alert can read any series through it, so Rules opens Read.
func (s Scope) opens(route Scope) bool {
	return s == route || s == Admin || (s == Rules && route == Read)
}

// Tokens are the secrets of the scopes. Each scope may have several, so that one can replace another while both work.
type Tokens map[Scope][]string

// A Grant is what one token opens.
type Grant struct {
	Scope Scope
	// Tenant is the name of the only tenant that it opens. If it is empty, the token opens every tenant and the cluster's own routes.
	Tenant string
}

// A Keyring has grants by the digests of their tokens, so the time of a look-up tells nothing of a token's bytes.
type Keyring map[[sha256.Size]byte][]Grant

// Keyring returns the grants of the tokens, which are bound to no tenant.
func (t Tokens) Keyring() Keyring {
	keys := Keyring{}
	for scope, tokens := range t {
		for _, token := range tokens {
			keys.add(token, Grant{Scope: scope})
		}
	}
	return keys
}

func (k Keyring) add(token string, g Grant) {
	digest := sha256.Sum256([]byte(token))
	k[digest] = append(k[digest], g)
}

// Grants returns those of a token.
func (k Keyring) Grants(token string) []Grant {
	if token == "" {
		return nil
	}
	return slices.Clip(k[sha256.Sum256([]byte(token))])
}

// ParseTokens reads lines of a scope's name, a token and optionally tenants, such as "read 51d7a8 shop|billing".
// Its errors quote nothing, since any word may be a secret.
// A text of comments alone has no tokens. An empty one is an error, since that is how a file looks while it is replaced.
func ParseTokens(text string) (Keyring, error) {
	keys := Keyring{}
	text = strings.TrimPrefix(text, "\uFEFF") // Some editors on Windows begin a file with this mark.
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	for i, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		scope := map[string]Scope{"read": Read, "write": Write, "rules": Rules, "admin": Admin}[words[0]]
		if scope == Public || len(words) < 2 || len(words) > 3 {
			return nil, fmt.Errorf("line %d is not read, write, rules or admin and then one token, and perhaps a tenant", i+1)
		}
		if len(words) == 2 {
			keys.add(words[1], Grant{Scope: scope})
			continue
		}
		for name := range strings.SplitSeq(words[2], "|") {
			if tenant.CheckName(name) != nil {
				return nil, fmt.Errorf("the third word of line %d is not a tenant's name", i+1)
			}
			keys.add(words[1], Grant{scope, name})
		}
	}
	if strings.TrimSpace(text) == "" {
		return nil, errors.New("it is empty")
	}
	return keys, nil
}

// guard decides who may use a route.
type guard struct {
	grants        func(token string) []Grant
	defaultTenant func(context.Context) (string, error)
	origins       http.CrossOriginProtection
}

// deny answers in the form of the route's own errors.
func deny(w http.ResponseWriter, r *http.Request, f failure) {
	if f.status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Basic realm="Tidemark", charset="UTF-8"`)
	}
	if strings.HasSuffix(r.Pattern, otlpSuffix) {
		sendOTLPFailure(w, r, f)
	} else {
		sendFailure(w, f)
	}
}

func forbidden(format string, args ...any) *failure {
	return &failure{http.StatusForbidden, "forbidden", fmt.Sprintf(format, args...)}
}

// authorize checks the request's origin and token. It returns the names of the tenants that the token is bound to, if any.
func (g *guard) authorize(r *http.Request, scope Scope) (boundTo []string, _ *failure) {
	// The check lets every GET pass, but that of an admin route starts work too.
	if scope >= Write && g.origins.Check(&http.Request{Method: http.MethodPost, Host: r.Host, Header: r.Header, URL: r.URL}) != nil {
		return nil, forbidden("cross-site requests may not use this route")
	}
	if scope == Public {
		return nil, nil
	}
	if g.grants == nil {
		if scope != Read && rebound(r) {
			return nil, forbidden("without tokens, a browser must address this route by IP address or as localhost")
		}
		return nil, nil
	}
	held := g.grants(tokenOf(r))
	if len(held) == 0 {
		return nil, &failure{http.StatusUnauthorized, "unauthorized", "send the " + scope.String() + " token, as a bearer token or as the password of basic auth"}
	}
	for _, grant := range held {
		if !grant.Scope.opens(scope) {
			continue
		}
		if grant.Tenant == "" {
			return nil, nil
		}
		boundTo = append(boundTo, grant.Tenant)
	}
	if boundTo == nil {
		return nil, forbidden("this route needs the %s token", scope)
	}
	return boundTo, nil
}

func tokenOf(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	_, password, _ := r.BasicAuth()
	return password
}

// rebound reports whether a web page reached us under a name. After DNS rebinding such a page passes for same-origin.
func rebound(r *http.Request) bool {
	return r.Header.Get("Origin")+r.Header.Get("Referer") != "" && hasForeignHost(r)
}
