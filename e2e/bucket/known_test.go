package bucket

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownALostShardWithADamagedBackupStaysDown(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Flags: saving(b.url())})
	end := rig.Now(minute)
	c.Write(gauges("m", end-hour, end)...)
	syncBucket(c.Client)
	for _, node := range c.Nodes {
		node.Kill()
	}
	objects := b.glob(t, "shards/*/objects/*")
	require.NotEmpty(t, objects)
	for _, path := range objects {
		flipByte(t, path)
	}
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(node.Dir))
		require.NoError(t, node.Start())
	}

	var st rig.Output
	isNamed := func(path string) bool { return strings.Contains(st.Out, filepath.Base(path)) }
	rig.Until(t, "the shards go on, or the status names a damaged object", func() bool {
		c.Run("accept-loss", "--yes")
		st = c.Run("status")
		return st.Code == 0 || slices.ContainsFunc(objects, isNamed)
	})
	c.Run("accept-loss", "--yes")
	knownbug.Open(t, "loss-with-damaged-backup", refusalOf(t, c.Ask(rig.Query{Expr: "count(m)", End: end})))
}

// refusalOf returns the text of a 503, or nil for a 200. Any other status fails the test.
func refusalOf(t *testing.T, a rig.Answer) error {
	if a.Code == http.StatusOK {
		return nil
	}
	require.Equal(t, http.StatusServiceUnavailable, a.Code, a.Body)
	return errors.New(a.Body)
}
