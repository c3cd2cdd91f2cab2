package bucket

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
)

// loseWithOffloaded empties all nodes, harms an object of old samples, and accepts the loss until the shard goes on.
// isNamed says that the command has named that object.
func loseWithOffloaded(t *testing.T, b folder, harm func(path string)) (c *rig.Cluster, isNamed bool) {
	c = rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: offloading(b.url(), "2d")})
	old, samples := history(10)
	rig.NewClient(t, c.URL).Write(old...)
	awaitRemote(c, samples)
	other := rig.Series("other", rig.Now(day)-100*day, rig.Now(day)-99*day, hour, func(int) float64 { return 1 }) // in an object of its own
	c.Write(other)
	awaitRemote(c, samples+len(other.Floats))
	syncBucket(c.Client)
	for _, node := range c.Nodes {
		node.Kill()
	}
	largest, size := "", int64(0)
	for _, path := range b.glob(t, "shards/*/objects/*") {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if info.Size() > size {
			largest, size = path, info.Size()
		}
	}
	harm(largest)
	require.Contains(t, rig.Run(t, "restore", "--check", b.url()).Err, filepath.Base(largest))
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(node.Dir))
		require.NoError(t, node.Start())
	}
	rig.Until(t, "the shard goes on", func() bool {
		isNamed = strings.Contains(c.Run("accept-loss", "--yes").Out, filepath.Base(largest)) || isNamed
		return c.Post("/api/v1/query", url.Values{"query": {"recent"}, "timeout": {"1s"}}).Code == http.StatusOK
	})
	return c, isNamed
}

func TestALossGivesUpAMissingObjectOfOffloadedSamples(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c, isNamed := loseWithOffloaded(t, b, func(path string) { require.NoError(t, os.Remove(path)) })
	answer := c.Post("/api/v1/query", url.Values{"query": {"sum(quantile_over_time(0.5, old_total[60d]))"}})
	require.Equal(t, http.StatusOK, answer.Code, answer.Body)
	c.Check(rig.Query{Expr: "sum_over_time(other[200d]) + stdvar_over_time(other[200d])", End: rig.Now(minute)})
	require.True(t, isNamed)
	requireSavedAgain(t, c, b)
}

func TestKnownALossCannotGiveUpAnOffloadedObjectWithAWrongByte(t *testing.T) {
	rig.Parallel(t)
	c, _ := loseWithOffloaded(t, newFolder(t), func(path string) { flipByte(t, path) })
	c.Run("accept-loss", "--yes")
	answer := c.Post("/api/v1/query", url.Values{"query": {"sum(quantile_over_time(0.5, old_total[60d]))"}, "timeout": {"5s"}})
	knownbug.Open(t, "loss-cannot-give-up-offloaded-object", refusalOf(t, rig.Answer{Reply: answer}))
}
