package operate

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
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
				"": {"--memory", "1GiB"}, "controller": facts.controllerFlags(), "node": {"--test-checkpoint-every", "1s"},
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
				checkRecords(c.Client, facts.times())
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
