package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnotherSitesPageCannotUseAnAdminRoute(t *testing.T) {
	for name, c := range map[string]struct {
		method, host, origin, site string
		admitted                   bool
	}{
		"a rebound name":       {http.MethodPost, "page.example:9290", "http://page.example:9290", "same-origin", false},
		"a cross-site GET":     {http.MethodGet, "192.0.2.1:9290", "", "cross-site", false},
		"the status page":      {http.MethodPost, "192.0.2.1:9290", "http://192.0.2.1:9290", "same-origin", true},
		"the address bar":      {http.MethodGet, "192.0.2.1:9290", "", "none", true},
		"a program, by a name": {http.MethodPost, "metrics.example:9290", "", "", true},
	} {
		r := httptest.NewRequest(c.method, "http://"+c.host+"/api/v1/admin/backup", nil)
		r.Header.Set("Origin", c.origin)
		r.Header.Set("Sec-Fetch-Site", c.site)
		_, refused := new(guard).admit(r, Admin, wholeCluster)
		require.Equal(t, c.admitted, refused == nil, name)
	}
}

func TestATokenFileMayBeginWithAByteOrderMark(t *testing.T) {
	for _, text := range []string{"\uFEFF# for Grafana\r\nread 51d7a8\r\n", "\uFEFFread 51d7a8"} {
		keys, err := ParseTokens(text)
		require.NoError(t, err)
		require.Equal(t, []Grant{{Scope: Read}}, keys.Grants("51d7a8"))
	}
}

func TestATokenFileWorksWithAnyLineEnds(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\r"} {
		keys, err := ParseTokens("# for Grafana" + end + "read 51d7a8" + end + "write 0c44e1" + end)
		require.NoError(t, err)
		require.Equal(t, []Grant{{Scope: Read}}, keys.Grants("51d7a8"), "%q", end)
		require.Equal(t, []Grant{{Scope: Write}}, keys.Grants("0c44e1"), "%q", end)
		_, err = ParseTokens("# for Grafana" + end + "read" + end)
		require.ErrorContains(t, err, "line 2 ")
	}
}
