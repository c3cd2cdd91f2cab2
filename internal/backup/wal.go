package backup

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/prometheus/prometheus/tsdb"
)

// logBlocks has Prometheus' library turn the write-ahead logs of the data folder dir into blocks. It works on a copy
// in scratch, since it would change the logs. Samples before since that arrived in order are in dir's blocks already,
// whose tombstones may have deleted them.
func logBlocks(ctx context.Context, scratch, dir string, since int64) (blocks []Block, err error) {
	for _, name := range []string{"wal", "wbl"} {
		if _, err := os.Stat(filepath.Join(dir, name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := os.CopyFS(filepath.Join(scratch, name), os.DirFS(filepath.Join(dir, name))); err != nil {
			return nil, err
		}
	}
	options := tsdb.DefaultOptions()
	options.RetentionDuration, options.OutOfOrderTimeWindow = 0, math.MaxInt64/4
	db, err := tsdb.Open(scratch, nil, nil, options, nil)
	if err != nil {
		return nil, err
	}
	defer db.Close()
	db.DisableCompactions()
	if err := db.CompactOOOHead(ctx); err != nil {
		return nil, err
	}
	if head := db.Head(); max(since, head.MinTime()) <= head.MaxTime() {
		if err := db.CompactHead(tsdb.NewRangeHead(head, max(since, head.MinTime()), head.MaxTime())); err != nil {
			return nil, err
		}
	}
	for _, b := range db.Blocks() {
		blocks = append(blocks, Block{Dir: b.Dir(), BlockMeta: b.Meta()})
	}
	return blocks, nil
}
