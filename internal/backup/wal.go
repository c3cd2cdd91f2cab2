package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strconv"

	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/tombstones"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
)

// logs is what copyLogs has found.
type logs struct {
	exist   bool
	zeroed  []zeroedEnd
	renamed renaming // by copySnapshot
}

// copyLogs copies the write-ahead logs of the data folder dir to scratch, since Prometheus' library changes those that it
// reads. It fails if one is damaged, unless that is only a zeroedEnd.
func copyLogs(scratch, dir string) (found logs, _ error) {
	for _, name := range []string{"wal", "wbl"} {
		if _, err := os.Stat(filepath.Join(dir, name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := os.CopyFS(filepath.Join(scratch, name), os.DirFS(filepath.Join(dir, name))); err != nil {
			return found, err
		}
		failed, err := eachSegment(scratch, name, func(segment string, isLast bool) error {
			zeros, err := cutZeroedEnd(filepath.Join(scratch, segment))
			if err != nil {
				return err
			}
			if zeros > 0 {
				found.zeroed = append(found.zeroed, zeroedEnd{filepath.Join(dir, segment), zeros})
			}
			return checkSegment(filepath.Join(scratch, segment), isLast)
		})
		if err != nil {
			return found, fmt.Errorf("%s is damaged: %w. %s, and the rest can be imported", filepath.Join(dir, failed), err, remedyFor(err))
		}
		found.exist = true
		if name == "wbl" {
			if err := dropMarkers(filepath.Join(scratch, name)); err != nil {
				return found, err
			}
		}
	}
	if !found.exist {
		return found, nil
	}
	hasChunks, err := copyChunks(scratch, dir, nil)
	if err != nil {
		return found, err
	}
	found.renamed, err = copySnapshot(scratch, dir, hasChunks)
	return found, err
}

func remedyFor(damage error) string {
	if zeroed, ok := errors.AsType[zeroedPageError](damage); ok {
		return fmt.Sprintf("In a copy of the folder, truncate the file to %d bytes", zeroed.offset)
	}
	return "Starting Prometheus on a copy of the folder cuts the log off there"
}

// eachSegment visits the segments of a log under root, and returns the first that fails.
func eachSegment(root, name string, visit func(segment string, isLast bool) error) (segment string, err error) {
	_, last, err := wlog.Segments(filepath.Join(root, name))
	if err != nil {
		return name, err
	}
	err = fs.WalkDir(os.DirFS(root), name, func(path string, entry fs.DirEntry, err error) error {
		segment = path
		if err != nil {
			return err
		} else if filepath.Ext(path) == ".tmp" && entry.IsDir() { // a checkpoint that is being written
			return fs.SkipDir
		} else if _, err := strconv.Atoi(entry.Name()); err != nil || entry.IsDir() {
			return nil
		}
		return visit(path, path == wlog.SegmentName(name, last))
	})
	return segment, err
}

// checkSegment fails for damage at which the library would cut the log off, and say nothing. Only the last segment may end
// within a record, as that of a running or crashed Prometheus does. It cuts that record off, or the library would not go on to
// the log of late samples.
func checkSegment(path string, mayBeTorn bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if !mayBeTorn {
		return checkClosedSegment(file)
	}
	if err := refuseZeroedPages(file); err != nil {
		return err
	}
	var whole int64
	records := wlog.NewLiveReader(slog.New(slog.DiscardHandler), wlog.NewLiveReaderMetrics(nil), file)
	for records.Next() {
		if err := checkRecord(records.Record()); err != nil {
			return err
		}
		whole = records.Offset()
	}
	if err := records.Err(); !errors.Is(err, io.EOF) {
		return err
	}
	rest, err := io.ReadAll(io.NewSectionReader(file, whole, math.MaxInt64-whole))
	if err != nil {
		return err
	}
	if !isTorn(rest, int(whole%logPage)) {
		return errors.New("a record near the end has a wrong header")
	}
	return os.Truncate(path, whole)
}

// checkClosedSegment reads a segment as Prometheus does, with zeros up to the end of its last page. A repair that finds
// no whole record leaves one page of zeros.
func checkClosedSegment(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	padding := make([]byte, (logPage-info.Size()%logPage)%logPage)
	records := wlog.NewReader(io.MultiReader(file, bytes.NewReader(padding)))
	isEmpty := true
	for records.Next() {
		isEmpty = false
		if err := checkRecord(records.Record()); err != nil {
			return err
		}
	}
	if err := records.Err(); err != nil || (isEmpty && info.Size() == logPage) {
		return err
	}
	return refuseZeroedPages(file)
}

// checkRecord fails for a record that the library would pass over. No checksum covers the flag that says that one is compressed.
func checkRecord(data []byte) error {
	if new(record.Decoder).Type(data) == record.Unknown {
		return errors.New("a record is of no type that Prometheus 3.14 knows")
	}
	return nil
}

// logBlocks has Prometheus' library turn the logs in scratch into blocks. Tombstones, and samples that arrived in order, are
// left out before the headStart.
func logBlocks(ctx context.Context, scratch string, own []Block, renamed renaming) ([]Block, error) {
	since, err := headStart(filepath.Join(scratch, "wal"), own)
	if err != nil {
		return nil, err
	}
	head, err := replayLogs(scratch, since, renamed)
	if err != nil {
		return nil, err
	}
	defer head.Close()
	late, err := tsdb.NewOOOCompactionHead(ctx, head)
	if err != nil {
		return nil, err
	}
	compactor, err := tsdb.NewLeveledCompactor(ctx, nil, slog.New(slog.DiscardHandler), []int64{tsdb.DefaultBlockDuration}, nil, nil)
	if err != nil {
		return nil, err
	}
	since = max(since, head.MinTime())
	end := head.MaxTime() + 1 // The library panics if it cuts a series off next to any deletion but its first.
	for _, part := range []struct {
		samples    tsdb.BlockReader
		mint, maxt int64
	}{{lateSamples{late, head}, late.MinTime(), late.MaxTime()}, {tsdb.NewRangeHead(head, since, end), since, end}} {
		if part.mint > part.maxt {
			continue
		}
		if _, err := compactor.Write(scratch, part.samples, part.mint, part.maxt+1, nil); err != nil {
			return nil, err
		}
	}
	return blocksIn(scratch)
}

// replayLogs returns the head that Prometheus starts with if its blocks reach to since.
func replayLogs(scratch string, since int64, renamed renaming) (*tsdb.Head, error) {
	var logs [2]*wlog.WL
	for i, name := range []string{"wal", "wbl"} {
		var err error
		if logs[i], err = wlog.New(nil, nil, filepath.Join(scratch, name), compression.None); err != nil {
			return nil, err
		}
	}
	if err := keepOvertaken(logs[0], logs[1], since, renamed); err != nil {
		return nil, errors.Join(err, logs[0].Close(), logs[1].Close())
	}
	options := tsdb.DefaultHeadOptions()
	options.ChunkDirRoot = scratch
	options.EnableMemorySnapshotOnShutdown = true                     // It reads the one that copySnapshot may have left.
	defer func() { options.EnableMemorySnapshotOnShutdown = false }() // Closing need not write another.
	options.OutOfOrderTimeWindow.Store(math.MaxInt64 / 4)
	head, err := tsdb.NewHead(nil, nil, logs[0], logs[1], options, nil)
	if err != nil {
		return nil, err
	}
	if err := head.Init(since); err != nil {
		return nil, errors.Join(err, head.Close())
	}
	return head, nil
}

// lateSamples are those of a head that arrived out of order, less what was deleted. The library's own reader has no tombstones.
type lateSamples struct {
	*tsdb.OOOCompactionHead
	head *tsdb.Head
}

func (l lateSamples) Tombstones() (tombstones.Reader, error) { return l.head.Tombstones() }
