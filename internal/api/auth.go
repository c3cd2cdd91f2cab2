package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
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

// Tokens are the secrets of the scopes. Read and Write open only their own, and Admin opens all. Each scope may have
// several, so that one can replace another while both work.
type Tokens map[Scope][]string

// ParseTokens reads lines of a scope's name and a token. Its errors quote nothing, since any word may be a secret.
// A text of comments alone has no tokens. An empty one is an error, since that is how a file looks while it is replaced.
func ParseTokens(text string) (Tokens, error) {
	tokens := Tokens{}
	for i, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		scope := map[string]Scope{"read": Read, "write": Write, "admin": Admin}[words[0]]
		if scope == Public || len(words) != 2 {
			return nil, fmt.Errorf("line %d is not read, write or admin and then one token", i+1)
		}
		tokens[scope] = append(tokens[scope], words[1])
	}
	if strings.TrimSpace(text) == "" {
		return nil, errors.New("it is empty")
	}
	return tokens, nil
}

// Scopes returns those that have the token. It compares digests, so its time tells nothing of a token's bytes.
func (t Tokens) Scopes(token string) (scopes []Scope) {
	got := sha256.Sum256([]byte(token))
	for scope, held := range t {
		for _, one := range held {
			if want := sha256.Sum256([]byte(one)); subtle.ConstantTimeCompare(got[:], want[:]) == 1 && one != "" {
				scopes = append(scopes, scope)
			}
		}
	}
	return scopes
}

// guard decides who may use a route.
type guard struct {
	scopes        func(token string) []Scope
	defaultTenant func() string
	origins       http.CrossOriginProtection
}

// admit reports whether r may go on. If not, it has answered.
func (g *guard) admit(w http.ResponseWriter, r *http.Request, scope Scope) bool {
	if !g.authorize(w, r, scope) {
		return false
	}
	f, ok := g.checkTenant(r)
	return ok || deny(w, r, f)
}

// deny answers in the form of the route's own errors, and returns false.
func deny(w http.ResponseWriter, r *http.Request, f failure) bool {
	if r.URL.Path == otlpPath {
		sendOTLPFailure(w, r, f)
	} else {
		sendFailure(w, f)
	}
	return false
}

// authorize is admit for the request's origin and token.
func (g *guard) authorize(w http.ResponseWriter, r *http.Request, scope Scope) bool {
	forbid := func(why string) bool { return deny(w, r, failure{http.StatusForbidden, "forbidden", why}) }
	// The check lets every GET pass, but that of an admin route starts work too.
	if scope >= Write && g.origins.Check(&http.Request{Method: http.MethodPost, Host: r.Host, Header: r.Header, URL: r.URL}) != nil {
		return forbid("cross-site requests may not use this route")
	}
	if scope == Public {
		return true
	}
	if g.scopes == nil {
		return scope == Read || !rebound(r) || forbid("without tokens, a browser must address this route by IP address or as localhost")
	}
	held := g.scopes(tokenOf(r))
	if len(held) == 0 {
		w.Header().Set("WWW-Authenticate", `Basic realm="Tidemark", charset="UTF-8"`)
		return deny(w, r, failure{http.StatusUnauthorized, "unauthorized", "send the " + scope.String() + " token, as a bearer token or as the password of basic auth"})
	}
	return slices.Contains(held, scope) || slices.Contains(held, Admin) || forbid("this route needs the "+scope.String()+" token")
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
	if r.Header.Get("Origin")+r.Header.Get("Referer") == "" {
		return false
	}
	host := (&url.URL{Host: r.Host}).Hostname()
	return host != "localhost" && net.ParseIP(host) == nil
}
