package operate

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestImportNoticesMissingExternalLabels(t *testing.T) {
	rig.Parallel(t)
	now, one := rig.Now(minute), func(int) float64 { return 1 }
	var replaced []promql.Series
	for i := range 40 {
		replaced = append(replaced, rig.Series(fmt.Sprintf(`up{job="a",instance="a:%d"}`, i), now-hour, now-30*minute, minute, one))
	}
	alive := func(metric, more string) promql.Series {
		return rig.Series(metric+`{job="a",instance="b:1"`+more+`}`, now-20*minute, now, minute, one)
	}
	for name, c := range map[string]struct {
		written string
		blocks  [][]promql.Series
	}{
		"after a rollout":            {"up", [][]promql.Series{append(replaced, alive("up", ""))}},
		"behind a backfilled block":  {"up", [][]promql.Series{{alive("up", "")}, {rig.Series("rule", now, now+minute, minute, one)}}},
		"when remote write drops up": {"m", [][]promql.Series{{alive("up", ""), alive("m", "")}}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, dir := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), t.TempDir()
			cluster.Write(alive(c.written, `,site="eu"`))
			for _, series := range c.blocks {
				writeBlock(t, dir, series, nil)
			}
			out := cluster.Run("import", dir)
			require.Equal(t, 2, out.Code, out.Out)
			require.Contains(t, out.Err, "--label site=eu")
			load(cluster.Client, 0, "import", dir, "--label", "site=eu")
			require.Equal(t, []float64{1}, cluster.Ask(rig.Query{Expr: "sum(" + c.written + ")", End: now}).Values())
		})
	}
}

func TestImportOfBothReplicasShowsEachScrapeOnceAtAnyLength(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	for _, named := range []bool{true, false} {
		for i, replica := range []string{"a", "b"} {
			start := now - hour + int64(i)*100
			floats := rig.Series(fmt.Sprintf(`f{named="%t"}`, named), start, start+pieceLength*second, second, func(i int) float64 { return float64(i) })
			histograms := promql.Series{Metric: rig.Labels(fmt.Sprintf(`h{named="%t"}`, named))}
			for k := range int64(17) {
				histograms.Histograms = append(histograms.Histograms, promql.HPoint{T: start + k*second, H: tsdbutil.GenerateTestFloatHistogram(k)})
			}
			args := []string{"import", writeBlock(t, t.TempDir(), []promql.Series{floats, histograms}, nil)}
			if named || replica == "b" { // one with no name is a stream like any other
				args = append(args, "--label", "__replica__="+replica)
			}
			load(c.Client, 0, args...)
		}
	}
	ask := func(expr string) []float64 { return c.Ask(rig.Query{Expr: expr, End: now}).Values() }
	require.Equal(t, []float64{pieceLength + 1, pieceLength + 1}, ask("count_over_time(f[2h])"))
	require.Equal(t, []float64{17, 17}, ask("count_over_time(h[2h])"))

	last := now - hour + (pieceLength-1)*second + 100
	load(c.Client, 0, "import", writeBlock(t, t.TempDir(), []promql.Series{rig.Series(`f{named="true"}`, last, last, 1, func(int) float64 { return pieceLength - 1 })}, nil), "--label", "__replica__=b")
	require.Equal(t, []float64{pieceLength + 1}, ask(`count_over_time(f{named="true"}[2h])`), "a block with one sample of the series")
}

// pieceLength is how many samples of a series an import holds at once.
const pieceLength = 1024

// Prometheus' remote write sends -0 as 0.
func TestImportOverRemoteWriteTakesMinusZeroForZero(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	zeros := func(sign float64) promql.Series {
		return rig.Series("rule", now-hour, now, minute, func(int) float64 { return math.Copysign(0, sign) })
	}
	c.Write(zeros(1))
	loaded, _ := load(c.Client, 0, "import", writeBlock(t, t.TempDir(), []promql.Series{zeros(-1)}, nil))
	require.EqualValues(t, 61, loaded.Stored)
}

func TestAHistogramsSumOfMinusZeroIsLoadedAsItIsAndEqualsZero(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	summing := func(name string, sign float64) promql.Series {
		return promql.Series{Metric: rig.Labels(name), Histograms: []promql.HPoint{{T: now, H: &histogram.FloatHistogram{Sum: math.Copysign(0, sign)}}}}
	}
	c.Write(summing("written", 1))
	load(c.Client, 0, "import", writeBlock(t, t.TempDir(), []promql.Series{summing("written", -1), summing("loaded", -1)}, nil))
	require.Equal(t, []float64{math.Inf(-1)}, c.Ask(rig.Query{Expr: "1 / histogram_sum(loaded)", End: now}).Values())
	require.Equal(t, []float64{math.Inf(-1)}, c.Ask(rig.Query{Expr: "1 / histogram_sum(loaded)", End: now}.Exactly()).Values())
	require.Contains(t, c.Ask(rig.Query{Expr: "loaded[1m]", End: now}).Body, `"sum":"-0"`)

	saved, to := filepath.Join(t.TempDir(), "backup"), rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4")
	require.Zero(t, c.Run("backup", saved).Code)
	load(to.Client, 0, "restore", saved)
	require.Equal(t, []float64{math.Inf(-1)}, to.Ask(rig.Query{Expr: "1 / histogram_sum(loaded)", End: now}).Values())
}

func TestImportDropsTheLabelsThatCortexAndMimirDoNotShow(t *testing.T) {
	rig.Parallel(t)
	c, now, bucket := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), t.TempDir()
	up := func(from int64) promql.Series {
		return rig.Series("up", from, now, 2*minute, func(int) float64 { return 1 })
	}
	thanosBlock(t, bucket, `{"labels":{"__org_id__":"fake"}}`, up(now-hour))
	thanosBlock(t, bucket, `{"labels":{"__org_id__":"fake","__out_of_order__":"true"}}`, up(now-hour+minute))
	load(c.Client, 0, "import", bucket)
	c.Acked.Add(up(now-hour), up(now-hour+minute))
	require.Equal(t, []float64{61}, c.Check(rig.Query{Expr: "count_over_time(up[2h])", End: now}).Values())

	thanosBlock(t, bucket, `{"labels":{"__org_id__":"other"}}`, up(now-hour))
	out := c.Run("import", bucket)
	require.Equal(t, 2, out.Code)
	require.Contains(t, out.Err, "tenants")
}

func TestImportPassesOverABlockThatACompactorHasReplaced(t *testing.T) {
	rig.Parallel(t)
	c, now, bucket := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), t.TempDir()
	block := func(name string) string {
		return thanosBlock(t, bucket, "{}", rig.Series(name, now, now, 1, func(int) float64 { return 1 }))
	}
	replaced, rewritten, alone := block(`m{is="deleted"}`), block(`m{is="kept"}`), block(`m{is="only marked"}`)
	meta, err := os.ReadFile(filepath.Join(rewritten, "meta.json"))
	require.NoError(t, err)
	meta = bytes.Replace(meta, []byte(`"sources":[`), []byte(`"sources":["`+filepath.Base(replaced)+`",`), 1)
	require.NoError(t, os.WriteFile(filepath.Join(rewritten, "meta.json"), meta, 0o600))
	for _, dir := range []string{replaced, alone} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, "deletion-mark.json"), []byte("{}"), 0o600))
	}
	loaded, stderr := load(c.Client, 0, "import", bucket)
	require.Equal(t, []string{alone}, loaded.Marked)
	require.Contains(t, stderr, alone+" is marked for deletion. It is imported")
	require.Equal(t, []float64{2}, c.Ask(rig.Query{Expr: `count(m)`, End: now}).Values())
	require.Empty(t, c.Ask(rig.Query{Expr: `m{is="deleted"}`, End: now}).Values())
}

func TestImportOfABucketKeepsToOneReplicaAcrossBlocks(t *testing.T) {
	rig.Parallel(t)
	c, start, bucket := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)-3*hour, t.TempDir()
	one := func(int) float64 { return 1 }
	for replica, offset := range map[string]int64{"a": 50 * second, "b": 10 * second} {
		for i := range int64(2) {
			from := start + i*hour
			series := []promql.Series{rig.Series("m", from+offset, from+hour-1, minute, one)}
			if (replica == "a") == (i == 0) { // they take turns at having the earlier block
				series = append(series, rig.Series("early", from, from, 1, one))
			}
			thanosBlock(t, bucket, `{"labels":{"__replica__":"`+replica+`"}}`, series...)
		}
	}
	load(c.Client, 0, "import", bucket)
	require.Empty(t, c.Ask(rig.Query{Expr: "count_over_time(m[25s]) > 1", End: start + hour + 12*second}).Values())
	require.NotEmpty(t, c.Ask(rig.Query{Expr: "count_over_time(m[25s])", End: start + hour + 12*second}).Values())
}

// The replicas evaluate a rule at the same times, over their own scrapes.
func TestASecondReplicasRuleResultsAreImportedAndNotShown(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	for i, replica := range []string{"a", "b"} {
		rule := rig.Series("rule", now-hour, now, minute, func(int) float64 { return float64(i) })
		loaded, _ := load(c.Client, 0, "import", writeBlock(t, t.TempDir(), []promql.Series{rule}, nil), "--label", "__replica__="+replica)
		require.EqualValues(t, 61, loaded.Stored)
	}
	require.Equal(t, []float64{0}, c.Ask(rig.Query{Expr: "max_over_time(rule[2h])", End: now}).Values())
}
