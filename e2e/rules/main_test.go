// Package rules tests recording and alerting rules from outside, beside a real Prometheus and real Alertmanagers.
package rules

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/rules/ruleapi"
)

const second, minute, hour = rig.Second, rig.Minute, rig.Hour

func TestMain(m *testing.M) { rig.Main(m) }

// run requires a command to succeed, and returns what it printed.
func run(c rig.Client, args ...string) string {
	c.T.Helper()
	out := c.Run(args...)
	require.Zero(c.T, out.Code, out.Err)
	return out.Out
}

func load(c rig.Client, namespace, text string) {
	c.T.Helper()
	run(c, "rules", "load", rig.File(c.T, namespace+".yml", text))
}

// alertsOf returns one active alert of each name, or nil if the gateway does not say.
func alertsOf(c rig.Client) map[string]ruleapi.Alert {
	var reply struct {
		Data struct{ Alerts []ruleapi.Alert }
	}
	r := c.Get("/api/v1/alerts")
	if r.Code != http.StatusOK {
		return nil
	}
	require.NoError(c.T, json.Unmarshal([]byte(r.Body), &reply))
	byName := map[string]ruleapi.Alert{}
	for _, a := range reply.Data.Alerts {
		byName[a.Labels.Get("alertname")] = a
	}
	return byName
}

// samplesOf returns the last two days' samples of one series.
func samplesOf(c rig.Client, selector string) []promql.FPoint {
	c.T.Helper()
	found := c.Ask(rig.Query{Expr: selector + "[2d]", Exact: true}).Matrix
	if len(found) == 0 {
		return nil
	}
	require.Len(c.T, found, 1)
	return found[0].Floats
}

// awaitSample waits until a series has a sample from after the call.
func awaitSample(c rig.Client, selector string) (samples []promql.FPoint) {
	c.T.Helper()
	now := rig.Now(1)
	rig.Until(c.T, fmt.Sprintf("%s has a new sample", selector), func() bool {
		samples = samplesOf(c, selector)
		return len(samples) > 0 && samples[len(samples)-1].T > now
	})
	return samples
}

func requireEvenlySpaced(t testing.TB, samples []promql.FPoint, interval int64) {
	t.Helper()
	require.Greater(t, len(samples), 1)
	for i := 1; i < len(samples); i++ {
		require.Equal(t, interval, samples[i].T-samples[i-1].T, "before sample %d of %d", i, len(samples))
	}
}
