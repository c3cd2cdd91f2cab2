package store_test

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// testdata/format5.zip is a store in which release 0.1.0 ran writeRound for the first oldRounds rounds.
const (
	oldRounds, roundLen = 7, 200
	upgradedSeries      = 12
)

// oldSample gives each way of packing values a series. Series 0 ends in the third round, and retires.
func oldSample(id, k int) (t int64, v float64, ok bool) {
	x := float64(k)
	v = []float64{x, 1, x * x, x / 100, x * 0.1, math.Sin(x), float64(k % 37 * 4096), float64(k / 90)}[id%8]
	if (id == 0 && k == 500) || (id == 9 && k%100 == 50) {
		v = math.Float64frombits(value.StaleNaN)
	}
	return int64(k*4000 + k*k%7 + id/8), v, id > 0 || k <= 500
}

func writeRound(sh *storetest.Shard, round int) {
	sh.Write(func(b *batch.Builder) {
		for id := range upgradedSeries {
			for k := round * roundLen; k < (round+1)*roundLen; k++ {
				if t, v, ok := oldSample(id, k); ok {
					b.Float(b.Define(labels.FromStrings("__name__", "m", "id", strconv.Itoa(id))), t, v)
				}
			}
		}
	})
	sh.Sweep(math.MinInt64)
	sh.Flush()
}

func openCopy(t *testing.T, files fs.FS) (*storetest.Shard, string) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, files))
	s, err := store.Open(dir, store.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return storetest.Open(t, s, 0), dir
}

// requireRounds reads everything, one series at a time and together.
func requireRounds(t *testing.T, sh *storetest.Shard, rounds int) {
	series, err := sh.Select(nil, nil, 0, math.MaxInt64)
	require.NoError(t, err)
	require.Len(t, series, upgradedSeries)
	require.NoError(t, readTogether(sh.Shard, series, store.Range{MaxT: math.MaxInt64}, func(i int, r *store.Samples, inStrip bool) error {
		var want, got store.Samples
		id, _ := strconv.Atoi(sh.Labels(series[i]).Get("id"))
		for k := range rounds * roundLen {
			if t, v, ok := oldSample(id, k); ok {
				want.T, want.V = append(want.T, t), append(want.V, v)
			}
		}
		require.NoError(t, sh.Load(series[i], 0, math.MaxInt64, &got))
		require.True(t, inStrip)
		for k, v := range want.V {
			require.True(t, math.Float64bits(v) == math.Float64bits(got.V[k]) && math.Float64bits(v) == math.Float64bits(r.V[k]), "series %d, sample %d", id, k)
		}
		require.Equal(t, want.T, got.T)
		require.Equal(t, want.T, r.T)
		return nil
	}))
}

func filesIn(t *testing.T, dir fs.FS) fstest.MapFS {
	files := fstest.MapFS{}
	names, err := fs.Glob(dir, "0000/*")
	for i := 0; err == nil && i < len(names); i++ {
		files[names[i]] = new(fstest.MapFile)
		files[names[i]].Data, err = fs.ReadFile(dir, names[i])
	}
	require.NoError(t, err)
	return files
}

func countOld(files fstest.MapFS) (n int) {
	for _, f := range files {
		if bytes.HasPrefix(f.Data, []byte("TMSEG\x05")) {
			n++
		}
	}
	return n
}

// Old segments are read as they are until compaction rewrites them. A crash can come at any point of that.
func TestSegmentsOfTheFirstReleaseStayWholeThroughCrashes(t *testing.T) {
	archive, err := zip.OpenReader(filepath.Join("testdata", "format5.zip"))
	require.NoError(t, err)
	defer archive.Close()
	before := filesIn(t, archive)
	require.Greater(t, countOld(before), 2)
	for round := oldRounds; countOld(before) > 0; round++ {
		require.Less(t, round, 4*oldRounds, "the old segments are never rewritten")
		sh, dir := openCopy(t, before)
		requireRounds(t, sh, round)
		writeRound(sh, round)
		require.NoError(t, sh.Compact())
		require.NoError(t, sh.Store.Close())
		after := filesIn(t, os.DirFS(dir))

		halfWritten, unpublished, undeleted := maps.Clone(before), maps.Clone(before), maps.Clone(before)
		for name, f := range after {
			undeleted[name] = f
			if name != "0000/checkpoint" {
				unpublished[name] = f
			}
			if strings.HasSuffix(name, ".seg") && before[name] == nil {
				halfWritten["tmp/"+filepath.Base(name)] = &fstest.MapFile{Data: f.Data[:len(f.Data)/2]}
			}
		}
		for _, crash := range []struct {
			files  fs.FS
			rounds int
		}{{halfWritten, round}, {unpublished, round}, {undeleted, round + 1}} {
			sh, _ := openCopy(t, crash.files)
			requireRounds(t, sh, crash.rounds)
			writeRound(sh, crash.rounds)
			require.NoError(t, sh.Compact())
			requireRounds(t, sh, crash.rounds+1)
		}
		before = after
	}
}
