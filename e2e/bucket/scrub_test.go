package bucket

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"harborline.example/tidemark/e2e/rig"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/remote"
)

// head returns that of shard 0.
func (f folder) head(t *testing.T) (head chain.Head) {
	s, err := object.Open(t.Context(), f.url())
	require.NoError(t, err)
	rig.Until(t, "a head is read before it is collected", func() bool {
		head, err = chain.New(s, 0).Head(t.Context())
		return err == nil
	})
	return head
}

// remoteObjects returns the paths at which that head has the samples of remote files.
func (f folder) remoteObjects(t *testing.T) (paths []string) {
	head := f.head(t)
	inv, err := remote.DecodeInventory(head.Inventory)
	require.NoError(t, err)
	for _, ref := range head.Objects {
		if slices.ContainsFunc(inv.Remote(), func(o objects.Object) bool { return o.Name() == ref.Name }) {
			paths = append(paths, filepath.Join(string(f), ref.Key(0)))
		}
	}
	return paths
}

func TestDamageToTheOnlyCopyIsNamedWithNoQuery(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 1, Spread: 1, Flags: offloading(b.url(), "2d")})
	old, samples := history(1)
	c.Write(old...)
	rig.Until(t, "the samples are remote", func() bool { return sumOverNodes(c, "tidemark_store_remote_samples") == float64(samples) })
	path := b.remoteObjects(t)[0]
	flipByte(t, path)
	rig.Until(t, "the status names the object", func() bool { return strings.Contains(c.Run("status").Out, filepath.Base(path)+" cannot be read back") })
	require.EqualValues(t, 1, sumOverNodes(c, "tidemark_bucket_failing_shards"))
	require.Equal(t, 3, c.Run("bucket").Code)

	flipByte(t, path)
	syncBucket(c.Client)
	c.Check(rig.Query{Expr: "sum(" + everySample + ")", End: rig.Now(minute), Exact: true})
}

func TestADamagedObjectIsSavedAgainFromTheNodesFile(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 1, Spread: 1, Flags: saving(b.url(), "--test-checkpoint-every", "2s")})
	end := rig.Now(minute)
	c.Write(gauges("m", end-hour, end)...)
	syncBucket(c.Client)
	c.Nodes[0].Kill()
	for _, path := range b.segments(t) {
		flipByte(t, path)
	}
	require.Contains(t, rig.Run(t, "restore", "--check", b.url()).Err, "is damaged")
	c.Restart(c.Nodes[0])
	rig.Until(t, "the backup is whole again", func() bool { return rig.Run(t, "restore", "--check", b.url()).Code == 0 })
}
