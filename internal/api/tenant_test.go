package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestWhichTenantARequestGets(t *testing.T) {
	keys, err := ParseTokens("admin root\nadmin shop shop\nadmin two shop|ops\nadmin main ops\nread mixed\nadmin mixed shop")
	require.NoError(t, err)
	// Each outcome is a status, or the scope that the handler has.
	for _, c := range []struct {
		token, header, query          string
		forTenant, aboutTenant, whole string
	}{
		{"root", "-", "", "", "", "none"},
		{"root", "", "", "", "", "none"},
		{"root", "ops", "", "", "", "none"},
		{"root", "Ops", "", "Ops", "Ops", "403"},
		{"root", "shop|ops", "", "=ops|shop", "=ops|shop", "403"},
		{"root", "-", "x=1&all_tenants=true", "/", "/", "none"},
		{"root", "ops", "all_tenants=true", "", "", "none"},
		{"root", "shop", "all_tenants=true", "shop", "shop", "403"},
		{"root", "../b", "", "400", "400", "400"},
		{"root", "/", "", "400", "400", "400"},
		{"root", "shop|", "", "400", "400", "400"},
		{"root", "shop|=ops", "", "400", "400", "400"},
		{"root", "ops,shop", "", "400", "400", "400"},
		{"root", strings.Repeat("a|", 100) + "/", "", "400", "400", "400"},
		{"shop", "-", "", "shop", "403", "403"},
		{"shop", "-", "all_tenants=true", "shop", "403", "403"},
		{"shop", "shop", "", "shop", "403", "403"},
		{"shop", "ops", "", "403", "403", "403"},
		{"shop", "shop|billing", "", "403", "403", "403"},
		{"main", "-", "all_tenants=true", "", "403", "403"},
		{"two", "-", "", "=ops|shop", "403", "403"},
		{"two", "shop", "", "shop", "403", "403"},
		{"mixed", "ops", "", "403", "403", "403"},
	} {
		s := New(Config{Grants: keys.Grants, DefaultTenant: func(context.Context) (string, error) { return "ops", nil }})
		handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			scope, err := tenant.Of(r.Context())
			if err != nil {
				scope = "none"
			}
			fmt.Fprint(w, scope)
		})
		s.MountForTenant("POST /for", Admin, handler)
		s.MountAboutTenant("POST /about", Admin, handler)
		s.Mount("POST /whole", Admin, handler)
		for path, want := range map[string]string{"/for": c.forTenant, "/about": c.aboutTenant, "/whole": c.whole} {
			r := httptest.NewRequest(http.MethodPost, path+"?"+c.query, nil)
			r.Header.Set("Authorization", "Bearer "+c.token)
			if c.header != "-" {
				r.Header[TenantHeader] = strings.Split(c.header, ",")
			}
			w := httptest.NewRecorder()
			s.ServeHTTP(w, r)
			got := w.Body.String()
			if w.Code != http.StatusOK {
				got = strconv.Itoa(w.Code)
			}
			require.Equal(t, want, got, "%+v on %s", c, path)
		}
	}
}

func TestATenantsNameWaitsForTheCluster(t *testing.T) {
	s := New(Config{})
	s.MountForTenant("GET /route", Read, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for header, want := range map[string]int{"": http.StatusOK, "ops": http.StatusServiceUnavailable} {
		r := httptest.NewRequest(http.MethodGet, "/route", nil)
		r.Header.Set(TenantHeader, header)
		w := httptest.NewRecorder()
		s.ServeHTTP(w, r)
		require.Equal(t, want, w.Code)
	}
}

func TestOnlyAnAdminsWriteMayBeHistory(t *testing.T) {
	keys, err := ParseTokens("write sender shop\nwrite anyones\nadmin team shop\nadmin operator\nwrite mixed shop\nadmin mixed billing")
	require.NoError(t, err)
	s, _ := newServer(Config{
		Writer: routetest.New(3).Writer(t, route.Config{}), Grants: keys.Grants,
		DefaultTenant: func(context.Context) (string, error) { return "ops", nil },
	})
	write := func(token, query string) int {
		r, w := httptest.NewRequest(http.MethodPost, "/api/v1/write"+query, strings.NewReader("\x00")), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+token)
		r.Header.Set(TenantHeader, "shop")
		s.ServeHTTP(w, r)
		return w.Code
	}
	for token, want := range map[string]int{"sender": 403, "anyones": 403, "mixed": 403, "team": 204, "operator": 204} {
		require.Equal(t, http.StatusNoContent, write(token, ""), token)
		require.Equal(t, want, write(token, "?history=true"), token)
	}
}

func TestOnlyHistoryMayBeWrittenForAllTenants(t *testing.T) {
	keys, err := ParseTokens("write team shop\nwrite anyones\nadmin operator")
	require.NoError(t, err)
	s, _ := newServer(Config{
		Writer: routetest.New(3).Writer(t, route.Config{}), Grants: keys.Grants,
		DefaultTenant: func(context.Context) (string, error) { return "ops", nil },
	})
	write := func(token, url string) int {
		r, w := httptest.NewRequest(http.MethodPost, url, strings.NewReader("\x00")), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+token)
		s.ServeHTTP(w, r)
		return w.Code
	}
	for _, path := range []string{"/api/v1/write", "/api/v1/push", "/api/v1/otlp/v1/metrics", "/otlp/v1/metrics", "/v1/metrics"} {
		for _, token := range []string{"anyones", "operator"} {
			require.Equal(t, http.StatusForbidden, write(token, path+"?all_tenants=true"), "%s on %s", token, path)
		}
	}
	require.Equal(t, http.StatusNoContent, write("team", "/api/v1/write?all_tenants=true"), "all that this token opens is one tenant")
	require.Equal(t, http.StatusNoContent, write("operator", "/api/v1/write?history=true&all_tenants=true"))
}

func TestAHeadersClaimToBeARuleIsOnlyAClientsWord(t *testing.T) {
	s, e := newServer(Config{})
	r := httptest.NewRequest(http.MethodGet, "/api/v1/query?query=up", nil)
	r.Header.Set("FromAlert", "true")
	s.ServeHTTP(httptest.NewRecorder(), r)
	require.True(t, e.request.Rule)
	require.True(t, e.request.OfClient)
}
