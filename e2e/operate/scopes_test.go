package operate

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// A collector has cut its batch between two scopes that have a counter of one name, and each goes through a gateway of its own.
func TestOTLPScopesInDifferentRequestsStayApart(t *testing.T) {
	rig.Parallel(t)
	c, start := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(minute)-hour
	for n := range int64(8) {
		if n == 4 {
			c.Restart(c.Gateways...)
			c.Nodes[0].Kill()
		}
		for i, scope := range []string{"a", "b"} {
			body := fmt.Sprintf(`{"resourceMetrics":[{"scopeMetrics":[{"scope":{"name":%q},"metrics":[{"name":"calls","sum":{"isMonotonic":true,
				"aggregationTemporality":2,"dataPoints":[{"timeUnixNano":"%d000000","asInt":"%d"}]}}]}]}]}`, scope, start+(15*n+int64(i))*second, 15*n+1e6*int64(i))
			rig.Until(t, "an export is stored", func() bool {
				return c.At(c.Gateways[i].HTTP).Send(http.MethodPost, "/api/v1/otlp/v1/metrics", body, "Content-Type", "application/json").Code == http.StatusOK
			})
		}
	}
	r := c.Post("/api/v1/query", url.Values{"query": {"round(sum(rate(calls_total[1m])), 0.01)"}, "time": {fmt.Sprint(start/second + 107)}})
	require.Contains(t, r.Body, `,"2"]`)
}
