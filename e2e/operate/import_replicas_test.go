package operate

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// lateAndOther returns a folder with two blocks of one replica, which has 121 samples on time and 30 late ones among them.
func lateAndOther(t *testing.T, end int64) (dir, late, other string) {
	dir, one := t.TempDir(), func(int) float64 { return 1 }
	late = thanosBlock(t, dir, `{"labels":{"__out_of_order__":"true","__replica__":"a"}}`, rig.Series("m", end-30*minute+5*second, end, minute, one))
	other = thanosBlock(t, dir, `{"labels":{"__replica__":"a"}}`, rig.Series("m", end-30*minute, end, 15*second, one))
	return dir, late, other
}

func TestAReplicasLateBlockAndItsOthersComeInAnyOrder(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	_, late, other := lateAndOther(t, end)
	for order, blocks := range map[string][]string{"first": {late, other}, "last": {other, late}} {
		for _, block := range blocks {
			load(c.Client, 0, "import", block, "--label", "late="+order)
		}
	}
	require.Equal(t, []float64{151, 151}, c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values())
	require.Equal(t, []float64{2}, c.Ask(rig.Query{Expr: `count({__name__=~".+"})`, End: end}).Values())
}

func TestImportedStreamsOutlastTheLossOfEachDiskInTurn(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Shards: 4, Flags: map[string][]string{"node": {"--test-checkpoint-every", "1s"}}}), rig.Now(minute)
	_, late, other := lateAndOther(t, end)
	load(c.Client, 0, "import", late)
	for _, node := range c.Nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.Dir))
		require.NoError(t, node.Start())
		c.AwaitWhole()
		rig.Until(t, "the node has its copy in files", func() bool { return c.At(node.HTTP).Metric("tidemark_store_file_samples") > 0 })
	}
	load(c.Client, 0, "import", other)
	require.Equal(t, []float64{151}, c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values())
}

func TestEverySecondSampleMayBeLateAndComeFirstWithNoLabel(t *testing.T) {
	rig.Parallel(t)
	c, end, one := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), func(int) float64 { return 1 }
	load(c.Client, 0, "import", thanosBlock(t, t.TempDir(), `{"labels":{"__out_of_order__":"true"}}`, rig.Series("m", end-30*minute+15*second, end, 30*second, one)))
	load(c.Client, 0, "import", thanosBlock(t, t.TempDir(), "{}", rig.Series("m", end-30*minute, end, 30*second, one)), "--label", "__replica__=")
	require.Equal(t, []float64{121}, c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values())
}

// The writer changes at the sample that is deleted, so its neighbours are only one and a half intervals apart.
func TestARestoreBringsBackOneDeletedSampleOfAPair(t *testing.T) {
	rig.Parallel(t)
	c, end, one := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), func(int) float64 { return 1 }
	seam, saved := end-10*minute, filepath.Join(t.TempDir(), "backup")
	c.Write(rig.Series("m", seam-10*minute, seam, minute, one))
	require.Equal(t, 2, c.TryWrite(rig.Series(`m{__replica__="b"}`, seam+30*second, end, minute, one)).Code/100)
	count := func() []float64 { return c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values() }
	require.Equal(t, []float64{21}, count())
	require.Zero(t, c.Run("backup", saved).Code)
	at := fmt.Sprint(seam / 1000)
	out := c.Run("delete", "m", "--start", at, "--end", at, "--yes")
	require.Zero(t, out.Code, out.Err)
	require.Equal(t, []float64{20}, count())
	load(c.Client, 0, "restore", saved, "--from", at, "--to", at)
	require.Equal(t, []float64{21}, count())
}

func TestARestoreKeepsEachSampleInItsStream(t *testing.T) {
	rig.Parallel(t)
	start := func() rig.Client { return rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4").Client }
	from, to, end, saved := start(), start(), rig.Now(minute), filepath.Join(t.TempDir(), "backup")
	_, late, other := lateAndOther(t, end)
	load(from, 0, "import", late)
	require.Zero(t, from.Run("backup", saved).Code)
	require.Contains(t, from.Run("restore", "--check", saved).Out, " 30 samples")
	restored, _ := load(to, 0, "restore", saved)
	require.EqualValues(t, 30, restored.Stored)
	require.Equal(t, []float64{30}, to.Ask(rig.Query{Expr: "sum_over_time(m[1h])", End: end}).Values())
	load(to, 0, "import", other)
	require.Equal(t, []float64{151}, to.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values())
}

func TestAnImportJoinsTheRemoteWriteOfItsReplica(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	_, _, other := lateAndOther(t, end)
	c.Write(rig.Series(`m{__replica__="a"}`, end-30*minute+5*second, end, minute, func(int) float64 { return 1 }))
	loaded, _ := load(c.Client, 0, "import", other)
	require.EqualValues(t, 121, loaded.Stored)
	require.Equal(t, []float64{151}, c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values())
}

func TestAnImportNeedNotNameItsReplicaIfAPairWritesItsSeries(t *testing.T) {
	rig.Parallel(t)
	c, end, one := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), func(int) float64 { return 1 }
	c.Write(rig.Series(`up{job="j",prometheus_replica="p-0"}`, end-10*minute, end, minute, one))
	block := writeBlock(t, t.TempDir(), []promql.Series{rig.Series(`up{job="j"}`, end-30*minute, end, minute, one)}, nil)
	count := func() []float64 { return c.Ask(rig.Query{Expr: "count_over_time(up[1h])", End: end}).Values() }

	for _, label := range [][]string{nil, {"--label", "__replica__=p-0"}, {"--label", "__replica__="}} {
		load(c.Client, 0, append([]string{"import", block}, label...)...)
		require.Equal(t, []float64{31}, count())
	}
}

// The later block's samples are there with no replica's name, and the earlier block ends 9 s before them, at another interval.
func TestANamedImportAdjoinsAnUnnamedOne(t *testing.T) {
	rig.Parallel(t)
	c, end, one := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), func(int) float64 { return 1 }
	dir, edge := t.TempDir(), end-20*minute
	writeBlock(t, dir, []promql.Series{rig.Series("m", edge-20*minute, edge, minute, one)}, nil)
	load(c.Client, 0, "import", writeBlock(t, dir, []promql.Series{rig.Series("m", edge+9*second, end, 30*second, one)}, nil))
	loaded, _ := load(c.Client, 0, "import", dir, "--label", "__replica__=a")
	require.EqualValues(t, 61, loaded.Stored)
	require.Equal(t, []float64{60}, c.Ask(rig.Query{Expr: "count_over_time(m[1h])", End: end}).Values(), "two streams' samples stay half an interval apart")
}

func TestALoneScrapeBesideAnotherStreamsCountsOnce(t *testing.T) {
	rig.Parallel(t)
	c, end, one := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), func(int) float64 { return 1 }
	first := end - 10*minute
	c.Write(rig.Series("unnamed", first+20*second, end, minute, one))
	c.Write(rig.Series(`short{__replica__="b"}`, first+64, first+64+30*second, 15*second, one))
	c.Write(rig.Series(`lone{__replica__="b"}`, first+40*second, first+40*second, 1, one))
	for name, scrapes := range map[string]float64{"unnamed": 10, "short": 3, "lone": 1} {
		load(c.Client, 0, "import", writeBlock(t, t.TempDir(), []promql.Series{rig.Series(name, first, first, 1, one)}, nil), "--label", "__replica__=a")
		require.Equal(t, []float64{scrapes}, c.Ask(rig.Query{Expr: "count_over_time(" + name + "[1h])", End: end}).Values(), name)
	}
}

// Both replicas evaluate a rule at the same times, and the cluster has b's results when a's are restored.
func TestOneReplicasValuesNeverConflictWithAnothers(t *testing.T) {
	rig.Parallel(t)
	start := func() rig.Client { return rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4").Client }
	from, to, end, saved := start(), start(), rig.Now(minute), filepath.Join(t.TempDir(), "backup")
	results := func(series string, v float64) promql.Series {
		return rig.Series(series, end-10*minute, end, minute, func(int) float64 { return v })
	}
	args := []string{"import", writeBlock(t, t.TempDir(), []promql.Series{results("rule", 1)}, nil), "--label", "__replica__=a"}
	load(from, 0, args...)
	require.Zero(t, from.Run("backup", saved).Code)
	to.Write(results(`rule{__replica__="b"}`, 2))
	load(to, 0, "restore", saved)
	load(to, 0, args...)
	require.Equal(t, []float64{11}, to.Ask(rig.Query{Expr: "sum_over_time(rule[1h])", End: end}).Values())
}

func TestAnotherValueOfTheSameReplicaIsAConflict(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	for code := range 2 {
		block := writeBlock(t, t.TempDir(), []promql.Series{rig.Series("rule", end-10*minute, end, minute, func(int) float64 { return float64(code) })}, nil)
		loaded, _ := load(c.Client, code, "import", block, "--label", "__replica__=a")
		require.EqualValues(t, 11*code, loaded.Rejected)
	}
}
