package operate

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
)

// slowMember draws out the two moments at which the kernel shows a live process without its arguments. The folder $HELD stands for
// its lock and its ports.
const slowMember = `#!/usr/bin/env bash
if [ "$SLOW" = start ]; then
  SLOW=no AGAIN=$(printf '%q ' "$0" "$@") exec bash -c 'sleep 1; eval "exec $AGAIN"'
fi
[ "$SLOW" = exit ] && export LINGER=1
trap 'exec bash -c "sleep ${LINGER:-0}; rmdir \"\$HELD\""' TERM
mkdir "$HELD" || exit 1
while [ -d "$HELD" ]; do sleep 0.05; done
`

func TestTheFleetScriptWaitsForAProcessThatShowsNoArguments(t *testing.T) {
	for _, slow := range []string{"start", "exit"} {
		t.Run(slow, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			program, held := filepath.Join(dir, "member"), filepath.Join(dir, "held")
			require.NoError(t, os.WriteFile(program+".txt", []byte(slowMember), 0o600))
			// A file that this process has had open for writing may be busy, by way of another test's fork.
			require.NoError(t, exec.Command("install", program+".txt", program).Run())
			isHeld := func() bool {
				_, err := os.Stat(held)
				return err == nil
			}
			ready := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if !isHeld() {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
			}))
			defer ready.Close()
			host, port, _ := net.SplitHostPort(ready.Listener.Addr().String())
			script := func(verb string) {
				cmd := exec.Command("../../scripts/fleet", verb, "node", "1", host, port, dir)
				cmd.Env = append(fleet.Environ(), "PROGRAM="+program, "SLOW="+slow, "HELD="+held)
				out, err := cmd.CombinedOutput()
				require.NoError(t, err, "%s", out)
			}

			script("start")
			rig.Until(t, "the member runs", isHeld)
			script("restart")
			require.DirExists(t, held)
			script("stop")
			require.NoDirExists(t, held)
		})
	}
}
