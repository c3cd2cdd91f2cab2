package bucket

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestOldSamplesFollowAWrongBucketAndItsCorrection(t *testing.T) {
	rig.Parallel(t)
	right, wrong := newFolder(t), newFolder(t)
	flags := offloading(right.url(), "2d")
	flags["node"] = []string{"--test-checkpoint-every", "2s"}
	c := rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: flags})
	syncBucket(c.Client)
	useBucket := func(b folder) {
		c.Close()
		args := c.Controllers[0].Args
		args[slices.Index(args, "--bucket")+1] = b.url()
		c.Restart(c.All()...)
	}
	all := rig.Query{Expr: "sum(" + everySample + ")", End: rig.Now(minute), Exact: true}

	useBucket(wrong)
	old, samples := history(1)
	c.Write(old...)
	awaitRemote(c, samples)

	// The first has an earlier backup, and the second nothing.
	former := wrong
	for _, next := range []folder{right, newFolder(t)} {
		useBucket(next)
		c.Check(all)
		require.Equal(t, next.url(), syncBucket(c.Client).URL)
		awaitRemote(c, samples)
		require.NoError(t, os.RemoveAll(string(former)))
		former = next
	}
	destroy(c)
	other := rig.Start(t, rig.Options{Nodes: 1, Shards: 1, Spread: 1, Flags: map[string][]string{"controller": {"--retention", "400d"}}})
	restore(other, former.url(), c.Acked)
	other.Check(all)
}

func TestAnObjectThatTheBucketsCopyLacksIsBroughtOver(t *testing.T) {
	rig.Parallel(t)
	former, next := newFolder(t), newFolder(t)
	flags := offloading(former.url(), "2d")
	flags["node"] = []string{"--test-checkpoint-every", "2s"}
	c := rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: flags})
	old, samples := history(1)
	c.Write(old...)
	awaitRemote(c, samples)
	syncBucket(c.Client)
	c.Close()
	require.NoError(t, os.CopyFS(string(next), os.DirFS(string(former))))
	missed := next.remoteObjects(t)
	require.NotEmpty(t, missed)
	for _, path := range missed {
		require.NoError(t, os.Remove(path))
	}

	args := c.Controllers[0].Args
	args[slices.Index(args, "--bucket")+1] = next.url()
	c.Restart(c.All()...)
	rig.Until(t, "the bucket changes", func() bool { return status(c.Client).URL == next.url() })
	require.Equal(t, next.url(), syncBucket(c.Client).URL)
	c.Close()
	require.NoError(t, os.RemoveAll(string(former)))
	c.Restart(c.All()...)
	c.Check(rig.Query{Expr: "sum(" + everySample + ")", End: rig.Now(minute), Exact: true})
}
