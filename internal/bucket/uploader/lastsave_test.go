package uploader

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/remote"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/host"
)

// buckets are those of a cluster that has changed its --bucket twice. Its shard 0 has the metric m.
type buckets struct {
	t                     *testing.T
	u                     *Uploader
	m                     *cluster.Map
	shard                 *storetest.Shard
	present, first, later string
	spares                bool // The manifests are stored twice.
}

func newBuckets(t *testing.T) *buckets {
	u, _ := startAlone(t)
	b := &buckets{t: t, u: u, m: u.cfg.Control.Map(), shard: storetest.New(t), present: t.TempDir(), first: t.TempDir(), later: t.TempDir()}
	b.m.Cluster, b.m.Bucket.URL = "c", "file://"+b.present
	b.m.FormerBuckets = []string{"file://" + b.first, "file://" + b.later}
	b.m.Layout.Shards, b.m.Layout.Spread = 1, 1
	b.m.Shards = []cluster.Shard{{View: cluster.View{Epoch: 9, Fresh: true}}}
	for _, dir := range []string{b.present, b.first, b.later} {
		_, err := chain.Claim(t.Context(), u.placeAt("file://"+dir), "c")
		require.NoError(t, err)
	}
	return b
}

// save adds a sample, and saves the shard in some buckets.
func (b *buckets) save(grids []*cluster.Grid, dirs ...string) cluster.Position {
	b.shard.Append(labels.FromStrings("__name__", "m"), int64(b.shard.Position().Index), 1)
	b.shard.Flush()
	s, err := b.shard.Remote().Snapshot(nil)
	require.NoError(b.t, err)
	d := chain.Draft{Cluster: "c", Checkpoint: chain.Checkpoint{Lineage: "c", Position: s.Position, Inventory: s.Append(nil), Grids: grids}}
	d.Settings = b.m.Settings()
	d.Spare = b.spares
	contents := map[string][]byte{}
	for _, o := range s.Objects() {
		r, _ := s.Reader(o)
		contents[o.Name()], err = io.ReadAll(io.NewSectionReader(r, 0, o.Size))
		require.NoError(b.t, err)
		d.Objects = append(d.Objects, chain.Ref{Name: o.Name(), Size: o.Size})
	}
	d.Content = func(ref chain.Ref) io.Reader { return bytes.NewReader(contents[ref.Name]) }
	for _, dir := range dirs {
		c := chain.New(b.u.placeAt("file://"+dir), 0)
		head, err := c.Head(b.t.Context())
		require.NoError(b.t, err)
		_, err = c.Append(b.t.Context(), head, d)
		require.NoError(b.t, err)
	}
	return s.Position
}

// load returns the position that the shard goes on from after a loss.
func (b *buckets) load() (from cluster.Position, _ error) {
	err := b.u.Seed(b.t.Context(), host.Seeding{Map: b.m, Progress: func(int) {}, Load: func(inv *remote.Inventory, reader objects.Reader, allLocal bool) error {
		im, err := storetest.NewStore(b.t).Import(0, false)
		require.NoError(b.t, err)
		defer im.Close()
		from = inv.Position
		return im.Restore(b.t.Context(), inv, reader, allLocal)
	}})
	return from, err
}

func (b *buckets) acceptAgain() { b.m.Shards[0].View.Fallback = b.u.loads[0].failure.Remedy }

func (b *buckets) spoil(dir, pattern string, spoil func(path string) error) {
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	require.NoError(b.t, err)
	require.NotEmpty(b.t, paths)
	for _, path := range paths {
		require.NoError(b.t, spoil(path))
	}
}

func cutShort(path string) error { return os.Truncate(path, 5) }

func zeroAll(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, make([]byte, len(data)), 0o600)
}

func TestALossGivesUpNoObjectThatAnyBucketHas(t *testing.T) {
	for name, spoil := range map[string]func(string) error{"missing": os.Remove, "short": cutShort, "zeroed": zeroAll} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBuckets(t)
			last := b.save(nil, b.present, b.first, b.later)
			b.spoil(b.present, "shards/*/objects/*", spoil)
			b.spoil(b.later, "shards/*/objects/*", zeroAll)
			from, err := b.load()
			require.NoError(t, err)
			require.Equal(t, last, from)

			b.spoil(b.first, "shards/*/objects/*", spoil)
			_, err = b.load()
			require.ErrorContains(t, err, "is damaged")
		})
	}
}

func TestGivingUpADamagedManifestLeadsToTheLatestSaveOfAnyBucket(t *testing.T) {
	b := newBuckets(t)
	b.save(nil, b.first)
	last := b.save(nil, b.later)
	b.save(nil, b.present)
	b.spoil(b.present, "shards/*/manifests/*", cutShort)
	_, err := b.load()
	require.ErrorContains(t, err, "is damaged")
	b.acceptAgain()
	from, err := b.load()
	require.NoError(t, err)
	require.Equal(t, last, from)

	require.NoError(t, os.Rename(b.later, b.later+".away"))
	_, err = b.load()
	require.ErrorContains(t, err, b.later, "a node that cannot see that save must not load an older one")
	require.NoError(t, os.RemoveAll(b.later+".away"))
}

func TestALossWaitsForAnUnreadBucketWhereverItIsListed(t *testing.T) {
	for _, isFirst := range []bool{true, false} {
		b := newBuckets(t)
		whole, gone := b.first, b.later
		if isFirst {
			whole, gone = gone, whole
		}
		old := b.save(nil, whole)
		b.save(nil, gone)
		require.NoError(t, os.RemoveAll(gone))
		_, err := b.load()
		require.ErrorContains(t, err, gone)
		b.acceptAgain()
		from, err := b.load()
		require.NoError(t, err)
		require.Equal(t, old, from)
	}
}

// gridOfMove takes m from shard 0 to shard 1, in a layout that it makes for that.
func (b *buckets) gridOfMove() *cluster.Grid {
	for b.m.Layout.Shards = 2; b.m.Directory().Route(cluster.Whole("m")).Shards[0] != 0; {
		b.m.Layout.Shards++
	}
	g := &cluster.Grid{Metric: "m", Version: cluster.GridVersion{Generation: 1}, Shards: []cluster.ShardID{1}}
	g.Shape.Bands, g.Shape.Rows = 1, 1
	return g
}

func TestAMovedMetricsOldCopyIsFoundInAFormerBucket(t *testing.T) {
	b := newBuckets(t)
	g := b.gridOfMove()
	b.save(nil, b.later)
	before := b.save(nil, b.first)
	b.save([]*cluster.Grid{g}, b.present)
	copies, err := b.u.SavedCopies(t.Context(), b.m, g)
	require.NoError(t, err)
	require.Len(t, copies, 1)
	require.Equal(t, before, copies[0].Inventory.Position)

	require.NoError(t, os.RemoveAll(b.later))
	copies, err = b.u.SavedCopies(t.Context(), b.m, g)
	require.NoError(t, err, "a bucket that is gone stops nothing while another has a settled save")
	require.Len(t, copies, 1)
	require.NoError(t, os.RemoveAll(b.first))
	_, err = b.u.SavedCopies(t.Context(), b.m, g)
	require.ErrorContains(t, err, b.first)
}

// moveAndDamage saves a move of m from shard 0 to shard 1, and damages the only save that has the copy. It returns shard 0's position before.
func (b *buckets) moveAndDamage() (*cluster.Grid, cluster.Position) {
	g := b.gridOfMove()
	others := func(grids ...*cluster.Grid) {
		for id := cluster.ShardID(1); int(id) < b.m.Layout.Shards; id++ {
			c := chain.New(b.u.placeAt(b.m.Bucket.URL), id)
			head, err := c.Head(b.t.Context())
			require.NoError(b.t, err)
			_, err = c.Append(b.t.Context(), head, chain.Draft{Cluster: "c", Spare: b.spares, Checkpoint: chain.Checkpoint{Lineage: "c", Grids: grids, Settings: b.m.Settings()}})
			require.NoError(b.t, err)
		}
	}
	before := b.save(nil, b.present)
	others()
	others(g)
	b.save([]*cluster.Grid{g}, b.present)
	b.save([]*cluster.Grid{g}, b.present)
	require.NoError(b.t, cutShort(filepath.Join(b.present, chain.ManifestKey(1, 2))))
	return g, before
}

func TestAMovedMetricComesFromItsOldShardIfItsOnlySaveOnTheNewIsDamaged(t *testing.T) {
	b := newBuckets(t)
	g, before := b.moveAndDamage()
	copies, err := b.u.SavedCopies(t.Context(), b.m, g)
	require.NoError(t, err)
	require.Len(t, copies, 1)
	require.Equal(t, before, copies[0].Inventory.Position)

	cut, err := chain.ReadCut(t.Context(), b.u.placeAt(b.m.Bucket.URL), true)
	require.NoError(t, err)
	require.Equal(t, before, cut.Manifests[0].Position)
	require.Empty(t, cut.Grids)
}

func TestADamagedManifestDoesNotHideAMovedMetricsEarlierSave(t *testing.T) {
	b := newBuckets(t)
	g := b.gridOfMove()
	before := b.save(nil, b.present)
	b.save([]*cluster.Grid{g}, b.present)
	b.save([]*cluster.Grid{g}, b.present)
	require.NoError(t, cutShort(filepath.Join(b.present, chain.ManifestKey(0, 2))))
	copies, err := b.u.SavedCopies(t.Context(), b.m, g)
	require.NoError(t, err)
	require.Len(t, copies, 1)
	require.Equal(t, before, copies[0].Inventory.Position)
}

func TestADamagedCopyOfAMovesOnlySaveCostsNothing(t *testing.T) {
	b := newBuckets(t)
	b.spares = true
	g, _ := b.moveAndDamage()
	b.spoil(b.present, chain.ManifestKey(0, 1)+"*", os.Remove) // as after a day
	cut, err := chain.ReadCut(t.Context(), b.u.placeAt(b.m.Bucket.URL), false)
	require.NoError(t, err)
	require.Equal(t, b.shard.Position(), cut.Manifests[0].Position)
	require.Equal(t, []*cluster.Grid{g}, cut.Grids)
}

func TestLimitAMovesOnlySaveWithNoSoundCopyTakesSoundShardsBack(t *testing.T) {
	b := newBuckets(t)
	b.moveAndDamage()
	cut, err := chain.ReadCut(t.Context(), b.u.placeAt(b.m.Bucket.URL), true)
	require.NoError(t, err)
	var effect error
	if cut.Manifests[0].Position != b.shard.Position() {
		effect = errors.New("the cut lacks the later entries of a shard that has no damage")
	}
	knownbug.Limit(t, "damaged-head-drops-widened-history", effect)

	require.NoError(t, os.Remove(filepath.Join(b.present, chain.ManifestKey(0, 1))))
	_, err = chain.ReadCut(t.Context(), b.u.placeAt(b.m.Bucket.URL), true)
	knownbug.Limit(t, "damaged-head-drops-widened-history", err)
}
