package operate

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/level"
)

// A folder is not migrated in one step: each file gets the new format when it is next written. So this kills every process as soon as
// the first file of each kind has changed, which leaves old and new files side by side, and logs that hold both kinds of entry.
func TestAnUpgradeSurvivesCrashes(t *testing.T) {
	fixtures, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, fixtures)
	t.Parallel()
	for _, path := range fixtures {
		t.Run(filepath.Base(path), func(t *testing.T) {
			rig.Parallel(t)
			dir, facts := unpack(t, path)
			data := filepath.Join(dir, "cluster")
			var steps []func() bool
			for _, pattern := range []string{"node-*/identity", "node-*/member.log", "node-*/shards/*/checkpoint"} {
				steps = append(steps, watchFiles(t, filepath.Join(data, pattern)))
			}
			c := rig.Reopen(t, data, map[string][]string{
				"": {"--memory", "1GiB", raiseLevel}, "controller": {"--retention", forever}, "node": {"--test-checkpoint-every", "1s"},
			})
			for i := range steps {
				// A later step counts too, since the newest fixture's identity has no need to change.
				reached := func() bool {
					return slices.ContainsFunc(steps[i:], func(changed func() bool) bool { return changed() })
				}
				require.Eventually(t, reached, rig.Timeout, time.Millisecond)
				c.Close()
				for _, p := range c.All() {
					require.NoError(t, p.Start())
				}
			}
			c.AwaitWhole()
			facts.check(c.Client)

			now := rig.Now(second)
			c.Write(variety(now-10*minute, now)...)
			c.Restart(c.All()...)
			facts.check(c.Client)
			c.Check(rig.Query{Expr: pinnedExpr, End: now})
			require.Equal(t, facts.Cluster, c.Status().Cluster)
			require.True(t, c.Summary(facts.Summary).Pinned)
			if facts.Records {
				checkRecords(c.Client)
			}
		})
	}
}

// watchFiles returns a function that reports whether any of the files that match a pattern now has changed since.
func watchFiles(t *testing.T, pattern string) (changed func() bool) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	before := map[string][]byte{}
	for _, path := range paths {
		before[path], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	return func() bool {
		for path, old := range before {
			if now, err := os.ReadFile(path); err == nil && !bytes.Equal(now, old) {
				return true
			}
		}
		return false
	}
}

// A member that went to work in such a folder would end its cluster's way back, and could not join the members that still run.
func TestAFolderBelowLevel2IsLeftAloneUntilItIsRaised(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"v1", "v2", "v3", "v4"} {
		t.Run(name, func(t *testing.T) {
			rig.Parallel(t)
			dir, facts := unpack(t, "testdata/"+name+".zip")
			data := filepath.Join(dir, "cluster")
			before := readTree(t, data)
			for _, role := range []string{"controller", "node", "gateway"} {
				requireRefusal(t, role, "--data", filepath.Join(data, role+"-1"), "--cluster-listen", "127.0.0.1:0")
			}
			requireRefusal(t, "up", "--data", data)
			requireRefusal(t, "up", "--data", data, "--raise-level=1")
			require.Equal(t, before, readTree(t, data))

			raised := rig.Up(t, data, "--retention", forever, raiseLevel)
			require.Equal(t, level.Mended, raised.Status().Reached)
			raised.Up.Signal(syscall.SIGTERM)
			require.Zero(t, raised.Up.ExitCode())

			c := rig.Up(t, data, "--retention", forever) // The flag is needed once.
			c.AwaitHealthy()
			require.Zero(t, c.Run("upgrade", "finalize").Code)
			require.Equal(t, level.Newest, c.Status().Reached)
			facts.check(c.Client)
		})
	}
}

// requireRefusal runs the program until it has said how to raise the level, and has failed.
func requireRefusal(t *testing.T, args ...string) {
	t.Helper()
	listen, err := rig.Ports().Next(1)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), rig.Timeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, rig.Program(), append(args, "--listen", listen)...)
	out, _ := cmd.CombinedOutput()
	require.Equal(t, 1, cmd.ProcessState.ExitCode(), "%s", out)
	require.Contains(t, string(out), "`tidemark upgrade finalize` first")
	require.Contains(t, string(out), raiseLevel)
}

// readTree returns the content of each file below dir, and "" for each folder.
func readTree(t *testing.T, dir string) map[string]string {
	all := map[string]string{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = os.ReadFile(path)
		}
		all[path] = string(content)
		return err
	}))
	return all
}
