package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoRouteIgnoresTheTenantHeader(t *testing.T) {
	for name, c := range map[string]struct {
		tenant string
		header []string
		want   int
	}{
		"no header":            {"ops", nil, http.StatusOK},
		"an empty one":         {"ops", []string{""}, http.StatusOK},
		"the default tenant":   {"ops", []string{"ops"}, http.StatusOK},
		"another":              {"ops", []string{"billing"}, http.StatusForbidden},
		"another case":         {"ops", []string{"Ops"}, http.StatusForbidden},
		"two in one value":     {"ops", []string{"ops|billing"}, http.StatusForbidden},
		"two headers":          {"ops", []string{"ops", "billing"}, http.StatusForbidden},
		"before joining":       {"", []string{"ops"}, http.StatusServiceUnavailable},
		"none, before joining": {"", nil, http.StatusOK},
	} {
		for _, scope := range []Scope{Public, Read, Write, Admin} {
			s := New(Config{DefaultTenant: func() string { return c.tenant }})
			served := false
			s.Mount("POST /route", scope, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served = true }))
			r := httptest.NewRequest(http.MethodPost, "/route", nil)
			for _, value := range c.header {
				r.Header.Add("X-Scope-OrgID", value)
			}
			w := httptest.NewRecorder()
			s.ServeHTTP(w, r)

			require.Equal(t, c.want, w.Code, "%s, on a %s route", name, scope)
			require.Equal(t, c.want == http.StatusOK, served, name)
			if !served {
				require.Contains(t, w.Body.String(), "X-Scope-OrgID", name)
			}
		}
	}
}
