package operate

import (
	"net"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/cluster"
)

func TestTheFleetScriptStartsRestartsAndStopsMembers(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the script's usage verb reads /proc")
	}
	rig.Parallel(t)
	address, err := rig.Ports().Next(10)
	require.NoError(t, err)
	host, text, _ := net.SplitHostPort(address)
	first, _ := strconv.Atoi(text)
	at := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(first+offset)) }

	dir := t.TempDir()
	script := func(verb, role string) string {
		args := map[string][]string{
			"controller": {"1", host, strconv.Itoa(first), dir, "--shards", "32"},
			"gateway":    {"1", host, strconv.Itoa(first + 2), dir, "--controllers", at(1)},
			"node":       {"3", host, strconv.Itoa(first + 4), dir, "--controllers", at(1)},
		}[role]
		cmd := exec.Command("../../scripts/fleet", append([]string{verb, role}, args...)...)
		cmd.Env = append(fleet.Environ(), "PROGRAM="+rig.Program())
		out, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", out)
		return string(out)
	}
	for _, role := range []string{"controller", "gateway", "node"} {
		script("start", role)
		t.Cleanup(func() { script("stop", role) })
	}
	c := rig.NewClient(t, "http://"+at(2))
	require.Contains(t, c.Run("init").Out, "is founded")
	c.AwaitHealthy()
	pids := func() (list []int) {
		for _, m := range c.Status().Members {
			if m.Role == cluster.Node {
				list = append(list, m.PID)
			}
		}
		return list
	}
	now := rig.Now(rig.Second)
	c.Write(rig.Series(`kept{job="a"}`, now-rig.Minute, now, rig.Second, func(i int) float64 { return float64(i) }))

	before := pids()
	dir += "/"
	script("start", "node")
	script("restart", "node")
	rig.Until(t, "every node is a new process", func() bool {
		return !slices.ContainsFunc(pids(), func(pid int) bool { return slices.Contains(before, pid) })
	})
	require.True(t, strings.HasPrefix(script("usage", "node"), "node 3 "))
	require.NotEmpty(t, c.Check(rig.Query{Expr: "kept", End: now}).Values())

	script("stop", "node")
	require.True(t, strings.HasPrefix(script("usage", "node"), "node 0 "))
}
