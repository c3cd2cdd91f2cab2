package tsblock

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/suite"
)

// memoryFiles counts what is read of it.
type memoryFiles struct {
	content        map[string][]byte
	bytes, largest atomic.Int64
}

func filesOf(t testing.TB, dir string) *memoryFiles {
	f := &memoryFiles{content: map[string][]byte{}}
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			f.content[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	}))
	return f
}

func (f *memoryFiles) Sizes() map[string]int64 {
	sizes := map[string]int64{}
	for name, content := range f.content {
		sizes[name] = int64(len(content))
	}
	return sizes
}

func (f *memoryFiles) ReadAt(_ context.Context, name string, dst []byte, offset int64) error {
	copy(dst, f.content[name][offset:offset+int64(len(dst))])
	f.bytes.Add(int64(len(dst)))
	f.largest.Store(max(f.largest.Load(), int64(len(dst))))
	return nil
}

// writeBlock writes the series that have the labels m{i="…"}, with the library's encoders.
func writeBlock(t testing.TB, segmentSize int64, series map[string][]chunkenc.Chunk) string {
	dir := t.TempDir()
	chunkWriter, err := chunks.NewWriter(filepath.Join(dir, "chunks"), chunks.WithSegmentSize(segmentSize))
	require.NoError(t, err)
	indexWriter, err := index.NewWriter(t.Context(), filepath.Join(dir, IndexFile))
	require.NoError(t, err)
	values := slices.Sorted(maps.Keys(series))
	for _, symbol := range slices.Concat(values, []string{"__name__", "i", "m"}) {
		require.NoError(t, indexWriter.AddSymbol(symbol))
	}
	for ref, value := range values {
		var metas []chunks.Meta
		for _, chunk := range series[value] {
			meta := chunks.Meta{Chunk: chunk, MinTime: math.MaxInt64}
			for it := chunk.Iterator(nil); it.Next() != chunkenc.ValNone; {
				meta.MinTime = min(meta.MinTime, it.AtT())
				meta.MaxTime = it.AtT()
			}
			metas = append(metas, meta)
		}
		require.NoError(t, chunkWriter.WriteChunks(metas...))
		require.NoError(t, indexWriter.AddSeries(storage.SeriesRef(ref), labels.FromStrings("__name__", "m", "i", value), metas...))
	}
	require.NoError(t, indexWriter.Close())
	require.NoError(t, chunkWriter.Close())
	require.NoError(t, os.WriteFile(filepath.Join(dir, "meta.json"), []byte(`{"version":1,"minTime":0,"maxTime":1000000000}`), 0o600))
	return dir
}

// randomSeries has chunks of every encoding. A time has the same sample in all blocks.
func randomSeries(t testing.TB, r *rand.Rand, count int) map[string][]chunkenc.Chunk {
	series := map[string][]chunkenc.Chunk{}
	for range count {
		var list []chunkenc.Chunk
		for stretch := range int64(r.IntN(24)) {
			encoding := []chunkenc.Encoding{chunkenc.EncXOR, chunkenc.EncXOR2}[r.IntN(2)]
			if stretch%5 == 3 {
				encoding = []chunkenc.Encoding{chunkenc.EncHistogram, chunkenc.EncFloatHistogram}[r.IntN(2)]
			}
			chunk, err := chunkenc.NewEmptyChunk(encoding)
			require.NoError(t, err)
			app, err := chunk.Appender()
			require.NoError(t, err)
			for at := 100*stretch + r.Int64N(99); at < 100*stretch+100 && err == nil; at += 1 + r.Int64N(2) {
				switch encoding {
				case chunkenc.EncHistogram:
					_, _, app, err = app.AppendHistogram(nil, 0, at, tsdbutil.GenerateTestHistogram(at), true)
				case chunkenc.EncFloatHistogram:
					_, _, app, err = app.AppendFloatHistogram(nil, 0, at, tsdbutil.GenerateTestHistogram(at).ToFloat(nil), true)
				default:
					app.Append(0, at, float64(at)/3)
				}
			}
			require.NoError(t, err)
			list = append(list, chunk)
		}
		series[strconv.Itoa(r.IntN(2*count))] = list
	}
	return series
}

func describe(t int64, v float64, h *histogram.FloatHistogram) string {
	if h != nil {
		return fmt.Sprint(t, " ", h.Count, " ", h.Sum, " ", h.PositiveBuckets)
	}
	return fmt.Sprint(t, " ", v)
}

var everything = Selection{From: math.MinInt64, To: math.MaxInt64, Choose: func(l labels.Labels) (labels.Labels, bool) { return l, true }}

func readAll(ctx context.Context, count int, files ...*memoryFiles) (map[string][]string, error) {
	var g Group
	for _, f := range files {
		b, err := Open(ctx, "B", f)
		if err != nil {
			return nil, err
		}
		g = append(g, b)
	}
	all := map[string][]string{}
	for number := range count {
		err := g.Read(ctx, Slice{number, count}, everything, func(s *frame.Series) error {
			name := s.Labels.String()
			for i, at := range s.T {
				all[name] = append(all[name], describe(at, s.V[i], s.Histogram(i)))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

func libraryAll(t *testing.T, dirs []string) map[string][]string {
	var sets []storage.SeriesSet
	for _, dir := range dirs {
		block, err := tsdb.OpenBlock(nil, dir, nil, nil)
		require.NoError(t, err)
		defer block.Close()
		q, err := tsdb.NewBlockQuerier(block, math.MinInt64, math.MaxInt64)
		require.NoError(t, err)
		defer q.Close()
		sets = append(sets, q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "", "")))
	}
	all := map[string][]string{}
	set := storage.NewMergeSeriesSet(sets, 0, storage.ChainedSeriesMerge)
	for set.Next() {
		name, it := set.At().Labels().String(), set.At().Iterator(nil)
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			if kind == chunkenc.ValFloat {
				at, v := it.At()
				all[name] = append(all[name], describe(at, v, nil))
			} else {
				at, h := it.AtFloatHistogram(nil)
				all[name] = append(all[name], describe(at, 0, h))
			}
		}
	}
	require.NoError(t, set.Err())
	return all
}

func deleteSome(t testing.TB, dir, pattern string, from, to int64) {
	block, err := tsdb.OpenBlock(nil, dir, nil, nil)
	require.NoError(t, err)
	require.NoError(t, block.Delete(t.Context(), from, to, labels.MustNewMatcher(labels.MatchRegexp, "i", pattern)))
	require.NoError(t, block.Close())
}

func TestTheSlicesOfAGroupHoldWhatPrometheusReads(t *testing.T) {
	r := suite.Rand(t)
	for round := range 12 {
		var dirs []string
		var files []*memoryFiles
		for range 1 + round%4 {
			dir := writeBlock(t, 20_000, randomSeries(t, r, r.IntN(30)))
			from := r.Int64N(1000)
			deleteSome(t, dir, ".*[1-5]", from, from+r.Int64N(400))
			dirs = append(dirs, dir)
			files = append(files, filesOf(t, dir))
		}
		got, err := readAll(t.Context(), 1<<r.IntN(7), files...)
		require.NoError(t, err)
		require.Equal(t, libraryAll(t, dirs), got, "round %d", round)
	}
}

func floatChunk(t testing.TB, from, to int64, value func(int64) float64) chunkenc.Chunk {
	chunk := chunkenc.NewXORChunk()
	app, err := chunk.Appender()
	require.NoError(t, err)
	for at := from; at <= to; at++ {
		app.Append(0, at, value(at))
	}
	return chunk
}

func TestTheFirstBlockWinsWhereBlocksDiffer(t *testing.T) {
	block := func(from, to int64, v float64) *memoryFiles {
		return filesOf(t, writeBlock(t, 1000, map[string][]chunkenc.Chunk{"0": {floatChunk(t, from, to, func(int64) float64 { return v })}}))
	}
	got, err := readAll(t.Context(), 1, block(2, 3, 7), block(1, 4, 9))
	require.NoError(t, err)
	require.Equal(t, []string{"1 9", "2 7", "3 7", "4 9"}, got[`{__name__="m", i="0"}`])
}

func TestAHistogramKeepsTheEmptyBucketsThatPrometheusReturns(t *testing.T) {
	sent := &histogram.FloatHistogram{Count: 3, PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: []float64{2, 0, 1}}
	chunk := chunkenc.NewFloatHistogramChunk()
	appender, err := chunk.Appender()
	require.NoError(t, err)
	_, _, _, err = appender.AppendFloatHistogram(nil, 0, 1, sent.Copy(), true)
	require.NoError(t, err)
	var got frame.Series
	require.NoError(t, new(chunkReader).decodeBody(chunk.Encoding(), chunk.Bytes(), &got))
	require.True(t, sent.Equals(got.H[0]), "%#v", got.H[0])
}

func TestALargeBlockIsReadOnceInSmallRanges(t *testing.T) {
	r := suite.Rand(t)
	chunk := floatChunk(t, 0, 119, func(int64) float64 { return r.Float64() })
	series := map[string][]chunkenc.Chunk{}
	for i := range 20_000 {
		series[strconv.Itoa(i)] = []chunkenc.Chunk{chunk}
	}
	files := filesOf(t, writeBlock(t, 8<<20, series))
	b, err := Open(t.Context(), "B", files)
	require.NoError(t, err)
	samples := 0
	for number := range 4 {
		require.NoError(t, Group{b}.Read(t.Context(), Slice{number, 4}, everything, func(s *frame.Series) error {
			samples += len(s.T)
			return nil
		}))
	}
	require.Equal(t, 20_000*120, samples)
	require.LessOrEqual(t, files.largest.Load(), int64(largestRead))
	var size int64
	for _, one := range files.Sizes() {
		size += one
	}
	require.Less(t, files.bytes.Load(), size)

	files.bytes.Store(0)
	none := Selection{Choose: func(l labels.Labels) (labels.Labels, bool) { return l, false }}
	require.NoError(t, Group{b}.Read(t.Context(), Slice{0, 1}, none, nil))
	require.Less(t, files.bytes.Load(), int64(len(files.content[IndexFile])), "series that are passed over cost no chunk")
}

func smallBlock(t testing.TB) *memoryFiles {
	series := map[string][]chunkenc.Chunk{}
	for i := range 4 {
		series[strconv.Itoa(i)] = []chunkenc.Chunk{floatChunk(t, 0, 9, func(at int64) float64 { return float64(at + int64(i)) })}
	}
	dir := writeBlock(t, 100, series)
	deleteSome(t, dir, "1", 3, 4)
	return filesOf(t, dir)
}

func TestDamageGivesAnErrorOrChangesNothing(t *testing.T) {
	files := smallBlock(t)
	want, err := readAll(t.Context(), 2, files)
	require.NoError(t, err)
	check := func(what string) {
		got, err := readAll(t.Context(), 2, files)
		if err != nil {
			require.ErrorContains(t, err, "block B: ", what)
			return
		}
		require.Equal(t, want, got, what)
	}
	for name, whole := range maps.Clone(files.content) {
		for i := range whole {
			for bit := range 8 {
				whole[i] ^= 1 << bit
				check(fmt.Sprint(name, " at ", i))
				whole[i] ^= 1 << bit
			}
			if name != TombstonesFile || i > 0 { // A block need have none.
				files.content[name] = whole[:i]
				check(fmt.Sprint(name, " cut at ", i))
				files.content[name] = whole
			}
		}
		if name != TombstonesFile {
			delete(files.content, name)
			check("without " + name)
			files.content[name] = whole
		}
	}
}

func FuzzBlock(f *testing.F) {
	files := smallBlock(f)
	f.Add(files.content[IndexFile], files.content[ChunksFolder+"000001"], files.content[TombstonesFile])
	f.Fuzz(func(t *testing.T, index, chunks, tombstones []byte) {
		own := &memoryFiles{content: maps.Clone(files.content)}
		own.content[IndexFile] = index
		own.content[ChunksFolder+"000001"] = chunks
		own.content[TombstonesFile] = tombstones
		_, _ = readAll(t.Context(), 2, own)
	})
}
