package operate

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// folder is a Prometheus data folder that is being written.
type folder struct {
	*tsdb.DB
	t *testing.T
}

func newFolder(t *testing.T) folder {
	options := tsdb.DefaultOptions()
	options.OutOfOrderTimeWindow, options.EnableOverlappingCompaction = 24*hour, false
	db, err := tsdb.Open(t.TempDir(), nil, nil, options, nil)
	require.NoError(t, err)
	db.DisableCompactions()
	return folder{db, t}
}

// scrape stores every nth of a series' scrapes from start to end, each as a record of its own.
func (f folder) scrape(name string, start, end, n int64) (ref storage.SeriesRef) {
	for at := start; at <= end; at += n * 15 * second {
		app := f.Appender(f.t.Context())
		var err error
		ref, err = app.Append(0, rig.Labels(name), at, float64(at/second%1000))
		require.NoError(f.t, err)
		require.NoError(f.t, app.Commit())
	}
	return ref
}

// close notes what Prometheus' own querier reads as what the cluster must have.
func (f folder) close(c rig.Client) (samples int) {
	q, err := f.Querier(math.MinInt64, math.MaxInt64)
	require.NoError(f.t, err)
	set := q.Select(f.t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "", ""))
	for set.Next() {
		points, err := storage.ExpandSamples(set.At().Iterator(nil), nil)
		require.NoError(f.t, err)
		s := promql.Series{Metric: set.At().Labels()}
		for _, p := range points {
			s.Floats = append(s.Floats, promql.FPoint{T: p.T(), F: p.F()})
		}
		c.Acked.Add(s)
		samples += len(points)
	}
	require.NoError(f.t, set.Err())
	require.NoError(f.t, q.Close())
	require.NoError(f.t, f.Close())
	return samples
}

func TestImportOfAFolderGivesWhatItsQuerierReads(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	for name, fill := range map[string]func(f folder, name string){
		"deleted_late_samples": func(f folder, name string) {
			f.scrape(name, now-hour, now, 2)
			f.scrape(name, now-hour+15*second, now, 2)
			require.NoError(f.t, f.Delete(f.t.Context(), now-40*minute, now-20*minute, labels.MustNewMatcher(labels.MatchEqual, "__name__", name)))
		},
		"corrected_after_a_cut": func(f folder, name string) {
			remove := func(from, to int64) {
				require.NoError(f.t, f.Delete(f.t.Context(), from, to, labels.MustNewMatcher(labels.MatchEqual, "__name__", name)))
			}
			f.scrape(name, now-hour, now, 1)
			remove(now-50*minute, now-40*minute)
			require.NoError(f.t, f.CompactHead(tsdb.NewRangeHead(f.Head(), now-hour, now-30*minute)))
			f.scrape(name, now-50*minute, now-40*minute, 1)
		},
		"late_during_a_compaction": func(f folder, name string) {
			f.scrape(name, now-hour, now, 2)
			f.scrape(name, now-hour+15*second, now-50*minute, 2)
			_, err := tsdb.NewOOOCompactionHead(f.t.Context(), f.Head()) // with which one begins
			require.NoError(f.t, err)
			f.scrape(name, now-15*second, now, 2)
		},
		"late_compacted_and_deleted": func(f folder, name string) {
			f.scrape(name, now-10*minute, now, 1)
			f.scrape(name, now-hour, now-15*minute, 1)
			require.NoError(f.t, f.CompactOOOHead(f.t.Context()))
			require.NoError(f.t, f.Delete(f.t.Context(), now-40*minute, now-20*minute, labels.MustNewMatcher(labels.MatchEqual, "__name__", name)))
			require.NoError(f.t, f.CleanTombstones())
			f.scrape(name+"_other", now, now, 1)
			f.scrape(name+"_other", now-minute, now-minute, 1)
		},
		"selected_series": func(f folder, name string) {
			selected := f.scrape(name+`{i="0"}`, now-hour, now, 1)
			f.scrape(name+`{i="1"}`, now-hour, now, 1)
			require.NoError(f.t, f.CompactSelectedSeries([]storage.SeriesRef{selected}))
			require.NotEmpty(f.t, f.Blocks())
		},
		"lost_and_found": func(f folder, name string) {
			f.scrape(name, now-hour, now, 1)
			// The tests may run as root, whom no mode stops. This is as unreadable as that folder is to others.
			require.NoError(f.t, os.MkdirAll(filepath.Join(f.Dir(), "lost+found", "meta.json"), 0o700))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, f := c.For(t), newFolder(t)
			fill(f, name)
			samples := f.close(c.Client)
			loaded, _ := load(c.Client, 0, "import", f.Dir())
			require.EqualValues(t, samples, loaded.Stored)
			require.NotEmpty(t, c.Check(rig.Query{Expr: "count_over_time(" + name + "[2h])", End: now}).Values())
		})
	}
}

// Prometheus logs the marker before the histograms that precede it, so only its chunks have those in order.
func TestImportKeepsTheHistogramsBeforeAMarkerInTheirRequest(t *testing.T) {
	rig.Parallel(t)
	c, now, f := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), newFolder(t)
	for from := int64(0); from < 400; from += 20 {
		app := f.Appender(t.Context())
		const stale = 50
		if from == 40 { // A request's floats come before its histograms.
			_, err := app.Append(0, rig.Labels("h"), now-(400-stale)*second, math.Float64frombits(value.StaleNaN))
			require.NoError(t, err)
		}
		for k := from; k < from+20; k++ {
			if k != stale {
				_, err := app.AppendHistogram(0, rig.Labels("h"), now-(400-k)*second, nil, tsdbutil.GenerateTestFloatHistogram(k))
				require.NoError(t, err)
			}
		}
		require.NoError(t, app.Commit())
	}
	require.NoError(t, f.Close())
	load(c.Client, 0, "import", f.Dir())
	require.Equal(t, []float64{399}, c.Ask(rig.Query{Expr: "count_over_time(h[1h])", End: now}).Values())
}

func TestImportKeepsTheHistogramsBeforeAMarkerInAnOpenChunk(t *testing.T) {
	rig.Parallel(t)
	c, now, f := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), newFolder(t)
	at := func(k int64) int64 { return now - (30-k)*second }
	for name, stale := range map[string]int64{"ints": 15, "floats": 19, "custom": 12, "deleted": 15} {
		for from := int64(0); from < 30; from += 10 {
			app := f.Appender(t.Context())
			var err error
			if from == 10 {
				_, err = app.Append(0, rig.Labels(name), at(stale), math.Float64frombits(value.StaleNaN))
				require.NoError(t, err)
			}
			for k := from; k < from+10; k++ {
				switch {
				case k == stale:
				case name == "floats":
					_, err = app.AppendHistogram(0, rig.Labels(name), at(k), nil, tsdbutil.GenerateTestFloatHistogram(k))
				case name == "custom":
					_, err = app.AppendHistogram(0, rig.Labels(name), at(k), tsdbutil.GenerateTestCustomBucketsHistogram(k), nil)
				default:
					_, err = app.AppendHistogram(0, rig.Labels(name), at(k), tsdbutil.GenerateTestHistogram(k), nil)
				}
				require.NoError(t, err)
			}
			require.NoError(t, app.Commit())
		}
	}
	require.NoError(t, f.Delete(t.Context(), at(11), at(12), labels.MustNewMatcher(labels.MatchEqual, "__name__", "deleted")))
	require.NoError(t, f.Close())
	load(c.Client, 0, "import", f.Dir())
	for name, want := range map[string]float64{"ints": 29, "floats": 29, "custom": 29, "deleted": 27} {
		require.Equal(t, []float64{want}, c.Ask(rig.Query{Expr: "count_over_time(" + name + "[1h])", End: now}).Values(), name)
	}
}

func TestImportStopsAtADamagedLog(t *testing.T) {
	rig.Parallel(t)
	c, now, f := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute), newFolder(t)
	f.scrape("m", now-hour, now, 2)
	f.scrape("m", now-hour+15*second, now, 2)
	samples := f.close(c.Client)
	for _, log := range []string{"wal", "wbl"} {
		path := filepath.Join(f.Dir(), log, "00000000")
		whole, err := os.ReadFile(path)
		require.NoError(t, err)
		whole[1000] ^= 0xff
		require.NoError(t, os.WriteFile(path, whole, 0o600))
		out := c.Run("import", f.Dir())
		require.Equal(t, 1, out.Code, out.Out)
		require.Contains(t, out.Err, path+" is damaged")
		require.Empty(t, c.Ask(rig.Query{Expr: "count_over_time(m[2h])", End: now}).Values())

		whole[1000] ^= 0xff
		require.NoError(t, os.WriteFile(path, whole, 0o600))
	}
	torn := []byte{1, 0, 40, 1, 2, 3, 4, 2, 0} // the header of a record of 40 bytes, and two of them
	require.NoError(t, os.WriteFile(filepath.Join(f.Dir(), "wal", "00000001"), torn, 0o600))
	loaded, _ := load(c.Client, 0, "import", f.Dir())
	require.EqualValues(t, samples, loaded.Stored)
}

// A power cut leaves such zeros, and Prometheus goes on with that log in a new segment.
func TestImportStoresAllOfALogThatEndsInZeros(t *testing.T) {
	rig.Parallel(t)
	c, now := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(minute)
	for _, zeros := range []int{300, 70_000} {
		name, f := fmt.Sprint("m", zeros), newFolder(t)
		f.scrape(name, now-hour, now, 1)
		path := filepath.Join(f.Dir(), "wal", "00000000")
		unpadded, err := os.ReadFile(path)
		require.NoError(t, err)
		samples := f.close(c.Client)
		require.NoError(t, os.WriteFile(path, append(unpadded, make([]byte, zeros)...), 0o600))
		report := fmt.Sprintf("%s is damaged: its last %d bytes are zeros", path, zeros)

		out := c.Run("import", f.Dir())
		require.Equal(t, 1, out.Code, out.Out)
		require.Equal(t, []float64{float64(samples)}, c.Ask(rig.Query{Expr: "count_over_time(" + name + "[2h])", End: now}).Values())
		require.Contains(t, out.Err, report)

		require.NoError(t, os.WriteFile(filepath.Join(f.Dir(), "wal", "00000001"), nil, 0o600))
		out = c.Run("import", f.Dir())
		require.Equal(t, 1, out.Code, out.Out)
		require.Contains(t, out.Err, report)
	}
}

func TestOnePrometheusBlocksImportedOneByOneLoseNothing(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4"), rig.Now(2*hour)-minute
	for _, late := range []struct{ every, first int64 }{{20, 0}, {20, 1}, {2, 0}} {
		name, f := fmt.Sprintf("late_%d_%d", late.every, late.first), newFolder(t)
		for k := int64(0); k <= 240; k++ {
			at := end - hour + k*15*second
			if k%late.every != 1 {
				f.scrape(name, at, at, 1)
			}
		}
		f.scrape(name, end-hour+15*second, end, late.every)
		require.NoError(t, f.CompactHead(tsdb.NewRangeHead(f.Head(), end-hour, end)))
		require.NoError(t, f.CompactOOOHead(t.Context()))
		blocks := f.Blocks()
		require.Len(t, blocks, 2)
		require.Equal(t, 241, f.close(c.Client))
		if meta := blocks[0].Meta(); meta.Compaction.FromOutOfOrder() != (late.first == 1) {
			blocks[0], blocks[1] = blocks[1], blocks[0]
		}
		for _, b := range blocks {
			load(c.Client, 0, "import", b.Dir())
		}
		require.Equal(t, []float64{241}, c.Check(rig.Query{Expr: "count_over_time(" + name + "[2h])", End: end}).Values())
	}
}
