package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/fault"
)

// pieceSamples is how much of a block's series is in memory at once.
const pieceSamples = 1024

// Block is a Prometheus block on disk.
type Block struct {
	Dir string
	tsdb.BlockMeta
}

// FindBlocks returns, oldest first, the blocks that each of paths is or directly holds.
func FindBlocks(paths ...string) (blocks []Block, err error) {
	for _, path := range paths {
		entries, err := os.ReadDir(path)
		if err != nil {
			return nil, fault.Invalid("%w", err)
		}
		dirs, before := []string{path}, len(blocks)
		for _, e := range entries {
			// An extension marks a block that Prometheus is writing or deleting.
			if !e.Type().IsRegular() && filepath.Ext(e.Name()) == "" {
				dirs = append(dirs, filepath.Join(path, e.Name()))
			}
		}
		for _, dir := range dirs {
			if b, err := readBlock(dir); err == nil {
				blocks = append(blocks, b)
			} else if !errors.Is(err, errNoBlock) {
				return nil, fmt.Errorf("block %s: %w", dir, err)
			}
		}
		if len(blocks) == before {
			return nil, fault.Invalid("%s holds no Prometheus block", path)
		}
	}
	slices.SortFunc(blocks, func(a, b Block) int { return cmp.Compare(a.MinTime, b.MinTime) })
	return blocks, nil
}

var errNoBlock = errors.New("not a block")

func readBlock(dir string) (Block, error) {
	b := Block{Dir: dir}
	meta, err := os.ReadFile(filepath.Join(dir, "meta.json"))
	if _, noIndex := os.Stat(filepath.Join(dir, "index")); errors.Is(err, fs.ErrNotExist) && noIndex != nil {
		return b, errNoBlock
	} else if err != nil {
		return b, err
	}
	return b, json.Unmarshal(meta, &b.BlockMeta)
}

// Import loads blocks, less what their tombstones delete, and only reads them. Each series gets those labels of extra
// that it lacks, as it does from Prometheus' external_labels.
func (j *Job) Import(ctx context.Context, blocks []Block, extra labels.Labels) (Loaded, error) {
	var samples int64
	for _, b := range blocks {
		samples += int64(b.Stats.NumSamples)
	}
	l, err := j.newLoader(ctx, samples)
	if err != nil {
		return Loaded{}, err
	}
	for _, b := range blocks {
		if b.MaxTime <= l.result.Floor {
			l.note(Loaded{Expired: int64(b.Stats.NumSamples), Floor: l.result.Floor})
		} else if err := l.importBlock(ctx, b.Dir, extra); err != nil {
			return l.result, fmt.Errorf("the import is unfinished, and safe to run again: block %s: %w", b.Dir, err)
		}
	}
	return l.result, nil
}

func (l *loader) importBlock(ctx context.Context, dir string, extra labels.Labels) error {
	block, err := tsdb.OpenBlock(nil, dir, nil, nil)
	if err != nil {
		return err
	}
	defer block.Close()
	return l.run(ctx, func(ctx context.Context, lane int, sink frame.Sink) error {
		q, err := tsdb.NewBlockQuerier(block, math.MinInt64, math.MaxInt64)
		if err != nil {
			return err
		}
		defer q.Close()
		hints := &storage.SelectHints{Start: math.MinInt64, End: math.MaxInt64, ShardIndex: uint64(lane), ShardCount: lanes}
		return copySeries(q.Select(ctx, false, hints, labels.MustNewMatcher(labels.MatchEqual, "", "")), extra, sink)
	})
}

func copySeries(set storage.SeriesSet, extra labels.Labels, sink frame.Sink) error {
	var (
		piece frame.Series
		it    chunkenc.Iterator
	)
	for builder := labels.NewBuilder(extra); set.Next(); builder.Reset(extra) {
		set.At().Labels().Range(func(l labels.Label) { builder.Set(l.Name, l.Value) })
		piece.Labels, it = builder.Labels(), set.At().Iterator(it)
		for more := true; more; {
			more = readPiece(it, &piece)
			if err := cmp.Or(it.Err(), sink.Add(&piece)); err != nil {
				return err
			}
		}
	}
	return set.Err()
}

// readPiece replaces the samples of s with the next of it, and reports whether more may follow.
func readPiece(it chunkenc.Iterator, s *frame.Series) bool {
	for s.T, s.V, s.H = s.T[:0], s.V[:0], s.H[:0]; len(s.T) < pieceSamples; {
		var (
			t int64
			v float64
			h *histogram.FloatHistogram
		)
		switch it.Next() {
		case chunkenc.ValNone:
			return false
		case chunkenc.ValFloat:
			t, v = it.At()
		default:
			t, h = it.AtFloatHistogram(nil)
		}
		s.T, s.V, s.H = append(s.T, t), append(s.V, v), append(s.H, h)
	}
	return true
}
