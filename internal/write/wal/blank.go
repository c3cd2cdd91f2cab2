package wal

import (
	"os"
	"path/filepath"
)

// Syncing a small append costs the file system's records of blocks and of the size too. Writing over zeros that are on the
// disk takes two fifths less CPU, and needs no commit of its journal. A log that fills its segments has large appends,
// and would only write everything twice. journal/write-ticks.md has the figures.

// minBlank is the least that is worth it.
const minBlank = 256 << 10

func (l *Log) blankPath() string { return filepath.Join(l.dir, "blank") }

// blankFor returns the size of the blank that should follow a segment, or 0 for none.
func (l *Log) blankFor(size int64) int64 {
	if size < minBlank || size >= l.opts.SegmentBytes {
		return 0
	}
	return size + size/16
}

// makeBlank tries once for each segment. Without a blank, a segment simply grows.
func (l *Log) makeBlank() {
	l.writing.Lock()
	size := l.blankBytes
	if l.blank != nil || size == 0 {
		l.writing.Unlock()
		return
	}
	l.blankBytes = 0
	l.writing.Unlock()

	f, err := os.OpenFile(l.blankPath(), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return
	}
	zeros := make([]byte, 64<<10)
	for ; size > 0 && err == nil; size -= int64(len(zeros)) {
		_, err = f.Write(zeros)
	}
	if err != nil || f.Sync() != nil {
		_, _ = f.Close(), os.Remove(l.blankPath()) // If the disk is failing, Append says so.
		return
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	l.blank = f
}

// createLocked returns a new file that is empty or all zeros.
func (l *Log) createLocked(path string) (*os.File, error) {
	f := l.blank
	if f == nil {
		return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	}
	l.blank = nil
	if err := os.Rename(l.blankPath(), path); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}
