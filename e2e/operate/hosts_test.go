package operate

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
)

// routesOf returns the method and a path of each route that a member with --log-level debug has mounted.
func routesOf(member *fleet.Process) (routes [][2]string) {
	wildcard := regexp.MustCompile(`\{[^}]*\}`)
	for _, found := range regexp.MustCompile(`"serving a route".* pattern="(\w+) ([^"]+)"`).FindAllStringSubmatch(member.Log(), -1) {
		routes = append(routes, [2]string{found[1], wildcard.ReplaceAllString(strings.TrimSuffix(found[2], "{$}"), "x")})
	}
	return routes
}

func statusUnderName(t *testing.T, member *fleet.Process, host, method, path string) int {
	r, err := http.NewRequestWithContext(t.Context(), method, "http://"+member.HTTP+path, nil)
	require.NoError(t, err)
	r.Host = host
	reply, err := http.DefaultClient.Do(r)
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	return reply.StatusCode
}

// A page of another site that has pointed its name at this machine need send no header but Host.
func TestWithNoTokensEveryRouteRefusesAForeignName(t *testing.T) {
	rig.Parallel(t)
	debug := []string{"--log-level", "debug"}
	c := rig.Start(t, rig.Options{Nodes: 1, Flags: map[string][]string{"gateway": debug, "node": debug, "controller": debug}})
	require.Greater(t, len(routesOf(c.Gateways[0])), 50)
	for _, member := range c.All() {
		require.NotEmpty(t, routesOf(member))
		for _, route := range routesOf(member) {
			require.Equal(t, http.StatusForbidden, statusUnderName(t, member, "page.example:9290", route[0], route[1]), "%v of %s", route, member.ID)
		}
		for host, want := range map[string]int{"localhost:9290": 200, "LOCALHOST": 200, "metrics.localhost": 200, "[::1]:9290": 200, "localhost.page.example": 403} {
			require.Equal(t, want, statusUnderName(t, member, host, http.MethodGet, "/metrics"), host)
		}
	}

	gateway := c.Gateways[0]
	gateway.Args = append(gateway.Args, "--no-auth")
	c.Restart(gateway)
	require.Equal(t, http.StatusOK, statusUnderName(t, gateway, "metrics.example:9290", http.MethodGet, "/metrics"))
}
