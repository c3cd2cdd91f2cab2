package operate

import (
	"archive/zip"
	"flag"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

var writeCrashed = flag.Bool("write-crashed", false, "write the fixture of TestAClusterThatHistogramsCrashedStarts; only in a checkout of 0.2.0")

const (
	crashedFixture = "testdata/crashed/histograms.zip"
	// The fixture has each of troublemakers twice: from crashedInFiles on in segments, and from crashedInLogs on only in the logs.
	crashedInFiles, crashedInLogs = fixtureStart, fixtureStart + 10*minute
	crashedEnd                    = fixtureStart + 20*minute
)

// troublemakers returns histograms that made nodes of 0.2.0 panic (spans), spin (threshold) and run out of memory (wide).
// The fixture holds them, so they must never change.
func troublemakers(start int64) (all []promql.Series) {
	add := func(name string, n int, step int64, shape func(i int) *histogram.FloatHistogram) {
		s := promql.Series{Metric: rig.Labels(name)}
		for i := range n {
			s.Histograms = append(s.Histograms, promql.HPoint{T: start + int64(i)*step, H: shape(i)})
		}
		all = append(all, s)
	}
	ones := func(width int, threshold float64) *histogram.FloatHistogram {
		return &histogram.FloatHistogram{
			CounterResetHint: histogram.GaugeType, Schema: 8, ZeroThreshold: threshold, Count: float64(width), Sum: 1,
			PositiveSpans: []histogram.Span{{Length: uint32(width)}}, PositiveBuckets: slices.Repeat([]float64{1}, width),
		}
	}
	for pod := range 8 {
		add(fmt.Sprintf(`spans{pod="p%d"}`, pod), 20, 15*second, func(int) *histogram.FloatHistogram { return ones(pod%2, 0) })
		add(fmt.Sprintf(`threshold{pod="p%d"}`, pod), 20, 15*second, func(int) *histogram.FloatHistogram { return ones(1, []float64{0, math.NaN()}[pod%2]) })
	}
	add("wide", 240, second, func(i int) *histogram.FloatHistogram { return ones([]int{250_000, 1}[min(i%120, 1)], 0) })
	return all
}

func crashedSum(metric string) rig.Query {
	return rig.Query{Expr: "sum(" + metric + ")", Start: crashedInFiles, End: crashedEnd, Step: 15 * second}
}

func checkTroublemakers(c rig.Client) {
	for _, s := range slices.Concat(troublemakers(crashedInFiles), troublemakers(crashedInLogs)) {
		for _, p := range s.Histograms {
			p.H.ZeroThreshold = 0 // which a stored NaN stands for
		}
		c.Acked.Add(s)
	}
	for _, metric := range []string{"spans", "threshold"} {
		require.Equal(c.T, 8*2*20, checkSamples(c, metric, crashedInFiles, crashedEnd, 15*second))
		c.Check(crashedSum(metric).Exactly())
	}
	require.Equal(c.T, []float64{2 * 240}, c.Check(rig.Query{Expr: "count_over_time(wide[1h])", End: crashedEnd}).Values())
	c.Check(rig.Query{Expr: "histogram_quantile(0.9, last_over_time(wide[1s]))", Start: crashedInFiles, End: crashedEnd, Step: second})
}

// The fixture's plan has summaries of the sums, so every node meets those histograms as it starts.
func TestAClusterThatHistogramsCrashedStarts(t *testing.T) {
	suite.Large(t)
	if *writeCrashed {
		makeCrashed(t)
		return
	}
	rig.Parallel(t)
	archive, err := zip.OpenReader(crashedFixture)
	require.NoError(t, err)
	defer archive.Close()
	dir, saved := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.CopyFS(dir, archive))
	c := rig.Up(t, filepath.Join(dir, "cluster"), "--retention", forever, raiseLevel)
	checkTroublemakers(c.Client)
	for _, metric := range []string{"spans", "threshold"} {
		c.Await("summary", crashedSum(metric))
	}
	require.Zero(t, c.Run("backup", saved).Code)

	for _, backup := range []string{saved, filepath.Join(dir, "backup")} {
		to := rig.Up(t, t.TempDir(), "--retention", forever, "--nodes", "1", "--shards", "8")
		load(to.Client, 0, "restore", backup)
		if backup == saved {
			checkTroublemakers(to.Client)
		} else {
			both := rig.Query{Expr: "sum(count_over_time(spans[1h])) + sum(count_over_time(threshold[1h]))", End: crashedEnd}
			require.Equal(t, []float64{2 * 8 * 20}, to.Ask(both).Values())
		}
	}
}

func makeCrashed(t *testing.T) {
	dir := t.TempDir()
	c := rig.Start(t, rig.Options{Shards: 4, Spread: 2, Flags: map[string][]string{
		"controller": {"--retention", forever}, "node": {"--test-checkpoint-every", "1s", "--memory", "4GiB"},
	}})
	write := func(all ...promql.Series) {
		var req prompb.WriteRequest
		for _, s := range all {
			ts := prompb.TimeSeries{Labels: prompb.FromLabels(s.Metric, nil)}
			points := s.Histograms
			if len(points) > 120 { // Samples that come again make a node unpack their neighbours.
				points = append(points, points[len(points)-2:]...)
			}
			for _, p := range points {
				deltas := make([]int64, len(p.H.PositiveBuckets)) // As floats, the wide ones would be too large.
				copy(deltas, []int64{1})
				ts.Histograms = append(ts.Histograms, prompb.FromIntHistogram(p.T, &histogram.Histogram{
					CounterResetHint: p.H.CounterResetHint, Schema: p.H.Schema, ZeroThreshold: p.H.ZeroThreshold, Count: uint64(p.H.Count), Sum: p.H.Sum,
					PositiveSpans: p.H.PositiveSpans, PositiveBuckets: deltas,
				}))
			}
			req.Timeseries = append(req.Timeseries, ts)
		}
		body, err := req.Marshal()
		require.NoError(t, err)
		rig.Until(t, "the write is acknowledged", func() bool {
			return c.Send(http.MethodPost, "/api/v1/write", string(snappy.Encode(nil, body)), "Content-Type", "application/x-protobuf").Code == http.StatusNoContent
		})
	}
	old := troublemakers(crashedInFiles)
	write(old[:len(old)-1]...)
	require.Zero(t, c.Run("backup", filepath.Join(dir, "backup")).Code) // It cannot do that for the wide one.
	write(old[len(old)-1])
	for _, node := range c.Nodes {
		rig.Until(t, "the samples are in segments", func() bool { return c.At(node.HTTP).Metric("tidemark_store_file_samples") == float64(count(old)) })
		i := slices.Index(node.Args, "--test-checkpoint-every")
		node.Args[i+1] = "1h"
	}
	c.Restart(c.Nodes...)
	write(troublemakers(crashedInLogs)...)
	for _, metric := range []string{"threshold", "spans"} {
		c.Steer("pin", crashedSum(metric))
	}
	for _, node := range c.Nodes {
		node.Kill()
	}
	c.Close()
	for _, p := range c.All() {
		require.NoError(t, os.CopyFS(filepath.Join(dir, "cluster", p.ID), os.DirFS(p.Dir)))
	}
	require.NoError(t, os.MkdirAll(filepath.Dir(crashedFixture), 0o755))
	file, err := os.Create(crashedFixture)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(dir)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}
