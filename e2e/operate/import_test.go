package operate

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// writeBlock has Prometheus' TSDB write a block of the series, and of whole-numbered histograms under the name ints.
func writeBlock(t *testing.T, dir string, all []promql.Series, ints map[int64]*histogram.Histogram) string {
	w, err := tsdb.NewBlockWriter(slog.New(slog.DiscardHandler), dir, 24*hour)
	require.NoError(t, err)
	defer w.Close()
	app := w.Appender(t.Context())
	must := func(_ any, err error) { require.NoError(t, err) }
	for _, s := range all {
		for _, p := range s.Floats {
			must(app.Append(0, s.Metric, p.T, p.F))
		}
		for _, p := range s.Histograms {
			whole := ints[p.T]
			if s.Metric.Get("__name__") == "ints" {
				must(app.AppendHistogram(0, s.Metric, p.T, whole.Copy(), nil))
			} else {
				must(app.AppendHistogram(0, s.Metric, p.T, nil, p.H.Copy()))
			}
		}
	}
	require.NoError(t, app.Commit())
	id, err := w.Flush(t.Context())
	require.NoError(t, err)
	return filepath.Join(dir, id.String())
}

func TestImportGivesWhatPrometheusWouldRead(t *testing.T) {
	rig.Parallel(t)
	dir, end := t.TempDir(), rig.Now(minute)
	start := end - 5*hour // longer than the piece of a series that an import holds at once
	ints := map[int64]*histogram.Histogram{
		start: tsdbutil.GenerateTestHistogram(1), start + minute: tsdbutil.GenerateTestHistogram(2), start + 2*minute: {Sum: math.Float64frombits(value.StaleNaN)},
	}
	data := append(variety(start, end), promql.Series{Metric: rig.Labels("ints")},
		rig.Series("minus_zero", end, end, 1, func(int) float64 { return math.Copysign(0, -1) }))
	for at := start; ints[at] != nil; at += minute {
		data[len(data)-2].Histograms = append(data[len(data)-2].Histograms, promql.HPoint{T: at, H: ints[at].ToFloat(nil)})
	}
	overlap := []promql.Series{rig.Series("thirds", start, start+hour, 15*second, func(i int) float64 { return float64(i) / 3 })}
	writeBlock(t, dir, overlap, nil)
	path := writeBlock(t, dir, data, ints)

	block, err := tsdb.OpenBlock(nil, path, nil, nil)
	require.NoError(t, err)
	require.NoError(t, block.Delete(t.Context(), start+hour, start+2*hour, labels.MustNewMatcher(labels.MatchEqual, "pod", "p3")))
	require.NoError(t, block.Close())
	require.NoError(t, os.Mkdir(filepath.Join(dir, "wal"), 0o700))

	c := rig.Start(t, rig.Options{})
	for i, s := range data {
		if s.Metric.Get("pod") == "p3" {
			data[i].Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return start+hour <= p.T && p.T <= start+2*hour })
		}
		if !s.Metric.Has("job") {
			data[i].Metric = labels.NewBuilder(s.Metric).Set("job", "external").Labels()
		}
	}
	c.Acked.Add(data...)
	for range 2 {
		loaded, _ := load(c.Client, 0, "import", dir, "--label", "job=external")
		require.Equal(t, count(data), loaded.Stored, "what two blocks share counts once")
		checkVariety(c.Client, start, end)
		require.NotEmpty(t, c.Check(rig.Query{Expr: "ints", Start: start, End: start + 10*minute, Step: minute}).Matrix)
		require.Equal(t, []float64{math.Inf(-1)}, c.Check(rig.Query{Expr: "1 / minus_zero", End: end}).Values())
	}

	require.Contains(t, c.Run("import", t.TempDir()).Err, "holds no Prometheus block")
	chunks := filepath.Join(path, "chunks", "000001")
	content, err := os.ReadFile(chunks)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(chunks, content, 0o600))
	out := c.Run("import", path, "--label", "job=external")
	require.Equal(t, 1, out.Code)
	require.Contains(t, out.Err, path)
	checkVariety(c.Client, start, end)
}

// thanosBlock writes a block as Thanos would, with more in its meta.json.
func thanosBlock(t *testing.T, dir, thanos string, all ...promql.Series) string {
	path := writeBlock(t, dir, all, nil)
	content, err := os.ReadFile(filepath.Join(path, "meta.json"))
	require.NoError(t, err)
	var meta map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(content, &meta))
	meta["thanos"] = json.RawMessage(thanos)
	content, err = json.Marshal(meta)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(path, "meta.json"), content, 0o600))
	return path
}

func TestImportLeavesNothingOutUnasked(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4", "--retention", "4h"), rig.Now(minute)
	one := func(int) float64 { return 1 }
	from := func(ms int64) string { return fmt.Sprintf("--from=%d", ms/1000) }

	bucket := t.TempDir()
	thanosBlock(t, bucket, `{"labels":{"site":"eu","replica":"a","__compactor_shard_id__":"1_of_2"}}`, rig.Series("m", now-6*hour, now, hour/2, one))
	thanosBlock(t, bucket, `{"labels":{"site":"us"}}`, rig.Series("m", now-hour, now, hour/2, one))
	for _, args := range [][]string{{"import", bucket}, {"import", bucket, from(now - 5*hour)}} {
		out := c.Run(args...)
		require.Equal(t, 2, out.Code)
		require.Contains(t, out.Err, "nothing was written")
		require.Empty(t, c.Ask(rig.Query{Expr: "m", End: now}).Values())
	}
	loaded, _ := load(c.Client, 0, "import", bucket, from(now-2*hour), "--label", "replica=", "--label", "site=other")
	require.Equal(t, []int64{5 + 3, 8}, []int64{loaded.Stored, loaded.Skipped})
	c.Acked.Add(rig.Series(`m{site="eu"}`, now-2*hour, now, hour/2, one), rig.Series(`m{site="us"}`, now-hour, now, hour/2, one))
	require.Len(t, c.Check(rig.Query{Expr: "m", Start: now - 3*hour, End: now, Step: hour / 2}).Matrix, 2)

	coarse := thanosBlock(t, bucket, `{"downsample":{"resolution":300000}}`, rig.Series("m", now, now, 1, one))
	loaded, stderr := load(c.Client, 1, "import", bucket, from(now-2*hour), "--label", "replica=")
	require.EqualValues(t, 5+3, loaded.Stored)
	require.Contains(t, stderr, coarse+" is downsampled")

	data, options := t.TempDir(), tsdb.DefaultOptions()
	options.OutOfOrderTimeWindow = hour
	db, err := tsdb.Open(data, nil, nil, options, nil)
	require.NoError(t, err)
	for _, at := range []int64{now - 2*minute, now, now - minute} { // the last is out of order
		app := db.Appender(t.Context())
		_, err := app.Append(0, rig.Labels("logged"), at, 1)
		require.NoError(t, err)
		require.NoError(t, app.Commit())
	}
	require.NoError(t, db.Close())
	loaded, _ = load(c.Client, 0, "import", data)
	require.EqualValues(t, 3, loaded.Stored)
	require.Equal(t, []float64{3}, c.Ask(rig.Query{Expr: "count_over_time(logged[5m])", End: now}).Values())
}

func TestImportDoesNotCountBesideRemoteWrite(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	one := func(int) float64 { return 1 }
	c.Write(rig.Series(`up{job="a",instance="b:1",site="eu"}`, now-10*minute, now, minute, one))
	block := writeBlock(t, t.TempDir(), []promql.Series{rig.Series(`up{job="a",instance="b:1"}`, now-hour, now, minute, one)}, nil)
	sum := func(at int64) []float64 { return c.Ask(rig.Query{Expr: "sum(up)", End: at}).Values() }

	out := c.Run("import", block)
	require.Equal(t, 2, out.Code)
	require.Contains(t, out.Err, "--label site=eu")
	require.Empty(t, sum(now-hour))

	load(c.Client, 0, "import", block, "--label", "site=eu")
	require.Equal(t, []float64{1}, sum(now-hour))
	require.Equal(t, []float64{1}, sum(now))

	load(c.Client, 0, "import", block, "--label", "site=") // it is another Prometheus
	require.Equal(t, []float64{2}, sum(now))
}

func TestALateBlockLosesItsReplicaLabelToo(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	one := func(int) float64 { return 1 }
	load(c.Client, 0, "import", thanosBlock(t, t.TempDir(), `{"labels":{"__out_of_order__":"true"}}`,
		rig.Series(`up{job="a",prometheus_replica="p-0"}`, now-hour, now, minute, one), rig.Series(`up{job="b"}`, now-hour, now, minute, one)))
	c.Acked.Add(rig.Series(`up{job="a"}`, now-hour, now, minute, one), rig.Series(`up{job="b"}`, now-hour, now, minute, one))
	require.Equal(t, 2*61, checkSamples(c.Client, "up", now-hour, now, minute))
}

func TestBlocksThatHoldBothReplicasGiveTheFirst(t *testing.T) {
	rig.Parallel(t)
	c, end, dir := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)-minute, t.TempDir()
	for from := end - 3*hour; from < end; from += hour {
		var both []promql.Series
		for i := range 60 {
			scrapes := func(replica string, offset int64) promql.Series {
				return rig.Series(fmt.Sprintf(`m{i="%d",prometheus_replica=%q}`, i, replica), from+offset, from+hour-1, 15*second, func(int) float64 { return 1 })
			}
			both = append(both, scrapes("a", 0), scrapes("b", 14*second))
		}
		writeBlock(t, dir, both, nil)
	}
	load(c.Client, 0, "import", dir)
	require.Equal(t, slices.Repeat([]float64{3 * 240}, 60), c.Ask(rig.Query{Expr: "count_over_time(m[4h])", End: end - 10*second}).Values())
}

func TestTheLabelCheckAsksOnlyForTheBlocksTargets(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Start(t, rig.Options{Flags: map[string][]string{"gateway": {"--memory", "48MiB"}}}), rig.Now(minute)
	target := func(i int, at int64) promql.Series {
		return rig.Series(fmt.Sprintf(`up{job="a",instance="%0400d"}`, i), at, at, 1, func(int) float64 { return 1 })
	}
	for i := 0; c.Get("/api/v1/series?match[]=up").Code == http.StatusOK; {
		for range 10 {
			var some []promql.Series
			for range 500 {
				i, some = i+1, append(some, target(i, now))
			}
			c.Write(some...)
		}
	}
	loaded, _ := load(c.Client, 0, "import", writeBlock(t, t.TempDir(), []promql.Series{target(7, now-hour)}, nil))
	require.EqualValues(t, 1, loaded.Stored)
}

// Each replica reads the counter later than its timestamps say, and b's clock is ahead, so their samples mixed would fall.
func TestImportOfAPairGivesOneReplicaAtATime(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	scrapes := func(labels string, from, to, ahead int64) []promql.Series {
		return []promql.Series{
			rig.Series("m"+labels, from+ahead, to+ahead, 15*second, func(i int) float64 { return float64((from-now+2*hour-ahead)/second + 15*int64(i)) }),
			rig.Series("up"+labels, from+ahead, to+ahead, 15*second, func(int) float64 { return 1 }),
		}
	}
	ask := func(expr string) []float64 { return c.Ask(rig.Query{Expr: expr, End: now}).Values() }
	c.Write(scrapes(`{prometheus_replica="prometheus-k8s-1"}`, now-30*minute, now-minute, 4*second)...)

	bucket := t.TempDir()
	thanosBlock(t, bucket, `{"labels":{"prometheus_replica":"prometheus-k8s-0"}}`, scrapes("", now-hour, now-10*minute, 0)...)
	loaded, _ := load(c.Client, 0, "import", bucket)
	require.EqualValues(t, 2*201, loaded.Stored)
	require.Equal(t, []float64{237}, ask("count_over_time(m[2h])"))

	thanosBlock(t, bucket, `{"labels":{"prometheus_replica":"prometheus-k8s-1"}}`, scrapes("", now-70*minute, now-10*minute, 4*second)...)
	load(c.Client, 0, "import", bucket)
	require.Equal(t, []float64{277}, ask("count_over_time(m[2h])"))
	require.Equal(t, []float64{0}, ask("resets(m[2h])"))
	require.Equal(t, []float64{1}, ask("sum(up)"))
}
