package bucket

import (
	"net/http"
	"net/url"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownALossCannotGiveUpAnOffloadedObject(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: offloading(b.url(), "2d")})
	old, samples := history(10)
	rig.NewClient(t, c.URL).Write(old...)
	awaitRemote(c, samples)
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
	require.NoError(t, os.Remove(largest))
	require.Contains(t, rig.Run(t, "restore", "--check", b.url()).Err, "is missing")
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(node.Dir))
		require.NoError(t, node.Start())
	}
	rig.Until(t, "the shard goes on", func() bool {
		c.Run("accept-loss", "--yes")
		return c.Post("/api/v1/query", url.Values{"query": {"recent"}, "timeout": {"1s"}}).Code == http.StatusOK
	})
	c.Run("accept-loss", "--yes")
	answer := c.Post("/api/v1/query", url.Values{"query": {"sum(quantile_over_time(0.5, old_total[60d]))"}, "timeout": {"5s"}})
	knownbug.Open(t, "loss-cannot-give-up-offloaded-object", refusalOf(t, rig.Answer{Reply: answer}))
}
