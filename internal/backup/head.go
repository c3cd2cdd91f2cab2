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
)

// Prometheus moves full chunks from its head to chunksDir, and a replay of its logs counts on finding them there. Those
// of late samples are no use to an import: the folder also keeps some that were compacted and since deleted, and lacks
// those that are still in a buffer. So late samples come from their log alone, and the others from both.
const chunksDir = "chunks_head"

// dropMarkers rewrites a log of late samples without the records that make a replay leave a series' samples to chunksDir.
func dropMarkers(dir string) error {
	return rewriteLog(dir, func(data []byte) ([]byte, error) {
		if new(record.Decoder).Type(data) == record.MmapMarkers {
			return nil, nil
		}
		return data, nil
	})
}

// copyChunks copies the chunks of the samples that came in order from the data folder dir to scratch. A replay alone
// drops the histograms of a request that had a stale marker among them. As Prometheus does, it leaves to the log all that follows damage.
// The chunks of the references in renamed get new ones.
func copyChunks(scratch, dir string, renamed renaming) (isWhole bool, _ error) {
	if _, err := os.Stat(filepath.Join(dir, chunksDir)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	all := filepath.Join(scratch, chunksDir+".all")
	defer os.RemoveAll(all)
	if err := os.CopyFS(all, os.DirFS(filepath.Join(dir, chunksDir))); err != nil {
		return false, err
	}
	open := func(dir string) (*chunks.ChunkDiskMapper, error) {
		return chunks.NewChunkDiskMapper(nil, dir, chunkenc.NewPool(), chunks.DefaultWriteBufferSize, 0)
	}
	from, damage := open(all)
	if damage != nil {
		return false, nil
	}
	defer from.Close()
	to, err := open(filepath.Join(scratch, chunksDir))
	if err != nil {
		return false, err
	}
	damage = from.IterateAllChunks(func(series chunks.HeadSeriesRef, ref chunks.ChunkDiskMapperRef, mint, maxt int64, _ uint16, _ chunkenc.Encoding, late bool) error {
		chunk, damage := from.Chunk(ref)
		if damage == nil && !late {
			to.WriteChunk(renamed.of(series), mint, maxt, chunk, false, func(failed error) { err = failed })
		}
		return cmp.Or(damage, err)
	})
	return damage == nil, errors.Join(err, to.Close())
}
