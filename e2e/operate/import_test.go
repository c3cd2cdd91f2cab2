package operate

import (
	"log/slog"
	"math"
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
			if whole := ints[p.T]; s.Metric.Get("__name__") == "ints" {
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
		loaded, stderr := load(c.Client, 0, "import", dir, "--label", "job=external")
		require.Equal(t, count(data)+count(overlap), loaded.Stored)
		require.Contains(t, stderr, "write-ahead log")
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
