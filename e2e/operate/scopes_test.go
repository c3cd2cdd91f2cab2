package operate

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/read/gateway/engine"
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

// Two processes of the job twins have one id. The job sound has one process.
func TestASecondOTLPWriterIsReportedOnEveryPath(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2})
	start := rig.Now(minute) - 10*minute
	export := func(job string, process, at int64) {
		body := fmt.Sprintf(`{"resourceMetrics":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%q}},
			{"key":"service.instance.id","value":{"stringValue":"i"}}]},"scopeMetrics":[{"metrics":[{"name":"load","gauge":{
			"dataPoints":[{"startTimeUnixNano":"%d000000","timeUnixNano":"%d000000","asInt":"1"}]}}]}]}]}`, job, start-hour+process*second, at)
		rig.Until(t, "an export is stored", func() bool {
			return c.Send(http.MethodPost, "/api/v1/otlp/v1/metrics", body, "Content-Type", "application/json").Code == http.StatusOK
		})
	}
	for at := start; at <= start+5*minute; at += 15 * second {
		export("twins", 0, at)
		export("sound", 0, at)
	}
	reader := c.At(c.Gateways[1].HTTP)
	ask := func(q rig.Query, wanted func(rig.Answer) bool) (a rig.Answer) {
		rig.Until(t, q.Expr+" is answered as wanted", func() bool {
			a = reader.Ask(q)
			return a.Code == http.StatusOK && wanted(a)
		})
		return a
	}
	anyhow := func(rig.Answer) bool { return true }
	fromSummary := func(a rig.Answer) bool { return a.Path == engine.PathSummary }
	fromCache := func(a rig.Answer) bool { return a.Leaves[0].CachedSteps > 0 }
	panel := func(expr string) rig.Query {
		return rig.Query{Expr: expr, Start: start, End: start + 4*minute, Step: 15 * second}
	}
	warnings := func(job string) (counts []int) {
		selector := fmt.Sprintf("load{job=%q}", job)
		sum := panel("sum by (job) (" + selector + ")")
		for _, a := range []rig.Answer{
			ask(sum, fromSummary), ask(sum, fromCache), ask(sum.Exactly(), anyhow),
			ask(rig.Query{Expr: selector + "[2m]", End: sum.End}, anyhow),
			ask(panel("quantile(0.5, "+selector+") + 1"), anyhow),
			ask(panel("predict_linear("+selector+"[1m] @ end(), 1)"), anyhow),
		} {
			counts = append(counts, len(a.Warnings))
		}
		return counts
	}
	none, all := make([]int, 6), slices.Repeat([]int{1}, 6)
	c.Steer("pin", panel("sum by (job) (load)"))
	require.Equal(t, none, warnings("twins"))

	// These change no step of the cached answers.
	export("twins", 1, start+5*minute+5*second)
	export("twins", 0, start+5*minute+15*second)
	require.Equal(t, all, warnings("twins"))
	require.Equal(t, none, warnings("sound"))
	require.Contains(t, c.Get("/metrics").Body, `tidemark_otlp_suspect_sender{sender_instance="i",sender_job="twins"} 1`)
	rig.Until(t, "status names the sender, and passes", func() bool {
		status := c.Run("status")
		return status.Code == 0 && strings.Contains(status.Out, `{job="twins", instance="i"}`)
	})

	c.Restart(c.Nodes...)
	c.Nodes[0].Kill()
	require.Equal(t, all, warnings("twins"))
}
