package operate

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// Two scopes, two versions of one and two processes with equal resources have a counter of one name, each in its own requests.
func TestOTLPStreamsInDifferentRequestsStayApart(t *testing.T) {
	rig.Parallel(t)
	c, start := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(minute)-hour
	for n := range int64(8) {
		if n == 4 {
			c.Restart(c.Gateways...)
			c.Nodes[0].Kill()
		}
		for i, scope := range []string{`"name":"a"`, `"name":"b"`, `"name":"a","version":"2"`, `"name":"a"`} {
			body := fmt.Sprintf(`{"resourceMetrics":[{"scopeMetrics":[{"scope":{%s},"metrics":[{"name":"calls","sum":{"isMonotonic":true,
				"aggregationTemporality":2,"dataPoints":[{"startTimeUnixNano":"%d000000","timeUnixNano":"%d000000","asInt":"%d"}]}}]}]}]}`,
				scope, start-hour+int64(i), start+(15*n+int64(i))*second, 15*n+1e6*int64(i))
			rig.Until(t, "an export is stored", func() bool {
				return c.At(c.Gateways[i%2].HTTP).Send(http.MethodPost, "/api/v1/otlp/v1/metrics", body, "Content-Type", "application/json").Code == http.StatusOK
			})
		}
	}
	r := c.Post("/api/v1/query", url.Values{"query": {"round(sum(rate(calls_total[1m])), 0.01)"}, "time": {fmt.Sprint(start/second + 107)}})
	require.Contains(t, r.Body, `,"4"]`)
}
