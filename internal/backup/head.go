package backup

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
)

// This file prepares the head of a Prometheus data folder for an import (see wal.go). Prometheus moves full chunks from its head
// to chunksDir, and a replay of its logs counts on finding them there.
//
// The chunks of late (out-of-order) samples are no use to an import: the folder keeps some that were compacted and since deleted,
// and lacks those that are still in a buffer. So late samples come from their log alone, and in-order samples from both the log
// and the chunks.
const chunksDir = "chunks_head"

// dropMarkers rewrites a log of late samples without the records that make a replay leave a series' samples to chunksDir.
func dropMarkers(dir string) (err error) {
	marked := dir + ".marked"
	if err := os.Rename(dir, marked); err != nil {
		return err
	}
	defer os.RemoveAll(marked)
	segments, err := wlog.NewSegmentsReader(marked)
	if err != nil {
		return err
	}
	defer segments.Close()
	log, err := wlog.New(nil, nil, dir, compression.Snappy)
	if err != nil {
		return err
	}
	records := wlog.NewReader(segments)
	for err == nil && records.Next() {
		if new(record.Decoder).Type(records.Record()) != record.MmapMarkers {
			err = log.Log(records.Record())
		}
	}
	return errors.Join(err, records.Err(), log.Close())
}

// copyChunks copies the chunks of the samples that came in order from the data folder dir to scratch. A replay alone
// drops the histograms of a request that had a stale marker among them. As Prometheus does, it leaves to the log all that follows damage.
func copyChunks(scratch, dir string) error {
	if _, err := os.Stat(filepath.Join(dir, chunksDir)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	all := filepath.Join(scratch, chunksDir+".all")
	defer os.RemoveAll(all)
	if err := os.CopyFS(all, os.DirFS(filepath.Join(dir, chunksDir))); err != nil {
		return err
	}
	open := func(dir string) (*chunks.ChunkDiskMapper, error) {
		return chunks.NewChunkDiskMapper(nil, dir, chunkenc.NewPool(), chunks.DefaultWriteBufferSize, 0)
	}
	from, damage := open(all)
	if damage != nil {
		return nil
	}
	defer from.Close()
	to, err := open(filepath.Join(scratch, chunksDir))
	if err != nil {
		return err
	}
	_ = from.IterateAllChunks(func(series chunks.HeadSeriesRef, ref chunks.ChunkDiskMapperRef, mint, maxt int64, _ uint16, _ chunkenc.Encoding, late bool) error {
		chunk, damage := from.Chunk(ref)
		if damage == nil && !late {
			to.WriteChunk(series, mint, maxt, chunk, false, func(failed error) { err = failed })
		}
		return cmp.Or(damage, err)
	})
	return errors.Join(err, to.Close())
}
