package bucket

import (
	"errors"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

// loseWithDamage empties all nodes, damages some objects, and accepts the loss until the shards go on.
func loseWithDamage(t *testing.T, c *rig.Cluster, objects func() []string) {
	for _, node := range c.Nodes {
		node.Kill()
	}
	damaged := objects()
	require.NotEmpty(t, damaged)
	for _, path := range damaged {
		flipByte(t, path)
	}
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(node.Dir))
		require.NoError(t, node.Start())
	}
	var said strings.Builder
	rig.Until(t, "the shards go on", func() bool {
		said.WriteString(c.Run("accept-loss", "--yes").Out)
		return c.Post("/api/v1/query", url.Values{"query": {`count({job!=""})`}, "timeout": {"1s"}}).Code == http.StatusOK
	})
	require.True(t, slices.ContainsFunc(damaged, func(path string) bool { return strings.Contains(said.String(), filepath.Base(path)) }), said.String())
}

func TestALostShardGoesOnThoughAllOfItsBackupIsDamaged(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Flags: saving(b.url())})
	end := rig.Now(minute)
	rig.NewClient(t, c.URL).Write(gauges("m", end-hour, end-30*minute)...)
	syncBucket(c.Client)
	loseWithDamage(t, c, func() []string { return b.glob(t, "shards/*/objects/*") })
	c.Write(gauges("m", end, end)...)
	checkMetric(c.Client, "m", end-hour, end)
	requireSavedAgain(t, c, b)
}

// The deletion is later than the last save, so it must be repeated on what is left.
func TestALostShardGivesUpOnlyItsDamagedObject(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: saving(b.url())})
	end, unchecked := rig.Now(minute), rig.NewClient(t, c.URL)
	c.Write(gauges("m", end-hour, end)...)
	unchecked.Write(gauges("secret", end-hour, end)...)
	syncBucket(c.Client)
	sound := b.segments(t)
	unchecked.Write(gauges("damaged", end-minute, end)...)
	syncBucket(c.Client)
	saved := b.glob(t, "shards/*/manifests/*")
	damaged := slices.DeleteFunc(b.segments(t), func(path string) bool { return slices.Contains(sound, path) })
	succeed(c.Client, "delete", "secret", "--yes")
	loseWithDamage(t, c, func() []string {
		for _, path := range b.glob(t, "shards/*/manifests/*") {
			if !slices.Contains(saved, path) {
				require.NoError(t, os.Remove(path))
			}
		}
		return damaged
	})
	for _, metric := range []string{"m", "secret", "damaged"} {
		checkMetric(c.Client, metric, end-hour, end)
	}
	requireSavedAgain(t, c, b)
}

func requireSavedAgain(t *testing.T, c *rig.Cluster, b folder) {
	succeed(c.Client, "bucket", "sync", "--overwrite")
	out := rig.Run(t, "restore", "--check", b.url())
	require.Zero(t, out.Code, out.Err)
}

// refusalOf returns the text of a 503, or nil for a 200. Any other status fails the test.
func refusalOf(t *testing.T, a rig.Answer) error {
	if a.Code == http.StatusOK {
		return nil
	}
	require.Equal(t, http.StatusServiceUnavailable, a.Code, a.Body)
	return errors.New(a.Body)
}
