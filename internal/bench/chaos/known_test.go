package chaos

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func TestAMissedRecoveryTargetFailsTheRun(t *testing.T) {
	r := &Result{Episodes: []*Episode{{Fault: "crash-loop", LongestWrite: time.Minute}}}
	require.Contains(t, r.missed(r.Episodes[0]), "writes")
	var broken error
	if r.Verdict() == nil {
		broken = errors.New("a write waited a minute, and the run passes")
	}
	knownbug.Open(t, "k28-missed-targets", broken)
}
