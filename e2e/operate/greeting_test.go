package operate

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/cluster/member"
)

func TestUpSaysTheRetentionThatTheClusterHas(t *testing.T) {
	rig.Parallel(t)
	dir := t.TempDir()
	up := func(flag, kept string) *rig.Cluster {
		c := rig.Up(t, dir, "--nodes", "1", "--shards", "4", "--retention", flag)
		rig.Until(t, "it has said all", func() bool { return strings.Contains(c.Up.Log(), "kept for") })
		require.Contains(t, c.Up.Log(), "samples are kept for "+kept)
		return c
	}
	stop := func(c *rig.Cluster) {
		c.Up.Signal(syscall.SIGTERM)
		c.Up.ExitCode()
	}
	c := up("30d", "30 days")
	require.Zero(t, c.Run("retention", "7d", "--yes", "--now").Code)
	rig.Until(t, "the gateway has saved it", func() bool {
		m, err := member.SavedMap(filepath.Join(dir, "gateway-1"))
		return err == nil && m.Retention == 7*24*hour
	})
	stop(c)
	stop(up("30d", "7 days"))
	up("40d", "40 days")
}
