package api

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"strings"

	"harborline.example/tidemark/internal/tenant"
)

// Each request that may have changed the cluster, its rules or its samples is logged with its tenant and its token's fingerprint.
// Writes are not, and neither are requests that were turned away as wrong.

// Unlogged is a handler whose requests stay out of that log, since they change nothing that lasts.
type Unlogged http.HandlerFunc

func (h Unlogged) ServeHTTP(w http.ResponseWriter, r *http.Request) { h(w, r) }

// fingerprintOf tells a request's token from the others, as `printf %s "$TOKEN" | sha256sum | cut -c 1-8` does.
func (s *Server) fingerprintOf(r *http.Request) string {
	if s.cfg.Grants == nil {
		return "none"
	}
	digest := sha256.Sum256([]byte(tokenOf(r)))
	return fmt.Sprintf("%x", digest[:4])
}

// giverOf returns the attributes that say who has given a command, and for whom.
func (s *Server) giverOf(r *http.Request) []any {
	return []any{"tenant", s.tenantsOf(r), "token", s.fingerprintOf(r), "from", r.RemoteAddr}
}

func (s *Server) tenantsOf(r *http.Request) string {
	scope, err := tenant.Of(r.Context())
	if err != nil || scope == tenant.All { // The route that sets a quota has its tenant in a parameter.
		return cmp.Or(r.Form.Get("name"), "(all)")
	}
	defaultName, _ := s.cfg.DefaultTenant(r.Context())
	var names []string
	for _, id := range scope.IDs() {
		names = append(names, id.Name(cmp.Or(defaultName, "(default)")))
	}
	return strings.Join(names, "|")
}

// logged returns h itself unless a route's requests are to be logged.
func (s *Server) logged(pattern string, scope Scope, h http.Handler) http.Handler {
	_, isUnlogged := h.(Unlogged)
	if scope < Rules || isUnlogged || strings.HasPrefix(pattern, http.MethodGet) {
		return h
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := &statusRecorder{ResponseWriter: w, status: http.StatusOK}
		h.ServeHTTP(reply, r)
		if reply.status/100 == 4 && reply.status != statusClientGone {
			return
		}
		params := maps.Clone(r.Form)
		delete(params, "url") // A bucket's may have a password.
		what := []any{"route", r.Method + " " + r.URL.Path, "params", fmt.Sprintf("%.4000s", fmt.Sprint(params)), "status", reply.status}
		s.cfg.Logger.Info("a command was given", append(what, s.giverOf(r)...)...)
	})
}

type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (w *statusRecorder) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap serves http.ResponseController.
func (w *statusRecorder) Unwrap() http.ResponseWriter { return w.ResponseWriter }
