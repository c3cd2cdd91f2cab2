package operate

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
)

// SIGQUIT ends a Go program as a panic or a lack of memory does.
func TestTheUnitRestartsAfterACrashButNotAfterABadFlag(t *testing.T) {
	t.Parallel()
	unit, err := os.ReadFile("../../deploy/systemd/tidemark@.service")
	require.NoError(t, err)
	setting := func(name string) (values []string) {
		for _, m := range regexp.MustCompile(`(?m)^`+name+`=(.*)$`).FindAllStringSubmatch(string(unit), -1) {
			values = append(values, strings.Fields(m[1])...)
		}
		return values
	}
	final := setting("RestartPreventExitStatus")
	require.Contains(t, final, strconv.Itoa(rig.Run(t, "node", "--nope").Code))

	dir := t.TempDir()
	p := &fleet.Process{LogPath: filepath.Join(dir, "log"), Env: setting("Environment"), Args: []string{
		"sh", "-c", `ulimit -c 0; exec "$@"`, "sh",
		rig.Program(), "controller", "--supervised", "--data", filepath.Join(dir, "data"), "--listen", "127.0.0.1:0", "--cluster-listen", "127.0.0.1:0",
	}}
	require.NoError(t, p.Start())
	defer p.Kill()
	rig.Until(t, "it has started", func() bool { return strings.Contains(p.Log(), "msg=started") })
	p.Signal(syscall.SIGQUIT)
	require.NotContains(t, append(final, "0"), strconv.Itoa(p.ExitCode()))
}
