package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// A log that is the only copy of its entries has no peer to repair it, and what follows a lost entry cannot be applied
// without it. So each of its segments has a mirror, a file with the same name and bytes in a folder beside the log's.

func (l *Log) mirrorDir() string { return filepath.Clean(l.dir) + ".mirror" }

func (l *Log) mirrorPath(start int64) string {
	return filepath.Join(l.mirrorDir(), filepath.Base(l.path(start)))
}

func (l *Log) createMirror(start int64) (*os.File, error) {
	if err := os.MkdirAll(l.mirrorDir(), 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(l.mirrorPath(start), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(wire.SyncDir(l.mirrorDir()), wire.SyncDir(filepath.Dir(l.mirrorDir()))); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// removeMirror must come before the removal of its segment, which the next Open would otherwise bring back.
func (l *Log) removeMirror(start int64) error {
	if err := os.Remove(l.mirrorPath(start)); err != nil {
		return unlessMissing(err)
	}
	return wire.SyncDir(l.mirrorDir())
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// onBoth runs f on a segment's file and, at the same time, on its mirror if it has one.
func (s *segment) onBoth(f func(*os.File) error) error {
	if s.mirror == nil {
		return f(s.file)
	}
	mirrored := make(chan error, 1)
	go func() { mirrored <- f(s.mirror) }()
	return errors.Join(f(s.file), <-mirrored)
}

// mendAll gives each segment that has a mirror, and the mirror, every group that is whole in either.
func (l *Log) mendAll() error {
	starts, err := listSegments(l.mirrorDir())
	l.mirrored = len(starts) > 0 && !l.opts.Replicated
	for i := 0; err == nil && i < len(starts); i++ {
		if err := l.mend(starts[i]); err != nil {
			return fmt.Errorf("segment %s: %w", filepath.Base(l.path(starts[i])), err)
		}
	}
	return unlessMissing(err)
}

func (l *Log) errLost() error {
	return fmt.Errorf("it is damaged here and in %s, and there is no other copy. To go on without the samples in it and all later "+
		"ones, remove this file and those with later names from both folders", l.mirrorDir())
}

func (l *Log) mend(start int64) error {
	paths := [2]string{l.path(start), l.mirrorPath(start)}
	var found [2][]byte
	var holed [2]bool
	for i, path := range paths {
		b, holes, err := readFile(path, new(bytes.Buffer))
		if err := errors.Join(unlessMissing(err), checkVersion(b)); err != nil {
			return err
		}
		found[i], holed[i] = b, holes || err != nil
	}
	if holed[0] && holed[1] { // what neither can show may have been a group, and must not pass for the end
		if l.opts.Replicated {
			return nil // and loadSegment finds the holes
		}
		return l.errLost()
	}
	mended := mergeGroups(found[0], found[1], start)
	for i, path := range paths {
		if holed[i] || !bytes.Equal(found[i][:written(found[i])], mended[:written(mended)]) || (len(found[i]) < len(mended) && i == 0) {
			if err := replaceFile(path, mended); err != nil {
				return err
			}
		}
	}
	return wire.SyncDir(paths[1]) // What a killed process wrote may still be only in the page cache.
}

// mergeGroups returns the segment a, with the groups that only its mirror b has whole.
func mergeGroups(a, b []byte, start int64) []byte {
	a = slices.Concat(a, b[min(len(a), len(b)):])
	copy(a, appendSegmentHeader(nil))
	for i, limit := segmentHeader, max(written(a), written(b)); i < limit; {
		size := wholeGroup(a[i:], start+int64(i))
		if size == 0 && i < len(b) {
			size = wholeGroup(b[i:], start+int64(i))
			copy(a[i:], b[i:i+size])
		}
		i += max(size, 1)
	}
	return a
}

// wholeGroup returns the size of the group that b begins with, or 0 unless it and all its records are whole.
func wholeGroup(b []byte, offset int64) int {
	body, ok := maybeGroup(b, offset)
	for rest := body; ok && len(rest) > 0; {
		if _, ok = maybeRecord(rest); ok {
			rest = rest[recordSize(rest):]
		}
	}
	if !ok {
		return 0
	}
	return frameHeader + len(body)
}

func replaceFile(path string, b []byte) error {
	temp := filepath.Join(filepath.Dir(path), "mended")
	if err := errors.Join(os.WriteFile(temp, b, 0o600), wire.SyncDir(temp)); err != nil {
		return err
	}
	if err := os.Rename(temp, path); err != nil {
		return err
	}
	return wire.SyncDir(filepath.Dir(path))
}
