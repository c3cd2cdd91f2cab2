package bucket

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

// emptyNodes calls meanwhile while no node runs.
func emptyNodes(t *testing.T, c *rig.Cluster, meanwhile func()) {
	for _, node := range c.Nodes {
		node.Kill()
	}
	meanwhile()
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(node.Dir))
		require.NoError(t, node.Start())
	}
}

// acceptOnce is for a cluster of one shard.
func acceptOnce(t *testing.T, c *rig.Cluster) {
	rig.Until(t, "the loss is accepted", func() bool { return strings.Contains(c.Run("accept-loss", "--yes").Out, "from the best copies") })
}

func goesOn(c *rig.Cluster) bool {
	return c.Post("/api/v1/query", url.Values{"query": {`count({job!=""})`}, "timeout": {"1s"}}).Code == http.StatusOK
}

// requireWaitFor fails if the shard goes on before status has named something.
func requireWaitFor(t *testing.T, c *rig.Cluster, name string) {
	rig.Until(t, "status names "+name, func() bool {
		require.False(t, goesOn(c), "the shard has gone on without %s", name)
		return strings.Contains(c.Run("status").Out, name)
	})
}

func TestALostShardWaitsForItsDamagedManifest(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: saving(b.url())})
	end := rig.Now(minute)
	c.Write(gauges("m", end-hour, end-30*minute)...)
	syncBucket(c.Client)
	c.Write(gauges("m", end-minute, end)...)
	syncBucket(c.Client)
	var head string
	var sound []byte
	damageHead := func() {
		var err error
		head = slices.Max(b.glob(t, "shards/*/manifests/[0-9]*[0-9]"))
		require.NoError(t, os.RemoveAll(head+".spare"))
		sound, err = os.ReadFile(head)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(head, int64(len(sound)/2)))
	}

	emptyNodes(t, c, damageHead)
	acceptOnce(t, c)
	requireWaitFor(t, c, filepath.Base(head))
	require.NoError(t, os.WriteFile(head, sound, 0o600))
	rig.Until(t, "the shard goes on", func() bool { return goesOn(c) })
	checkMetric(c.Client, "m", end-hour, end)
}

func TestALostShardCanGiveUpItsDamagedManifest(t *testing.T) {
	rig.Parallel(t)
	b := newFolder(t)
	c := rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: saving(b.url())})
	end := rig.Now(minute)
	c.Write(gauges("m", end-hour, end)...)
	syncBucket(c.Client)
	rig.NewClient(t, c.URL).Write(gauges("later", end, end)...)
	syncBucket(c.Client)
	loseWithDamage(t, c, func() []string {
		head := slices.Max(b.glob(t, "shards/*/manifests/[0-9]*[0-9]"))
		require.NoError(t, os.RemoveAll(head+".spare"))
		return []string{head}
	})
	checkMetric(c.Client, "m", end-hour, end)
	requireSavedAgain(t, c, b)
}

func TestALossBeforeTheFirstSaveInANewBucketGoesOnFromTheFormer(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	for _, first := range []string{"former", "next"} {
		t.Run("founded with "+first, func(t *testing.T) {
			rig.Parallel(t)
			testLossAfterAChangeOfBucket(t, first)
		})
	}
}

func testLossAfterAChangeOfBucket(t *testing.T, first string) {
	g := startGate(t)
	flags := offloading(g.url(first), "2d")
	flags["node"] = []string{"--test-checkpoint-every", "2s"}
	c := rig.Start(t, rig.Options{Shards: 1, Spread: 1, Flags: flags})
	useBucket := func(name string) {
		args := c.Controllers[0].Args
		args[slices.Index(args, "--bucket")+1] = g.url(name)
		c.Restart(c.Controllers[0])
		rig.Until(t, "the bucket changes", func() bool { return strings.Contains(c.Run("bucket").Out, "tidemark/"+name) })
	}
	syncBucket(c.Client)
	useBucket("former")
	old, samples := history(1)
	c.Write(old...)
	awaitRemote(c, samples)
	syncBucket(c.Client)
	refuse := func(refused func(*http.Request) bool) {
		g.set(func(w http.ResponseWriter, r *http.Request) bool {
			if !refused(r) {
				return false
			}
			w.WriteHeader(http.StatusForbidden)
			return true
		})
	}
	var hasTried atomic.Bool
	refuse(func(r *http.Request) bool {
		isSave := r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/next/shards/")
		if isSave {
			hasTried.Store(true)
		}
		return isSave
	})
	useBucket("next")
	rig.Until(t, "a save in the new bucket fails", hasTried.Load)

	emptyNodes(t, c, func() {
		refuse(func(r *http.Request) bool { return strings.Contains(r.URL.String(), "former") })
	})
	acceptOnce(t, c)
	requireWaitFor(t, c, "tidemark/former")
	g.open()
	rig.Until(t, "the shard goes on", func() bool { return goesOn(c) })
	all := rig.Query{Expr: "sum(" + everySample + ")", End: rig.Now(minute), Exact: true}
	c.Check(all)

	require.Equal(t, g.url("next"), syncBucket(c.Client).URL)
	out := rig.Run(t, "restore", "--check", g.url("next"))
	require.Zero(t, out.Code, out.Err)
}
