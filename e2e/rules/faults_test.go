package rules

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
)

// pager is a real Alertmanager, and the record of its notifications.
type pager struct {
	rig.Client
	process *fleet.Process

	mu       sync.Mutex
	statuses map[string][]string // by alert name
}

func startPager(t *testing.T) *pager {
	p := &pager{statuses: map[string][]string{}}
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message struct {
			Status      string
			GroupLabels struct{ Alertname string }
		}
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&message))
		p.mu.Lock()
		defer p.mu.Unlock()
		p.statuses[message.GroupLabels.Alertname] = append(p.statuses[message.GroupLabels.Alertname], message.Status)
	}))
	t.Cleanup(hook.Close)
	p.Client, p.process = rig.Alertmanager(t, fmt.Sprintf(`
route: {receiver: hook, group_by: [alertname], group_wait: 0s, group_interval: 200ms}
receivers: [{name: hook, webhook_configs: [{url: %q}]}]`, hook.URL))
	return p
}

func (p *pager) notified(alert string) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.statuses[alert])
}

func (p *pager) await(alert string, statuses ...string) {
	p.T.Helper()
	rig.Until(p.T, alert+" is announced", func() bool { return len(p.notified(alert)) >= len(statuses) })
	require.Equal(p.T, statuses, p.notified(alert), alert)
}

const chainedGroup = `
  - name: g%[1]d
    interval: 1s
    query_offset: 0s
    rules:
      - {record: a%[1]d, expr: "time() * max(level) ^ 0"}
      - {record: b%[1]d, expr: a%[1]d}
      - {alert: High%[1]d, expr: "level > 1", for: 2s, labels: {team: "{{ $labels.owner }}"}}
      - {alert: Slow%[1]d, expr: "level > 1", for: 1h}`

func TestNoFailureCostsAnEvaluationOrAnAlert(t *testing.T) {
	rig.Parallel(t)
	const groups = 6
	steady, restarted := startPager(t), startPager(t)
	c := rig.Start(t, rig.Options{Gateways: 3, Flags: map[string][]string{"gateway": {"--alertmanager-url", steady.URL, "--alertmanager-url", restarted.URL}}})
	setLevel := func(v float64) {
		now := rig.Now(1)
		c.Write(rig.Series(`level{owner="docks"}`, now, now, 1, func(int) float64 { return v }))
	}
	setLevel(2)
	file := "groups:"
	for g := range groups {
		file += fmt.Sprintf(chainedGroup, g)
	}
	load(c.Client, "faults", file)
	for g := range groups {
		steady.await(fmt.Sprint("High", g), "firing")
		restarted.await(fmt.Sprint("High", g), "firing")
	}
	before := alertsOf(c.Client)
	require.Len(t, before, 2*groups)
	goesOn := func(after string) {
		t.Log("after", after)
		setLevel(2)
		for g := range groups {
			samples := awaitSample(c.Client, fmt.Sprint("b", g))
			requireEvenlySpaced(t, samples, second)
			for _, p := range samples {
				require.InDelta(t, float64(p.T)/1000, p.F, 0.0001)
			}
			require.Equal(t, []string{"firing"}, steady.notified(fmt.Sprint("High", g)))
		}
		require.Equal(t, before, alertsOf(c.Client))
	}

	c.Gateways[1].Signal(syscall.SIGSTOP)
	goesOn("a gateway is paused")
	c.Gateways[1].Signal(syscall.SIGCONT)
	c.Nodes[0].Kill()
	goesOn("a node is killed")
	c.Restart(c.Nodes[0])
	for _, p := range []*fleet.Process{c.Controllers[0], c.Gateways[1], c.Gateways[2]} {
		p.Kill()
	}
	goesOn("the controller and two gateways are killed")

	for _, p := range append(c.All(), restarted.process) {
		p.Kill()
	}
	for _, g := range c.Gateways {
		require.NoError(t, os.RemoveAll(g.Dir))
	}
	time.Sleep(6 * time.Second) // long enough to count as an outage
	require.NoError(t, restarted.process.Start())
	c.Restart(c.All()...)
	goesOn("everything was down")

	rig.Until(t, "the alerts end", func() bool {
		setLevel(0)
		alerts := alertsOf(c.Client)
		return alerts != nil && len(alerts) == 0
	})
	for g := range groups {
		steady.await(fmt.Sprint("High", g), "firing", "resolved")
		restarted.await(fmt.Sprint("High", g), "firing", "firing", "resolved")
	}
}
