package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"net"
	"net/http"
	"net/url"
	"strings"
)

// Scope is the right that a route needs.
type Scope int

// The scopes.
const (
	Public Scope = iota // no token: health checks
	Read
	Write
	Admin
)

func (s Scope) String() string { return [...]string{"public", "read", "write", "admin"}[s] }

// Tokens are the secrets of the scopes. Read and Write open only their own, and
// Admin opens all. If none is set, every scope is open; otherwise a scope whose
// token is empty is closed to all but Admin.
type Tokens struct{ Read, Write, Admin string }

// guard decides who may use a route.
type guard struct {
	digests map[Scope][sha256.Size]byte
	origins http.CrossOriginProtection
}

func newGuard(t Tokens) *guard {
	g := &guard{digests: map[Scope][sha256.Size]byte{}}
	for scope, token := range map[Scope]string{Read: t.Read, Write: t.Write, Admin: t.Admin} {
		if token != "" {
			g.digests[scope] = sha256.Sum256([]byte(token))
		}
	}
	return g
}

// admit reports whether r may go on. If not, it has answered.
func (g *guard) admit(w http.ResponseWriter, r *http.Request, scope Scope) bool {
	deny := func(f failure) bool {
		if r.URL.Path == otlpPath {
			sendOTLPFailure(w, r, f)
		} else {
			sendFailure(w, f)
		}
		return false
	}
	forbid := func(why string) bool { return deny(failure{http.StatusForbidden, "forbidden", why}) }
	if scope >= Write && g.origins.Check(r) != nil {
		return forbid("cross-site requests may not change anything")
	}
	if scope == Public {
		return true
	}
	if len(g.digests) == 0 {
		return scope == Read || !rebound(r) || forbid("without tokens, a browser must address this route by IP address or as localhost")
	}
	known, allowed := g.check(tokenOf(r), scope)
	if !known {
		w.Header().Set("WWW-Authenticate", `Basic realm="Tidemark", charset="UTF-8"`)
		return deny(failure{http.StatusUnauthorized, "unauthorized", "send the " + scope.String() + " token, as a bearer token or as the password of basic auth"})
	}
	return allowed || forbid("this route needs the "+scope.String()+" token")
}

// check compares digests, so its time tells nothing of a token's bytes or length.
func (g *guard) check(token string, scope Scope) (known, allowed bool) {
	got := sha256.Sum256([]byte(token))
	for held, want := range g.digests {
		if subtle.ConstantTimeCompare(got[:], want[:]) == 1 {
			known, allowed = true, allowed || held == scope || held == Admin
		}
	}
	return known, allowed
}

func tokenOf(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	_, password, _ := r.BasicAuth()
	return password
}

// rebound reports whether a web page reached a loopback listener under a public
// name. After DNS rebinding such a page passes for same-origin.
func rebound(r *http.Request) bool {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if local == nil || !local.IP.IsLoopback() || r.Header.Get("Origin")+r.Header.Get("Referer") == "" {
		return false
	}
	host := (&url.URL{Host: r.Host}).Hostname()
	return host != "localhost" && net.ParseIP(host) == nil
}
