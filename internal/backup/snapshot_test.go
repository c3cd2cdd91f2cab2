package backup

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"
)

// server is a Prometheus' storage, which has a sample of some pods every five minutes.
type server struct {
	*tsdb.DB
	t   *testing.T
	now int64
	// window is how late a sample may be.
	window int64
}

const serverStep = 300_000

func (s *server) open(dir string, takesSnapshots bool) {
	options := tsdb.DefaultOptions()
	options.EnableMemorySnapshotOnShutdown = takesSnapshots
	options.OutOfOrderTimeWindow = s.window
	options.NoLockfile = true
	options.StripeSize = 16
	options.MaxBlockChunkSegmentSize = 1 << 16
	db, err := tsdb.Open(dir, nil, nil, options, nil)
	require.NoError(s.t, err)
	db.DisableCompactions()
	s.DB = db
}

func startServer(t *testing.T) *server {
	s := &server{t: t}
	s.open(t.TempDir(), true)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func (s *server) restart(takesSnapshots bool) {
	require.NoError(s.t, s.Close())
	s.open(s.Dir(), takesSnapshots)
}

func (s *server) kill() {
	left := s.t.TempDir()
	require.NoError(s.t, os.CopyFS(left, os.DirFS(s.Dir())))
	require.NoError(s.t, s.Close())
	s.open(left, true)
}

func (s *server) scrape(minutes int, pods ...int) {
	for range minutes / 5 {
		s.now += serverStep
		app := s.Appender(s.t.Context())
		for _, pod := range pods {
			_, err := app.Append(0, labels.FromStrings("pod", fmt.Sprint(pod)), s.now, float64(pod))
			require.NoError(s.t, err)
		}
		require.NoError(s.t, app.Commit())
	}
	require.NoError(s.t, s.Compact(s.t.Context()))
}

func (s *server) addSamples(found map[string]float64, q storage.Querier, err error) {
	require.NoError(s.t, err)
	set := q.Select(s.t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "", ""))
	for set.Next() {
		points, err := storage.ExpandSamples(set.At().Iterator(nil), nil)
		require.NoError(s.t, err)
		for _, p := range points {
			at := fmt.Sprint(set.At().Labels(), p.T()/serverStep)
			if p.Type() == chunkenc.ValFloat {
				found[at] = p.F()
			} else {
				found[at] = p.FH().Count
			}
		}
	}
	require.NoError(s.t, set.Err())
	require.NoError(s.t, q.Close())
}

// requireImportable compares the blocks that an import finds in the running server's folder with its querier.
func (s *server) requireImportable() {
	require.Equal(s.t, s.queried(), s.imported())
}

func (s *server) queried() map[string]float64 {
	found := map[string]float64{}
	q, err := s.Querier(math.MinInt64, math.MaxInt64)
	s.addSamples(found, q, err)
	return found
}

func (s *server) imported() map[string]float64 {
	got := map[string]float64{}
	found, err := new(Job).findBlocks(s.t.Context(), s.t.TempDir(), []string{s.Dir()}, AllTime)
	require.NoError(s.t, err)
	for _, b := range found.blocks {
		block, err := tsdb.OpenBlock(nil, b.Dir, nil, nil)
		require.NoError(s.t, err)
		q, err := tsdb.NewBlockQuerier(block, math.MinInt64, math.MaxInt64)
		s.addSamples(got, q, err)
		require.NoError(s.t, block.Close())
	}
	return got
}

// pauseAndKill leaves samples of pod 2 under a reference that only the snapshot defines.
func (s *server) pauseAndKill() {
	s.scrape(30, 1, 2)
	s.restart(true)
	s.restart(true)
	s.scrape(170, 1)
	s.scrape(120, 1)
	s.scrape(10, 1, 2)
	s.kill()
	s.scrape(50, 1, 2)
}

// replacePod gives pod 3 the reference that pod 2 has had.
func (s *server) replacePod() {
	s.scrape(30, 1, 2)
	s.scrape(170, 1)
	s.restart(true)
	s.scrape(60, 1, 3)
}

func TestAFolderWithAMemorySnapshotGivesWhatItsQuerierReads(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]func(*server){
		"a series returns":     (*server).pauseAndKill,
		"a series is replaced": (*server).replacePod,
		"a checkpoint has both series": func(s *server) {
			s.replacePod()
			for range 3 {
				s.scrape(120, 1, 3)
			}
		},
		"a deletion": func(s *server) {
			s.replacePod()
			require.NoError(s.t, s.Delete(s.t.Context(), s.now-5*serverStep, s.now, labels.MustNewMatcher(labels.MatchEqual, "pod", "3")))
			s.restart(true)
		},
		"the feature was turned off": func(s *server) {
			s.scrape(30, 1, 2)
			s.scrape(170, 1)
			s.restart(false)
			s.scrape(30, 1, 2)
		},
		"that was long ago": func(s *server) {
			s.scrape(30, 1, 2)
			s.restart(false)
			for range 6 {
				s.scrape(120, 1)
			}
			s.restart(false)
			s.scrape(30, 1, 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startServer(t)
			history(s)
			s.requireImportable()
		})
	}
}

func TestASnapshotThatIsNeededAndCannotBeUsedIsDamage(t *testing.T) {
	t.Parallel()
	s := startServer(t)
	s.pauseAndKill()
	snapshot, _, _, err := tsdb.LastChunkSnapshot(s.Dir())
	require.NoError(t, err)
	for _, damaged := range []string{filepath.Join(filepath.Base(snapshot), "00000000"), filepath.Join(chunksDir, "000001")} {
		dir := t.TempDir()
		require.NoError(t, os.CopyFS(dir, os.DirFS(s.Dir())))
		require.NoError(t, os.WriteFile(filepath.Join(dir, damaged), []byte("not what Prometheus wrote"), 0o600))
		_, err = copyLogs(t.TempDir(), dir)
		require.ErrorContains(t, err, filepath.Dir(damaged)+" is damaged")
	}
}

func TestASnapshotKeepsTheChunksOfASeriesSecondReference(t *testing.T) {
	t.Parallel()
	s := &server{t: t}
	s.open(t.TempDir(), false)
	s.scrape(30, 1, 2)
	s.scrape(170, 1)
	s.scrape(80, 1, 2)
	s.restart(true)
	s.scrape(10, 1, 2)
	want := s.queried()
	require.NoError(t, s.Close())
	require.Equal(t, want, s.imported())
}

func TestASnapshotKeepsTheLateSamplesOfASeriesSecondReference(t *testing.T) {
	t.Parallel()
	s := &server{t: t, window: 12 * serverStep}
	s.open(t.TempDir(), false)
	s.scrape(30, 1, 2)
	s.scrape(170, 1)
	s.scrape(10, 1, 2)
	hole := s.now
	s.scrape(30, 1)
	s.scrape(10, 1, 2)

	pod, app := labels.FromStrings("pod", "2"), s.Appender(t.Context())
	must := func(_ storage.SeriesRef, err error) { require.NoError(t, err) }
	must(app.Append(0, pod, hole+serverStep, 7))
	for i, h := range []*histogram.Histogram{tsdbutil.GenerateTestHistogram(1), tsdbutil.GenerateTestCustomBucketsHistogram(1)} {
		must(app.AppendHistogram(0, pod, hole+int64(2+i)*serverStep, h, nil))
		must(app.AppendHistogram(0, pod, hole+int64(4+i)*serverStep, nil, h.ToFloat(nil)))
	}
	require.NoError(t, app.Commit())
	want := s.queried()
	s.restart(true)
	s.restart(false)
	require.NoError(t, s.Close())
	require.Equal(t, want, s.imported())
}
