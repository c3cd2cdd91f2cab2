package bucket

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestAMoveThatNeedsAMissingObjectMakesWayForOthers(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Shards: 4, Spread: 1, Flags: offloading(b.url(), "2d")})
	old, samples := history(1)
	c.Write(old...)
	awaitRemote(c, samples)
	end := rig.Now(minute)
	c.Write(gauges("other", end-hour, end)...)
	syncBucket(c.Client)
	away := map[string][]byte{}
	for _, path := range b.glob(t, "shards/*/objects/*") {
		if data, err := os.ReadFile(path); err == nil && os.Remove(path) == nil { // A node may have deleted one that is not in use.
			away[path] = data
		}
	}

	rig.Until(t, "the move is cancelled", func() bool {
		out := c.Run("widen", "old_total")
		require.NotZero(t, out.Code)
		return strings.Contains(out.Err, "the move was cancelled")
	})
	rig.Until(t, "another metric moves", func() bool { return c.Run("widen", "other").Code == 0 })
	checkMetric(c.Client, "other", end-hour, end)

	for path, data := range away {
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	rig.Until(t, "it moves with its object back", func() bool { return c.Run("widen", "old_total").Code == 0 })
	c.Check(rig.Query{Expr: "old_total", Start: old[0].Floats[0].T, End: old[0].Floats[0].T + day, Step: 5 * minute}.Exactly())
}
