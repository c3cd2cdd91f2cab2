package operate

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// supervise restarts each node once a file with its id appears in dir, as a supervisor would on a command.
func supervise(t *testing.T, c *rig.Cluster, dir string) (wait func()) {
	var supervisors sync.WaitGroup
	for _, node := range c.Nodes {
		supervisors.Go(func() {
			asked := func() bool {
				_, err := os.Stat(filepath.Join(dir, node.ID))
				return err == nil
			}
			if assert.Eventually(t, asked, rig.Timeout, 20*time.Millisecond, node.ID) {
				node.Signal(syscall.SIGTERM)
				assert.Zero(t, node.ExitCode())
				assert.NoError(t, node.Start())
			}
		})
	}
	return supervisors.Wait
}

func TestARollRestartsZoneByZoneAndFailsNoRequest(t *testing.T) {
	rig.Parallel(t)
	flags := map[string][]string{}
	for i := range 6 {
		flags[fmt.Sprint("node-", i+1)] = []string{"--zone", fmt.Sprint("zone-", i%3)}
	}
	c, dir := rig.Start(t, rig.Options{Nodes: 6, Flags: flags}), t.TempDir()
	c.AwaitHealthy()
	roll := func(args ...string) rig.Output {
		return rig.Run(t, append([]string{"roll", "--url", c.URL}, args...)...)
	}
	require.Contains(t, roll("--", "true").Err, "must have {id} or {host}")
	require.Contains(t, roll("--", "echo", "{host}").Err, "would restart together")
	require.Contains(t, roll("--", "false", "{id}").Err, "no further node was restarted")
	require.Contains(t, roll("--wait", "1s", "--", "true", "{id}").Err, "[node-1 node-4] did not come back")

	wait := supervise(t, c, dir)
	done := make(chan rig.Output)
	go func() { done <- roll("--json", "--", "touch", filepath.Join(dir, "{id}")) }()
	start := rig.Now(minute) - hour
	var out rig.Output
	for i, rolling := int64(0), true; rolling; i++ {
		at := start + i*100
		for instance := range 16 {
			s := rig.Series(fmt.Sprintf(`load{instance="%d"}`, instance), at, at, second, func(int) float64 { return float64(i) })
			require.Equal(t, http.StatusNoContent, c.TryWrite(s).Code)
		}
		require.Equal(t, []float64{16 * float64(i)}, c.Ask(rig.Query{Expr: "sum(load)", Start: at, End: at}).Values())
		select {
		case out = <-done:
			rolling = false
		default:
		}
	}
	wait()
	require.Zero(t, out.Code, out.Err)
	var report struct{ Waves [][]string }
	require.NoError(t, json.Unmarshal([]byte(out.Out), &report))
	require.Equal(t, [][]string{{"node-1", "node-4"}, {"node-2", "node-5"}, {"node-3", "node-6"}}, report.Waves)
}
