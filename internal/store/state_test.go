package store

import (
	"errors"
	"strconv"
	"sync"
	"testing"
	"unsafe"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/wire"
)

func TestTwoSeriesFillACacheLine(t *testing.T) { require.EqualValues(t, 32, unsafe.Sizeof(series{})) }

func seedShard(f testing.TB) (*Shard, []byte) {
	s, err := Open(f.TempDir(), Options{})
	require.NoError(f, err)
	f.Cleanup(func() { s.Close() })
	sh, err := s.Open(0)
	require.NoError(f, err)
	var b batch.Builder
	ref := b.Define(labels.FromStrings("__name__", "g", "a", "b"))
	b.Float(ref, 2, 1)
	b.Float(ref, 1, 1)
	b.Histogram(ref, 3, tsdbutil.GenerateTestHistogram(1), nil)
	b.Histogram(ref, 4, tsdbutil.GenerateTestHistogram(2), nil)
	b.Metadata("g", metadata.Metadata{Help: "h"})
	require.NoError(f, sh.Apply(cluster.Position{Epoch: 1, Index: 1}, b.Append(nil), nil))
	return sh, b.Append(nil)
}

func FuzzState(f *testing.F) {
	sh, _ := seedShard(f)
	f.Add(sh.encoded())
	f.Fuzz(func(t *testing.T, data []byte) {
		if st, err := decodeState(data, nil); err == nil {
			again, err := decodeState(st.encoded(), nil)
			require.NoError(t, err)
			require.Equal(t, int(st.live.series.Len()), int(again.live.series.Len()))
		}
	})
}

func FuzzManifest(f *testing.F) {
	sh, _ := seedShard(f)
	cp, err := sh.Checkpoint()
	require.NoError(f, err)
	f.Add(cp.next.manifest(sh.files))
	f.Fuzz(func(t *testing.T, data []byte) {
		loaded := sh.store.newShard(0)
		defer loaded.cancel()
		m, err := decodeManifest(data)
		if err != nil {
			m, err = decodeUntaggedManifest(data)
		}
		if err == nil {
			err = loaded.openManifest(sh.dir, m)
		}
		if err != nil && !errors.Is(err, wire.ErrVersion) {
			require.ErrorIs(t, asDamage(err), ErrCorrupt)
		}
	})
}

// FuzzApply checks that whatever decodes can be applied and packed, and then applied again.
func FuzzApply(f *testing.F) {
	seed, entry := seedShard(f)
	f.Add(entry)
	f.Add(batch.Sweep(5))
	f.Fuzz(func(t *testing.T, entry []byte) {
		sh := seed.store.newShard(1)
		defer sh.cancel()
		if _, err := batch.Check(entry); err != nil {
			return
		}
		require.NoError(t, sh.Apply(cluster.Position{Index: 1}, entry, nil))
		c, err := sh.capture()
		require.NoError(t, err)
		seg, err := c.packInMemory()
		require.NoError(t, err)
		sh.release(c, &shardfile.File{Segment: seg})
		require.NoError(t, sh.Apply(cluster.Position{Index: 2}, entry, nil))
	})
}

func TestACheckpointForgetsTheLabelsOfASeriesThatRetiredEmpty(t *testing.T) {
	sh, _ := seedShard(t)
	index := sh.Position().Index
	apply := func(entry []byte) {
		index++
		require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: index}, entry, nil))
	}
	var once, always batch.Builder
	once.Define(labels.FromStrings("__name__", "g", "secret", "hunter2"))
	for i := range 20 {
		always.Define(labels.FromStrings("__name__", "g", "id", strconv.Itoa(i)))
	}
	apply(once.Append(nil))
	require.Contains(t, checkpointText(t, sh), "hunter2")
	for range retireAfter {
		apply(always.Append(nil))
		apply(batch.Sweep(0))
	}
	require.NotContains(t, checkpointText(t, sh), "hunter2")
}

// checkpointText publishes a checkpoint, and returns its state with the labels that it has taken over from the last.
func checkpointText(t *testing.T, sh *Shard) string {
	cp, err := sh.Checkpoint()
	require.NoError(t, err)
	require.NoError(t, cp.Publish())
	data, err := sh.store.decoder.DecodeAll(cp.next.state, nil)
	require.NoError(t, err)
	return string(data)
}

// encoded returns a state as a checkpoint has it, but not compressed.
func (st *state) encoded() []byte {
	saved := st.snapshot()
	w := newSeriesWriter(saved, labelpool.Saved{})
	for capacity := make([]copiedSeries, slotsAtOnce); saved.series.next < saved.series.end; {
		for _, s := range saved.series.take(capacity) {
			w.add(&s)
		}
	}
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	packed, _ := (&Store{encoders: sync.Pool{New: newEncoder}}).compress(saved, w, earlierLabels{})
	data, _ := decoder.DecodeAll(packed, nil)
	return data
}
