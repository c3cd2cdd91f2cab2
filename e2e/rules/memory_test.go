package rules

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

// peakMiB returns the most resident memory that a process has had.
func peakMiB(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if os.IsNotExist(err) {
		t.Skip("only Linux tells the peak")
	}
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kiB int
	_, err = fmt.Sscan(rest, &kiB)
	require.NoError(t, err)
	return kiB >> 10
}

func TestManyListsOfTheRulesStayWithinMemory(t *testing.T) {
	const groups, rulesEach, clients = 130, 20, 64
	const rule = `
  - alert: PodCrashLooping%d
    expr: max_over_time(kube_pod_container_status_waiting_reason{reason="CrashLoopBackOff", job="kube-state-metrics"}[5m]) >= 1
    for: 15m
    labels: {severity: warning, team: docks}
    annotations:
      description: 'Pod {{ $labels.namespace }}/{{ $labels.pod }} ({{ $labels.container }}) is waiting on cluster {{ $labels.cluster }}.'
      runbook_url: https://runbooks.example/runbooks/kubernetes/kubepodcrashlooping
      summary: Pod is crash looping.`
	suite.Large(t)
	rig.WithACore(t)
	c := rig.Start(t, rig.Options{Flags: map[string][]string{"gateway": {"--memory", "256MiB"}}})
	var file strings.Builder
	file.WriteString("groups:")
	for g := range groups {
		fmt.Fprintf(&file, "\n- name: g%d\n  interval: 1d\n  rules:", g)
		for i := range rulesEach {
			fmt.Fprintf(&file, rule, i)
		}
	}
	load(c.Client, "many", file.String())

	for _, path := range []string{"/config/v1/rules", "/api/v1/rules"} {
		var lists sync.WaitGroup
		for range clients {
			lists.Go(func() {
				reply := c.Get(path)
				for tries := 0; reply.Code == http.StatusServiceUnavailable && tries < 5; tries++ {
					reply = c.Get(path)
				}
				assert.Equal(t, groups*rulesEach, strings.Count(reply.Body, "PodCrashLooping"), "%d: %.200s", reply.Code, reply.Body)
			})
		}
		lists.Wait()
	}
	require.Less(t, peakMiB(t, c.Member("gateway-1").PID()), 256*3/2)
}
