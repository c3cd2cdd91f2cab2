package chaos

import (
	"context"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

func build(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "tidemark")
	out, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-ldflags=-w", "-o", program, "harborline.example/tidemark/cmd/tidemark").CombinedOutput()
	require.NoError(t, err, "%s", out)
	return program
}

func small(t *testing.T, program string, nodes int, faults ...string) Config {
	return Config{
		Program: program, Dir: t.TempDir(), Seed: 1, Faults: faults, Hold: 4 * time.Second, Gap: 500 * time.Millisecond,
		Nodes: nodes, Shards: 64, Memory: 1 << 30, RebuildAfter: time.Minute, CheckpointEvery: 10 * time.Second, Progress: t.Output(),
	}
}

func TestRealProcesses(t *testing.T) {
	program := build(t)
	keepsPromises := func(t *testing.T, cfg Config) {
		t.Parallel()
		result, err := Run(t.Context(), cfg)
		require.NoError(t, err)
		result.Print(t.Output())
		require.Empty(t, result.Findings)
		require.Len(t, result.Episodes, len(cfg.Faults))
		require.Positive(t, min(result.Writes, result.Answers["summary"], result.Answers["exact"]))
	}
	t.Run("six nodes survive the kill of any one process", func(t *testing.T) {
		keepsPromises(t, small(t, program, 6, "kill-node", "kill-controller", "kill-gateway", "split", "empty-node"))
	})
	t.Run("three nodes survive bad disks and the kill of all", func(t *testing.T) {
		keepsPromises(t, small(t, program, 3, "torn-log", "old-node", "kill-all"))
	})
	t.Run("metrics move under faults", func(t *testing.T) {
		suite.Large(t)
		cfg := small(t, program, 4, "widen", "restart-node", "pause-gateway")
		cfg.Widen = true
		keepsPromises(t, cfg)
	})
	t.Run("the check catches writes that every copy has lost", func(t *testing.T) {
		suite.Large(t)
		t.Parallel()
		c, err := newConductor(small(t, program, 3))
		require.NoError(t, err)
		c.faults = []fault{{"old-everything", node, outage, func(s *scene, ctx context.Context) error {
			for _, m := range s.all() { // at once, since shards wait for an operator if the copies are of different moments
				m.signal(syscall.SIGSTOP)
			}
			return s.rollBack(ctx, s.all()...)
		}}}
		result, err := c.run(t.Context())
		require.NoError(t, err)
		require.NotEmpty(t, result.Findings[durable])
		require.Error(t, result.Verdict())
	})
}
