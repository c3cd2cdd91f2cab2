package rules

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// movedTo returns the URL of a proxy that answers every request with a 301.
func movedTo(t *testing.T, base string) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, base+r.URL.RequestURI(), http.StatusMovedPermanently)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestEditsAndAlertsFollowARedirect(t *testing.T) {
	rig.Parallel(t)
	var alerted atomic.Bool
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.Method == http.MethodPost && strings.Contains(string(body), "Always") {
			alerted.Store(true)
		}
	}))
	t.Cleanup(alertmanager.Close)
	c := rig.Start(t, rig.Options{Flags: map[string][]string{"gateway": {"--alertmanager-url", movedTo(t, alertmanager.URL)}}})
	proxied := c.Client
	proxied.URL = movedTo(t, c.URL)

	load(c.Client, "docks", oneRecord)
	run(proxied, "rules", "load", "--replace", rig.File(t, "docks.yml", manifest))
	require.Contains(t, c.Get(config).Body, "Always")
	rig.Until(t, "the alert has come", alerted.Load)
	run(proxied, "rules", "delete", "docks")
	require.YAMLEq(t, "{}", c.Get(config).Body)
}
