package bucket

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// lastManifest returns both copies of a shard's last manifest.
func (f folder) lastManifest(t *testing.T, shard string) []string {
	spare := slices.Max(f.glob(t, "shards/"+shard+"/manifests/*.spare"))
	return []string{strings.TrimSuffix(spare, ".spare"), spare}
}

func TestNoOneCopyOfAManifestOrAnOwnerMatters(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	old := rig.Start(t, rig.Options{Nodes: 1, Shards: 4, Spread: 1, Flags: saving(b.url())})
	end := rig.Now(minute)
	old.Write(gauges("m", end-hour, end)...)
	succeed(old.Client, "widen", "m")
	syncBucket(old.Client)

	flipByte(t, b.lastManifest(t, "0002")[1])
	flipByte(t, b.glob(t, "owners/*1")[0])
	require.Regexp(t, `owners/0+1 is damaged`, rig.Run(t, "restore", "--check", b.url()).Err)
	syncBucket(old.Client)
	succeed(old.Client, "restore", "--check", b.url())

	destroy(old)
	for i, spare := range slices.Concat(b.glob(t, "shards/*/manifests/*.spare"), b.glob(t, "owners/*.spare")) {
		first := strings.TrimSuffix(spare, ".spare")
		if i%2 == 0 {
			flipByte(t, first)
		} else {
			require.NoError(t, os.Remove(first))
		}
	}
	c := rig.Start(t, rig.Options{Nodes: 1, Shards: 4, Spread: 1, Flags: saving(b.url())})
	restore(c, b.url(), old.Acked)
	checkMetric(c.Client, "m", end-hour, end)
}

func TestALossNeedsOnlyOneCopyOfTheLastManifest(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: saving(b.url())})
	end := rig.Now(minute)
	c.Write(gauges("m", end-hour, end-30*minute)...)
	syncBucket(c.Client)
	c.Write(gauges("m", end-minute, end)...)
	syncBucket(c.Client)

	emptyNodes(t, c, func() { flipByte(t, b.lastManifest(t, "0000")[1]) })
	acceptOnce(t, c)
	rig.Until(t, "the shard goes on", func() bool { return goesOn(c) })
	checkMetric(c.Client, "m", end-hour, end)
}
