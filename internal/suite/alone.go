package suite

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const aloneVariable = "TIDEMARK_TEST_ALONE"

// Alone runs a test in a process of its own. That is for one which weighs the heap, since what earlier tests have left is freed at
// any time. It returns true in that process. In the first one it returns false once the test has run, and the caller must return.
func Alone(t *testing.T) bool {
	t.Helper()
	if os.Getenv(aloneVariable) == t.Name() {
		return true
	}
	var levels []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(name)+"$")
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", strings.Join(levels, "/"))
	cmd.Env = append(os.Environ(), aloneVariable+"="+t.Name())
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	if err != nil || !strings.Contains(string(out), "--- PASS: "+t.Name()+" ") {
		t.Errorf("the test has not passed in its own process: %v", err)
	}
	return false
}
